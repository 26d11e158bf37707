package sockettest

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// waitSet holds the goroutines that wait for one kind of event, at most one for each descriptor.
type waitSet struct {
	events uint32

	mutex sync.Mutex
	// epoll is -1 after close. Each registration reports one event, whose Fd is a key of wakeups unless its wait has ended.
	epoll   int
	wakeups map[int32]chan struct{}
	lastKey int32
}

func newWaitSet(events uint32) (*waitSet, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	return &waitSet{events: events, epoll: epoll, wakeups: map[int32]chan struct{}{}}, err
}

func (s *waitSet) close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	epoll := s.epoll
	s.epoll = -1
	return unix.Close(epoll)
}

// prepareWait registers descriptor, which must be open. The result blocks until a wakeReady finds it ready, deadline has
// passed unless it is zero, or interrupt is closed.
func (s *waitSet) prepareWait(descriptor int) (wait func(deadline time.Time, interrupt <-chan struct{})) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lastKey++
	key, wakeup := s.lastKey, make(chan struct{})
	event := &unix.EpollEvent{Events: s.events | unix.EPOLLONESHOT, Fd: key}
	err := unix.EpollCtl(s.epoll, unix.EPOLL_CTL_MOD, descriptor, event)
	if errors.Is(err, unix.ENOENT) {
		err = unix.EpollCtl(s.epoll, unix.EPOLL_CTL_ADD, descriptor, event)
	}
	if err != nil {
		panic(fmt.Sprintf("epoll_ctl of descriptor %d: %v", descriptor, err))
	}
	s.wakeups[key] = wakeup
	return func(deadline time.Time, interrupt <-chan struct{}) {
		select {
		case <-wakeup:
		case <-startTimer(deadline):
		case <-interrupt:
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.wakeups, key)
	}
}

func (s *waitSet) wakeReady() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var events [16]unix.EpollEvent
	for count := len(events); count == len(events) && len(s.wakeups) > 0; {
		var err error
		if count, err = unix.EpollWait(s.epoll, events[:], 0); err != nil { // Without a timeout, no signal interrupts it.
			panic(fmt.Sprintf("epoll_wait: %v", err))
		}
		for _, event := range events[:count] {
			if wakeup := s.wakeups[event.Fd]; wakeup != nil {
				close(wakeup)
			}
		}
	}
}
