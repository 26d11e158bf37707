package node

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const testPartitionSize = 10e9

func listFullNodeSizes() (sizes []wire.PartitionBytes) {
	for partition := range model.PartitionID(360) {
		sizes = append(sizes, wire.PartitionBytes{Partition: 3 * partition, Bytes: testPartitionSize})
	}
	return sizes
}

// runScrubPlan reads at most maxCount partitions, and advances wallTime.
func runScrubPlan(plan *scrubPlan, wallTime *int64, maxCount int) (order []model.PartitionID) {
	for sizes := listFullNodeSizes(); len(order) < maxCount && !plan.isFinished(); plan.finishPartition() {
		rate := plan.computeRate(*wallTime, sizes)
		if partition, found := plan.startPartition(sizes); found {
			order, *wallTime = append(order, partition), *wallTime+int64(testPartitionSize/float64(rate)*1e9)
		}
	}
	return order
}

func TestScrubOfAFullNodeMeetsItsDeadlinesWithRecoveredPartitionsFirst(t *testing.T) {
	plan, wallTime := &scrubPlan{}, int64(scrubInterval)
	require.False(t, plan.startPassIfDue(wallTime-1))
	require.True(t, plan.startPassIfDue(wallTime))
	require.Equal(t, []model.PartitionID{0, 3}, runScrubPlan(plan, &wallTime, 2))
	plan.addRecovered(wallTime, 300, 1, 30, 300)
	require.Equal(t, []model.PartitionID{300, 30, 6}, runScrubPlan(plan, &wallTime, 3))
	for _, size := range listFullNodeSizes() {
		plan.addRecovered(wallTime, size.Partition)
	}
	runScrubPlan(plan, &wallTime, 360)
	require.Less(t, time.Duration(wallTime-plan.RecoveredAt), recoveredScrubDeadline)
	require.Len(t, runScrubPlan(plan, &wallTime, 1000), 357)
	require.InEpsilon(t, scrubInterval, time.Duration(wallTime-plan.PassStartedAt), 0.001)
}

func TestLateScrubHasABoundedRate(t *testing.T) {
	plan := &scrubPlan{NextPartition: new(model.PartitionID)}
	onTimeRate := plan.computeRate(0, listFullNodeSizes())
	require.InEpsilon(t, maxLateRateFactor*onTimeRate, plan.computeRate(int64(10*scrubInterval), listFullNodeSizes()), 0.001)
	require.Equal(t, onTimeRate, plan.computeRate(-int64(scrubInterval), listFullNodeSizes()))
}

func FuzzScrubPlanResumes(f *testing.F) {
	encoded, err := json.Marshal(scrubPlan{Version: scrubPlanVersion, NextPartition: new(model.PartitionID(1070)), Current: new(model.PartitionID(3))})
	require.NoError(f, err)
	var plan scrubPlan
	plan.resume(encoded, 0)
	require.Equal(f, []model.PartitionID{3, 1071, 1074, 1077}, runScrubPlan(&plan, new(int64), 1000))
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var plan scrubPlan
		plan.resume(encoded, 0)
		runScrubPlan(&plan, new(int64), 1000+len(encoded))
		require.True(t, plan.isFinished())
	})
}
