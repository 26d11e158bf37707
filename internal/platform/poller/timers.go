package poller

import (
	"slices"
	"sort"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

type timer struct {
	dueAt    time.Duration
	callback func()
}

// timerQueue runs its timers from one timerfd. Those of the Go runtime would wake a second thread, up to a millisecond late.
type timerQueue struct {
	descriptor int
	origin     time.Time
	// pending is in descending order of dueAt.
	pending []timer
	// armedAt is the time at which descriptor expires, or 0.
	armedAt time.Duration
}

// RunAfter has Poll call callback once delay has passed.
func (p *Poller) RunAfter(delay time.Duration, callback func()) {
	queue := &p.timers
	dueAt := queue.getTime() + max(delay, 1)
	index := sort.Search(len(queue.pending), func(index int) bool { return queue.pending[index].dueAt <= dueAt })
	queue.pending = slices.Insert(queue.pending, index, timer{dueAt, callback})
}

func (q *timerQueue) getTime() time.Duration { return time.Since(q.origin) }

func (q *timerQueue) handleExpiry() { q.armedAt = 0 }

// armDescriptor makes the descriptor expire with the next timer.
func (q *timerQueue) armDescriptor() {
	if len(q.pending) == 0 || q.armedAt == q.pending[len(q.pending)-1].dueAt {
		return
	}
	q.armedAt = q.pending[len(q.pending)-1].dueAt
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(q.armedAt-q.getTime(), 1)))}
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(q.descriptor), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
}

func (q *timerQueue) runExpired(now time.Duration) {
	for last := len(q.pending) - 1; last >= 0 && q.pending[last].dueAt <= now; last = len(q.pending) - 1 {
		callback := q.pending[last].callback
		q.pending = slices.Delete(q.pending, last, last+1)
		callback()
	}
}
