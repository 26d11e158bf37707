package rebuild

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/proto"
)

// A node is below its share when it has less than minSharePercent of the mean, and at least minDeficit less.
const (
	minSharePercent = 80
	minDeficit      = 2
)

// Partition is the balancer's view of a healthy partition.
type Partition struct {
	// Holders has the preferred primary first.
	Holders []proto.NodeID
	Size    int64
}

// Move changes one partition, by its index. A move of a primary makes To the preferred one.
type Move struct {
	Partition int
	From, To  proto.NodeID
}

// tally counts copies or primaries by node.
type tally struct {
	counts []int
	mean   int
	// deficient lists the available nodes that are below their share.
	deficient []proto.NodeID
}

func newTally(nodes []Node, partitions []Partition, holderCount int) tally {
	t, availableCount := tally{counts: make([]int, len(nodes))}, 0
	for _, partition := range partitions {
		for _, holder := range partition.Holders[:holderCount] {
			t.counts[holder]++
		}
	}
	for _, node := range nodes {
		if node.Available {
			availableCount++
		}
	}
	t.mean = len(partitions) * holderCount / max(availableCount, 1)
	for index, count := range t.counts {
		if nodes[index].Available && count*100 < t.mean*minSharePercent && t.mean-count >= minDeficit {
			t.deficient = append(t.deficient, proto.NodeID(index))
		}
	}
	return t
}

// planMoves makes at most one move in each partition, from a node above the mean to a deficient node below it.
func (t tally) planMoves(
	partitions []Partition, listSources func(Partition) []proto.NodeID, tryMove func(Partition, Move) bool,
) (moves []Move) {
	for index, partition := range partitions {
		sources := slices.SortedStableFunc(slices.Values(listSources(partition)), func(a, b proto.NodeID) int {
			return t.counts[b] - t.counts[a]
		})
	search:
		for _, from := range sources {
			for _, to := range t.deficient {
				move := Move{index, from, to}
				if t.counts[from] > t.mean && t.counts[to] < t.mean && tryMove(partition, move) {
					t.counts[from]--
					t.counts[to]++
					moves = append(moves, move)
					break search
				}
			}
		}
	}
	return moves
}

// BalanceCopies moves backups to the nodes that are below their share of copies, such as added ones. No move
// puts a copy into a rack with more of the partition's other copies.
func BalanceCopies(nodes []Node, partitions []Partition) []Move {
	listBackups := func(partition Partition) []proto.NodeID { return partition.Holders[1:] }
	return newTally(nodes, partitions, proto.ReplicaCount).planMoves(partitions, listBackups, func(partition Partition, move Move) bool {
		staying := slices.DeleteFunc(slices.Clone(partition.Holders), func(holder proto.NodeID) bool { return holder == move.From })
		if slices.Contains(partition.Holders, move.To) || !nodes[move.To].hasRoom(partition.Size) ||
			countInRack(nodes, staying, nodes[move.To].Rack) > countInRack(nodes, staying, nodes[move.From].Rack) {
			return false
		}
		nodes[move.To].AddCopy(partition.Size, true)
		return true
	})
}

// BalancePrimaries moves the preference for the primary role to backups that are below their share of it.
func BalancePrimaries(nodes []Node, partitions []Partition) []Move {
	listPrimary := func(partition Partition) []proto.NodeID { return partition.Holders[:1] }
	return newTally(nodes, partitions, 1).planMoves(partitions, listPrimary, func(partition Partition, move Move) bool {
		return slices.Contains(partition.Holders, move.To)
	})
}
