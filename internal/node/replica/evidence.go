package replica

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// maxEvidenceKeys bounds the keys that one replica contributes to a loss report.
const maxEvidenceKeys = 1000

// IsEvidenceDurable reports whether the log has prepared the replica's state and entries.
func (r *Replica) IsEvidenceDurable() bool {
	return r.stateLSN <= r.releasedLSN && r.prepared >= r.log.getLast().Decree
}

// HasEntriesInFlight reports whether GetEvidence omits the replica's last entry.
func (r *Replica) HasEntriesInFlight() bool { return r.isInFlight(len(r.log.entries)) }

// isInFlight reports whether the last of the log's first count entries has yet to be prepared.
func (r *Replica) isInFlight(count int) bool {
	return count > 0 && r.log.slots[count-1].lsn > r.releasedLSN && r.log.entries[count-1].Decree > r.prepared
}

// GetEvidence describes what the replica holds durably.
func (r *Replica) GetEvidence(epoch model.Epoch, member model.Member) model.Evidence {
	log := &r.log
	count := len(log.entries)
	for r.isInFlight(count) {
		count--
	}
	evidence := model.Evidence{
		Partition: r.partition, Epoch: epoch, Member: member,
		Promised:   r.promised,
		Checkpoint: log.manifest.Position, CheckpointTime: log.manifest.Time,
		Committed:          log.getPrefixPosition(min(count, log.countThrough(r.committed))),
		Tail:               r.env.Identity.GetTail(r.tailEpoch),
		PrimaryBallot:      r.primaryBallot,
		LostBlocks:         r.listReportedBlocks(),
		AcceptedBlockCount: len(log.manifest.AcceptedBlocks),
		Run:                r.env.Identity.Run,
		CanSkipDamage:      len(log.damaged) > 0,

		HasOnlyRestoredWrites: r.hasOnlyRestoredWrites(),
	}
	for index := range count {
		entry := &log.entries[index]
		damaged := len(log.damaged) > 0 && log.isDamaged(entry.Decree)
		last := len(evidence.Spans) - 1
		if last < 0 || evidence.Spans[last].Last.Ballot != entry.Ballot || evidence.Spans[last].Damaged != damaged {
			evidence.Spans, last = append(evidence.Spans, model.Span{First: entry.Decree, Damaged: damaged}), last+1
		}
		evidence.Spans[last].Last, evidence.Spans[last].Time = entry.Position(), entry.Time
		if damaged {
			evidence.Keys = appendKnownKeys(evidence.Keys, entry)
		}
	}
	evidence.IsUnprepared = r.prepared < min(evidence.GetPrepared().Decree, log.getIntactEnd())
	return evidence
}

// appendKnownKeys adds all keys of entry or none, because a report takes those of one decree to be complete.
func appendKnownKeys(keys []model.KnownKey, entry *model.Entry) []model.KnownKey {
	count := len(keys)
	for key := range entry.UserKeys() {
		if len(keys) == maxEvidenceKeys {
			return keys[:count]
		}
		keys = append(keys, model.KnownKey{Ballot: entry.Ballot, Decree: entry.Decree, Key: key})
	}
	return keys
}

// listReportedBlocks returns the lost blocks of the checkpoint, and those of the install that is about to replace it. Their ranges
// include the users' keys that they affect.
func (r *Replica) listReportedBlocks() []model.LostBlock {
	lost, newest := r.getLostBlocks(), r.log.manifest
	if installed := r.installer.FindCommittedInstall(); installed != nil && r.assembly == nil {
		lost, newest = append(lost, r.env.Tables.GetLostBlocks(r.partition, installed)...), installed
		slices.SortStableFunc(lost, model.LostBlock.Compare)
	}
	for index := 0; newest.HasElements && index < len(lost); index++ {
		lost[index].Keys = newest.FindAffectedKeys(lost[index].Keys)
	}
	return slices.CompactFunc(lost, func(a, b model.LostBlock) bool { return a.Compare(b) == 0 })
}

func (r *Replica) getLostBlocks() []model.LostBlock {
	return r.env.Tables.GetLostBlocks(r.partition, r.log.manifest)
}
