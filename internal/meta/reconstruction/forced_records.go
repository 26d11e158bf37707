package reconstruction

import (
	"cmp"
	"slices"

	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// listRecordSources returns, by partition, the records of logged and of the disks that use the node IDs of definition.
func (e *evidence) listRecordSources(definition *model.Definition, logged *metastate.State) [][]*model.Record {
	sources := make([][]*model.Record, definition.Partitions)
	addRecord := func(record *model.Record) {
		hasUnknownNode := slices.ContainsFunc(record.Copies, func(holder model.Copy) bool { return int(holder.Node) >= len(definition.NodeNames) })
		if len(record.Copies) > 0 && !hasUnknownNode {
			sources[record.Partition] = append(sources[record.Partition], record)
		}
	}
	if hasSameNodeIDs(definition, logged.Definition) {
		for _, partition := range logged.Partitions {
			addRecord(partition.Record)
		}
	}
	for _, held := range e.disks {
		if hasSameNodeIDs(definition, held.Definition) {
			for _, record := range held.ListValidRecords(definition.Partitions) {
				addRecord(record)
			}
		}
	}
	return sources
}

// selectRecord returns the newest of records on lineage, or else the newest foreign one, or nil. A suspended record has the
// ballot of its source, so a later record of that history outranks it, whatever their revisions.
func selectRecord(records []*model.Record, lineage *model.Lineage) *model.Record {
	records = slices.DeleteFunc(slices.Clone(records), func(record *model.Record) bool { return record.Ballot == 0 }) // It had no source.
	if len(records) == 0 {
		return nil
	}
	return slices.MaxFunc(records, func(a, b *model.Record) int {
		return cmp.Or(compareMembership(lineage, a.Revision, b.Revision), cmp.Compare(a.Ballot, b.Ballot), cmp.Compare(a.Epoch, b.Epoch),
			compareRevisions(a.Revision, b.Revision))
	})
}

// suspendRecord returns the suspended successor of source. records are all that were heard of its partition.
func (b *branch) suspendRecord(source *model.Record, records []*model.Record) *model.Record {
	next := metastate.NewEpoch(source)
	metastate.RevokeRoles(next)
	for index := range next.Copies {
		next.Copies[index].Role = model.RoleBackup
	}
	next.Copies[0].Role = model.RolePrimary
	metastate.SetWriteSet(next)
	next.Sealed, next.Rebuilt, next.UnfencedPrimary = false, true, nil
	next.DecreeLimit = max(next.DecreeLimit, next.LostThrough, next.LastSeal().Position.Decree) + metastate.UnknownDecreeLead
	// A write set of unheard nodes may serve until its isolation timeout, which also outlasts every known lease.
	next.LeaseHolders = []model.LeaseHolder{{Member: next.WriteSet[0], Unfenced: true}}
	next.ReportStart = b.findReportStart(source, records)
	if !b.opened.Contains(source.Revision) {
		next.Adopted, next.ReportStart = new(source.Revision), 1
	}
	return next
}

// findReportStart returns model.Record.ReportStart for the successor of source.
func (b *branch) findReportStart(source *model.Record, records []*model.Record) (start model.Decree) {
	lowerStart := func(decree model.Decree) { start = getEarlierStart(start, decree) }
	if b.fork != nil {
		lowerStart(b.findSealedDecree(source, records, *b.fork) + 1)
	}
	// A forced rebuild that source has missed exempts the branches from its fork, although no report of this history covers them.
	for _, rebuild := range b.opened.ListForcedRebuilds() {
		if fork := *cmp.Or(rebuild.ReportsFrom, &model.Revision{}); rebuild.Epoch.IsAfter(source.Revision.Epoch) && source.Revision.IsAfter(fork) {
			lowerStart(b.findSealedDecree(source, records, fork) + 1)
		}
	}
	if source.IsSuspended() {
		lowerStart(source.ReportStart)
	}
	return start
}

// getEarlierStart returns the lower of two values of model.Record.ReportStart, in which 0 is no bound.
func getEarlierStart(a, b model.Decree) model.Decree { return min(cmp.Or(a, b), cmp.Or(b, a)) }

// findSealedDecree returns the decree of the last seal of source that is known to precede fork, or 0.
func (b *branch) findSealedDecree(source *model.Record, records []*model.Record, fork model.Revision) model.Decree {
	if fork == (model.Revision{}) {
		return 0
	}
	ballotBase := b.opened.GetPrefix(fork).Last.BallotBase
	for _, seal := range slices.Backward(source.Seals) {
		if seal.Fence < ballotBase || slices.ContainsFunc(records, func(record *model.Record) bool {
			return !record.Revision.IsAfter(fork) && b.opened.Contains(record.Revision) && record.LastSeal().Fence >= seal.Fence
		}) {
			return seal.Position.Decree
		}
	}
	return 0
}
