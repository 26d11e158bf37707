package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPacketBudgetAllowsABurstAndBoundsTheDelay(t *testing.T) {
	budget := packetBudget{peerCount: 10 * fullCostPeerCount}
	const now = time.Hour
	for range maxPacketCredit / packetCost {
		budget.chargePacket(now)
	}
	require.False(t, budget.isExceeded(now))
	for range 1000 {
		budget.chargePacket(now)
		require.True(t, budget.isExceeded(now))
	}
	require.Equal(t, cyclePeriod, budget.getCyclePeriod(false))
	require.True(t, budget.endCycle(now))
	require.False(t, budget.isExceeded(now))
}

func TestCyclesEndWithTheLoadAndOutlastADelay(t *testing.T) {
	budget, now := packetBudget{peerCount: fullCostPeerCount}, time.Duration(0)
	runCycle := func(duration time.Duration, packetCount int) (isNeeded bool) {
		now += duration
		for range packetCount {
			budget.chargePacket(now)
		}
		return budget.endCycle(now)
	}
	for range 2 * maxSparseCycleCount {
		require.True(t, runCycle(time.Second, fullCostPeerCount))
		require.True(t, runCycle(cyclePeriod, fullCostPeerCount/2))
	}
	for range maxSparseCycleCount - 1 {
		require.True(t, runCycle(cyclePeriod, 2))
	}
	require.False(t, runCycle(cyclePeriod, 2))
}

func TestUnlimitedBudgetStartsNoCycle(t *testing.T) {
	budget := packetBudget{isUnlimited: true, peerCount: fullCostPeerCount}
	for range 1000 {
		budget.chargePacket(time.Hour)
	}
	require.False(t, budget.isExceeded(time.Hour))
}
