package model

import (
	"bytes"
	"iter"
	"math/bits"

	"github.com/zeebo/xxh3"
)

// Under KeyHashSlot, a key's tag is its Redis hash tag, or else the whole key. Its point has 32 bits:
//
//	| Redis slot of the tag (14) | upper bits of the tag's 64-bit XXH3 (18) |
//
// Of P partitions, floor(point * P / 2^32) holds the key. Doubling P therefore cuts each range in two.
const (
	slotBits    = 14
	subslotBits = 18
	pointBits   = slotBits + subslotBits
	// SlotCount is the number of Redis slots.
	SlotCount = 1 << slotBits
	// minGroupSize is the least mean size of a slot group, in slots or in partitions, whichever are smaller. A boundary between two
	// primaries misroutes a quarter of one of those on average, so at most about 1/16 of the keys (journal/slots-lead-to-primaries.md).
	minGroupSize = 4
)

// crc16Table is that of CRC-16/XMODEM.
var crc16Table = func() (table [256]uint16) {
	for index := range table {
		table[index] = uint16(index) << 8
		for range 8 {
			table[index] = table[index]<<1 ^ table[index]>>15*0x1021
		}
	}
	return table
}()

// findTag returns the text in the first pair of braces of key, or key if there is none.
func findTag(key []byte) []byte {
	if _, rest, hasOpening := bytes.Cut(key, []byte("{")); hasOpening {
		if length := bytes.IndexByte(rest, '}'); length > 0 {
			return rest[:length]
		}
	}
	return key
}

func computeTagSlot(tag []byte) int {
	var checksum uint16
	for _, character := range tag {
		checksum = checksum<<8 ^ crc16Table[byte(checksum>>8)^character]
	}
	return int(checksum) % SlotCount
}

// ComputeSlot returns the Redis slot of key.
func ComputeSlot(key []byte) int { return computeTagSlot(findTag(key)) }

func computePoint(key []byte) uint64 {
	tag := findTag(key)
	return uint64(computeTagSlot(tag))<<subslotBits | xxh3.Hash(tag)>>(64-subslotBits)
}

func (m KeyMap) findRange(point uint64) PartitionID {
	return PartitionID(point * uint64(m.PartitionCount) >> pointBits)
}

// getFirstPoint returns the lowest point of partition, which may be PartitionCount.
func (m KeyMap) getFirstPoint(partition PartitionID) uint64 {
	return (uint64(partition)<<pointBits + uint64(m.PartitionCount) - 1) / uint64(m.PartitionCount)
}

// ListSlotShares yields each partition that holds keys of slot, with its number of the slot's points. It yields nothing under
// KeyHashCRC32, where a slot has no relation to a partition.
func (m KeyMap) ListSlotShares(slot int) iter.Seq2[PartitionID, int] {
	return func(yield func(PartitionID, int) bool) {
		for start, end := uint64(slot)<<subslotBits, uint64(slot+1)<<subslotBits; m.Hash == KeyHashSlot && start < end; {
			partition := m.findRange(start)
			next := min(m.getFirstPoint(partition+1), end)
			if !yield(partition, int(next-start)) {
				return
			}
			start = next
		}
	}
}

// GetSlotRange returns the lowest and the highest slot that a key of partition can have.
func (m KeyMap) GetSlotRange(partition PartitionID) (first, last int) {
	if m.Hash != KeyHashSlot {
		return 0, SlotCount - 1
	}
	return int(m.getFirstPoint(partition) >> subslotBits), int((m.getFirstPoint(partition+1) - 1) >> subslotBits)
}

// GetGroupCount returns the number of slot groups. A slot group is a run of adjacent partitions that should share their nodes and
// their primary, because they share slots. Up to 4,096 partitions, and under KeyHashCRC32, each partition is a group.
func (m KeyMap) GetGroupCount() int {
	if m.Hash != KeyHashSlot || m.PartitionCount <= SlotCount/minGroupSize {
		return m.PartitionCount
	}
	// A power of two makes each group end at the boundary of partitions that is nearest to one of slots.
	return min(SlotCount, 1<<(bits.Len(uint(max(m.PartitionCount, SlotCount)/minGroupSize))-1))
}

// FindGroup returns the slot group of partition, which is below GetGroupCount.
func (m KeyMap) FindGroup(partition PartitionID) int {
	return (2*int(partition) + 1) * m.GetGroupCount() / (2 * m.PartitionCount)
}
