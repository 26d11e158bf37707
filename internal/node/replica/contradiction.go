package replica

import (
	"fmt"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// maxContradictionKeySize bounds the total size of a contradiction's keys, which stay in the record until its approval.
const maxContradictionKeySize = 64 << 10

// newContradiction describes the log from the entry at index on. The index -1 includes the checkpoint.
func (r *Replica) newContradiction(index int) *model.Contradiction {
	found := &model.Contradiction{
		Partition: r.partition, Node: r.env.Node, First: 1, Committed: r.committed, Last: r.log.getLast(), ToTime: r.log.manifest.Time,
	}
	if index >= 0 {
		found.First, found.FromTime = r.log.entries[index].Decree, r.log.entries[index].Time
	}
	keySize := 0
	for _, entry := range r.log.entries[max(index, 0):] {
		found.ToTime = entry.Time
		for key := range entry.UserKeys() {
			if len(found.Keys) < maxEvidenceKeys && keySize+len(key) <= maxContradictionKeySize {
				found.Keys, keySize = append(found.Keys, key), keySize+len(key)
			}
		}
	}
	return found
}

// removeContradicted calls remove, which erases the evidence of found from the log, once the node has stored found.
// Until then the replica holds no role.
func (r *Replica) removeContradicted(found *model.Contradiction, remove func()) {
	r.dropRole()
	r.isContradicted = true
	r.env.StoreContradiction(found, func() {
		r.isContradicted = false
		remove()
		r.ApplyRecord(r.record)
	})
}

// resetDivergedLog discards a log that the seals allow and that the digest chain contradicts at decree. It may end the
// replica's role.
func (r *Replica) resetDivergedLog(decree model.Decree) {
	discard := func() { r.discardLog(model.Truncation{}) }
	agreedCount := r.countAgreedEntries()
	settledCount := r.log.countThrough(r.getSettledDecree())
	if settled := r.log.getPrefixPosition(settledCount); settled.Decree > 0 && settledCount > agreedCount && !r.record.MayBeApprovedLoss(settled) {
		r.removeContradicted(r.newContradiction(agreedCount), discard)
		return
	}
	r.env.RaiseLastingAlarm(r.partition, fmt.Sprintf("this copy's digest differs from the partition's at decree %d; the copy is in quarantine", decree))
	discard()
}

// countAgreedEntries returns the number of entries through the newest sealed position that the log holds, or -1 if it
// holds none.
func (r *Replica) countAgreedEntries() int {
	for _, seal := range slices.Backward(r.record.Seals) {
		if count := r.log.countThrough(seal.Position.Decree); r.log.getPrefixPosition(count) == seal.Position {
			return count
		}
	}
	return -1
}

// isOnAbandonedBranch reports whether the record, unlike previous, has a contradiction whose last entry this copy still
// holds. A metadata rebuild has found it. No seal need void that entry, because two branches can issue the same ballot.
func (r *Replica) isOnAbandonedBranch(previous *model.Record) bool {
	return previous != nil && slices.ContainsFunc(r.record.Contradictions, func(found model.Contradiction) bool {
		return found.Node == r.env.Node && !previous.HasContradiction(&found) &&
			r.log.getPrefixPosition(r.log.countThrough(found.Last.Decree)) == found.Last
	})
}
