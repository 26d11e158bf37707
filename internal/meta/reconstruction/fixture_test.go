package reconstruction

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const testChunkSize = 1 << 20

// testNode answers from its fields.
type testNode struct {
	dump      wire.RecordDump
	confirmed model.Revision
	snapshots map[model.HeldSnapshot][]byte
	entries   []model.HeldEntry
}

// testCluster implements Network. Node i has the name n<i>, the run 100+i and the connection i+1.
type testCluster struct {
	t           *testing.T
	file        *config.Cluster
	nodes       []*testNode
	connections map[string]uint64
	// first is the state after the bootstrap, whose snapshot each node holds.
	first *metastate.State
	// confirmed is the newest revision that the halted members know to be confirmed.
	confirmed  model.Revision
	lastID     uint64
	deliveries []func(*Rebuild)
}

func placeInOrder(state *metastate.State) (placements [][model.ReplicaCount]model.NodeID) {
	nodeCount := model.NodeID(len(state.Definition.NodeNames))
	for partition := range model.NodeID(state.Definition.Partitions) {
		placements = append(placements, [...]model.NodeID{partition % nodeCount, (partition + 1) % nodeCount, (partition + 2) % nodeCount})
	}
	return placements
}

func newTestCluster(t *testing.T, nodeCount, partitionCount int) *testCluster {
	c := &testCluster{t: t, file: config.NewCluster(partitionCount), connections: make(map[string]uint64), first: &metastate.State{}}
	definition := &model.Definition{Version: model.LineageVersion, Partitions: partitionCount, Origin: 7}
	var roster []model.RosterNode
	for node := range model.NodeID(nodeCount) {
		address := wire.NodeAddress{Node: node, Name: fmt.Sprint("n", node), Rack: fmt.Sprint("r", node%10), Run: model.RunID(100 + node)}
		*c.first.GetOrCreateNode(node) = metastate.NodeRecord{Address: address, Generation: 1}
		definition.NodeNames, roster = append(definition.NodeNames, address.Name), append(roster, model.RosterNode{Name: address.Name, Rack: address.Rack})
		c.connections[address.Name] = uint64(node + 1)
		c.nodes = append(c.nodes, &testNode{snapshots: make(map[model.HeldSnapshot][]byte), dump: wire.RecordDump{
			Address: address, Generation: 1, Definition: definition, Software: model.GetSoftware(), Runs: []model.RunID{address.Run},
		}})
	}
	c.first.Apply(model.Revision{Term: 1, Index: 1}, &metastate.Command{
		Stamp: 1, Definition: definition, Roster: &model.Roster{Current: model.NewQuorumSet(roster, 0)},
		Start: &model.LeadershipStart{Kind: model.LeadershipBootstrap, Epoch: model.ServiceEpoch{Number: 1}},
	})
	ballot := c.first.Lineage.Last.BallotBase
	for partition, nodes := range placeInOrder(c.first) {
		record := &model.Record{Partition: model.PartitionID(partition), Epoch: 1, Revision: c.first.Applied, Ballot: ballot, Seals: []model.Seal{{Fence: ballot}}}
		for _, node := range nodes {
			record.Copies = append(record.Copies, model.Copy{Node: node, Run: model.RunID(100 + node)})
			c.nodes[node].dump.Records = append(c.nodes[node].dump.Records, record)
		}
		c.first.Partitions = append(c.first.Partitions, metastate.Partition{Record: record})
	}
	c.storeSnapshot(c.first, c.nodes...)
	for _, node := range c.nodes {
		node.dump.Lineage, node.dump.Newest, node.dump.Disk.Epoch = c.first.Lineage, c.first.Applied, c.first.Applied.Epoch
	}
	return c
}

func (c *testCluster) storeSnapshot(state *metastate.State, holders ...*testNode) {
	snapshot, data := state.EncodeHeldSnapshot()
	for _, holder := range holders {
		holder.snapshots = map[model.HeldSnapshot][]byte{snapshot: data}
	}
}

