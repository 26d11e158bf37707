package meta

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/pinecrest-freight/salvor/internal/admin"
	"github.com/pinecrest-freight/salvor/internal/proto"
)

// unknownDecreeLead raises a rebuilt decree limit beyond any that the lost records could have had.
const unknownDecreeLead = 1 << 40

// Rebuild replaces a rolled-back state with the newest records that the nodes hold. It needs every node
// except those named in gone, which count as wiped and are decommissioned.
func (l *Leader) Rebuild(gone []string, done func(admin.MetaRebuild, error)) {
	var result admin.MetaRebuild
	goneNodes, err := l.findNodes(gone)
	if err == nil && l.state.Rollback == "" {
		err = errors.New("no node contradicts the metadata service, so there is nothing to rebuild")
	}
	if err != nil {
		done(result, err)
		return
	}
	var asked []proto.NodeID
	for _, session := range l.sessions {
		if !slices.Contains(goneNodes, session.node) {
			asked = append(asked, session.node)
		}
	}
	dumps := make([]*proto.RecordDump, len(l.sessions))
	l.askForTask(&proto.Task{ID: l.newReplyID(), Kind: proto.TaskDumpRecords}, asked, func(_ string, reply *proto.TaskReply) {
		if dump := reply.Dump; dump != nil && int(dump.Address.Node) < len(dumps) {
			dumps[dump.Address.Node] = dump
		}
	}, func(silent []proto.NodeID, err error) {
		if err == nil && len(silent) > 0 {
			err = fmt.Errorf("a rebuild needs the records of every node, and %s did not answer; "+
				"start them, or pass --gone for those that are lost for good", strings.Join(l.getNodeNames(silent), ", "))
		}
		if err != nil {
			done(result, err)
			return
		}
		l.command.Rebuild, result = l.mergeDumps(dumps)
		// Applying the rebuild replaces this Leader, which ends the operation.
		l.startOperation(storeTimeout, &operation{finish: func(err error) {
			err = cmp.Or(err, ErrNotLeader)
			if l.state.Rollback == "" {
				err = nil
			}
			done(result, err)
		}})
	})
}

// mergeDumps builds a state from the dumps, which are indexed by node and nil for a node that is gone.
func (l *Leader) mergeDumps(dumps []*proto.RecordDump) (*State, admin.MetaRebuild) {
	state := &State{Partitions: make([]Partition, l.cluster.Partitions), TermOffset: l.state.TermOffset + l.term}
	holders := make([][]proto.NodeID, l.cluster.Partitions)
	for node, dump := range dumps {
		stored := state.getOrCreateNode(proto.NodeID(node))
		if dump == nil {
			stored.Decommissioned = true
			continue
		}
		stored.Address, stored.Generation = dump.Address, max(stored.Generation, dump.Generation)
		state.TermOffset = max(state.TermOffset, dump.HighestTerm)
		dump.Records = slices.DeleteFunc(dump.Records, func(record *proto.Record) bool {
			return record == nil || int(record.Partition) >= len(holders) || len(record.Seals) == 0
		})
		for _, record := range dump.Records {
			holders[record.Partition] = append(holders[record.Partition], proto.NodeID(node))
			partition := &state.Partitions[record.Partition]
			if partition.Record == nil || record.Revision.IsAfter(partition.Record.Revision) {
				partition.Record = record
			}
			for _, member := range record.WriteSet {
				named := state.getOrCreateNode(member.Node)
				named.Generation = max(named.Generation, member.Generation)
			}
		}
	}
	for node, dump := range dumps {
		if dump != nil && slices.ContainsFunc(dump.Records, func(record *proto.Record) bool {
			server := record.FindServer()
			return server != nil && server.Run == dump.Address.Run && state.Partitions[record.Partition].Record.FindCopy(server.Node) == nil
		}) {
			state.Nodes[node].ExpelledRun = dump.Address.Run
		}
	}
	for index := range state.Nodes {
		if stored := &state.Nodes[index]; stored.Address.Run == 0 {
			stored.Generation++ // A wiped or gone node is of no generation that a write set names.
		}
	}

	var result admin.MetaRebuild
	placements := l.placePartitions()
	for index := range state.Partitions {
		partition := &state.Partitions[index]
		if partition.Record == nil {
			partition.Record = &proto.Record{Partition: proto.PartitionID(index), Seals: []proto.Seal{{}}}
			for _, node := range placements[index] {
				partition.Record.Copies = append(partition.Record.Copies, proto.Copy{Node: node})
			}
		}
		// Any later record would have reached one of this record's copies first.
		isComplete := !slices.ContainsFunc(partition.Record.Copies, func(holder proto.Copy) bool {
			return !slices.Contains(holders[index], holder.Node)
		})
		partition.Record = rebuildRecord(partition.Record, isComplete)
		if isComplete {
			result.Complete++
		} else {
			result.Incomplete++
		}
	}
	return state, result
}

// rebuildRecord returns the successor of the newest known record, in which no run holds a role.
func rebuildRecord(record *proto.Record, isComplete bool) *proto.Record {
	next := newEpoch(record)
	if server := record.FindServer(); server != nil {
		next.LeaseHolders = append(slices.Clip(record.LeaseHolders), proto.LeaseHolder{
			Member: server.GetMember(), Run: server.Run, Unfenced: !record.Sealed,
		})
	}
	for index := range next.Copies {
		next.Copies[index].Run = 0
	}
	if isComplete && record.Sealed {
		return next
	}
	next.Sealed, next.Rebuilt = false, true
	next.DecreeLimit = max(record.DecreeLimit, record.LostThrough, record.LastSeal().Position.Decree) + unknownDecreeLead
	if !isComplete {
		// Generation 0 is no disk's, so the partition has no witness.
		for index, holder := range next.Copies {
			next.Copies[index] = proto.Copy{Node: holder.Node, Role: proto.RoleBackup}
		}
		next.Copies[0].Role = proto.RolePrimary
		setWriteSet(next)
	}
	return next
}
