package state

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// NewRestoredRecord returns the successor of record, whose copies are empty and fenced. Its history is that of archived, up to seal.
func NewRestoredRecord(record, archived *model.Record, seal model.Seal) *model.Record {
	next, end := NewEpoch(record), seal.Position.Decree
	RevokeRoles(next)
	next.Seals, next.Sealed, next.Ballot, next.FailoversSince = AppendSeal(archived, seal), true, seal.Fence, 0
	next.Rebuilt = false
	next.DecreeLimit, next.LostThrough, next.AcceptedBlocks = end, 0, listRestoredApprovals(archived, end)
	next.Contradictions = listRestoredContradictions(archived, end)
	next.Deletions = slices.DeleteFunc(slices.Clone(archived.Deletions), func(deletion model.Deletion) bool { return deletion.Through > end })
	next.LostEntries, next.AwaitsArchive = nil, archived.AwaitsArchive
	next.MissedSeals, next.ProvenEnds = nil, nil
	for _, lost := range archived.LostEntries {
		if lost.Last = min(lost.Last, end); lost.First <= end {
			next.LostEntries, next.LostThrough = append(next.LostEntries, lost), max(next.LostThrough, lost.Last)
		}
	}
	return next
}

// AdoptArchivedSeals returns the rebuilt record with the seals and approvals of a later one, which only the archive has.
func AdoptArchivedSeals(record, archived *model.Record) *model.Record {
	next := *record
	next.Seals, next.LostThrough, next.LostEntries = archived.Seals, archived.LostThrough, archived.LostEntries
	next.AcceptedBlocks, next.Deletions, next.AwaitsArchive = archived.AcceptedBlocks, archived.Deletions, archived.AwaitsArchive
	if archived.Ballot > record.Ballot {
		next.OmittedBallots = record.OmittedBallots.Subtract(model.BallotRanges{{First: record.Ballot + 1, Last: archived.Ballot}})
		for _, omitted := range archived.OmittedBallots {
			next.OmittedBallots = next.OmittedBallots.AddRange(omitted)
		}
	}
	next.DecreeLimit = max(record.DecreeLimit, max(archived.DecreeLimit, archived.LostThrough)+UnknownDecreeLead)
	return &next
}
