// Package placement chooses the nodes that hold each partition. It is pure.
package placement

import (
	"math/rand/v2"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// copysetsPerNode is the number of node triples that one node belongs to. It bounds the node's peers at
// about twice that, and with them its connections and the triples whose loss kills a partition.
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
}

// pickTarget returns the index of the first candidate with the lowest load, among those that overlap
// least with holders. It returns -1 when every candidate is a holder.
func pickTarget(candidates []candidateNode, holders []candidateNode) int {
	best, bestOverlap := -1, 0
	for index, candidate := range candidates {
		if best >= 0 && bestOverlap == 0 && candidate.Load >= candidates[best].Load {
			continue
		}
		overlap, isHolder := 0, false
		for _, holder := range holders {
			isHolder = isHolder || holder.Node == candidate.Node
			overlap += candidate.MeasureOverlap(holder.Location)
		}
		if !isHolder && (best < 0 || overlap < bestOverlap || overlap == bestOverlap && candidate.Load < candidates[best].Load) {
			best, bestOverlap = index, overlap
		}
	}
	return best
}

// Place returns the nodes of each partition, the preferred primary first. locations is indexed by node, and has
// at least model.ReplicaCount elements. The result depends on nothing else.
func Place(locations []Location, partitionCount int) [][model.ReplicaCount]model.NodeID {
	candidates := make([]candidateNode, len(locations))
	for index, location := range locations {
		candidates[index] = candidateNode{Node: model.NodeID(index), Location: location}
	}
	random := rand.New(rand.NewPCG(uint64(len(locations)), uint64(partitionCount)))
	copysets := make([][model.ReplicaCount]model.NodeID, min(partitionCount, len(locations)*copysetsPerNode/model.ReplicaCount))
	for index := range copysets {
		random.Shuffle(len(candidates), func(a, b int) { candidates[a], candidates[b] = candidates[b], candidates[a] })
		var members []candidateNode
		for slot := range copysets[index] {
			target := &candidates[pickTarget(candidates, members)]
			target.Load++
			copysets[index][slot], members = target.Node, append(members, *target)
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
