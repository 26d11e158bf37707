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
// An acknowledged reply excludes a close but not a half-close, so it counts only if readAhead lacks memory.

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
	// presenceUnobservable: readAhead has no memory, so only a reply can tell.
	presenceUnobservable
)

// presenceState is the evidence about one client. Times are readings of clock.Now.
type presenceState struct {
	// mayHideClose is set from when input is found to have waited in a full receive buffer, until the next confirmation.
	mayHideClose atomic.Bool
	// hasInputEnded is set at the end of the input, which TLS can signal without a FIN.
	hasInputEnded atomic.Bool

	mutex sync.Mutex
	// latest and acknowledgedBytes are those of sampledAt.
	latest            presence
	acknowledgedBytes uint64
	sampledAt         time.Duration
	// confirmedUntil ends the evidence from readAhead, and acknowledgedUntil that from a reply.
	confirmedUntil, acknowledgedUntil time.Duration
	isReadingAhead                    bool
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
	if info.Bytes_acked > state.acknowledgedBytes {
		acknowledgedAfter := state.sampledAt
		if info.Unacked == 0 {
			acknowledgedAfter = max(acknowledgedAfter, now-time.Duration(info.Last_data_sent)*time.Millisecond)
		}
		state.acknowledgedBytes = info.Bytes_acked
		state.acknowledgedUntil = max(state.acknowledgedUntil, acknowledgedAfter+confirmationLifetime)
	}
	isAcknowledged := now < state.acknowledgedUntil
	if now < state.confirmedUntil || isAcknowledged && !s.canReadAhead(minReadAheadBytes) {
		state.mayHideClose.Store(false)
	} else if unreadBytes >= openWindowBytes || s.mayHideAlert(now) {
		state.mayHideClose.Store(true)
	}
	switch {
	case !state.mayHideClose.Load():
		return presenceConnected
	case state.isReadingAhead:
	case !s.canReadAhead(0):
		return presenceUnobservable
	default:
		state.isReadingAhead = true
		go s.confirmByReadingAhead(isAcknowledged)
	}
	return presencePending
}

// confirmByReadingAhead falls back on isAcknowledged if the memory runs out, because deferred writes cause no newer reply.
func (s *clientSocket) confirmByReadingAhead(isAcknowledged bool) {
	endTime, isComplete := s.readAhead(0)
	state := &s.presence
	state.mutex.Lock()
	defer state.mutex.Unlock()
	state.isReadingAhead = false
	if (isComplete || isAcknowledged) && !s.isAbandoned(0) {
		state.confirmedUntil = endTime + confirmationLifetime
		state.mayHideClose.Store(false)
	}
}

// writeGate is the router.Gate of one request.
type writeGate struct {
	pipeline *pipeline
	// lateTime is when the write has waited for limits.getLateAge.
	lateTime time.Duration
	// sequence is that of the first command that the request answers.
	sequence uint64
}

func (g *writeGate) CheckAttempt(now time.Duration) error {
	client := g.pipeline.client
	if now < g.lateTime && !client.presence.mayHideClose.Load() && !client.wasClosedBy(now-client.server.limits.getLateAge()) {
		return nil
	}
	switch presence := client.getPresence(now); {
	case presence == presenceConnected:
		return nil
	case presence == presenceClosed:
		return errAbandoned
	case presence == presenceUnobservable && g.pipeline.selectProbe(g.sequence, now):
		return errUnobservable
	}
	return router.ErrDeferred
}

// selectProbe reports whether to refuse the command with sequence, so that its reply tests the client for the other
// commands. Only the oldest command's reply can be sent.
func (p *pipeline) selectProbe(sequence uint64, now time.Duration) bool {
	if sequence == p.answeredCount.Load()+1 && now >= p.nextProbeTime {
		p.probeSequence, p.nextProbeTime = sequence, now+confirmationLifetime
	}
	return sequence == p.probeSequence
}
