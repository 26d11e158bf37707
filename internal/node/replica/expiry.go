package replica

import (
	"github.com/pinecrest-freight/salvor/internal/storage/table"
)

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
	if table.GetExpiredSize(manifest, r.env.GetLikelyTime()) > size {
		r.env.Clock.AwaitClusterTime(r.env.CommittedTime+1, func(bool) {})
	}
}
