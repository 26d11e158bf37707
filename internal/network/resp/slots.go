package resp

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"
)

const (
	slotCount = 16384
	// blocksPerNode is the number of nodes that can share the slots of one that is down.
	blocksPerNode = 8
)

// slotMap divides the slots evenly into blocks, and holds the index of the node that owns each. It only spreads
// clients over the nodes: a slot has no relation to a partition, and any node accepts any key.
type slotMap []int

// slotRange is the slots from first to last, both included, and the index of their node.
type slotRange struct{ first, last, owner int }

// assignSlots gives each node an equal range of blocks, and those of a node that is not live to others by rendezvous
// hashing. So a block moves only from or to a node that changes. It returns nil if no node is live.
func assignSlots(isLive []bool) slotMap {
	if !slices.Contains(isLive, true) {
		return nil
	}
	owners := make(slotMap, min(slotCount, len(isLive)*blocksPerNode))
	for block := range owners {
		if owners[block] = block * len(isLive) / len(owners); !isLive[owners[block]] {
			owners[block] = selectSubstitute(block, isLive)
		}
	}
	return owners
}

func selectSubstitute(block int, isLive []bool) (selected int) {
	var highestScore uint64
	var pair [8]byte
	for node := range isLive {
		binary.LittleEndian.PutUint64(pair[:], uint64(block)<<32|uint64(node))
		if score := xxh3.Hash(pair[:]); isLive[node] && score >= highestScore {
			selected, highestScore = node, score
		}
	}
	return selected
}

// listRanges returns the slots of the blocks that includes accepts, in order, and joins neighbours of one owner.
func (m slotMap) listRanges(includes func(block int) bool) (ranges []slotRange) {
	for block, owner := range m {
		next := slotRange{block * slotCount / len(m), (block+1)*slotCount/len(m) - 1, owner}
		switch last := len(ranges) - 1; {
		case !includes(block):
		case last >= 0 && ranges[last].owner == owner && ranges[last].last+1 == next.first:
			ranges[last].last = next.last
		default:
			ranges = append(ranges, next)
		}
	}
	return ranges
}