// appendSeal returns the state after an entry of term that seals partition 0 at decree. holders store the entry.
func (c *testCluster) appendSeal(state *metastate.State, term uint64, decree model.Decree, holders ...*testNode) *metastate.State {
	position, elected, next := model.Revision{Term: term, Index: state.Applied.Index + 1}, state.Clone(), state.Clone()
	elected.Apply(position, &metastate.Command{Stamp: term})
	record := metastate.NewEpoch(state.Partitions[0].Record)
	record.Ballot = max(record.Ballot, elected.Lineage.Last.BallotBase) + 1
	record.Seals = metastate.AppendSeal(record, model.Seal{Position: model.Position{Decree: decree}, Fence: record.Ballot})
	command := &metastate.Command{Stamp: term, Changes: []metastate.Change{{Record: record}}}
	data := command.Encode()
	next.Apply(position, command)
	for _, holder := range holders {
		holder.entries = append(holder.entries, model.HeldEntry{Previous: state.Applied, Revision: next.Applied, Command: data})
	}
	return next
}

// applyConfirmed has node apply state, which is confirmed.
func (n *testNode) applyConfirmed(state *metastate.State) {
	n.dump.Records, n.dump.Lineage = []*model.Record{state.Partitions[0].Record}, state.Lineage
	n.dump.Newest, n.dump.Disk.Confirmed, n.dump.Disk.Epoch = state.Applied, state.Applied, state.Applied.Epoch
}

func (n *testNode) answerRequest(message wire.Message) wire.Message {
	if task, isTask := message.(*wire.Task); isTask {
		n.dump.Disk.Epoch = slices.MaxFunc([]model.ServiceEpoch{n.dump.Disk.Epoch, task.Epoch}, model.ServiceEpoch.Compare)
		return &wire.TaskReply{ID: task.ID, Dump: new(n.dump)}
	}
	request := message.(*wire.HeldLogRequest)
	reply := &wire.HeldLogReply{ID: request.ID}
	switch {
	case request.Snapshot != nil:
		data := n.snapshots[*request.Snapshot][request.Offset:]
		reply.Chunk = &model.SnapshotChunk{Data: data[:min(len(data), testChunkSize)]}
	case request.Entries != nil:
		reply.Entries = slices.DeleteFunc(slices.Clone(n.entries), func(entry model.HeldEntry) bool { return !slices.Contains(request.Entries, entry.Revision) })
	default:
		reply.Listing = &wire.HeldLogListing{Confirmed: n.confirmed, Snapshots: slices.Collect(maps.Keys(n.snapshots)), Entries: n.entries}
	}
	return reply
}

func (c *testCluster) GetConnections() map[string]uint64 { return c.connections }

func (c *testCluster) NewReplyID() uint64 {
	c.lastID++
	return c.lastID
}

func (c *testCluster) SendNode(connection uint64, message wire.Message) {
	reply := c.nodes[connection-1].answerRequest(message)
	require.Less(c.t, max(message.Msgsize(), reply.Msgsize()), wire.MaxMessageSize)
	c.deliveries = append(c.deliveries, func(rebuild *Rebuild) { rebuild.HandleReply(fmt.Sprint("n", connection-1), reply) })
}

func (c *testCluster) runRebuild(request api.MetaRebuildRequest) (*Decision, error) {
	rebuild := NewRebuild(&Input{
		Request: request, State: &metastate.State{Rollback: "lost", Confirmed: c.confirmed}, Term: 1,
		File: c.file, FileDefinition: c.first.Definition, PlacePartitions: placeInOrder,
	}, c, 0)
	for now := time.Duration(0); ; now += 10 * time.Millisecond {
		if decision, err := rebuild.Advance(now); decision != nil || err != nil {
			return decision, err
		}
		for ; len(c.deliveries) > 0; c.deliveries = c.deliveries[1:] {
			c.deliveries[0](rebuild)
		}
	}
}

// forceRebuild returns the decision of `meta rebuild --force --keep keep`.
func (c *testCluster) forceRebuild(keep string) *Decision {
	decision, err := c.runRebuild(api.MetaRebuildRequest{Force: true, Keep: keep})
	require.NoError(c.t, err)
	return decision
}

func getFirstRecord(decision *Decision) *model.Record {
	return decision.Command.Rebuild.Partitions[0].Record
}
