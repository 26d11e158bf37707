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
