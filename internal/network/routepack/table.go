// Package routepack encodes wire.RoutingReply.Packed. The sender and each receiver keep the same table, which has the nodes of each
// partition's copies and its last ballot, so a failover takes less than a byte (journal/packed-routes.md).
//
// A packed reply is one flag byte, which is 1 if the receiver first empties its table, and then five columns:
//
//	column     | 2 * length + 1 if compressed (uvarint) | bytes, or one Zstandard frame |
//
//	addresses  each wire.NodeAddress, as MessagePack
//	gaps       for each route, in the order of partitions: the partitions that it skips (uvarint)
//	symbols    for each route: | ballot step (3 bits) | has nodes (1) | index of the server in the nodes (2) | state (2) |
//	nodes      for each route that has nodes: model.ReplicaCount node IDs (uvarint), which replace those in the table
//	ballots    for each ballot step of 7: the ballot's difference from the previous such one (varint)
//
// Any other step is added to the partition's last ballot. Each column has its own statistics, so each is compressed by itself.
package routepack

import (
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	flagUpdate, flagSnapshot = 0, 1

	stateMask                       = 0b11
	serverShift, serverMask         = 2, 0b11
	hasNodesBit                     = 1 << 4
	ballotShift, explicitBallotStep = 5, 7
)

const (
	columnAddresses = iota
	columnGaps
	columnSymbols
	columnNodes
	columnBallots
	columnCount
)

// entry is one partition's element of the table.
type entry struct {
	// ballot is that of the last route with a server.
	ballot model.Ballot
	nodes  [model.ReplicaCount]model.NodeID
	state  wire.RouteState
	// serverIndex is an index in nodes. It is 0 unless the state has a server.
	serverIndex uint8
}

func hasServer(state wire.RouteState) bool {
	return state == wire.RouteReadOnly || state == wire.RouteWritable
}

func (e *entry) getRoute(partition model.PartitionID) wire.Route {
	if !hasServer(e.state) {
		return wire.Route{Partition: partition, State: e.state}
	}
	return wire.Route{Partition: partition, State: e.state, Node: e.nodes[e.serverIndex], Ballot: e.ballot}
}
