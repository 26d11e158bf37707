package rebuild

import (
	"cmp"
	"time"

	"github.com/pinecrest-freight/salvor/internal/proto"
)

const (
	// copyOverhead is added to each copy's size, so that empty partitions spread evenly too.
	copyOverhead = 64 << 10
	// A target keeps 1/reserveDivisor of its data and free space free, for compaction.
	reserveDivisor = 10
	// deadlineShare is the part of the deadline that the floor plans to use.
	deadlineShare = 0.9
	// minTimeLeft is the time in which overdue bytes are due.
	minTimeLeft = time.Second
)

// Node is the scheduler's view of a storage node. A slice of them is indexed by proto.NodeID.
type Node struct {
	Rack string
	// Available is set if the node can take a copy.
	Available bool
	// StoredBytes counts all the node's copies, and IncomingBytes those that it has yet to receive.
	StoredBytes, IncomingBytes int64
	// FreeBytes is the free disk space, from which IncomingBytes are not yet deducted.
	FreeBytes int64
}

// AddCopy counts a copy of size bytes.
func (n *Node) AddCopy(size int64, isIncoming bool) {
	n.StoredBytes += size + copyOverhead
	if isIncoming {
		n.IncomingBytes += size + copyOverhead
	}
}

func (n *Node) hasRoom(size int64) bool {
	return n.FreeBytes-n.IncomingBytes-size >= n.StoredBytes/reserveDivisor+n.FreeBytes/reserveDivisor
}

// countInRack counts the holders in rack.
func countInRack(nodes []Node, holders []proto.NodeID, rack string) (count int) {
	for _, holder := range holders {
		if nodes[holder].Rack == rack {
			count++
		}
	}
	return count
}

// PickTarget chooses the node for a new copy of size bytes, and counts the copy there. holders lists the copies
// that stay. Among the available nodes with room for which isExcluded is false, it prefers a rack with few
// holders, and then few stored and incoming bytes. Incoming bytes count twice, since they decide the duration.
func PickTarget(nodes []Node, holders []proto.NodeID, size int64, isExcluded func(proto.NodeID) bool) (target proto.NodeID, found bool) {
	var bestRackCount int
	var bestLoad int64
	for index := range nodes {
		node := &nodes[index]
		load := node.StoredBytes + node.IncomingBytes
		if !node.Available || found && bestRackCount == 0 && load >= bestLoad || !node.hasRoom(size) || isExcluded(proto.NodeID(index)) {
			continue
		}
		rackCount := countInRack(nodes, holders, node.Rack)
		if !found || cmp.Or(cmp.Compare(rackCount, bestRackCount), cmp.Compare(load, bestLoad)) < 0 {
			target, found, bestRackCount, bestLoad = proto.NodeID(index), true, rackCount, load
		}
	}
	if found {
		nodes[target].AddCopy(size, true)
	}
	return target, found
}

// Demand is the rebuild work of each node, indexed by proto.NodeID.
type Demand []NodeDemand

// NodeDemand is what one node has to receive and to send.
type NodeDemand struct {
	InboundBytes, OutboundBytes int64
	inboundRate, outboundRate   float64
}

// GetBytes returns the bytes of the busier direction.
func (d NodeDemand) GetBytes() int64 { return max(d.InboundBytes, d.OutboundBytes) }

// GetFloor returns the bytes per second at which the node meets every copy's deadline.
func (d NodeDemand) GetFloor() int64 { return int64(max(d.inboundRate, d.outboundRate)) }

// AddCopy counts a copy that target has been receiving for elapsed, and of which it lacks remainingBytes. The
// sources share the bytes equally.
func (d Demand) AddCopy(target proto.NodeID, sources []proto.NodeID, remainingBytes int64, deadline, elapsed time.Duration) {
	rate := float64(remainingBytes) / max(deadlineShare*deadline.Seconds()-elapsed.Seconds(), minTimeLeft.Seconds())
	d[target].InboundBytes += remainingBytes
	d[target].inboundRate += rate
	for _, source := range sources {
		d[source].OutboundBytes += remainingBytes / int64(len(sources))
		d[source].outboundRate += rate / float64(len(sources))
	}
}

// FindLimitingNode returns the node that needs longest at its rate, and that time in seconds. The time is 0
// when no node has work.
func (d Demand) FindLimitingNode(getRate func(proto.NodeID) int64) (limiting proto.NodeID, seconds float64) {
	for index, demand := range d {
		if needed := float64(demand.GetBytes()) / float64(max(getRate(proto.NodeID(index)), 1)); needed > seconds {
			limiting, seconds = proto.NodeID(index), needed
		}
	}
	return limiting, seconds
}
