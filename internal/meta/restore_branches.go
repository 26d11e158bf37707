package meta

import (
	"cmp"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// A restored service changes records until a node contradicts it, so the records of a partition form a tree. Revisions,
// epochs and ballots order the records of one branch only. Between branches, the copies' logs decide: a rebuild continues
// a branch that has every entry which another may have acknowledged, and reports the entries if there is no such branch.

// heldCopy is what one disk holds of one partition.
type heldCopy struct {
	node   model.NodeID
	record *model.Record
	// log is clipped by record. It is nil if the node's program sends no evidence.
	log *recovery.Survivor
	// settled is the last entry of log that is committed, or that the whole write set holds.
	settled model.Position
	// isLost is set if the log of the halted service lacks record.
	isLost bool
	// runs lists the runs that the disk's identity names.
	runs []model.RunID
}

// listHeldCopies returns the copies in node's dump that belong to a cluster of partitionCount partitions.
func (l *Leader) listHeldCopies(node model.NodeID, dump *wire.RecordDump, partitionCount int) (copies []*heldCopy) {
	for index, record := range dump.Records {
		if !isValidRecord(record, partitionCount) {
			continue
		}
		held := &heldCopy{node: node, record: record, isLost: !l.state.Contains(record.Revision), runs: dump.Runs}
		if index < len(dump.Evidence) {
			held.log = new(recovery.NewSurvivor(record, dump.Evidence[index]))
			if held.settled = held.log.Committed; held.log.Tail == model.TailUnbounded {
				held.settled = held.log.Checkpoint
			}
		}
		copies = append(copies, held)
	}
	return copies
}

func findHeldCopy(copies []*heldCopy, node model.NodeID) *heldCopy {
	if index := slices.IndexFunc(copies, func(held *heldCopy) bool { return held.node == node }); index >= 0 {
		return copies[index]
	}
	return nil
}

func isInWriteSet(record *model.Record, node model.NodeID) bool {
	return slices.ContainsFunc(record.WriteSet, func(member model.Member) bool { return member.Node == node })
}

// getPrepared returns the end of the log. The receiver may be nil.
func (h *heldCopy) getPrepared() model.Position {
	if h == nil || h.log == nil {
		return model.Position{}
	}
	return h.log.GetPrepared()
}

// hasNewestRecord reports whether the copy is on the disk of member, and its log is not known to have lost records. Another
// disk may have its record from a restored service. The receiver may be nil.
func (h *heldCopy) hasNewestRecord(member model.Member) bool {
	return h != nil && (h.log == nil || h.log.Tail != model.TailUnbounded && h.log.Member.Generation == member.Generation)
}

// getAcknowledgedEnd returns the last entry of the log that may have been acknowledged under the copy's record.
func (h *heldCopy) getAcknowledgedEnd() model.Position {
	if isInWriteSet(h.record, h.node) {
		return h.getPrepared()
	}
	return h.settled
}

// getAcknowledgedTime returns a wall time at or after that of the entry at getAcknowledgedEnd, or 0 without a log.
func (h *heldCopy) getAcknowledgedTime() int64 {
	if h.log == nil {
		return 0
	}
	end := h.getAcknowledgedEnd().Decree
	if index := slices.IndexFunc(h.log.Spans, func(span model.Span) bool { return span.First <= end && end <= span.Last.Decree }); index >= 0 {
		return h.log.Spans[index].Time
	}
	return h.log.CheckpointTime
}

// hasEntryAfterApproval reports whether h may have acknowledged a write after an approval in record had given up its decree.
func (h *heldCopy) hasEntryAfterApproval(record *model.Record) bool {
	return metastate.FollowsApproval(record, h.getAcknowledgedEnd(), h.getAcknowledgedTime())
}

// contradictsApproval is hasEntryAfterApproval, except for uncommitted entries that a later seal on the approval's own branch has voided.
func (h *heldCopy) contradictsApproval(record *model.Record) bool {
	return h.hasEntryAfterApproval(record) && !metastate.IsVoidedByLaterSeal(record, h.record, h.getAcknowledgedEnd().Ballot, h.settled.Decree)
}

// settleEntries raises each heldCopy.settled to what its whole write set holds, since a disk learns of a commit late.
func settleEntries(copies []*heldCopy) {
	for _, held := range copies {
		end := held.getAcknowledgedEnd()
		for _, member := range held.record.WriteSet {
			switch other := findHeldCopy(copies, member.Node); {
			case other == nil || other.record.Ballot != held.record.Ballot:
				end = model.Position{}
			case other.getPrepared().Decree < end.Decree:
				end = other.getPrepared()
			}
		}
		if end.Decree > held.settled.Decree {
			held.settled = end
		}
	}
}

// mayPrecede reports whether nothing shows h to be on another branch than later, or after it.
func (h *heldCopy) mayPrecede(later *heldCopy) bool {
	return h == later || (later.isLost || !h.isLost) && metastate.MayPrecede(h.record, later.record) &&
		!metastate.ExcludesWithoutApproval(later.record, h.settled) && !later.hasOtherEntry(h.settled) && !h.contradictsApproval(later.record)
}

// hasOtherEntry reports whether the log has committed another entry at the decree of position, beyond every approved loss.
func (h *heldCopy) hasOtherEntry(position model.Position) bool {
	return h.log != nil && slices.ContainsFunc(h.log.Spans, func(span model.Span) bool {
		isInSpan := span.First <= position.Decree && position.Decree <= min(span.Last.Decree, h.settled.Decree)
		isOther := span.Last.Ballot != position.Ballot || span.Last.Decree == position.Decree && span.Last != position
		return isInSpan && isOther && position.Decree > h.record.LostThrough
	})
}

// isUnsucceeded reports whether no later write set can have followed the record of h on its branch. Such a write set has a
// member of this one, which then holds a later record or none, or else it follows a relocation.
func (h *heldCopy) isUnsucceeded(copies []*heldCopy, definition *model.Definition) bool {
	mayHaveRelocated := !definition.HasVersion(3) || definition.FindRelocation(h.record.Partition).Ballot >= h.record.Ballot
	return !mayHaveRelocated && len(h.record.WriteSet) > 0 && !slices.ContainsFunc(h.record.WriteSet, func(member model.Member) bool {
		held := findHeldCopy(copies, member.Node)
		return !held.hasNewestRecord(member) || !metastate.MayPrecede(held.record, h.record)
	})
}

// isKnownTo reports whether later has the settled entries of h, and a new grant for a run on a disk with the record of h. That
// run would have contradicted a service without that record. It acts on the grant before its disk has later.
func (h *heldCopy) isKnownTo(later *model.Record, copies []*heldCopy) bool {
	return metastate.CoversEntry(later, h.record, h.settled, false) && slices.ContainsFunc(later.Copies, func(grant model.Copy) bool {
		held := findHeldCopy(copies, grant.Node)
		return held != nil && metastate.MayPrecede(h.record, held.record) && held.record.Ballot == h.record.Ballot &&
			grant.Run != 0 && grant.Since > held.record.Epoch && slices.Contains(held.runs, grant.Run)
	})
}

// isSucceeded reports whether a member of the write set, other than the nodes in gone, holds a later record or none.
func (h *heldCopy) isSucceeded(copies []*heldCopy, gone []model.NodeID) bool {
	return slices.ContainsFunc(h.record.WriteSet, func(member model.Member) bool {
		held := findHeldCopy(copies, member.Node)
		return !slices.Contains(gone, member.Node) && (held == nil || !metastate.MayPrecede(held.record, h.record))
	})
}

// isCoveredBy reports whether each entry of h that may be acknowledged is in the history of head, or is an approved loss.
func (h *heldCopy) isCoveredBy(head *heldCopy) bool {
	end := h.getAcknowledgedEnd()
	return h.log != nil && metastate.CoversEntry(head.record, h.record, end, head.isLost && !h.isLost) && !head.hasOtherEntry(end) &&
		!h.hasEntryAfterApproval(head.record)
}

// describeContradiction returns the entries of h that the history of record is not known to have. h.log must not be nil.
func (h *heldCopy) describeContradiction(record *model.Record) *model.Contradiction {
	found := &model.Contradiction{
		Partition: record.Partition, Node: h.node, Committed: h.settled.Decree, Last: h.getPrepared(), ToTime: h.log.CheckpointTime,
	}
	found.First = min(metastate.FindCommonDecree(record, h.record)+1, found.Last.Decree)
	if count := len(h.log.Spans); count > 0 {
		found.ToTime = h.log.Spans[count-1].Time
	}
	return found
}

// branch is one way to continue a partition.
type branch struct {
	// head has a record that no other one succeeds.
	head *heldCopy
	// copies lists every copy of the partition, foreign those that do not precede head, and diverged those of foreign that
	// head does not cover.
	copies, foreign, diverged []*heldCopy
}

// chooseBranch returns the branch that a rebuild continues, or nil if copies is empty.
func chooseBranch(copies []*heldCopy, definition *model.Definition, gone ...model.NodeID) (best *branch) {
	settleEntries(copies)
	isPredecessor := func(held, later *heldCopy) bool {
		if !metastate.MayFollowSeal(later.record, held.record.LastSeal()) && !held.isSucceeded(copies, gone) {
			return false // Wall times count only where the write set cannot tell.
		}
		return held.mayPrecede(later) &&
			(held.record.Ballot == later.record.Ballot || !held.isUnsucceeded(copies, definition) || held.isKnownTo(later.record, copies))
	}
	for _, head := range copies {
		if slices.ContainsFunc(copies, func(other *heldCopy) bool {
			return other.record.Revision.IsAfter(head.record.Revision) && isPredecessor(head, other)
		}) {
			continue
		}
		candidate := &branch{head: head, copies: copies}
		for _, held := range copies {
			if isPredecessor(held, head) {
				continue
			}
			if candidate.foreign = append(candidate.foreign, held); !held.isCoveredBy(head) {
				candidate.diverged = append(candidate.diverged, held)
			}
		}
		if best == nil || slices.Compare(candidate.getRank(), best.getRank()) > 0 {
			best = candidate
		}
	}
	return best
}

// getRank is higher for a better branch: one that loses nothing, then one that may lose nothing, then one that keeps the most
// approvals and writes.
func (b *branch) getRank() []uint64 {
	var rank []uint64
	record := b.head.record
	for _, isBetter := range []bool{len(b.listContradictions()) == 0, !b.mayBePrefixOfOther(), b.head.isLost, !b.lacksMember(nil)} {
		if rank = append(rank, 0); isBetter {
			rank[len(rank)-1] = 1
		}
	}
	return append(rank, uint64(record.LostThrough), uint64(len(record.AcceptedBlocks)+len(record.Deletions)),
		uint64(b.head.settled.Decree), uint64(record.Ballot), uint64(record.Epoch))
}

// mayBePrefixOfOther reports whether the pruned history of a diverged copy may have every entry that b has acknowledged.
func (b *branch) mayBePrefixOfOther() bool {
	return slices.ContainsFunc(b.diverged, func(other *heldCopy) bool {
		return !slices.ContainsFunc(b.copies, func(held *heldCopy) bool {
			return !slices.Contains(b.foreign, held) && !held.isCoveredBy(other) && !other.mayHavePrunedEntry(held.getAcknowledgedEnd())
		})
	})
}

// mayHavePrunedEntry reports whether position precedes the retained seals, and nothing shows that the history lacks it.
func (h *heldCopy) mayHavePrunedEntry(position model.Position) bool {
	_, seal := h.record.GetDecreeBound(position.Ballot)
	return seal != nil && seal.Pruned != model.PrunedNone &&
		!h.record.IsVoid(position) && !h.record.ConflictsWithSeal(position) && !h.hasOtherEntry(position)
}

// lacksMember reports whether a member of the write set, other than the nodes in excused, has no record of the partition, or
// may have lost its newest one. Any other copy may have stopped before it stored its first one.
func (b *branch) lacksMember(excused []model.NodeID) bool {
	return slices.ContainsFunc(b.head.record.WriteSet, func(member model.Member) bool {
		return !findHeldCopy(b.copies, member.Node).hasNewestRecord(member) && !slices.Contains(excused, member.Node)
	})
}

// listContradictions returns the entries of the diverged copies that the record of the head does not report yet.
func (b *branch) listContradictions() (list []model.Contradiction) {
	for _, held := range b.diverged {
		if held.log == nil {
			continue
		}
		if found := held.describeContradiction(b.head.record); !b.head.record.HasContradiction(found) {
			list = append(list, *found)
		}
	}
	return list
}

// getCommittedDecree returns the highest decree of the branch that a copy knows to be committed.
func (b *branch) getCommittedDecree() (committed model.Decree) {
	for _, held := range b.copies {
		if held.log != nil && !slices.Contains(b.diverged, held) {
			committed = max(committed, min(held.settled.Decree, recovery.NewSurvivor(b.head.record, held.log.Evidence).Committed.Decree))
		}
	}
	return committed
}

// mergeRecords returns the record of the head with every node that may hold a longer history as a copy, and with the
// servers of the other branches as lease holders. It has no diverged copy, so a recovery never mixes two histories.
func (b *branch) mergeRecords(unheard []model.NodeID) *model.Record {
	merged := *b.head.record
	merged.Copies, merged.LeaseHolders = slices.Clone(merged.Copies), slices.Clip(merged.LeaseHolders)
	addCopy := func(node model.NodeID) {
		if merged.FindCopy(node) == nil {
			merged.Copies = append(merged.Copies, model.Copy{Node: node})
		}
	}
	var longest model.Decree
	for _, holder := range merged.Copies {
		longest = max(longest, findHeldCopy(b.copies, holder.Node).getPrepared().Decree)
	}
	for _, held := range b.copies {
		if end := held.getPrepared(); len(b.foreign) > 0 || end.Ballot > merged.LastSeal().Fence && end.Decree > longest {
			addCopy(held.node)
		}
	}
	for _, held := range b.foreign {
		for _, holder := range held.record.Copies {
			if slices.Contains(unheard, holder.Node) {
				addCopy(holder.Node)
			}
		}
		for _, holder := range metastate.RestoreRecord(held.record).LeaseHolders {
			if !slices.Contains(merged.LeaseHolders, holder) {
				merged.LeaseHolders = append(merged.LeaseHolders, holder)
			}
		}
	}
	isDiverged := func(node model.NodeID) bool { return findHeldCopy(b.diverged, node) != nil }
	merged.Copies = slices.DeleteFunc(merged.Copies, func(holder model.Copy) bool { return isDiverged(holder.Node) })
	merged.WriteSet = slices.DeleteFunc(slices.Clone(merged.WriteSet), func(member model.Member) bool { return isDiverged(member.Node) })
	return &merged
}

// restoreRecord returns the record with which the branch continues. It is suspended or stopped if it needs an approval.
func (b *branch) restoreRecord(unheard *metastate.UnheardDisks, definition *model.Definition) *model.Record {
	merged := b.mergeRecords(unheard.Nodes)
	mayHaveLaterHistory := unheard.MayHoldLaterHistory(merged, definition)
	hasNoProof := metastate.IsSuspended(b.head.record) || b.lacksMember(unheard.Nodes) ||
		len(merged.WriteSet) < len(b.head.record.WriteSet) || len(b.foreign) > 0 && mayHaveLaterHistory
	if definition.HasVersion(3) {
		merged.Contradictions = slices.Concat(merged.Contradictions, b.listContradictions())
		merged.FormerRuns = b.head.listNamedRuns()
		for _, held := range b.foreign {
			merged.FormerRuns = metastate.MergeFormerRuns(merged.FormerRuns, slices.DeleteFunc(held.listNamedRuns(), func(former model.FormerRun) bool {
				return !slices.Contains(unheard.Nodes, former.Member.Node)
			})...)
		}
		for _, holder := range merged.Copies {
			merged.FormerRuns = unheard.AddKnownRun(merged.FormerRuns, holder.Node)
		}
	} else {
		hasNoProof = hasNoProof || len(b.diverged) > 0
	}
	for _, held := range b.foreign {
		merged.Epoch = max(merged.Epoch, held.record.Epoch)
		if merged.Sealed { // A copy takes no role under a lower ballot than it has promised.
			merged.Ballot = max(merged.Ballot, held.record.Ballot, cmp.Or(held.log, &recovery.Survivor{}).Promised)
		}
	}
	switch {
	case hasNoProof:
		return metastate.ClearWitnesses(metastate.SuspendRecord(merged, unheard))
	case mayHaveLaterHistory:
		return metastate.SuspendRecord(merged, unheard)
	default:
		return metastate.RestoreRecord(merged)
	}
}
