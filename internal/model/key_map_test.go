package model

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinecrest-freight/salvor/internal/testing/propertytest"
)

// Stored data depends on these values.
func TestKeyHashesAreFrozen(t *testing.T) {
	var partitions []PartitionID
	for _, hash := range []KeyHash{KeyHashCRC32, KeyHashSlot} {
		for _, key := range []string{"123456789", "a{123456789}b", "{}x"} {
			partitions = append(partitions, KeyMap{hash, 1_000_003}.FindPartition([]byte(key)))
		}
	}
	require.Equal(t, "[769999 21158 121470 777556 777556 646681]", fmt.Sprint(partitions))
	require.Equal(t, 0x31c3, ComputeSlot([]byte("123456789")), "the check value of CRC-16/XMODEM")
}

func TestSlotHashKeepsEachKeyWithinItsSlotAndItsSplitRange(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		keyMap, key := KeyMap{KeyHashSlot, rapid.IntRange(1, 1<<20).Draw(t, "count")}, rapid.SliceOf(rapid.Byte()).Draw(t, "key")
		shares, pointCount := maps.Collect(keyMap.ListSlotShares(ComputeSlot(key))), 0
		require.Contains(t, shares, keyMap.FindPartition(key))
		for _, share := range shares {
			pointCount += share
		}
		require.Equal(t, 1<<subslotBits, pointCount)
		require.Equal(t, keyMap.FindPartition(key), KeyMap{KeyHashSlot, 2 * keyMap.PartitionCount}.FindPartition(key)/2)
		require.Equal(t, keyMap.GetGroupCount()-1, keyMap.FindGroup(PartitionID(keyMap.PartitionCount-1)))
	})
}

func TestSlotHashSpreadsConsecutiveKeysEvenly(t *testing.T) {
	const meanCount = 100
	for _, partitionCount := range []int{3, 1000, 10_000, 48_000} {
		counts := make([]int, partitionCount)
		var key []byte
		for index := range meanCount * partitionCount {
			key = fmt.Appendf(key[:0], "parcel:%d", index)
			counts[KeyMap{KeyHashSlot, partitionCount}.FindPartition(key)]++
		}
		require.InDeltaSlice(t, []int{meanCount, meanCount}, []int{slices.Min(counts), slices.Max(counts)}, 50, "five standard deviations")
	}
}
