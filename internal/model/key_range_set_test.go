package model

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKeyRangeSetHasExactlyTheKeysOfItsRanges(t *testing.T) {
	keys := []string{"a", "a\x00", "a\x00\x00", "a\x00\x00\x00", "aa", "b", "b\x00", "c"}
	random := rand.New(rand.NewPCG(0, 0))
	drawRange := func() KeyRange {
		first := random.IntN(len(keys))
		return KeyRange{[]byte(keys[first]), []byte(keys[min(first+random.IntN(3), len(keys)-1)])}
	}
	for range 2000 {
		blocks := []LostBlock{{Keys: drawRange()}, {Keys: drawRange()}, {Keys: drawRange()}}
		set, other := JoinBlockKeys(blocks), drawRange()
		require.Equal(t, slices.ContainsFunc(blocks, func(block LostBlock) bool { return block.Keys.Overlaps(other) }), set.Overlaps(other))
		for _, key := range keys {
			isContained := slices.ContainsFunc(blocks, func(block LostBlock) bool { return block.Keys.Contains([]byte(key)) })
			require.Equal(t, isContained, set.Contains([]byte(key)))
			require.False(t, !isContained && other.Contains([]byte(key)) && set.ContainsRange(other))
		}
		require.True(t, set.ContainsRange(blocks[0].Keys))
	}
}
