package kv

import (
	"cmp"
	"math"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// A key is absent once the committed cluster time has passed its expiry, and present while the node's estimate has not.
// In between, its requests wait for the metadata service to commit a later time.

// maxRetriedDispute is the milliseconds within which a key in dispute must be due by both times for a router to retry its request.
const maxRetriedDispute model.ClusterTime = 1000

// Clock is a node's view of the cluster time.
type Clock interface {
	// EstimateClusterTime returns a time that is not below any that the metadata service has committed. Unless isAgreed is
	// set, it is math.MaxInt64 while a new run awaits the agreement, and then follows the node's own wall clock.
	EstimateClusterTime() (estimate model.ClusterTime, isAgreed bool)
	// GetExpiryStart returns the time from which a time to live counts. It is EstimateClusterTime with a drift allowance
	// that does not grow with a metadata outage, and so is no upper bound.
	GetExpiryStart() (start model.ClusterTime, isAgreed bool)
	// GetTimeToLiveOrigin returns the time from which the remaining time of a key is measured.
	GetTimeToLiveOrigin() model.ClusterTime
	// IsExpiryDisputed reports whether the wall clocks have jumped ahead, and the time without that jump has not passed expiresAt.
	IsExpiryDisputed(expiresAt model.ClusterTime) bool
	// AwaitClusterTime has the time committed. It later calls done with whether Environment.CommittedTime and the
	// estimate agree on expiresAt.
	AwaitClusterTime(expiresAt model.ClusterTime, done func(isSettled bool))
}

// ExpiryWait bounds the waits of one request for the cluster time. The zero value has not waited.
type ExpiryWait struct {
	// firstWaitTime is the estimated cluster time at which the request first awaited an expiry, or 0. It awaits no later one.
	firstWaitTime model.ClusterTime
}

// isExpiryUnsettled reports whether the request of wait must wait before it can tell whether expiresAt has passed.
// committed is the committed time at which it read the key.
func (e *Environment) isExpiryUnsettled(wait ExpiryWait, committed, expiresAt model.ClusterTime) bool {
	if expiresAt == 0 || committed.HasPassed(expiresAt) {
		return false
	}
	estimate, _ := e.Clock.EstimateClusterTime()
	return min(estimate, cmp.Or(wait.firstWaitTime, estimate)).HasPassed(expiresAt)
}

// AwaitExpiry updates wait, and calls repeat once expiresAt is settled, or else refuse.
func (m *Machine) AwaitExpiry(wait *ExpiryWait, expiresAt model.ClusterTime, repeat func(), refuse func(wire.Response)) {
	if wait.firstWaitTime == 0 {
		wait.firstWaitTime, _ = m.env.Clock.EstimateClusterTime()
	}
	if m.env.CommittedTime.HasPassed(expiresAt) {
		repeat()
		return
	}
	m.env.Clock.AwaitClusterTime(expiresAt, func(isSettled bool) {
		switch {
		case isSettled:
			repeat()
		case m.env.Clock.IsExpiryDisputed(max(expiresAt-maxRetriedDispute, 1)):
			refuse(wire.Response{Status: wire.StatusTryAgain, Detail: wire.DisputedTimeDetail})
		default:
			refuse(wire.Response{Status: wire.StatusTryAgain, Detail: "a key is due to expire, and the cluster time has not been committed"})
		}
	})
}

// describeUnknownExpiry returns the detail of a refusal for a relative expiry that computeExpiry does not know.
func (e *Environment) describeUnknownExpiry() string {
	if _, isAgreed := e.Clock.EstimateClusterTime(); isAgreed {
		return wire.DisputedTimeDetail
	}
	return errTimeNotAgreed.Error()
}

// computeExpiry returns the expiry that options give to the key of current, and whether that has certainly passed. It
// returns false if it depends on a time that the wall clocks do not agree on.
func (e *Environment) computeExpiry(options *wire.Options, current *table.Version) (expiresAt model.ClusterTime, hasPassed, isKnown bool) {
	switch amount := model.ClusterTime(options.Expiry); options.ExpiryKind {
	case wire.ExpiryKeep:
		return current.ExpiresAt, false, true
	case wire.ExpiryAbsolute:
		return max(amount, 1), amount <= e.CommittedTime, true
	case wire.ExpiryRelative:
		now, isAgreed := e.Clock.GetExpiryStart()
		return max(now+min(amount, math.MaxInt64-now), 1), amount <= 0, isAgreed
	default:
		return 0, false, true
	}
}

// GetLikelyTime returns the time by which background work is planned.
func (e *Environment) GetLikelyTime() model.ClusterTime {
	if estimate, _ := e.Clock.EstimateClusterTime(); estimate != math.MaxInt64 {
		return estimate
	}
	return e.CommittedTime
}

func (e *Environment) getTimeToLive(expiresAt model.ClusterTime) int64 {
	return int64(max(expiresAt-e.Clock.GetTimeToLiveOrigin(), 0))
}
