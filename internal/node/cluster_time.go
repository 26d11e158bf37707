package node

import (
	"cmp"
	"math"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	// timeWaitTimeout bounds a request's wait for a later committed time.
	timeWaitTimeout = time.Second
	// maxRenewalDelay bounds how far a slow renewal puts the estimate ahead.
	maxRenewalDelay = time.Second
	// maxPromptLease is the longest lease whose regular heartbeats follow each renewal closely enough.
	maxPromptLease = 2 * time.Second
	// agreementTimeout and one lease are how long after its first renewal a run expects the wall clocks to agree.
	agreementTimeout = 2 * time.Second
	// maxRenewalAge is the age from which the drift allowance of a renewal is replaced by what the wall clock has measured.
	maxRenewalAge = 20 * time.Second
	// maxEstimatePause is how long the estimate stands still instead of decreasing with a renewal.
	maxEstimatePause = model.ClusterTime(time.Second / time.Millisecond)
	// maxWallClockError is the distance from the median wall clock beyond which entries do not take the node's own.
	maxWallClockError = 2*time.Second + maxRenewalDelay
)

// timeState is a node's view of the cluster time. Keys expire by kv.Environment.CommittedTime, which is the lower
// of received and durable. The estimate only makes requests wait for that.
type timeState struct {
	// received is the committed time of the newest Assignment whose records the run has applied.
	received model.ClusterTime
	// logged is the highest committed time in the log, and durable the highest that a rebuild of the metadata would find.
	logged, durable model.ClusterTime
	// The leader's time was at most renewal when the node's clock showed renewalSentAt. renewal is 0 until it is known.
	renewal       model.ClusterTime
	renewalSentAt time.Duration
	// renewalOffset is the node's wall clock less its monotonic clock at that renewal.
	renewalOffset time.Duration
	// provisional is that of the wire.TimeAssignment that arrived at provisionalAt.
	provisional   model.ClusterTime
	provisionalAt time.Duration
	// latestOffset is the highest wire.TimeAssignment.Latest less the node's monotonic clock. Only an agreement refutes it:
	// a leader that is new, or no longer hears the later clock, sends none.
	latestOffset model.ClusterTime
	// agreementDeadline is 0 before the run's first renewal.
	agreementDeadline time.Duration
	// lead is how far renewal was ahead of the median wall clock, and lag how far it was behind the upper median.
	lead, lag   model.ClusterTime
	minEstimate model.ClusterTime
	// disputed is the wire.TimeAssignment.Disputed of renewal, or of the last assignment while that is 0.
	disputed          model.ClusterTime
	witness           model.TimeWitness
	refusesTimeToLive bool
	waiters           []timeWaiter
	// awaited is the lowest expiry of a waiter that received has not passed, or 0.
	awaited model.ClusterTime
}

type timeWaiter struct {
	expiresAt model.ClusterTime
	deadline  time.Duration
	done      func(isSettled bool)
}

// EstimateClusterTime implements kv.Clock.
func (n *Node) EstimateClusterTime() (estimate model.ClusterTime, isAgreed bool) {
	state := &n.time
	if state.renewal == 0 && n.driver.Now() < state.agreementDeadline {
		return math.MaxInt64, false // Any key may be due: the node's wall clock alone does not tell how long it was down.
	} else if state.renewal == 0 {
		// Of two clocks that disagree, either may be right, so a key is present only if it is by both.
		latest := state.latestOffset + model.ClusterTime(n.driver.Now().Milliseconds())
		return max(state.received, latest, model.ClusterTime(n.driver.GetWallTime()/int64(time.Millisecond))), false
	}
	elapsed := n.driver.Now() - state.renewalSentAt
	elapsed += elapsed * model.MaxClockDriftPercent / 100
	return max(state.received, state.minEstimate, state.renewal+model.ClusterTime(elapsed.Milliseconds())), true
}

