package meta

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/pinecrest-freight/salvor/internal/admin"
	"github.com/pinecrest-freight/salvor/internal/proto"
)

// unknownDecreeLead raises a rebuilt decree limit beyond any that the lost records could have had.
const unknownDecreeLead = 1 << 40

// Rebuild replaces a rolled-back state with the newest records that the nodes hold. It needs every node
// except those named in gone, which count as wiped and are decommissioned.
func (l *Leader) Rebuild(gone []string, done func(admin.MetaRebuild, error)) {
	var result admin.MetaRebuild
	if l.state.Rollback == "" {
		done(result, errors.New("no node contradicts the metadata service, so there is nothing to rebuild"))
		return
	} else if l.dumps != nil {
		done(result, fmt.Errorf("another rebuild is running: %w", ErrNotLeader))
		return
	}
	dumps := make(map[string]*proto.RecordDump)
	l.dumps = dumps
	for _, name := range slices.Sorted(maps.Keys(l.connections)) {
		l.driver.SendNode(l.connections[name], &proto.Task{Kind: proto.TaskDumpRecords})
	}
	listSilent := func() []string {
		return slices.DeleteFunc(slices.Clone(l.mergeDefinitions(dumps).NodeNames), func(name string) bool {
			return name == "" || dumps[name] != nil || slices.Contains(gone, name)
		})
	}
	isComplete := func() bool { return len(dumps)+len(gone) >= len(l.connections) && len(listSilent()) == 0 }
	l.startOperation(taskTimeout, &operation{isComplete: isComplete, finish: func(err error) {
		l.dumps = nil
		maps.DeleteFunc(dumps, func(name string, _ *proto.RecordDump) bool { return slices.Contains(gone, name) })
		definition := l.mergeDefinitions(dumps)
		for _, name := range gone {
			if _, found := definition.FindNode(name); !found {
				err = cmp.Or(err, fmt.Errorf("the cluster has no node %q", name))
			}
		}
		if silent := listSilent(); err == nil && len(silent) > 0 {
			err = fmt.Errorf("a rebuild needs the records of every node, and %s did not answer; "+
				"start them, or pass --gone for those that are lost for good", strings.Join(silent, ", "))
		}
		indexed := make([]*proto.RecordDump, len(definition.NodeNames))
		for node, name := range definition.NodeNames {
			indexed[node] = dumps[name]
		}
		if err := cmp.Or(err, checkDumps(definition, indexed)); err != nil {
			done(result, err)
			return
		}
		l.command.Rebuild, result = l.mergeDumps(definition, indexed)
		// Applying the rebuild replaces this Leader, which ends the operation.
		l.waitUntilStored(func() bool { return l.state.Rollback == "" }, func(err error) { done(result, err) })
	}})
}

// mergeDefinitions returns the newest definition on a node with records, with the longest periods on any node.
// Only disks of format version 1 have none.
func (l *Leader) mergeDefinitions(dumps map[string]*proto.RecordDump) *proto.Definition {
	var newest *proto.Definition
	var lease, isolationTimeout time.Duration
	for _, dump := range dumps {
		if held := dump.Definition; held != nil {
			lease = max(lease, held.Settings.Lease, held.FormerLease)
			isolationTimeout = max(isolationTimeout, held.Settings.IsolationTimeout, held.FormerIsolationTimeout)
			if len(dump.Records) > 0 && (newest == nil || held.Revision.IsAfter(newest.Revision)) {
				newest = held
			}
		}
	}
	if newest = cmp.Or(newest, l.state.Definition); newest == nil {
		newest = newDefinition(l.file, l.state, proto.MinClusterVersion)
	}
	merged := *newest
	merged.FormerLease, merged.FormerIsolationTimeout = lease, isolationTimeout
	return &merged
}

// checkDumps refuses the disks whose use in a rebuild could not be undone. dumps is indexed as in mergeDumps.
func checkDumps(definition *proto.Definition, dumps []*proto.RecordDump) error {
	hasCopy, nodeOfRun := make(map[proto.NodeID]bool), make(map[proto.RunID]proto.NodeID)
	for _, dump := range dumps {
		if dump == nil {
			continue
		}
		for _, record := range dump.Records {
			for _, holder := range record.Copies {
				hasCopy[holder.Node], nodeOfRun[holder.Run] = true, holder.Node
			}
		}
	}
	var empty []string
	namesByOrigin := make(map[uint64][]string)
	for index, dump := range dumps {
		node, name := proto.NodeID(index), definition.NodeNames[index]
		switch {
		case dump == nil:
		case len(dump.Records) > 0:
			origin := cmp.Or(dump.Definition.GetOrigin(), unrecordedOrigin) // Only a disk of format version 1 has none.
			namesByOrigin[origin] = append(namesByOrigin[origin], name)
			if recorded, isKnown := nodeOfRun[dump.Address.Run]; isKnown && dump.Address.Run != 0 && recorded != node {
				return fmt.Errorf("the records name %s as node %d, and the cluster file as node %d; "+
					"restart the members with the nodes in their original order", name, recorded, node)
			}
		case hasCopy[node] && dump.Definition.GetOrigin() != definition.Origin:
			empty = append(empty, name)
		}
	}
	if len(namesByOrigin) > 1 {
		return fmt.Errorf("the nodes belong to different bootstraps of this cluster ID, in the groups %v; check their mounts",
			slices.SortedFunc(maps.Values(namesByOrigin), slices.Compare))
	} else if len(empty) > 0 {
		return fmt.Errorf("the data directories of %s are empty; check their mounts, or pass --gone if their data is lost for good",
			strings.Join(empty, ", "))
	}
	return nil
}

// mergeDumps builds a state from the dumps, which are indexed by node and nil for a node that is gone.
func (l *Leader) mergeDumps(definition *proto.Definition, dumps []*proto.RecordDump) (*State, admin.MetaRebuild) {
	state := &State{Definition: definition, Partitions: make([]Partition, definition.Partitions), TermOffset: l.state.TermOffset + l.term}
	holders := make([][]proto.NodeID, definition.Partitions)
	for _, address := range listFileAddresses(l.file, definition) {
		state.getOrCreateNode(address.Node).Address = address
	}
	for node, dump := range dumps {
		stored := state.getOrCreateNode(proto.NodeID(node))
		if dump == nil {
			stored.Decommissioned = true
			continue
		}
		dump.Address.Node = proto.NodeID(node)
		stored.Address, stored.Generation, stored.Software = dump.Address, dump.Generation, dump.Software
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
				named.HighestGeneration = max(named.HighestGeneration, member.Generation)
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
		if stored := &state.Nodes[index]; stored.Address.Run == 0 || stored.Generation < stored.HighestGeneration {
			// A node that is wiped, gone or on an earlier disk is of no generation that a write set names.
			stored.Generation = max(stored.Generation, stored.HighestGeneration) + 1
		}
	}

	var result admin.MetaRebuild
	placements := placePartitions(state)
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
		// An earlier rebuild that lacked a copy left a write set of no disk's generation.
		isComplete = isComplete && !slices.ContainsFunc(partition.Record.WriteSet, func(member proto.Member) bool {
			return member.Generation == 0 && !partition.Record.Sealed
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
