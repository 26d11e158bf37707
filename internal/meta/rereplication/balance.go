package rereplication

import (
	"cmp"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// A node is off its share when its count differs from the mean by more than tolerancePercent, and by at least minDeviation slot groups.
const (
	tolerancePercent = 20
	minDeviation     = 2
)

// Move changes one partition. A move of the preference for the primary role exchanges the ranks of From and To.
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

func (c Cluster) newTally(counts []int, groups []Group) tally {
	unitSize := 1
	for _, group := range groups {
		unitSize = max(unitSize, len(group[0].Partitions))
	}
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
		t.isOffShare[index] = c[index].Available && deviation*100 > t.mean*tolerancePercent && deviation >= minDeviation*unitSize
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

func (t *tally) applyMove(unit Unit, from, to model.NodeID) {
	t.counts[from] -= len(unit.Partitions)
	t.counts[to] += len(unit.Partitions)
}

// hasDeficientNode reports whether one of nodes began far below its share. A group that is moving to it must not return.
func (t *tally) hasDeficientNode(nodes []model.NodeID) bool {
	return slices.ContainsFunc(nodes, func(node model.NodeID) bool { return t.isOffShare[node] && t.counts[node] < t.mean })
}

func (c Cluster) newCopyTally(groups []Group) tally {
	counts := make([]int, len(c))
	for index := range c {
		counts[index] = c[index].CopyCount
	}
	return c.newTally(counts, groups)
}

// BalanceCopies plans at most one move of a backup for each partition of groups, and counts it in c. It first reunites split groups,
// separates copies that share a zone or a rack, and relieves full disks. It then evens out the nodes' numbers of copies. No move joins two
// copies. It may stop early, so the caller varies the order of groups.
func (c Cluster) BalanceCopies(groups []Group) (moves []Move) {
	addMove := func(unit Unit, from, to model.NodeID) {
		for size := unit.Size / int64(len(unit.Partitions)); len(unit.Partitions) > 0; unit.Partitions = unit.Partitions[1:] {
			c[from].RemoveCopy(size)
			c.AssignTarget(&Request{Size: size, Holders: unit.Holders}, to)
			moves = append(moves, Move{unit.Partitions[0], from, to})
		}
	}
	unmoved := c.separateCopies(c.reuniteGroups(groups, addMove), addMove)
	t := c.newCopyTally(groups)
	for _, unit := range unmoved {
		if t.stepCount >= maxSearchStepCount {
			break
		}
		if move, found := c.findEveningMove(unit, &t); found {
			t.applyMove(unit, move.From, move.To)
			addMove(unit, move.From, move.To)
		}
	}
	return moves
}

// reuniteGroups returns the units of the groups for which it has not called addMove.
func (c Cluster) reuniteGroups(groups []Group, addMove func(unit Unit, from, to model.NodeID)) (unmoved []Unit) {
	t := c.newCopyTally(groups)
	for _, group := range groups {
		holders, hasMove := group.selectHolders(t.hasDeficientNode), false
		for _, unit := range group {
			if from, to, found := c.findReunion(unit, holders); found {
				addMove(unit, from, to)
				hasMove = true
			}
		}
		if !hasMove {
			unmoved = append(unmoved, group...)
		}
	}
	return unmoved
}

// separateCopies moves the backups that findMisplacedBackup finds, and returns the other units.
func (c Cluster) separateCopies(units []Unit, addMove func(unit Unit, from, to model.NodeID)) (unmoved []Unit) {
	searchCount, maxSearchCount := 0, maxSearchStepCount/len(c)
	// Loads only grow, so a search that has failed would fail again for the same holders.
	hasFailed := make(map[[model.ReplicaCount]model.NodeID]bool)
	for _, unit := range units {
		key := [model.ReplicaCount]model.NodeID(unit.Holders)
		if from, mustMove := c.findMisplacedBackup(unit.Holders); mustMove && searchCount < maxSearchCount && !hasFailed[key] {
			searchCount++
			if to, found := c.findBetterHolder(unit, from); found {
				addMove(unit, from, to)
				continue
			}
			hasFailed[key] = true
		}
		unmoved = append(unmoved, unit)
	}
	return unmoved
}

// canMove reports whether to has room for unit, and shares no more zones or racks with its other holders than from does.
func (c Cluster) canMove(unit Unit, from, to model.NodeID) bool {
	return !slices.Contains(unit.Holders, to) && c[to].Available && c[to].hasRoom(unit.Size) && c.compareOverlaps(unit.Holders, from, to) <= 0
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

// findBetterHolder returns the target for the copy of unit that findMisplacedBackup has found on from.
func (c Cluster) findBetterHolder(unit Unit, from model.NodeID) (to model.NodeID, found bool) {
	staying := slices.DeleteFunc(slices.Clone(unit.Holders), func(holder model.NodeID) bool { return holder == from })
	to, obstacle := c.PickTarget(&Request{Rank: Rank{Kind: ThirdCopy}, Size: unit.Size, Holders: staying, Excluded: unit.Holders})
	order := c.compareOverlaps(unit.Holders, from, to)
	return to, obstacle <= ObstacleBusy && c[to].CopyCount < c[to].maxCopyCount && (order < 0 || order == 0 && c[from].isShortOfSpace())
}

// compareOverlaps returns a negative number if holders would share fewer zones or racks with to in place of from, and a
// positive one if more.
func (c Cluster) compareOverlaps(holders []model.NodeID, from, to model.NodeID) int {
	return c.measureOverlap(to, holders, from) - c.measureOverlap(from, holders, from)
}

// findEveningMove returns the useful move of a backup that adds the fewest peers, and then evens the counts most.
func (c Cluster) findEveningMove(unit Unit, t *tally) (best Move, found bool) {
	var bestScore []int
	for _, from := range unit.Holders[1:] {
		receivers := t.deficient
		if t.counts[from] <= t.mean {
			continue
		} else if t.isOffShare[from] {
			receivers = t.receivers
		}
		t.stepCount += len(receivers)
		for _, to := range receivers {
			if !t.isUseful(from, to) || !c.canMove(unit, from, to) {
				continue
			}
			if score := []int{c.countNewPeers(to, unit.Holders), t.counts[to] - t.counts[from]}; !found || slices.Compare(score, bestScore) < 0 {
				best, found, bestScore = Move{From: from, To: to}, true, score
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

// BalancePrimaries gives the units of each split group the same order of preference for the primary role. In other groups it moves that
// preference to backups, to even out the nodes' shares of it.
// counts has each node's number of such preferences in all partitions, and is updated.
func (c Cluster) BalancePrimaries(groups []Group, counts []int) (moves []Move) {
	t, copies := c.newTally(counts, groups), c.newCopyTally(groups)
	for _, group := range groups {
		holders := group.selectHolders(copies.hasDeficientNode)
		for _, unit := range group {
			if from, to, found := findReordering(unit, holders); found {
				moves = unit.appendMoves(moves, from, to)
			}
		}
		if index := slices.IndexFunc(holders, func(to model.NodeID) bool { return t.isUseful(holders[0], to) }); index > 0 && len(group) == 1 {
			moves = group[0].appendMoves(moves, holders[0], holders[index])
			t.applyMove(group[0], holders[0], holders[index])
		}
	}
	return moves
}