// GetExpiryStart implements kv.Clock. Beyond maxRenewalAge it adds only the drift that the wall clock confirms.
// It adds the lag, since a step of the cluster time to the later of two wall clocks would otherwise shorten the time to live.
func (n *Node) GetExpiryStart() (start model.ClusterTime, isAgreed bool) {
	state, now := &n.time, n.driver.Now()
	elapsed := now - state.renewalSentAt
	if state.renewal == 0 || elapsed <= maxRenewalAge {
		start, isAgreed = n.EstimateClusterTime()
		return start + state.lag, isAgreed && !state.refusesTimeToLive
	}
	drift := state.measureDrift(elapsed, time.Duration(n.driver.GetWallTime())-now)
	elapsed += max(drift, maxRenewalAge*model.MaxClockDriftPercent/100)
	return max(state.received, state.minEstimate, state.renewal+model.ClusterTime(elapsed.Milliseconds())) + state.lag, !state.refusesTimeToLive
}

// maxIgnoredLag is the lag, in milliseconds, that a remaining time omits. Correct clocks differ by less, and a key must then
// not report more than the time to live that it was given.
const maxIgnoredLag model.ClusterTime = 100

// GetTimeToLiveOrigin implements kv.Clock. A key expires by the cluster time, which does not include the lag.
func (n *Node) GetTimeToLiveOrigin() model.ClusterTime {
	start, _ := n.GetExpiryStart()
	return start - max(n.time.lag-maxIgnoredLag, 0)
}

// measureDrift returns what the wall clock has gained in the time elapsed since the renewal, within the drift allowance.
func (s *timeState) measureDrift(elapsed, offset time.Duration) time.Duration {
	return min(max(offset-s.renewalOffset, 0), elapsed*model.MaxClockDriftPercent/100)
}

// GetWallTime replaces a wrong wall clock by the median one. Restores and loss reports select entries by this time.
func (h replicaHost) GetWallTime() int64 {
	state, own := &h.time, time.Duration(h.driver.GetWallTime())
	base, baseAt := state.renewal-state.lead, state.renewalSentAt
	if state.renewal == 0 {
		if base, baseAt = state.provisional, state.provisionalAt; base == 0 {
			return int64(own)
		}
	}
	elapsed := h.driver.Now() - baseAt
	median := time.Duration(base)*time.Millisecond + elapsed
	if (own - median).Abs() > maxWallClockError+elapsed/100*model.MaxClockDriftPercent {
		return int64(median)
	}
	return int64(own)
}

func (h replicaHost) GetDisputedTime() model.ClusterTime { return h.time.disputed }

func (h replicaHost) AwaitClusterTime(expiresAt model.ClusterTime, done func(isSettled bool)) {
	if h.IsExpiryDisputed(expiresAt) {
		h.RunAfter(0, func() { done(false) }) // A write that waited until its client's timeout would have an unknown outcome.
		return
	}
	h.time.waiters = append(h.time.waiters, timeWaiter{expiresAt, h.driver.Now() + timeWaitTimeout, done})
	h.requestTime(expiresAt)
}

// IsExpiryDisputed implements kv.Clock.
func (n *Node) IsExpiryDisputed(expiresAt model.ClusterTime) bool {
	state := &n.time
	elapsed := n.driver.Now() - state.renewalSentAt
	elapsed += elapsed * model.MaxClockDriftPercent / 100
	earlier := max(state.received, state.renewal-state.disputed+model.ClusterTime(elapsed.Milliseconds()))
	return state.renewal != 0 && state.disputed != 0 && !earlier.HasPassed(expiresAt)
}

// requestTime starts the next step that the committed time needs to pass expiresAt.
func (n *Node) requestTime(expiresAt model.ClusterTime) {
	switch state := &n.time; {
	case state.logged.HasPassed(expiresAt) && state.received.HasPassed(expiresAt):
	case !state.received.HasPassed(expiresAt):
		if state.awaited == 0 || expiresAt < state.awaited {
			state.awaited, n.lease.reportDue = expiresAt, true
		}
	case n.log.HasSpace():
		n.saveRevision()
	}
}

// applyCommittedTime follows the records of an Assignment. No earlier server of their partitions has used a later time.
func (n *Node) applyCommittedTime(committed model.ClusterTime) {
	if committed > n.time.received {
		n.time.received = committed
		n.releaseTimeWaiters()
	}
}

func (s *timeState) applyProvisionalTime(assigned wire.TimeAssignment, now time.Duration) {
	s.provisional, s.provisionalAt = assigned.Provisional, now
	if s.renewal == 0 {
		s.disputed = assigned.Disputed
	}
	s.latestOffset = max(s.latestOffset, assigned.Latest-model.ClusterTime(now.Milliseconds()))
}

