package markholders

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/meta/placement"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// Each holder costs two messages for each log frame, and stalls the node when it fails. journal/mark-holder-choice.md compares
// the counts and placements.

const (
	// minHolderCount allows for single nodes that do not return with their racks.
	minHolderCount = 3
	// maxUnprovenShare bounds the share of nodes that return without a holder. Up to two thirds of their partitions have
	// no second copy then, which leaves 95% proven.
	maxUnprovenShare = 0.07
	// Below smallClusterSize nodes, three that return without a holder by chance exceed that, so the bound is smallClusterShare.
	smallClusterSize, smallClusterShare = 100, 0.03
	// memberRackWeight is roughly the factor by which a partition's risk grows for each holder in the rack of another member.
	memberRackWeight = 4
)

// countNeededHolders returns the fewest holders that prove the node at own when half of the racks stay down. With
// three zones, only the other two have nodes that share a write set with it, and all those racks may be there. locations has
// that of each node.
func countNeededHolders(own placement.Location, locations []placement.Location) (count int) {
	racks, rackCounts := make(map[string]bool), make(map[string]int)
	for _, location := range locations {
		if !racks[location.Rack] {
			racks[location.Rack] = true
			rackCounts[location.Zone]++
		}
	}
	maxShare := maxUnprovenShare
	if len(locations) < smallClusterSize {
		maxShare = smallClusterShare
	}
	downCount, eligibleCount := len(racks)/2, len(racks)-1
	if len(rackCounts) >= model.ReplicaCount {
		eligibleCount = len(racks) - rackCounts[own.Zone]
	}
	for share := 1.0; share > maxShare && count < eligibleCount; count++ {
		share *= min(1, float64(downCount-count)/float64(eligibleCount-count))
	}
	return max(count, minHolderCount)
}

// candidate is a node that can hold another's marks.
type candidate struct {
	placement.Location
	node model.NodeID
	// rank is the number of nodes whose marks it holds. It is negative for the current holders, and rises in their order.
	rank      int
	isLagging bool
}

func (c candidate) getLagCost() int {
	if c.isLagging {
		return 1
	}
	return 0
}

// rackPair is the racks of the two other copies of a partition.
type rackPair [model.ReplicaCount - 1]string

// selectHolders returns up to count of candidates for owner, spread over racks and then over zones, and a lagging one last.
// partitionCounts counts the owner's partitions by the racks of their other copies. Of equal candidates it takes a current
// holder, or else one in the rack with the lowest risk, and there the one with the lowest rank.
func selectHolders(owner candidate, candidates []candidate, partitionCounts map[rackPair]int, count int) (chosen []candidate) {
	rackCounts, zoneCounts := map[string]int{owner.Rack: 1}, map[string]int{owner.Zone: 1}
	for len(chosen) < count && len(candidates) > 0 {
		best := slices.MinFunc(candidates, func(a, b candidate) int {
			order := cmp.Or(a.getLagCost()-b.getLagCost(),
				rackCounts[a.Rack]-rackCounts[b.Rack], zoneCounts[a.Zone]-zoneCounts[b.Zone], min(a.rank, 0)-min(b.rank, 0))
			if order != 0 {
				return order
			}
			return cmp.Or(measureAddedRisk(a.Rack, rackCounts, partitionCounts)-measureAddedRisk(b.Rack, rackCounts, partitionCounts),
				a.rank-b.rank, cmp.Compare(hashNodePair(owner.node, a.node), hashNodePair(owner.node, b.node)))
		})
		chosen = append(chosen, best)
		rackCounts[best.Rack]++
		zoneCounts[best.Zone]++
		candidates = slices.DeleteFunc(candidates, func(other candidate) bool { return other.node == best.node })
	}
	return chosen
}

// measureAddedRisk weighs the partitions that a holder in rack cannot help, because their copy in that rack returns with it.
func measureAddedRisk(rack string, rackCounts map[string]int, partitionCounts map[rackPair]int) (risk int) {
	for pair, partitionCount := range partitionCounts {
		switch index := slices.Index(pair[:], rack); {
		case index < 0:
		case rackCounts[pair[1-index]] > 0:
			risk += memberRackWeight * partitionCount
		default:
			risk += partitionCount
		}
	}
	return risk
}

// hashNodePair orders equal candidates differently for each node, so that nodes that choose at once spread their choices.
func hashNodePair(node, candidate model.NodeID) uint64 {
	return rand.NewPCG(uint64(node), uint64(candidate)).Uint64()
}
