package resp

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pinecrest-freight/salvor/internal/network/router"
	"github.com/pinecrest-freight/salvor/internal/platform/clock"
)

// Invariant: an attempt of a write that has waited for limits.getLateAge starts only on evidence that its client is connected.
//
// The TCP state alone is no evidence, because a FIN waits behind the input for which the receive buffer has no space. It
// counts while little input is unread, or for confirmationLifetime after readAhead has reached the end of the input.
// An acknowledged reply excludes a close but not a half-close, so it is no evidence. If readAhead lacks memory, the write is refused.

const (
	// openWindowBytes is the unread input below which the receive window is open. Linux starts with 64 KiB.
	openWindowBytes = 16 << 10
	// confirmationLifetime exceeds the router's back-off, so that a deferred write finds the confirmation that it has requested.
	confirmationLifetime = 250 * time.Millisecond
	// minReadAheadBytes is the free memory from which readAhead can be expected to empty both sockets' buffers.
	minReadAheadBytes = 16 << 20
)

var errUnobservable = errors.New("the node has no memory for the connection's unread input, which may hide its close")

// presence is what a node knows about the client of a connection.
type presence uint8

const (
	presenceConnected presence = iota
	presenceClosed
	// presencePending: readAhead is looking for the end of the input.
	presencePending
	// presenceUnobservable: readAhead has no memory to reach the end of the input.
	presenceUnobservable
)

// presenceState is the evidence about one client. Times are readings of clock.Now.
type presenceState struct {
	// mayHideClose is set from when input is found to have waited in a full receive buffer, until the next confirmation.
	mayHideClose atomic.Bool
	// hasInputEnded is set at the end of the input, which TLS can signal without a FIN.
	hasInputEnded atomic.Bool

	mutex sync.Mutex
	// latest is the presence as of sampledAt.
	latest    presence
	sampledAt time.Duration
	// confirmedUntil ends the evidence from readAhead.
	confirmedUntil time.Duration
	isReadingAhead bool
}

// checkInputAge notices input that has waited in a receive buffer that may be full: in the listen backlog, behind a full
// pipeline, or while the process did not run.
func (s *clientSocket) checkInputAge() {
	if s.countUnreadBytes() < openWindowBytes {
		return
	}
	if info, err := readTCPInfo(s); err != nil || time.Duration(info.Last_data_recv)*time.Millisecond >= s.server.limits.getLateAge()/2 {
		s.presence.mayHideClose.Store(true)
		s.getPresence(clock.Now())
	}
}

// hasClientClosed reports whether a FIN, a reset or a close_notify has arrived. info is that of the socket.
func (s *clientSocket) hasClientClosed(info *unix.TCPInfo) bool {
	return info.State != unix.BPF_TCP_ESTABLISHED || s.presence.hasInputEnded.Load()
}

// getPresence does not block. It starts readAhead if that can decide.
func (s *clientSocket) getPresence(now time.Duration) presence {
	state := &s.presence
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if now != state.sampledAt { // The writes of one batch share a sample.
		state.latest = s.samplePresence(now)
		state.sampledAt = now
	}
	return state.latest
}

func (s *clientSocket) samplePresence(now time.Duration) presence {
	state := &s.presence
	unreadBytes := s.countUnreadBytes() // This precedes the state, so that a FIN which a concurrent read releases is seen.
	info, err := readTCPInfo(s)
	if err != nil || s.hasClientClosed(info) {
		return presenceClosed
	}
	if now < state.confirmedUntil {
		state.mayHideClose.Store(false)
	} else if unreadBytes >= openWindowBytes || s.mayHideAlert(now) {
		state.mayHideClose.Store(true)
	}
	switch {
	case !state.mayHideClose.Load():
		return presenceConnected
	case state.isReadingAhead:
	case !s.canReadAhead(minReadAheadBytes):
		return presenceUnobservable
	default:
		state.isReadingAhead = true
		go s.confirmByReadingAhead()
	}
	return presencePending
}

func (s *clientSocket) confirmByReadingAhead() {
	endTime, isComplete := s.readAhead(0)
	state := &s.presence
	state.mutex.Lock()
	defer state.mutex.Unlock()
	state.isReadingAhead = false
	if isComplete && !s.isAbandoned(0) {
		state.confirmedUntil = endTime + confirmationLifetime
		state.mayHideClose.Store(false)
	}
}

// writeGate is the router.Gate of one request.
type writeGate struct {
	pipeline *pipeline
	// lateTime is when the write has waited for limits.getLateAge.
	lateTime time.Duration
}

func (g *writeGate) CheckAttempt(now time.Duration) error {
	client := g.pipeline.client
	if now < g.lateTime && !client.presence.mayHideClose.Load() && !client.wasClosedBy(now-client.server.limits.getLateAge()) {
		return nil
	}
	switch client.getPresence(now) {
	case presenceConnected:
		return nil
	case presenceClosed:
		return errAbandoned
	case presenceUnobservable:
		return errUnobservable
	}
	return router.ErrDeferred
}