// applyCurrentTime takes the leader's time from the renewal of the heartbeat of sentAt.
func (n *Node) applyCurrentTime(assigned wire.TimeAssignment, sentAt time.Duration) {
	current := assigned.Current
	// The leader counts a reading of the wall clock only if it closely follows a renewal.
	n.lease.reportDue = n.lease.reportDue || n.options.Settings.Lease > maxPromptLease
	offset := time.Duration(n.driver.GetWallTime()) - n.driver.Now()
	n.time.agreementDeadline = cmp.Or(n.time.agreementDeadline, n.lease.expiresAt+agreementTimeout)
	if current == 0 || n.driver.Now()-sentAt > maxRenewalDelay {
		n.time.advanceRenewal(sentAt, offset)
		return
	}
	if previous, isAgreed := n.EstimateClusterTime(); isAgreed {
		n.time.minEstimate = min(previous, current+maxEstimatePause)
	}
	n.time.renewal, n.time.renewalSentAt, n.time.lead, n.time.renewalOffset = current, sentAt, assigned.Lead, offset
	n.time.lag = assigned.Lag
	n.time.refusesTimeToLive, n.time.disputed = assigned.RefusesTimeToLive, assigned.Disputed
	if assigned.Trusted != nil && !n.time.witness.Outranks(assigned.Trusted) {
		n.time.witness = model.NewTimeWitness(assigned.Trusted, sentAt, offset)
	}
}

// advanceRenewal follows a renewal without a time. The run then has every time that an earlier server has used, so it keeps only
// the drift that its wall clock confirms. The rest would lengthen each relative expiry by 2% of a metadata outage.
func (s *timeState) advanceRenewal(sentAt, offset time.Duration) {
	if elapsed := sentAt - s.renewalSentAt; s.renewal != 0 && elapsed >= maxRenewalAge {
		drift := s.measureDrift(elapsed, offset)
		s.renewal, s.renewalSentAt, s.renewalOffset = s.renewal+model.ClusterTime((elapsed+drift).Milliseconds()), sentAt, offset
	}
}

// newRevisionHeader returns the record that shows a later run, and a rebuild of the metadata, what this one has seen.
func (n *Node) newRevisionHeader() *model.LogHeader {
	return n.addConfirmedRevisions(&model.LogHeader{Revision: &n.identity.newest, ClusterTime: max(n.time.logged, n.time.received)})
}

// noteLoggedTime follows the append of newRevisionHeader.
func (n *Node) noteLoggedTime() {
	if logged := n.time.received; logged > n.time.logged {
		n.time.logged = logged
		n.runWhenDurable(func() {
			n.time.durable = logged
			n.releaseTimeWaiters()
		})
	}
}

func (s *timeState) replayTime(logged model.ClusterTime) {
	s.logged = max(s.logged, logged)
	s.durable = s.logged
}

// releaseTimeWaiters updates the committed time, and ends the waits that are settled or cannot be.
func (n *Node) releaseTimeWaiters() {
	state := &n.time
	n.env.CommittedTime = min(state.received, state.durable)
	if len(state.waiters) == 0 {
		return
	}
	waiters, now, hasLease := state.waiters, n.driver.Now(), n.HasLease()
	estimate, _ := n.EstimateClusterTime()
	state.waiters, state.awaited = nil, 0
	for _, waiter := range waiters {
		switch {
		case n.env.CommittedTime.HasPassed(waiter.expiresAt) || !estimate.HasPassed(waiter.expiresAt):
			waiter.done(true)
		case !hasLease || now >= waiter.deadline:
			waiter.done(false)
		default:
			state.waiters = append(state.waiters, waiter)
			n.requestTime(waiter.expiresAt)
		}
	}
}

func (n *Node) newTimeReport() wire.TimeReport {
	wallTime, now := n.driver.GetWallTime(), n.driver.Now()
	return wire.TimeReport{WallTime: wallTime, Awaited: n.time.awaited, Trusted: n.time.witness.ContinueTime(now, time.Duration(wallTime)-now)}
}
