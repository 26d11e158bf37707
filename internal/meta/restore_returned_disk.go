package meta

import (
	"cmp"
	"maps"
	"slices"

	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// A disk that `meta rebuild` did not hear may return. Its records are merged into the suspended ones before its node
// registers, because the first assignment overwrites them.

// isReturnedDisk reports whether request comes from a disk whose records predate the rebuild and have not been merged.
// The disk that continues the registered run is none: the rebuild or an earlier merge has refused it.
func (l *Leader) isReturnedDisk(connection Connection, request *wire.Register) bool {
	isRefused := request.LastRun != 0 && request.LastRun == l.getRun(request.Address.Node)
	mayHaveUpgrade := request.Software.Max >= 3 && l.precedesVersion2Rebuild(request.Newest)
	return !isRefused && (mayHaveUpgrade || slices.Contains(l.state.Unheard.Nodes, request.Address.Node)) && request.Newest.Term != 0 &&
		request.Newest.Term <= l.state.TermOffset && l.getSession(request.Address.Node).unusableDump != connection.ID
}

// mergeReturnedDisk proposes the changes that the records in dump, which came from session's node, call for. If it
// cannot yet, the node's next request to register repeats the dump.
func (l *Leader) mergeReturnedDisk(connection Connection, session *session, dump *wire.RecordDump) {
	isMerging := slices.ContainsFunc(l.listPendingCommands(), func(c *metastate.Command) bool {
		return c.ReturnedDisk != nil || len(c.Images) > 0
	}) || slices.ContainsFunc(l.state.Unheard.HeardDisks, metastate.HeardDisk.IsUnreportedImage)
	if l.halted || isMerging || !l.reportUnheardUpgrade(session, dump) {
		return
	} else if !slices.Contains(l.state.Unheard.Nodes, session.node) {
		session.unusableDump = connection.ID
		return
	} else if !l.stopRelocatedPartitions(session.node, dump) || !l.reportWritesAfterApprovals(session.node, dump) {
		return
	}
	exposed := l.findExposedImages(session.node, dump)
	if !l.reportEarlierProofs(exposed, dump) {
		return
	}
	l.command.Images = exposed
	for _, node := range l.command.Images {
		l.logger.Error("the metadata rebuild has heard an image, whose partitions need an approval", "node", l.GetNodeName(node), "exposed_by", connection.Name)
	}
	held, isUsable := l.indexReturnedRecords(session.node, dump)
	if !isUsable {
		l.logger.Warn("the returned disk is incomplete or names unknown nodes, so it is no witness", "node", connection.Name)
		session.unusableDump = connection.ID
		return
	}
	copies := slices.SortedFunc(maps.Values(held), func(a, b *heldCopy) int { return cmp.Compare(a.record.Partition, b.record.Partition) })
	returned := &metastate.ReturnedDisk{
		Node: session.node, Disk: metastate.FormerDisk{Generation: dump.Generation, LastRun: dump.Address.Run},
		Quorum: l.state.Unheard.Quorum, Heard: summarizeDisk(session.node, dump, copies),
		KnownRuns: l.listKnownRuns(l.state.Definition, l.state.Unheard.Nodes, [][]*heldCopy{copies}),
	}
	returned.KnownRuns = append(returned.KnownRuns, listReplacedDisks(l.state.Definition, l.state.Unheard.Nodes, dump)...)
	if dump.Definition != nil && (dump.Definition.HasVersion(3) || dump.Definition.Revision.IsAfter(l.state.Unheard.DefinitionRevision)) {
		returned.Quorum = min(returned.Quorum, dump.Definition.GetRelocationQuorum())
	}
	unheard, definition := l.state.Unheard.RemoveDisk(returned), *l.definition.newest
	if dump.Definition != nil {
		definition.Relocations = model.MergeRelocations(definition.Relocations, dump.Definition.Relocations)
	}
	l.proposeDefinition(&definition)
	l.command.ReturnedDisk = returned
	doubted := unheard
	doubted.MarkImages(slices.Concat(l.command.Images, l.findDisprovedDisks(held)))
	images := doubted.ListImages()
	doubted.Nodes = slices.Concat(unheard.Nodes, images)
	for index, partition := range l.state.Partitions {
		next := partition.Record
		if !metastate.IsSuspended(next) || l.partitions[index].proposed {
			continue // An approval has come first.
		}
		if returnedCopy := held[next.Partition]; returnedCopy != nil {
			next = mergeReturnedCopy(&partition, returnedCopy, &unheard)
			if next != partition.Record {
				next.FormerRuns = metastate.MergeFormerRuns(returnedCopy.listNamedRuns(), partition.Record.FormerRuns...)
			}
		}
		switch {
		case !metastate.IsResumable(next):
		case slices.ContainsFunc(images, func(node model.NodeID) bool { return next.FindCopy(node) != nil }):
			next = metastate.ClearWitnesses(metastate.NewEpoch(next))
		case !doubted.MayHoldLaterHistory(next, &definition):
			next = metastate.ResumeRecord(next)
		}
		if next != partition.Record {
			l.partitions[index].proposed = true
			l.command.Changes = append(l.command.Changes, metastate.Change{Record: next})
		}
	}
}

// mergeReturnedCopy returns the suspended record of partition, or the successor that returned calls for.
func mergeReturnedCopy(partition *metastate.Partition, returned *heldCopy, unheard *metastate.UnheardDisks) *model.Record {
	next, record := partition.Record, returned.record
	committed := model.Position{Ballot: next.Ballot, Decree: partition.Committed}
	keepsCommitted := !record.IsVoid(committed) || record.MayBeApprovedLoss(committed)
	order := metastate.GetSource(record).Compare(metastate.GetSource(next))
	isSuccessor := order > 0 && keepsCommitted && metastate.MayFollowSeal(record, next.LastSeal())
	isPredecessor := order <= 0 && metastate.MayFollowSeal(next, record.LastSeal()) && !metastate.ExcludesWithoutApproval(next, returned.settled)
	// A record whose ballot is its last fence was sealed, so its history ends at that seal.
	coversSource := next.Ballot == next.LastSeal().Fence && metastate.CoversEntry(record, next, next.LastSeal().Position, false)
	switch {
	case isPredecessor || !isSuccessor && returned.isCoveredBy(&heldCopy{record: next}):
	case isSuccessor || coversSource || len(next.Copies) == 1 && next.Copies[0].Node == returned.node:
		next = metastate.AdoptLaterRecord(next, record, unheard)
		wasHeard := func(member model.Member) bool {
			return member.Node != returned.node && !slices.Contains(unheard.Nodes, member.Node)
		}
		if !metastate.IsResumable(partition.Record) && slices.ContainsFunc(record.WriteSet, wasHeard) {
			metastate.ClearWitnesses(next) // That member may be why the partition has no witness.
		}
	default:
		// The disk has writes of another branch.
		diverged := []*heldCopy{returned}
		conflict := branch{head: &heldCopy{record: next}, foreign: diverged, diverged: diverged}
		next = metastate.ClearWitnesses(metastate.SuspendRecord(conflict.mergeRecords(nil), unheard))
		next.Contradictions = slices.Concat(next.Contradictions, conflict.listContradictions())
	}
	return next
}

// getNodeNamesOfDump returns the names of the node IDs in the records of dump.
func (l *Leader) getNodeNamesOfDump(dump *wire.RecordDump) []string {
	if dump.Definition != nil {
		return dump.Definition.NodeNames
	}
	return l.cluster.NodeNames
}

// indexReturnedRecords returns the copies in dump by partition, with the present node IDs. isUsable is false if dump is
// not from the disk that the suspended records name, or if it names a node that the rebuild did not count.
func (l *Leader) indexReturnedRecords(node model.NodeID, dump *wire.RecordDump) (held map[model.PartitionID]*heldCopy, isUsable bool) {
	names := l.getNodeNamesOfDump(dump)
	isUsable = isWholeDisk(dump, l.cluster) && dump.HighestTerm <= l.state.TermOffset && !l.predatesKnownRun(node, dump)
	for _, name := range names {
		_, isKnown := l.nodeIDs[name]
		isUsable = isUsable && (isKnown || name == "")
	}
	// A node that only a cluster file named has got a new ID.
	translateID := func(id *model.NodeID) {
		if isUsable = isUsable && int(*id) < len(names); isUsable {
			*id = l.nodeIDs[names[*id]]
		}
	}
	held = make(map[model.PartitionID]*heldCopy)
	for _, returned := range l.listHeldCopies(node, dump, len(l.partitions)) {
		record := returned.record
		held[record.Partition] = returned
		for index := range record.Copies {
			translateID(&record.Copies[index].Node)
		}
		for index := range record.WriteSet {
			translateID(&record.WriteSet[index].Node)
		}
		for index := range record.LeaseHolders {
			translateID(&record.LeaseHolders[index].Member.Node)
		}
		for index := range record.FormerRuns {
			translateID(&record.FormerRuns[index].Member.Node)
		}
	}
	for _, partition := range l.state.Partitions {
		record := partition.Record
		if holder := record.FindCopy(node); holder != nil && holder.Generation != 0 && metastate.IsSuspended(record) {
			// A disk without the record that made it a member is an image.
			returned := held[record.Partition]
			isUsable = isUsable && returned.hasNewestRecord(holder.GetMember()) && returned.record.Epoch >= holder.Since && dump.Generation >= holder.Generation
		}
	}
	return held, isUsable
}
