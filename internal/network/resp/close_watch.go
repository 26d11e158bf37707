package resp

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/pinecrest-freight/salvor/internal/platform/clock"
)

// A pipeline that advances reads each write too recently for it to count as late, however long ago its client has closed.
//
// Invariant: a write's wait counts from its client's close at the latest. A connection that does not wait for input therefore
// checks its TCP state in each closeCheckInterval. Before input has waited in the receive buffer for limits.getLateAge, it also
// reads ahead to a FIN that this input may hide, which delays no write. If it lacks the memory, each write needs a confirmation.
//
// A faster pipeline is not read ahead. Its client would finish sending and half-close earlier, and so lose writes that were not late.

const closeCheckInterval = 50 * time.Millisecond

// closeWatch finds the time of a client's close.
type closeWatch struct {
	isScheduled atomic.Bool
	// isAwaitingInput is set while a read finds the socket empty. The end of that read schedules the next check.
	isAwaitingInput atomic.Bool
	// closeTime is a reading of clock.Now, or 0 until a close is found.
	closeTime atomic.Int64
	// consumedBytes counts the input that Read has returned.
	consumedBytes atomic.Int64
	// backlogs belongs to the scheduled check. The oldest is first.
	backlogs []backlogSample
}

// backlogSample is the content of the receive buffer at one check. Read has caught up with it once consumedBytes reaches endOffset.
type backlogSample struct {
	endOffset int64
	since     time.Duration
}

// sampleBacklog adds unreadBytes as of since, and returns the time of the oldest sample that Read has not caught up with.
func (w *closeWatch) sampleBacklog(unreadBytes int, since time.Duration) (oldestSince time.Duration) {
	if unreadBytes == 0 {
		w.backlogs = nil
		return since
	}
	consumedBytes := w.consumedBytes.Load()
	w.backlogs = slices.DeleteFunc(w.backlogs, func(sample backlogSample) bool { return sample.endOffset <= consumedBytes })
	if endOffset := consumedBytes + int64(unreadBytes); len(w.backlogs) == 0 || endOffset > w.backlogs[len(w.backlogs)-1].endOffset {
		w.backlogs = append(w.backlogs, backlogSample{endOffset, since})
	}
	return w.backlogs[0].since
}

func (s *clientSocket) scheduleCloseCheck() {
	if s.watch.isScheduled.CompareAndSwap(false, true) {
		scheduledAt := clock.Now()
		time.AfterFunc(closeCheckInterval, func() { s.checkClose(scheduledAt) })
	}
}

func (s *clientSocket) checkClose(scheduledAt time.Duration) {
	watch := &s.watch
	if !watch.isAwaitingInput.Load() {
		unreadBytes, closeTime := s.countUnreadBytes(), scheduledAt
		reservedBytes := s.server.limits.readAheadBytes / 4 // They are for the writes that are deferred until a confirmation.
		since := watch.sampleBacklog(unreadBytes, scheduledAt)
		if unreadBytes >= openWindowBytes && clock.Now()-since >= s.server.limits.getLateAge()-drainTime {
			closeTime = since // A FIN that arrives now may have waited at the client for as long.
			if _, isComplete := s.readAhead(reservedBytes); !isComplete && !s.isAbandoned(0) {
				s.presence.mayHideClose.Store(true)
			}
		} else if unreadBytes < openWindowBytes && s.tls != nil {
			s.decryptTail(reservedBytes)
		}
		if info, err := readTCPInfo(s); err != nil {
			return
		} else if s.hasClientClosed(info) {
			watch.closeTime.Store(int64(min(closeTime, clock.Now()-time.Duration(info.Last_data_recv)*time.Millisecond)))
			return
		}
	}
	if watch.isScheduled.Store(false); !watch.isAwaitingInput.Load() {
		s.scheduleCloseCheck()
	}
}

// wasClosedBy reports whether the client is known to have closed at or before instant.
func (s *clientSocket) wasClosedBy(instant time.Duration) bool {
	closeTime := time.Duration(s.watch.closeTime.Load())
	return closeTime != 0 && closeTime <= instant
}
