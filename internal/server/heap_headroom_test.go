package server

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGCPercentFallsAsTheHeapGrows(t *testing.T) {
	for liveBytes, expected := range map[uint64]int{0: 300, 64 << 20: 300, 256 << 20: 100, 8 << 30: 50} {
		require.Equal(t, expected, computeGCPercent(liveBytes), "liveBytes %d", liveBytes)
	}
}

func TestNodeGCPercentFollowsTheAllocationRate(t *testing.T) {
	for bytesPerSecond, expected := range map[uint64]int{0: minNodeGCPercent, 50 << 20: 100, 1 << 30: maxNodeGCPercent} {
		require.Equal(t, expected, computeNodeGCPercent(200<<20, bytesPerSecond), "bytesPerSecond %d", bytesPerSecond)
	}
}

func TestGOGCIsNotOverridden(t *testing.T) {
	t.Setenv("GOGC", "77")
	adaptGCPercent(t.Context(), func(_, _ uint64) int {
		t.Fatal("a percentage was computed although GOGC is set")
		return 0
	})
}

func TestLargeCacheGetsNoProportionalHeadroom(t *testing.T) {
	require.Equal(t, 15, computeNodeGCPercent(10<<30, 0))
}
