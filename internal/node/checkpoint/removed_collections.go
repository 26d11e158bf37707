package checkpoint

import (
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
)

// One small entry can remove a collection of any size, so the count of deletes does not show its garbage. The primary therefore
// watches the log for the collections that own the samples of its last estimate.

const (
	// The log is flushed once it has removed the owners of 1/removedSizeDivisor of the tables.
	removedSizeDivisor = 8
	// maxScannedCount bounds the operations of the log that one check reads on the event loop.
	maxScannedCount = 1 << 15
	// removedAt precedes every cluster time.
	removedAt model.ClusterTime = 1
)

// removalState is what the entries since the last estimate have done to its sampled collections.
type removalState struct {
	scannedThrough model.Decree
	// endsAt has the expiry of each collection that those entries have written, or 0 if it has none. That of a removed one is removedAt.
	endsAt map[string]model.ClusterTime
	// isReported is set once the removals have asked for a flush, and awaitsFlush until that is installed.
	isReported, awaitsFlush bool
}

// tickRemovals has the removals flushed and then sampled, if they may make a merge due.
func (s *Scheduler) tickRemovals() {
	garbage := &s.merges.garbage
	state, owners := &garbage.removals, garbage.estimate.Owners
	if len(owners) == 0 || state.isReported {
		return
	}
	s.scanRemovals()
	var removedSize int64
	for key, endsAt := range state.endsAt {
		if max(s.env.GetLikelyTime(), removedAt+1).HasPassed(endsAt) {
			removedSize += owners[key].Size
		}
	}
	if removedSize <= s.replica.GetManifest().GetSize()/removedSizeDivisor {
		return
	}
	state.isReported, state.awaitsFlush = true, s.hasUnflushedWrites()
	if garbage.hasManyDeletes = garbage.hasManyDeletes || !state.awaitsFlush; state.awaitsFlush {
		s.RequestFlush()
	}
}

func (s *Scheduler) scanRemovals() {
	state, owners := &s.merges.garbage.removals, s.merges.garbage.estimate.Owners
	entries := s.replica.GetEntriesThrough(s.replica.GetCommittedDecree())
	for index, count := len(s.replica.GetEntriesThrough(state.scannedThrough)), 0; index < len(entries) && count < maxScannedCount; index++ {
		for _, operation := range entries[index].Operations() {
			count++
			if owner, isSampled := owners[string(operation.Key)]; isSampled {
				endsAt := operation.ExpiresAt
				if model.GetIncarnation(operation.Type, operation.Value) != owner.Incarnation {
					endsAt = removedAt
				}
				state.endsAt[string(operation.Key)] = endsAt
			}
		}
		state.scannedThrough = entries[index].Decree
	}
}

// noteMergedExpiries follows the install entry of a merge. One that has removed the header of an expired collection may have kept its
// elements, which only a new estimate shows.
func (s *Scheduler) noteMergedExpiries(merged *model.Manifest) {
	state := &s.merges.garbage
	if table.CountRuns(merged) == 1 && state.estimate.GetExpiredSize(s.env.CommittedTime) > merged.GetSize()/removedSizeDivisor {
		state.hasManyDeletes = true
	}
}
