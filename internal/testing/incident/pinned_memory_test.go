package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestEntriesOfADeadPartitionRefuseNoWriteOfAnother(t *testing.T) {
	options := sim.Options{Partitions: 2, Configure: func(settings *config.Settings) { settings.MemoryTableSize, settings.LogSize = 16<<20, 64<<20 }}
	runScript(t, options, func(s *scenario) {
		s.SetValueSize(64 << 10)
		s.writeKeys(40)
		s.cutPower(s.Nodes...)
		s.b.Wipe()
		s.c.Wipe()
		s.startNodes(s.Nodes...)
		s.requireUnproven()
		s.approveLoss(1, s.diagnosePartition(1).Loss)
		s.waitUntil("partition 1 is healthy", func() bool { return s.GetPartitionState(1) == wire.StateHealthy })
		require.NoError(s.t, s.SetSettings("memory_table_size=1MiB"))
		require.Greater(s.t, s.a.GetReplica(0).GetMemorySize(), int64(2<<20))
		for range 60 {
			require.True(s.t, s.Request(s.GetRecord(1).FindServer().Node, wire.OperationSet, s.newKey(1)).IsOK())
			s.Run(20 * time.Millisecond)
		}
	})
}
