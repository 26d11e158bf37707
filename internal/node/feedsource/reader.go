package feedsource

import (
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/replica"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// reader computes the next result of one subscription.
type reader struct {
	history
	result wire.FeedResult
	// remainingSize is the number of bytes that the response may still take.
	remainingSize int64
}

// serverState is what a reader needs of the partition's primary or lone reader.
type serverState struct {
	node model.NodeID
	// lastDecree ends its log. hasLease shows that no successor serves.
	lastDecree model.Decree
	hasLease   bool
	// restoreFence is model.LossState.RestoreFence.
	restoreFence model.Ballot
}

// readAsServer reports every notice that the position needs, and the entries that follow it.
func (r *reader) readAsServer(server serverState, acceptsGap bool) {
	position, losses := &r.result.To, r.record.GetLossState()
	losses.RestoreFence = server.restoreFence
	isAhead := position.Losses.LostThrough > losses.LostThrough || position.Losses.DeletionSequence > losses.DeletionSequence
	if !server.hasLease && (position.IsLatest || isAhead || position.Losses.RangeHash != losses.RangeHash ||
		position.Losses.RestoreFence != losses.RestoreFence) {
		return // A successor may have a newer record.
	}
	// Only a restore or a rebuild of the metadata lowers these.
	position.Losses.LostThrough = min(position.Losses.LostThrough, losses.LostThrough)
	position.Losses.DeletionSequence = min(position.Losses.DeletionSequence, losses.DeletionSequence)
	if position.IsLatest {
		*position = wire.FeedPosition{Position: r.getEnd(), Losses: losses}
	}
	r.rewindVoidPosition()
	r.reportRestore(losses.RestoreFence)
	entries, isFound := r.findEntries(position.Position)
	if !isFound {
		start, mayBeUncommitted := r.findStart(), r.getEnd().Decree < position.Decree && position.Decree <= server.lastDecree
		switch {
		case mayBeUncommitted || !server.hasLease && (acceptsGap || position.Decree >= start.Decree):
		case position.Decree >= start.Decree:
			r.addNotice(wire.NoticeDiverged, model.DecreeRange{First: 1, Last: position.Decree})
			*position = wire.FeedPosition{}
		case acceptsGap:
			r.skipEntries(start)
		default:
			r.result.Shortage = r.newShortage(server.node, start.Decree)
		}
		return
	}
	r.reportInteriorLosses(losses)
	r.reportLostBlocks()
	if len(entries) == 0 && server.lastDecree == position.Decree {
		r.reportLostDecrees(losses.LostThrough)
	}
	r.readEntries(entries)
}

// readAsHolder reports the entries that the server lacks, as far as this copy has them.
func (r *reader) readAsHolder(shortage *wire.FeedShortage) {
	if entries, _ := r.findEntries(r.result.To.Position); len(entries) > 0 && r.result.To.Decree < shortage.Through {
		r.readEntries(entries)
	} else {
		r.result.Shortage = &wire.FeedShortage{}
	}
}

// readEntries stops before a skipped range, unless that is at the start.
func (r *reader) readEntries(entries []model.Entry) {
	for index := range entries {
		entry := &entries[index]
		if index == 0 {
			r.reportLostDecrees(entry.Decree - 1)
		} else if entry.Skipped > 0 || r.remainingSize <= 0 {
			return
		}
		if !model.ContainsDecree(r.record.LostEntries, entry.Decree) {
			r.result.Changes = AppendChanges(r.result.Changes, entry)
		}
		r.result.To.Position = entry.Position()
		r.remainingSize -= replica.GetEntriesSize(entries[index : index+1])
	}
}

func (r *reader) addNotice(kind wire.FeedNoticeKind, decrees model.DecreeRange) {
	notice := wire.FeedNotice{Kind: kind, Decrees: decrees}
	if delivered := r.result.To.Decree; delivered >= decrees.First {
		notice.DeliveredThrough = min(delivered, decrees.Last)
	}
	r.result.Notices = append(r.result.Notices, notice)
}

// reportLostDecrees takes a decree through which the history has no entry after the position.
func (r *reader) reportLostDecrees(last model.Decree) {
	if position := &r.result.To; last > max(position.Decree, position.Losses.LostThrough) {
		r.addNotice(wire.NoticeLostDecrees, model.DecreeRange{First: position.Decree + 1, Last: last})
		position.Losses.LostThrough = last
	}
}

// rewindVoidPosition moves a position whose entry the history has lost to the seal that lost it.
func (r *reader) rewindVoidPosition() {
	position := &r.result.To
	bound, seal := r.record.GetDecreeBound(position.Ballot)
	if position.Decree <= bound {
		return
	}
	if lost := r.findLostDecrees(seal); seal.Approved {
		r.addNotice(wire.NoticeLostDecrees, model.DecreeRange{First: lost.First, Last: max(lost.Last, position.Decree)})
		position.Losses.LostThrough = lost.Last
	} else {
		r.addNotice(wire.NoticeDiverged, model.DecreeRange{First: lost.First, Last: position.Decree})
	}
	position.Position = seal.Position
}

// reportRestore tells a position from before the restore with fence that the writes after the restore point are lost, unless
// rewindVoidPosition has. The consumer may have received more than its saved position, and nobody knows their last decree.
func (r *reader) reportRestore(fence model.Ballot) {
	position := &r.result.To
	if position.Losses.RestoreFence != fence && fence != 0 && len(r.result.Notices) == 0 {
		point, _ := r.record.GetDecreeBound(fence - 1)
		first := min(point, r.getEnd().Decree) + 1
		r.addNotice(wire.NoticeLostDecrees, model.DecreeRange{First: first, Last: first})
	}
	position.Losses.RestoreFence = fence
}

// skipEntries reports a gap through start, and the approved losses within it.
func (r *reader) skipEntries(start model.Position) {
	position := &r.result.To
	r.addNotice(wire.NoticeGap, model.DecreeRange{First: position.Decree + 1, Last: start.Decree})
	for index := range r.record.Seals {
		if seal := &r.record.Seals[index]; seal.Approved && position.Decree <= seal.Position.Decree && seal.Position.Decree < start.Decree {
			lost := r.findLostDecrees(seal)
			if lost.Last = min(lost.Last, start.Decree-1); lost.Last >= lost.First && lost.Last > position.Losses.LostThrough {
				r.addNotice(wire.NoticeLostDecrees, lost)
				position.Losses.LostThrough = lost.Last
			}
		}
	}
	position.Position = start
}

// reportInteriorLosses repeats the earlier ranges with each new one, since the position has only their hash.
func (r *reader) reportInteriorLosses(losses model.LossState) {
	if reported := &r.result.To.Losses; reported.RangeHash != losses.RangeHash {
		for _, decrees := range r.record.ListInteriorLosses() {
			r.addNotice(wire.NoticeLostEntries, decrees)
		}
		reported.RangeHash = losses.RangeHash
	}
}

// reportLostBlocks reports a deletion only after the writes that it deletes, which would otherwise undo the consumer's repair.
func (r *reader) reportLostBlocks() {
	position := &r.result.To
	for index := range r.record.Deletions {
		deletion := &r.record.Deletions[index]
		if deletion.Sequence <= position.Losses.DeletionSequence {
			continue
		} else if position.Decree < min(deletion.Through, r.getEnd().Decree) {
			return
		}
		notice := wire.FeedNotice{Kind: wire.NoticeLostBlocks}
		for _, block := range deletion.Blocks {
			notice.KeyRanges = append(notice.KeyRanges, r.manifest.FindAffectedKeys(block.Keys))
			r.remainingSize -= int64(len(block.Keys.Start) + len(block.Keys.End))
		}
		r.result.Notices, position.Losses.DeletionSequence = append(r.result.Notices, notice), deletion.Sequence
	}
}

func (r *reader) newShortage(server model.NodeID, through model.Decree) *wire.FeedShortage {
	shortage := &wire.FeedShortage{Through: through, Ballot: r.record.Ballot}
	for _, holder := range r.record.Copies {
		if holder.Node != server && holder.Role != model.RoleRetired {
			shortage.Holders = append(shortage.Holders, holder.Node)
		}
	}
	return shortage
}
