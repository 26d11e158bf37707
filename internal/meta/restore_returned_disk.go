package meta

import (
	"slices"

	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// A disk that `meta rebuild` did not hear may return. Its records are merged into the suspended ones before its node
// registers, because the first assignment overwrites them.

// isReturnedDisk reports whether request comes from a disk whose records predate the rebuild and have not been merged.
func (l *Leader) isReturnedDisk(connection Connection, request *wire.Register) bool {
	return slices.Contains(l.state.Unheard.Nodes, request.Address.Node) && request.Newest.Term != 0 &&
		request.Newest.Term <= l.state.TermOffset && l.getSession(request.Address.Node).unusableDump != connection.ID
}

// mergeReturnedDisk proposes the changes that the records in dump, which came from session's node, call for. If it
// cannot yet, the node's next request to register repeats the dump.
func (l *Leader) mergeReturnedDisk(connection Connection, session *session, dump *wire.RecordDump) {
	isMerging := slices.ContainsFunc(l.listPendingCommands(), func(c *metastate.Command) bool {
		return c.ReturnedDisk != nil
	})
	if l.halted || isMerging || !slices.Contains(l.state.Unheard.Nodes, session.node) {
		return
	}
	held, isUsable := l.indexReturnedRecords(session.node, dump)
	if !isUsable {
		l.logger.Warn("the returned disk is incomplete or names unknown nodes, so it is no witness", "node", connection.Name)
		session.unusableDump = connection.ID
		return
	}
	returned := &metastate.ReturnedDisk{
		Node: session.node, Disk: metastate.FormerDisk{Generation: dump.Generation, LastRun: dump.Address.Run},
		Quorum: l.state.Unheard.Quorum,
	}
	if dump.Definition != nil && dump.Definition.Revision.IsAfter(l.state.Unheard.DefinitionRevision) {
		returned.Quorum = min(returned.Quorum, dump.Definition.GetRelocationQuorum())
	}
	unheard, definition := l.state.Unheard.RemoveDisk(returned), *l.definition.newest
	if dump.Definition != nil {
		definition.Relocations = model.MergeRelocations(definition.Relocations, dump.Definition.Relocations)
	}
	l.proposeDefinition(&definition)
	l.command.ReturnedDisk = returned
	for index, partition := range l.state.Partitions {
		next := partition.Record
		if !metastate.IsSuspended(next) || l.partitions[index].proposed {
			continue // An approval has come first.
		}
		if record := held[next.Partition]; record != nil && metastate.GetSource(record).Compare(metastate.GetSource(next)) > 0 {
			next = metastate.AdoptLaterRecord(next, record, &unheard)
		}
		if metastate.IsResumable(next) && !unheard.MayHoldLaterHistory(next, &definition) {
			next = metastate.ResumeRecord(next)
		}
		if next != partition.Record {
			l.partitions[index].proposed = true
			l.command.Changes = append(l.command.Changes, metastate.Change{Record: next})
		}
	}
}

// indexReturnedRecords returns the records of dump by partition, with the present node IDs. isUsable is false if dump is
// not from the disk that the suspended records name, or if it names a node that the rebuild did not count.
func (l *Leader) indexReturnedRecords(node model.NodeID, dump *wire.RecordDump) (held map[model.PartitionID]*model.Record, isUsable bool) {
	names := l.cluster.NodeNames
	if dump.Definition != nil {
		names = dump.Definition.NodeNames
	}
	isUsable = isWholeDisk(dump, l.cluster) && dump.HighestTerm <= l.state.TermOffset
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
	held = make(map[model.PartitionID]*model.Record)
	for _, record := range listValidRecords(dump, len(l.partitions)) {
		held[record.Partition] = record
		for index := range record.Copies {
			translateID(&record.Copies[index].Node)
		}
		for index := range record.WriteSet {
			translateID(&record.WriteSet[index].Node)
		}
		for index := range record.LeaseHolders {
			translateID(&record.LeaseHolders[index].Member.Node)
		}
	}
	for _, partition := range l.state.Partitions {
		record := partition.Record
		if holder := record.FindCopy(node); holder != nil && holder.Generation != 0 && metastate.IsSuspended(record) {
			isUsable = isUsable && held[record.Partition] != nil && dump.Generation >= holder.Generation
		}
	}
	return held, isUsable
}
