package routepack

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/platform/zstandard"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// A column of less than minCompressedSize bytes would not recover the header of a frame.
const minCompressedSize = 64

// Encoder is the sender's table, which all its receivers share. The zero value is ready for use.
type Encoder struct{ entries []entry }

// PackUpdate applies the routes of reply to the table, and returns the equivalent message for a receiver that has all earlier
// ones, or a snapshot. Partitions are added without a gap. getCopies returns those of a partition's record.
func (e *Encoder) PackUpdate(reply *wire.RoutingReply, getCopies func(model.PartitionID) []model.Copy) *wire.RoutingReply {
	if len(reply.Routes)+len(reply.Nodes) == 0 {
		return reply
	}
	var packed writer
	for _, route := range slices.SortedStableFunc(slices.Values(reply.Routes), func(a, b wire.Route) int { return cmp.Compare(a.Partition, b.Partition) }) {
		isNew := int(route.Partition) == len(e.entries)
		if isNew {
			e.entries = append(e.entries, entry{})
		}
		previous := e.entries[route.Partition]
		next := entry{ballot: previous.ballot, nodes: previous.nodes, state: route.State}
		if isNew || hasServer(route.State) && !slices.Contains(next.nodes[:], route.Node) {
			next.nodes = selectNodes(route, getCopies(route.Partition))
		}
		if hasServer(route.State) {
			next.ballot, next.serverIndex = route.Ballot, uint8(slices.Index(next.nodes[:], route.Node))
		}
		packed.addEntry(route.Partition, previous, next)
		e.entries[route.Partition] = next
	}
	return packed.newReply(flagUpdate, reply)
}

// PackSnapshot returns the message with the whole table, and with the other fields of reply.
func (e *Encoder) PackSnapshot(reply *wire.RoutingReply) *wire.RoutingReply {
	var packed writer
	for partition, current := range e.entries {
		packed.addEntry(model.PartitionID(partition), entry{}, current)
	}
	return packed.newReply(flagSnapshot, reply)
}

// selectNodes returns the server of route, if it has one, and then the likeliest successors.
func selectNodes(route wire.Route, copies []model.Copy) (nodes [model.ReplicaCount]model.NodeID) {
	selected := nodes[:0]
	if hasServer(route.State) {
		selected = append(selected, route.Node)
	}
	for _, hasRole := range []bool{true, false} {
		for _, holder := range copies {
			if (holder.Role != model.RoleNone) == hasRole && len(selected) < len(nodes) && !slices.Contains(selected, holder.Node) {
				selected = append(selected, holder.Node)
			}
		}
	}
	return nodes
}

// writer builds the columns of one message.
type writer struct {
	columns        [columnCount][]byte
	nextPartition  model.PartitionID
	explicitBallot model.Ballot
}

func (w *writer) addEntry(partition model.PartitionID, previous, next entry) {
	w.columns[columnGaps] = binary.AppendUvarint(w.columns[columnGaps], uint64(partition-w.nextPartition))
	w.nextPartition = partition + 1
	step := min(uint64(next.ballot-previous.ballot), explicitBallotStep)
	symbol := byte(next.state) | next.serverIndex<<serverShift | byte(step)<<ballotShift
	if next.nodes != previous.nodes {
		symbol |= hasNodesBit
		for _, node := range next.nodes {
			w.columns[columnNodes] = binary.AppendUvarint(w.columns[columnNodes], uint64(node))
		}
	}
	if step == explicitBallotStep {
		w.columns[columnBallots] = binary.AppendVarint(w.columns[columnBallots], int64(next.ballot-w.explicitBallot))
		w.explicitBallot = next.ballot
	}
	w.columns[columnSymbols] = append(w.columns[columnSymbols], symbol)
}

func (w *writer) newReply(flag byte, unpacked *wire.RoutingReply) *wire.RoutingReply {
	for index := range unpacked.Nodes {
		w.columns[columnAddresses] = model.Append(w.columns[columnAddresses], &unpacked.Nodes[index])
	}
	data := []byte{flag}
	for _, column := range w.columns {
		header := 2 * len(column)
		if len(column) >= minCompressedSize {
			column = zstandard.AppendCompressed(nil, column)
			header = 2*len(column) + 1
		}
		data = append(binary.AppendUvarint(data, uint64(header)), column...)
	}
	return &wire.RoutingReply{PartitionCount: unpacked.PartitionCount, KeyHash: unpacked.KeyHash, Packed: data}
}
