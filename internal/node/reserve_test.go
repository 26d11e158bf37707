package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// EXPIRE may rewrite 1/24 of the tables, which the log holds too. The smallest step of a merge writes up to 6 MiB and needs as
// much again as its margin, while the node may hold the output of its own merge.
func TestReserveOfASmallDiskHoldsTheRewrittenValuesAndTheirMerge(t *testing.T) {
	const stepSize = 6 << 20
	for tableBytes := int64(128 << 20); tableBytes < 1<<32; tableBytes *= 2 {
		require.Greater(t, model.GetMergeReserve(tableBytes, 8), 2*tableBytes/24+3*stepSize)
	}
}

// After the loss of a tenth of its nodes, live data fills 83% of each disk of a cluster that was 75% full.
func TestGarbageOfALargeNodeUsesAtMostHalfOfTheReserve(t *testing.T) {
	const liveBytes, diskBytes = 4000 << 30, 4800 << 30
	for garbagePercent, isExpectedFull := range map[int64]bool{0: false, 7: false, 12: false, 14: true} {
		garbageBytes := liveBytes * garbagePercent / 100
		usage := tableUsage{tableBytes: liveBytes + garbageBytes, garbageBytes: garbageBytes, replicaCount: 400}
		count := usage.countReclaimableBytes()
		reserve := model.GetMergeReserve(usage.tableBytes, usage.replicaCount)
		require.Equal(t, isExpectedFull, diskBytes-usage.tableBytes+count < reserve, "garbagePercent %d", garbagePercent)
		require.LessOrEqual(t, count, garbageBytes, "live data never counts as free")
		require.LessOrEqual(t, count, reserve/2)
	}
}

func TestGarbageLeavesTheSpaceOfAMergeStep(t *testing.T) {
	for _, usage := range []tableUsage{{tableBytes: 128 << 20, replicaCount: 8}, {tableBytes: 10 << 30, replicaCount: 1}} {
		usage.garbageBytes, usage.uninstalledBytes = usage.tableBytes/2, 1<<20
		require.Equal(t, usage.uninstalledBytes, usage.countReclaimableBytes(), "%+v", usage)
	}
}

// The step of a small node is two thirds of its reserve.
func TestOutputOfOneStepDoesNotMakeASmallNodeFull(t *testing.T) {
	const installedBytes, stepBytes, replicaCount = 24 << 20, 4 << 20, 6
	usage := tableUsage{tableBytes: installedBytes + stepBytes, uninstalledBytes: stepBytes, replicaCount: replicaCount}
	required := model.GetMergeReserve(usage.tableBytes, replicaCount) - usage.countReclaimableBytes() - usage.countStepBytes()
	require.Equal(t, model.GetMergeReserve(installedBytes, replicaCount)-stepBytes, required)
	require.Zero(t, tableUsage{tableBytes: installedBytes, replicaCount: replicaCount}.countStepBytes())
}
