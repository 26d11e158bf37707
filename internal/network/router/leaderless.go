package router

import (
	"errors"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/platform/clock"
	"github.com/pinecrest-freight/salvor/internal/platform/sleep"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	// leaderlessTimeout is how long the members may show no sign of a leader before a call's timeout is attributed to that.
	// It exceeds the interval of a leader's replies.
	leaderlessTimeout = 1500 * time.Millisecond
	// maxElectionDuration is that time before calls stop waiting for their timeouts. Busy members need seconds for an election.
	maxElectionDuration = 5 * time.Second
	// maxRefusalDelay is how long a primary at its decree limit may hold an attempt. With less time left, a further attempt
	// would turn a write that is certainly not applied into ErrUnknown.
	maxRefusalDelay = 2 * AttemptDuration
	// unreachableTimeout is the silence after which a node then counts as down.
	unreachableTimeout = 500 * time.Millisecond
	// watchLeader runs at least once in watchInterval. Beyond maxWatchGap, the process itself was paused or had no CPU time.
	watchInterval, maxWatchGap = 250 * time.Millisecond, 500 * time.Millisecond
)

var errLeaderless = errors.New("no server takes the request, and the metadata service has no leader to appoint one, or is unreachable")

// watchLeader ends, for as long as the metadata service has no leader, the calls that only a new route could complete.
func (s *subscription) watchLeader() {
	for delay := watchInterval; sleep.ForDuration(s.router.ctx, delay) == nil; {
		s.router.mutex.Lock()
		delay = s.checkLeader(time.Now())
		s.router.unlockAndNotify()
	}
}

// checkLeader is one step of watchLeader, and returns the delay before the next.
func (s *subscription) checkLeader(now time.Time) time.Duration {
	silence := s.getLeaderSilence(now)
	s.leaderSeenAt, s.watchedAt = now.Add(-silence), now
	if silence >= leaderlessTimeout {
		s.router.probeSilentNodes(clock.Now())
	}
	if silence >= maxElectionDuration {
		s.router.failUndeliverableCalls(clock.Now())
	}
	return min(max(leaderlessTimeout-silence, probeInterval), watchInterval)
}

// getLeaderSilence returns how long the members have shown no sign of a leader. A process that does not run can receive none,
// so that time does not count (journal/bugs/row-6101-paused-client-reports-no-leader.md).
func (s *subscription) getLeaderSilence(now time.Time) time.Duration {
	return max(0, min(now.Sub(s.leaderSeenAt), s.watchedAt.Add(maxWatchGap).Sub(s.leaderSeenAt)))
}

// probeSilentNodes tells a slow node from a dead one: the former answers an empty batch at once.
func (r *Router) probeSilentNodes(now time.Duration) {
	for _, link := range r.links {
		if connection := link.connection; connection != nil && connection.responseDue != 0 && now >= connection.responseDue && !connection.awaitsReading {
			connection.isProbeDue = true
			link.startFlush()
		}
	}
}

// recordRedirect follows each redirect.
func (s *subscription) recordRedirect(redirect *wire.Redirect) {
	s.router.mutex.Lock()
	defer s.router.mutex.Unlock()
	if redirect.Leader != "" {
		s.leaderSeenAt = time.Now()
	}
}

func (r *Router) failUndeliverableCalls(now time.Duration) {
	for _, element := range slices.Clone(r.timers) {
		// A new call first gets the time for one dial and one attempt.
		if call := element.call; now-call.attemptsStart >= probeInterval && r.needsLeader(call, now) {
			r.noteUndeliverable(call, now)
			r.failCall(call, call.newError(ErrUnavailable, errLeaderless))
		}
	}
}

func (r *Router) isLeaderless() bool {
	return r.subscription.getLeaderSilence(time.Now()) >= leaderlessTimeout
}

// needsLeader reports whether call has had no effect, and only a new route could complete it.
func (r *Router) needsLeader(call *Call, now time.Duration) bool {
	return !call.attempts.MayHaveEffect() && r.isUndeliverable(call, now)
}

// isUndeliverable reports whether the partition of call has no server, or one that is unreachable or has refused call.
func (r *Router) isUndeliverable(call *Call, now time.Duration) bool {
	switch link := r.routes[call.request.Partition].link; {
	case link == nil || call.isRefused:
		return true
	case link.connection == nil:
		return link.dialErr != nil || link.dialStartedAt != 0 && now-link.dialStartedAt >= unreachableTimeout
	default:
		return link.connection.responseDue != 0 && now-link.connection.responseDue >= unreachableTimeout
	}
}
