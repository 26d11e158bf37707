package rereplication

import (
	"cmp"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// A cluster client reaches the primary only where the partitions of a slot group share it (model.KeyMap.GetGroupCount). So a new
// copy prefers a node that holds its group, and the balancer moves whole groups, and reunites one that was split nevertheless.

// Unit is the balancer's view of healthy partitions of one slot group that have the same holders.
type Unit struct {
	Partitions []model.PartitionID
	// Holders is in the order of preference for the primary role.
	Holders []model.NodeID
	// Size is that of one copy of all Partitions.
	Size int64
}

// appendMoves appends the same move for each partition of u.
func (u *Unit) appendMoves(moves []Move, from, to model.NodeID) []Move {
	for _, partition := range u.Partitions {
		moves = append(moves, Move{partition, from, to})
	}
	return moves
}

// Group is a slot group. It is split if it has several units.
type Group []Unit

func (g Group) addPartition(partition model.PartitionID, holders []model.NodeID, size int64) Group {
	index := slices.IndexFunc(g, func(unit Unit) bool { return slices.Equal(unit.Holders, holders) })
	if index < 0 {
		return append(g, Unit{[]model.PartitionID{partition}, holders, size})
	}
	g[index].Partitions, g[index].Size = append(g[index].Partitions, partition), g[index].Size+size
	return g
}

// selectHolders returns the holders of the unit with the most partitions, among those that isPreferred accepts if there is one.
func (g Group) selectHolders(isPreferred func(holders []model.NodeID) bool) []model.NodeID {
	return slices.MaxFunc(g, func(a, b Unit) int {
		return cmp.Or(cmp.Compare(toInteger(isPreferred(a.Holders)), toInteger(isPreferred(b.Holders))), len(a.Partitions)-len(b.Partitions))
	}).Holders
}

// findReunion returns the move of a backup of unit that brings it nearer to holders.
func (c Cluster) findReunion(unit Unit, holders []model.NodeID) (from, to model.NodeID, found bool) {
	for _, from := range unit.Holders[1:] {
		for _, to := range holders {
			if !slices.Contains(holders, from) && c.canMove(unit, from, to) {
				return from, to, true
			}
		}
	}
	return 0, 0, false
}

// findReordering returns two holders of unit whose exchange brings their order nearer to that of holders. The others come last.
func findReordering(unit Unit, holders []model.NodeID) (from, to model.NodeID, found bool) {
	shared := slices.DeleteFunc(slices.Clone(holders), func(node model.NodeID) bool { return !slices.Contains(unit.Holders, node) })
	for index, expected := range shared {
		if unit.Holders[index] != expected {
			return unit.Holders[index], expected, true
		}
	}
	return 0, 0, false
}

// sharedGroup is 1 plus the index of a slot group, or 0 in a cluster whose groups have one partition each.
type sharedGroup int

func findSharedGroup(keyMap model.KeyMap, partition model.PartitionID) sharedGroup {
	if keyMap.GetGroupCount() == keyMap.PartitionCount {
		return 0
	}
	return sharedGroup(1 + keyMap.FindGroup(partition))
}

// addGroup records that n holds a partition of group.
func (n *Node) addGroup(group sharedGroup) {
	if group != 0 {
		n.groups.SetBit(&n.groups, int(group), 1)
	}
}

func (n *Node) holdsGroup(group sharedGroup) bool { return n.groups.Bit(int(group)) == 1 }
