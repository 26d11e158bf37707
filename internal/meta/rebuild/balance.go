package rebuild

import (
	"cmp"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// A node is off its share when its count differs from the mean by more than tolerancePercent, and by at least minDeviation.
const (
	tolerancePercent = 20
	minDeviation     = 2
)

// Partition is the balancer's view of a healthy partition.
type Partition struct {
	ID model.PartitionID
	// Holders has the primary first.
	Holders []model.NodeID
	Size    int64
}

// Move changes one partition. A move of a primary makes To the preferred one.
type Move struct {
	Partition model.PartitionID
	From, To  model.NodeID
}

// tally counts copies or primaries by node.
type tally struct {
	counts []int
	mean   int
	// stepCount counts the candidates that have been examined.
	stepCount int
	// isOffShare is set for the available nodes whose initial counts justify a move.
	isOffShare []bool
	// receivers lists the available nodes that began at or below the mean, and deficient those of them that are off their share.
	receivers, deficient []model.NodeID
}

func (c Cluster) newTally(counts []int) tally {
	t, total, availableCount := tally{counts: counts, isOffShare: make([]bool, len(c))}, 0, 0
	for index, count := range counts {
		if c[index].Available {
			total, availableCount = total+count, availableCount+1
		}
	}
	t.mean = total / max(availableCount, 1)
	for index, count := range counts {
		// The mean is rounded down.
		deviation := max(t.mean-count, count-t.mean-1)
		t.isOffShare[index] = c[index].Available && deviation*100 > t.mean*tolerancePercent && deviation >= minDeviation
		if c[index].Available && count <= t.mean {
			t.receivers = append(t.receivers, model.NodeID(index))
		}
	}
	t.deficient = slices.DeleteFunc(slices.Clone(t.receivers), func(node model.NodeID) bool { return !t.isOffShare[node] })
	return t
}

// isUseful reports whether a move brings a node that is off its share nearer to the mean, and takes no other past it.
func (t *tally) isUseful(from, to model.NodeID) bool {
	return t.isOffShare[to] && t.counts[to] < t.mean && t.counts[from] > t.mean ||
		t.isOffShare[from] && t.counts[from] > t.mean+1 && t.counts[to] <= t.mean
}

func (t *tally) applyMove(move Move) {
	t.counts[move.From]--
	t.counts[move.To]++
}

// BalanceCopies plans at most one move of a backup for each of partitions, and counts it in c. It first separates copies
// that share a zone or a rack, and relieves full disks. It then evens out the nodes' numbers of copies. No move joins two
// copies. It may stop early, so the caller varies the order of partitions.
func (c Cluster) BalanceCopies(partitions []Partition) (moves []Move) {
	addMove := func(partition Partition, from, to model.NodeID) {
		c[from].RemoveCopy(partition.Size)
		c.AssignTarget(&Request{Size: partition.Size, Holders: partition.Holders}, to)
		moves = append(moves, Move{partition.ID, from, to})
	}
	var unmoved []Partition
	searchCount, maxSearchCount := 0, maxSearchStepCount/len(c)
	// Loads only grow, so a search that has failed would fail again for the same holders.
	hasFailed := make(map[[model.ReplicaCount]model.NodeID]bool)
	for _, partition := range partitions {
		key := [model.ReplicaCount]model.NodeID(partition.Holders)
		if from, mustMove := c.findMisplacedBackup(partition.Holders); mustMove && searchCount < maxSearchCount && !hasFailed[key] {
			searchCount++
			if to, found := c.findBetterHolder(partition, from); found {
				addMove(partition, from, to)
				continue
			}
			hasFailed[key] = true
		}
		unmoved = append(unmoved, partition)
	}
	counts := make([]int, len(c))
	for index := range c {
		counts[index] = c[index].CopyCount
	}
	t := c.newTally(counts)
	for _, partition := range unmoved {
		if t.stepCount >= maxSearchStepCount {
			break
		}
		if move, found := c.findEveningMove(partition, &t); found {
			t.applyMove(move)
			addMove(partition, move.From, move.To)
		}
	}
	return moves
}

// findMisplacedBackup returns the backup among holders that should move first, and whether it lacks disk space or shares
// a zone or a rack.
func (c Cluster) findMisplacedBackup(holders []model.NodeID) (backup model.NodeID, mustMove bool) {
	getUrgency := func(node model.NodeID) int {
		return 2*c.measureOverlap(node, holders, node) + int(toInteger(c[node].isShortOfSpace()))
	}
	backup = slices.MaxFunc(holders[1:], func(a, b model.NodeID) int {
		return cmp.Or(getUrgency(a)-getUrgency(b), c[a].CopyCount-c[b].CopyCount)
	})
	return backup, getUrgency(backup) > 0
}

// findBetterHolder returns the target for the copy of partition that findMisplacedBackup has found on from.
func (c Cluster) findBetterHolder(partition Partition, from model.NodeID) (to model.NodeID, found bool) {
	staying := slices.DeleteFunc(slices.Clone(partition.Holders), func(holder model.NodeID) bool { return holder == from })
	to, obstacle := c.PickTarget(&Request{Rank: Rank{Kind: ThirdCopy}, Size: partition.Size, Holders: staying, Excluded: partition.Holders})
	order := c.compareOverlaps(partition.Holders, from, to)
	return to, obstacle <= ObstacleBusy && c[to].CopyCount < c[to].maxCopyCount && (order < 0 || order == 0 && c[from].isShortOfSpace())
}

// compareOverlaps returns a negative number if holders would share fewer zones or racks with to in place of from, and a
// positive one if more.
func (c Cluster) compareOverlaps(holders []model.NodeID, from, to model.NodeID) int {
	return c.measureOverlap(to, holders, from) - c.measureOverlap(from, holders, from)
}

// findEveningMove returns the useful move of a backup that adds the fewest peers, and then evens the counts most.
func (c Cluster) findEveningMove(partition Partition, t *tally) (best Move, found bool) {
	var bestScore []int
	for _, from := range partition.Holders[1:] {
		receivers := t.deficient
		if t.counts[from] <= t.mean {
			continue
		} else if t.isOffShare[from] {
			receivers = t.receivers
		}
		t.stepCount += len(receivers)
		for _, to := range receivers {
			if !t.isUseful(from, to) || slices.Contains(partition.Holders, to) || !c[to].hasRoom(partition.Size) ||
				c.compareOverlaps(partition.Holders, from, to) > 0 {
				continue
			}
			if score := []int{c.countNewPeers(to, partition.Holders), t.counts[to] - t.counts[from]}; !found || slices.Compare(score, bestScore) < 0 {
				best, found, bestScore = Move{partition.ID, from, to}, true, score
			}
		}
	}
	return best, found
}

// IsBetterHolder reports whether the returning copy on node to should stay in place of the member from, which is one of
// members. c counts both copies. isReplacement tells that from got its copy later than to.
func (c Cluster) IsBetterHolder(members []model.NodeID, from, to model.NodeID, isReplacement bool) bool {
	order := c.compareOverlaps(members, from, to)
	return order < 0 && c[to].CopyCount <= c[to].maxCopyCount || order == 0 && isReplacement && c[to].CopyCount < c[from].CopyCount
}

// BalancePrimaries moves the preference for the primary role to backups, to even out the nodes' shares of it.
func (c Cluster) BalancePrimaries(partitions []Partition) (moves []Move) {
	counts := make([]int, len(c))
	for _, partition := range partitions {
		counts[partition.Holders[0]]++
	}
	t := c.newTally(counts)
	for _, partition := range partitions {
		from := partition.Holders[0]
		if index := slices.IndexFunc(partition.Holders, func(to model.NodeID) bool { return t.isUseful(from, to) }); index > 0 {
			moves = append(moves, Move{partition.ID, from, partition.Holders[index]})
			t.applyMove(moves[len(moves)-1])
		}
	}
	return moves
}
