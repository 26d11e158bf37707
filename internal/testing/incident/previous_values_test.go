package incident

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/history"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// No flush frees an install entry, so each write would start a checkpoint if those alone filled the memory table.
func TestPreviousValuesInManifestsDoNotFillTheMemoryTable(t *testing.T) {
	const partitionCount = 8
	runScript(t, sim.Options{Partitions: partitionCount}, func(s *scenario) {
		s.Run(quietPeriod) // A tick divides the memory table among the new replicas.
		limit := int64(s.Config.Settings.MemoryTableSize)
		s.SetValueSize(int(limit / (partitionCount - 1)))
		for partition := range model.PartitionID(partitionCount) {
			s.requireApplied(s.requestWith(history.Arguments{ReturnsPrevious: true}, wire.OperationSet, s.putKey(s.newKey(partition)).Key))
		}
		s.runTask(wire.TaskCheckpoint)
		s.Run(quietPeriod)
		var size int64
		for partition := range model.PartitionID(partitionCount) {
			size += s.a.GetReplica(partition).GetMemorySize()
		}
		require.Less(s.t, size, limit/2)
	})
}
