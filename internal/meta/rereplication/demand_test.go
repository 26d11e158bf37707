package rereplication

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
)

func TestSlowNodeDelaysOnlyTheBytesThatNoOtherNodeCanSupply(t *testing.T) {
	estimate := func(sources ...model.NodeID) float64 {
		demand := make(Demand, 4)
		demand.AddInbound([]model.NodeID{2, 3}, 1000, 0)
		demand.AddOutbound(sources, 1000, 0)
		return demand.EstimateSeconds([]float64{10, 100, 100, 100})
	}
	require.InDelta(t, 100, estimate(0), 0)
	require.InDelta(t, 10, estimate(1), 0)
	require.Less(t, estimate(0, 1), 10.0)
}
