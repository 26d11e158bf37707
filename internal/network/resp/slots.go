package resp

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/router"
)

// blocksPerNode is the number of nodes that can share the spread slots of one that is down.
const blocksPerNode = 8

// slotMap holds the index of the node that owns each slot. An owner is only the best choice: any node can serve any key.
type slotMap []int

// slotRange is the slots from first to last, both included, and the index of their node.
type slotRange struct{ first, last, owner int }

// spreadSlots gives each node an equal range of blocks of slots, and those of a node that is not live to others by rendezvous
// hashing. So a block moves only from or to a node that changes. At least one node must be live.
func spreadSlots(isLive []bool) slotMap {
	owners, blockCount := make(slotMap, 0, model.SlotCount), min(model.SlotCount, len(isLive)*blocksPerNode)
	for block := range blockCount {
		owner := block * len(isLive) / blockCount
		if !isLive[owner] {
			owner = selectSubstitute(block, isLive)
		}
		for len(owners) < (block+1)*model.SlotCount/blockCount {
			owners = append(owners, owner)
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

// assignToServers gives each slot to the live node that serves the most of it, if there is one. servers is a result of
// router.Router.ListNodes. It reports whether a partition awaits a new server.
func (m slotMap) assignToServers(keyMap model.KeyMap, servers []int, isLive []bool) (isFailingOver bool) {
	shares := make([]struct{ slot, pointCount int }, len(isLive))
	for slot := range m {
		maxPointCount := 0
		for partition, pointCount := range keyMap.ListSlotShares(slot) {
			server := servers[partition]
			if server < 0 || !isLive[server] {
				isFailingOver = isFailingOver || server != router.ServerNone
				continue
			}
			share := &shares[server]
			if share.slot != slot {
				share.slot, share.pointCount = slot, 0
			}
			if share.pointCount += pointCount; share.pointCount > maxPointCount {
				m[slot], maxPointCount = server, share.pointCount
			}
		}
	}
	return isFailingOver
}

func includeAll(int) bool { return true }

// listRanges returns the slots that includes accepts, in order, and joins neighbours of one owner.
func (m slotMap) listRanges(includes func(slot int) bool) (ranges []slotRange) {
	for slot, owner := range m {
		switch last := len(ranges) - 1; {
		case !includes(slot):
		case last >= 0 && ranges[last].owner == owner && ranges[last].last+1 == slot:
			ranges[last].last = slot
		default:
			ranges = append(ranges, slotRange{slot, slot, owner})
		}
	}
	return ranges
}
