package rereplication

import (
	"cmp"
	"math/big"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/meta/placement"
	"github.com/pinecrest-freight/salvor/internal/model"
)

const (
	// copyOverhead is added to each copy's size, so that empty partitions spread evenly too.
	copyOverhead = 64 << 10
	// A node that only gets its own copies back, or takes a second copy, keeps 1/refillGrowthDivisor of its data free.
	refillGrowthDivisor = 10
	// Backups leave a node whose free space is below 1/shortageDivisor of its data, which is between its reserve and the headroom of a target.
	shortageDivisor = model.ReserveTableDivisor - 1
	// A node gets at most shareLimit times the mean number of copies. The nodes of a small zone or rack get up to
	// spreadShareLimit times, if that lets it hold a copy of every partition.
	shareLimit, spreadShareLimit = 1.25, 1.75
	// A new peer weighs as much as 1/newPeerDivisor of a node's load.
	newPeerDivisor = 10
)

// Node is the scheduler's view of a storage node.
type Node struct {
	placement.Location
	// Available is set if the node can take a copy.
	Available bool
	// HasStalledCopy makes the node the last choice.
	HasStalledCopy bool
	// CopyCount and StoredBytes count all the copies that are to stay, and IncomingBytes those that the node has yet to receive.
	CopyCount                  int
	StoredBytes, IncomingBytes int64
	// FreeBytes is wire.RebuildReport.GetAvailableBytes, from which IncomingBytes are not yet deducted.
	FreeBytes int64
	// ReclaimableBytes is the part of StoredBytes that FreeBytes includes.
	ReclaimableBytes int64
	// SurplusBytes counts the copies that await their deletion.
	SurplusBytes int64
	// Outbound and Inbound are the running copies.
	Outbound, Inbound Link

	// loneBytes is what the node has yet to send of running and queued second copies. isCritical is set if that is far above the mean.
	loneBytes  int64
	isCritical bool
	// largestSize is that of the largest copy. A merge needs as much space again.
	largestSize  int64
	maxCopyCount int
	logLimits    logLimits
	// isPeer is indexed by model.NodeID, and is set for the nodes that share a partition with this one. It may be nil.
	isPeer []bool
	// groups has a bit for each sharedGroup.
	groups big.Int
}

// AddCopy counts a copy of size bytes.
func (n *Node) AddCopy(size int64, isIncoming bool) {
	n.CopyCount, n.StoredBytes, n.largestSize = n.CopyCount+1, n.StoredBytes+size+copyOverhead, max(n.largestSize, size)
	if isIncoming {
		n.IncomingBytes += size + copyOverhead
	}
}

// RemoveCopy makes a stored copy of size bytes surplus.
func (n *Node) RemoveCopy(size int64) {
	n.CopyCount, n.StoredBytes, n.SurplusBytes = n.CopyCount-1, n.StoredBytes-size-copyOverhead, n.SurplusBytes+size
}

// isShortOfSpace reports whether the node is near its reserve even without its surplus copies.
func (n *Node) isShortOfSpace() bool {
	freeBytes := min(n.FreeBytes, maxCountedFreeBytes) + n.SurplusBytes
	return freeBytes < n.StoredBytes/shortageDivisor || !n.logLimits.leavesReserve(freeBytes, n.StoredBytes, n.CopyCount)
}

// isReserved reports whether the node takes no part in a copy of kind until it has sent its second copies. Receiving would slow those
// too, since both directions share its processors and its disk.
func (n *Node) isReserved(kind Kind) bool { return kind != SecondCopy && n.loneBytes > 0 }

// isBusy reports whether the node must not receive a copy of rank yet.
func (n *Node) isBusy(rank Rank) bool {
	return n.isReserved(rank.Kind) || n.Inbound.isFull(rank, targetCopyCount)
}

// hasRoom reports whether a further copy of size bytes leaves the space that live writes need.
func (n *Node) hasRoom(size int64) bool {
	return size <= computeSpareBytes(n.FreeBytes-n.IncomingBytes, n.StoredBytes-n.ReclaimableBytes, max(n.largestSize, size)) &&
		n.logLimits.leavesReserve(n.FreeBytes-n.IncomingBytes-size, n.StoredBytes+size, n.CopyCount+1)
}

// hasRoomForSecondCopy is hasRoom for a partition that refuses writes until it has the copy.
func (n *Node) hasRoomForSecondCopy(size int64) bool {
	return n.FreeBytes-n.IncomingBytes-size >= (n.StoredBytes+size)/refillGrowthDivisor
}

// hasRoomToRefill is hasRoom for a copy that the node has held before, and that StoredBytes and IncomingBytes count.
func (n *Node) hasRoomToRefill(size int64) bool {
	_, runningBytes := n.Inbound.sumAhead(Rank{})
	return n.FreeBytes-runningBytes-size >= (n.StoredBytes-n.IncomingBytes+size)/refillGrowthDivisor
}

// GetMinFreeBytes returns the free space below which a node with tableBytes gives up its running copies. It is below what
// an admission needs, so that such a copy does not start again at once.
func GetMinFreeBytes(tableBytes int64) int64 { return tableBytes / (2 * refillGrowthDivisor) }

// Cluster is the scheduler's view of the nodes, indexed by model.NodeID.
type Cluster []Node

// AddPeers records that holders share a partition.
func (c Cluster) AddPeers(holders []model.NodeID) {
	for _, holder := range holders {
		if c[holder].isPeer == nil {
			c[holder].isPeer = make([]bool, len(c))
		}
		for _, peer := range holders {
			c[holder].isPeer[peer] = true
		}
	}
}

