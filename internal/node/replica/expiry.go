package replica

import (
	"cmp"
	"math"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// A key is absent once the committed cluster time has passed its expiry, and present while the node's estimate has not.
// In between, its requests wait for the metadata service to commit a later time.

// isExpiryUnsettled reports whether caller must wait before it can tell whether expiresAt has passed. committed is the
// committed time at which it read the key.
func (r *Replica) isExpiryUnsettled(caller *Caller, committed, expiresAt model.ClusterTime) bool {
	if expiresAt == 0 || committed.HasPassed(expiresAt) {
		return false
	}
	estimate, _ := r.env.EstimateClusterTime()
	return min(estimate, cmp.Or(caller.firstWaitTime, estimate)).HasPassed(expiresAt)
}

// awaitExpiry calls repeat once expiresAt is settled, or refuses the request with finding.
func (r *Replica) awaitExpiry(caller Caller, expiresAt model.ClusterTime, finding model.Finding, repeat func(Caller)) {
	if caller.firstWaitTime == 0 {
		caller.firstWaitTime, _ = r.env.EstimateClusterTime()
	}
	if r.env.CommittedTime.HasPassed(expiresAt) {
		repeat(caller)
		return
	}
	r.env.AwaitClusterTime(expiresAt, func(isSettled bool) {
		if isSettled {
			repeat(caller)
		} else {
			r.env.Respond(caller, wire.Response{
				Status: wire.StatusTryAgain, Finding: finding, Detail: "a key is due to expire, and the cluster time has not been committed",
			})
		}
	})
}

// computeExpiry returns the expiry that options give to the key of current, and whether that has certainly passed. It
// returns false if it depends on a time that the wall clocks do not agree on.
func (r *Replica) computeExpiry(options *wire.Options, current *table.Version) (expiresAt model.ClusterTime, hasPassed, isKnown bool) {
	switch amount := model.ClusterTime(options.Expiry); options.ExpiryKind {
	case wire.ExpiryKeep:
		return current.ExpiresAt, false, true
	case wire.ExpiryAbsolute:
		return max(amount, 1), amount <= r.env.CommittedTime, true
	case wire.ExpiryRelative:
		now, isAgreed := r.env.GetExpiryStart()
		return max(now+min(amount, math.MaxInt64-now), 1), amount <= 0, isAgreed
	default:
		return 0, false, true
	}
}

// getLikelyTime returns the time by which background work is planned.
func (r *Replica) getLikelyTime() model.ClusterTime {
	if estimate, _ := r.env.EstimateClusterTime(); estimate != math.MaxInt64 {
		return estimate
	}
	return r.env.CommittedTime
}

// tickExpiry makes a merge reclaim the records that have expired. It has the time committed if that is all a merge lacks.
func (r *Replica) tickExpiry() {
	merges, manifest := &r.primary.checkpoints.merges, r.log.manifest
	size := table.GetExpiredSize(manifest, r.env.CommittedTime)
	if size > 0 {
		merges.mayBeDue = true
	}
	// A follower may lack the space for an output that is no longer worth installing.
	if job := r.primary.checkpoints.compaction; job.isOffered() {
		if output := job.offer.Manifest; 2*table.GetExpiredSize(output, r.env.CommittedTime) > output.GetSize() {
			r.withdrawOffers([]uint64{job.offer.ID})
		}
	}
	if table.GetExpiredSize(manifest, r.getLikelyTime()) > size {
		r.env.AwaitClusterTime(r.env.CommittedTime+1, func(bool) {})
	}
}
