package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestScrubOfManyPartitionsExaminesFewInEachStep(t *testing.T) {
	const partitionCount = 24_000
	var plan scrubPlan
	var sizes []wire.PartitionBytes
	for partition := range model.PartitionID(partitionCount) {
		sizes = append(sizes, wire.PartitionBytes{Partition: partition, Bytes: 1 << 20})
		plan.addRecovered(0, partition)
	}
	var survey scrubSurvey
	examinedCount := 0
	for expected := range model.PartitionID(partitionCount) {
		survey.prepareStep(&plan, 0, func() []wire.PartitionBytes {
			examinedCount += len(sizes)
			return sizes
		})
		require.LessOrEqual(t, examinedCount, partitionCount*sizesPerScrubStep)
		partition, _ := plan.startPartition(survey.sizes)
		require.Equal(t, expected, partition)
	}
	require.True(t, plan.isFinished())
}