// SetShares derives each node's limit from the available nodes' shares of partitionCount partitions.
func (c Cluster) SetShares(partitionCount int) {
	domainSizes, availableCount := make(map[string]int), 0
	for index := range c {
		if c[index].Available {
			domainSizes[cmp.Or(c[index].Zone, c[index].Rack)]++
			availableCount++
		}
	}
	mean := float64(partitionCount*model.ReplicaCount) / float64(max(availableCount, 1))
	for index := range c {
		node := &c[index]
		if node.maxCopyCount = int(spreadShareLimit*mean) + 1; node.maxCopyCount*domainSizes[cmp.Or(node.Zone, node.Rack)] < partitionCount {
			node.maxCopyCount = int(shareLimit*mean) + 1
		}
	}
}

// measureOverlap sums placement.Location.MeasureOverlap of node with each of holders other than excluded.
func (c Cluster) measureOverlap(node model.NodeID, holders []model.NodeID, excluded model.NodeID) (overlap int) {
	for _, holder := range holders {
		if holder != excluded {
			overlap += c[node].MeasureOverlap(c[holder].Location)
		}
	}
	return overlap
}

func (c Cluster) countNewPeers(node model.NodeID, holders []model.NodeID) (count int) {
	for _, holder := range holders {
		if isPeer := c[holder].isPeer; isPeer == nil || !isPeer[node] {
			count++
		}
	}
	return count
}

// Obstacle is why a Request has no target.
type Obstacle uint8

// Obstacles.
const (
	ObstacleNone Obstacle = iota
	// ObstacleBusy ends when a running copy does.
	ObstacleBusy
	// ObstacleNoNode means that every available node has a copy of the partition.
	ObstacleNoNode
	// ObstacleNoRoom means that every other available node lacks the disk space.
	ObstacleNoRoom
)

// targetScore orders the candidates for a copy, lexicographically. Lower is better.
type targetScore [11]int64

func toInteger(flag bool) int64 {
	if flag {
		return 1
	}
	return 0
}

func (c Cluster) scoreTarget(target model.NodeID, request *Request, meanSize int64) targetScore {
	node, newPeerCount := &c[target], int64(c.countNewPeers(target, request.Holders))
	// Incoming bytes count twice, since they decide the duration.
	load := int64(node.CopyCount)*meanSize + node.StoredBytes + node.IncomingBytes
	return targetScore{
		toInteger(node.HasStalledCopy),
		toInteger(request.Kind == SecondCopy && !node.hasRoom(request.Size)),
		// A partition that refuses writes takes a better location only if that leaves its source's link mostly busy.
		toInteger(request.Kind == SecondCopy && node.Inbound.isFull(request.Rank, sourceCopyCount+1)),
		toInteger(node.CopyCount >= node.maxCopyCount),
		int64(c.measureOverlap(target, request.Holders, target)),
		toInteger(!node.holdsGroup(request.group)),
		toInteger(node.isBusy(request.Rank)),
		toInteger(node.isCritical),
		// A second copy starts so early that the absent copies will probably return.
		toInteger(request.Kind == SecondCopy) * int64(c.measureOverlap(target, request.Excluded, target)),
		node.Inbound.getLevel(request.Rank),
		load + newPeerCount*load/newPeerDivisor,
	}
}

// PickTarget chooses the node for request. It prefers one of request.EmptyHolders, and then follows scoreTarget.
func (c Cluster) PickTarget(request *Request) (target model.NodeID, obstacle Obstacle) {
	obstacle = ObstacleNoNode
	var best targetScore
	consider := func(candidate model.NodeID, hasRoom bool, meanSize int64) {
		if !hasRoom {
			if obstacle == ObstacleNoNode {
				obstacle = ObstacleNoRoom
			}
		} else if score := c.scoreTarget(candidate, request, meanSize); obstacle != ObstacleNone || slices.Compare(score[:], best[:]) < 0 {
			target, obstacle, best = candidate, ObstacleNone, score
		}
	}
	for _, holder := range request.EmptyHolders {
		if c[holder].Available {
			consider(holder, c[holder].hasRoomToRefill(request.Size), 0)
		}
	}
	switch {
	case obstacle == ObstacleNone && !c[target].HasStalledCopy:
	case request.Kind == MovedCopy:
		if node := &c[request.Move.To]; node.Available {
			consider(request.Move.To, node.hasRoom(request.Size), 0)
		}
	default:
		meanSize := c.getMeanSize()
		for index := range c {
			if candidate := model.NodeID(index); c[index].Available && !slices.Contains(request.Excluded, candidate) {
				consider(candidate, c[index].hasRoom(request.Size) || request.Kind == SecondCopy && c[index].hasRoomForSecondCopy(request.Size), meanSize)
			}
		}
	}
	if obstacle == ObstacleNone && c[target].isBusy(request.Rank) {
		obstacle = ObstacleBusy
	}
	return target, obstacle
}

func (c Cluster) getMeanSize() int64 {
	var size, count int64
	for index := range c {
		size, count = size+c[index].StoredBytes, count+int64(c[index].CopyCount)
	}
	return size / max(count, 1)
}

// AssignTarget counts the copy of request in the load of target.
func (c Cluster) AssignTarget(request *Request, target model.NodeID) {
	if !slices.Contains(request.EmptyHolders, target) {
		c[target].AddCopy(request.Size, true)
		c[target].addGroup(request.group)
		c.AddPeers(append(slices.Clip(request.Holders), target))
	}
}
