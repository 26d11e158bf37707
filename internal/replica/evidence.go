package replica

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/proto"
)

// maxEvidenceKeys bounds the keys that one replica contributes to a loss report.
const maxEvidenceKeys = 1000

// GetEvidence describes what the replica holds durably.
func (r *Replica) GetEvidence(epoch proto.Epoch, member proto.Member) proto.Evidence {
	log := &r.log
	count := len(log.entries)
	for count > 0 && log.slots[count-1].lsn > r.durableLSN && log.entries[count-1].Decree > r.prepared {
		count--
	}
	evidence := proto.Evidence{
		Partition: r.partition, Epoch: epoch, Member: member,
		Promised:   r.promised,
		Checkpoint: log.manifest.Position, CheckpointTime: log.manifest.Time,
		Committed:          log.getPrefixPosition(min(count, log.countThrough(r.committed))),
		Tail:               r.env.Identity.GetTail(r.tailEpoch),
		PrimaryBallot:      r.primaryBallot,
		LostBlocks:         r.listReportedBlocks(),
		AcceptedBlockCount: len(log.manifest.AcceptedBlocks),
		Run:                r.env.Identity.Run,
	}
	for index := range count {
		entry := &log.entries[index]
		damaged := len(log.damaged) > 0 && log.isDamaged(entry.Decree)
		last := len(evidence.Spans) - 1
		if last < 0 || evidence.Spans[last].Last.Ballot != entry.Ballot || evidence.Spans[last].Damaged != damaged {
			evidence.Spans, last = append(evidence.Spans, proto.Span{First: entry.Decree, Damaged: damaged}), last+1
		}
		evidence.Spans[last].Last, evidence.Spans[last].Time = entry.Position(), entry.Time
		followsDamage := len(log.damaged) > 0 && entry.Decree >= log.damaged[0]
		if followsDamage && entry.Kind != proto.EntryInstall && len(evidence.Keys) < maxEvidenceKeys {
			evidence.Keys = append(evidence.Keys, proto.KnownKey{Ballot: entry.Ballot, Decree: entry.Decree, Key: entry.Key})
		}
	}
	return evidence
}

// listReportedBlocks returns the lost blocks of the checkpoint, and those of the install that is about to replace it.
func (r *Replica) listReportedBlocks() []proto.LostBlock {
	lost := r.getLostBlocks()
	if installed := r.findCommittedInstall(); installed != nil && r.record != nil && !r.mustHoldBack(installed) {
		lost = append(lost, r.env.Tables.GetLostBlocks(r.partition, installed)...)
		slices.SortStableFunc(lost, proto.LostBlock.Compare)
	}
	return slices.CompactFunc(lost, func(a, b proto.LostBlock) bool { return a.Compare(b) == 0 })
}

func (r *Replica) getLostBlocks() []proto.LostBlock {
	return r.env.Tables.GetLostBlocks(r.partition, r.log.manifest)
}
