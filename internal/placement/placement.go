// Package placement chooses the nodes that hold each partition. It is pure.
package placement

import (
	"math/rand/v2"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/proto"
)

// copysetsPerNode is the number of node triples that one node belongs to. It bounds the node's peers at
// about twice that, and with them its connections and the triples whose loss kills a partition.
const copysetsPerNode = 12

// candidateNode is a node that can take a copy.
type candidateNode struct {
	Node proto.NodeID
	Rack string
	// Load is the number of copies that the node holds.
	Load int
}

// pickTarget returns the index of the first candidate with the lowest load, among those whose rack holds
// the fewest of holders. It returns -1 when every candidate is a holder.
func pickTarget(candidates []candidateNode, holders []candidateNode) int {
	best, bestRackCount := -1, 0
	for index, candidate := range candidates {
		if best >= 0 && bestRackCount == 0 && candidate.Load >= candidates[best].Load {
			continue
		}
		rackCount, isHolder := 0, false
		for _, holder := range holders {
			isHolder = isHolder || holder.Node == candidate.Node
			if holder.Rack == candidate.Rack {
				rackCount++
			}
		}
		if !isHolder && (best < 0 || rackCount < bestRackCount || rackCount == bestRackCount && candidate.Load < candidates[best].Load) {
			best, bestRackCount = index, rackCount
		}
	}
	return best
}

// Place returns the nodes of each partition, the preferred primary first. racks has each node's rack, and
// at least proto.ReplicaCount elements. The result depends on nothing else.
func Place(racks []string, partitionCount int) [][proto.ReplicaCount]proto.NodeID {
	candidates := make([]candidateNode, len(racks))
	for index, rack := range racks {
		candidates[index] = candidateNode{Node: proto.NodeID(index), Rack: rack}
	}
	random := rand.New(rand.NewPCG(uint64(len(racks)), uint64(partitionCount)))
	copysets := make([][proto.ReplicaCount]proto.NodeID, min(partitionCount, len(racks)*copysetsPerNode/proto.ReplicaCount))
	for index := range copysets {
		random.Shuffle(len(candidates), func(a, b int) { candidates[a], candidates[b] = candidates[b], candidates[a] })
		var members []candidateNode
		for slot := range copysets[index] {
			target := &candidates[pickTarget(candidates, members)]
			target.Load++
			copysets[index][slot], members = target.Node, append(members, *target)
		}
	}

	partitions := make([][proto.ReplicaCount]proto.NodeID, partitionCount)
	primaryCounts := make([]int, len(racks))
	for index := range partitions {
		nodes := copysets[index%len(copysets)]
		// Rotation spreads the second choices too, so a failed node's primaries move to all its peers.
		if index/len(copysets)%2 == 1 {
			slices.Reverse(nodes[:])
		}
		slices.SortStableFunc(nodes[:], func(a, b proto.NodeID) int { return primaryCounts[a] - primaryCounts[b] })
		primaryCounts[nodes[0]]++
		partitions[index] = nodes
	}
	return partitions
}
