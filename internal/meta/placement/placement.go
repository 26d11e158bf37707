// Package placement chooses the nodes that hold each partition. It is pure.
package placement

import (
	"math/rand/v2"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// copysetsPerNode is the number of node triples that one node belongs to. It bounds the node's peers at
// about twice that, and with them its connections and the triples whose loss kills a partition (journal/placement-width.md).
const copysetsPerNode = 12

// Location is the failure domains of a node. Zone may be empty.
type Location struct{ Zone, Rack string }

// MeasureOverlap returns the cost of one partition's copies at l and at other, which is 0 if they share no domain. A rack
// lies within one zone, so a shared rack costs the most.
func (l Location) MeasureOverlap(other Location) (cost int) {
	if l.Zone != "" && l.Zone == other.Zone {
		cost = model.ReplicaCount
	}
	if l.Rack == other.Rack {
		cost++
	}
	return cost
}

// candidateNode is a node that can take a copy.
type candidateNode struct {
	Node model.NodeID
	Location
	// Load is the number of copies that the node holds.
	Load int
	// peerLocations holds the racks, within zones, of the nodes that share a copyset with it.
	peerLocations map[Location]bool
}

// countKnownRacks counts the pairs of c and one of holders in which one already has a peer in the rack of the other. When
// one zone and one more rack return from a power cut, only a peer in that rack can hold a remote mark for a node of the zone.
func (c candidateNode) countKnownRacks(holders []candidateNode) (count int) {
	for _, holder := range holders {
		if c.peerLocations[holder.Location] {
			count++
		}
		if holder.peerLocations[c.Location] {
			count++
		}
	}
	return count
}

// pickTarget returns the index of the first candidate with the lowest load and then the fewest known racks, among those
// that overlap least with holders. It returns -1 when every candidate is a holder.
func pickTarget(candidates []candidateNode, holders []candidateNode) int {
	best, bestOverlap := -1, 0
	for index, candidate := range candidates {
		isBetter := best < 0 || candidate.Load < candidates[best].Load ||
			candidate.Load == candidates[best].Load && candidate.countKnownRacks(holders) < candidates[best].countKnownRacks(holders)
		if bestOverlap == 0 && !isBetter {
			continue
		}
		overlap, isHolder := 0, false
		for _, holder := range holders {
			isHolder = isHolder || holder.Node == candidate.Node
			overlap += candidate.MeasureOverlap(holder.Location)
		}
		if !isHolder && (best < 0 || overlap < bestOverlap || overlap == bestOverlap && isBetter) {
			best, bestOverlap = index, overlap
		}
	}
	return best
}

// Place returns the nodes of each partition, the preferred primary first. locations is indexed by node, and has
// at least model.ReplicaCount elements. The result depends on nothing else.
func Place(locations []Location, partitionCount int) [][model.ReplicaCount]model.NodeID {
	return placeInCopysets(locations, partitionCount, copysetsPerNode)
}

// placeInCopysets is Place with width copysets for each node.
func placeInCopysets(locations []Location, partitionCount, width int) [][model.ReplicaCount]model.NodeID {
	candidates := make([]candidateNode, len(locations))
	for index, location := range locations {
		candidates[index] = candidateNode{Node: model.NodeID(index), Location: location, peerLocations: make(map[Location]bool)}
	}
	random := rand.New(rand.NewPCG(uint64(len(locations)), uint64(partitionCount)))
	copysets := make([][model.ReplicaCount]model.NodeID, min(partitionCount, len(locations)*width/model.ReplicaCount))
	for index := range copysets {
		random.Shuffle(len(candidates), func(a, b int) { candidates[a], candidates[b] = candidates[b], candidates[a] })
		var members []candidateNode
		for slot := range copysets[index] {
			target := &candidates[pickTarget(candidates, members)]
			target.Load++
			copysets[index][slot], members = target.Node, append(members, *target)
		}
		for _, member := range members {
			for _, peer := range members {
				if peer.Zone != "" {
					member.peerLocations[peer.Location] = true
				}
			}
		}
	}

	partitions := make([][model.ReplicaCount]model.NodeID, partitionCount)
	primaryCounts := make([]int, len(locations))
	for index := range partitions {
		nodes := copysets[index%len(copysets)]
		// Rotation spreads the second choices too, so a failed node's primaries move to all its peers.
		if index/len(copysets)%2 == 1 {
			slices.Reverse(nodes[:])
		}
		slices.SortStableFunc(nodes[:], func(a, b model.NodeID) int { return primaryCounts[a] - primaryCounts[b] })
		primaryCounts[nodes[0]]++
		partitions[index] = nodes
	}
	return partitions
}

// PlaceGroups is Place for the partitions of keyMap. Those of one slot group get the same nodes in the same order.
func PlaceGroups(locations []Location, keyMap model.KeyMap) [][model.ReplicaCount]model.NodeID {
	return placeGroupsInCopysets(locations, keyMap, copysetsPerNode)
}

func placeGroupsInCopysets(locations []Location, keyMap model.KeyMap, width int) [][model.ReplicaCount]model.NodeID {
	groups := make([][]model.PartitionID, keyMap.GetGroupCount())
	for partition := range model.PartitionID(keyMap.PartitionCount) {
		group := &groups[keyMap.FindGroup(partition)]
		*group = append(*group, partition)
	}
	// Each prefix of a placement is even, so every node gets its share of the larger groups.
	slices.SortStableFunc(groups, func(a, b []model.PartitionID) int { return len(b) - len(a) })
	partitions := make([][model.ReplicaCount]model.NodeID, keyMap.PartitionCount)
	for index, nodes := range placeInCopysets(locations, len(groups), width) {
		for _, partition := range groups[index] {
			partitions[partition] = nodes
		}
	}
	return partitions
}
