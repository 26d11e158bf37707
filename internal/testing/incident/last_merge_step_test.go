package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// With ascending keys, the last step of a full merge rewrites all newer runs. The backups have no room for that step.
func TestDeletesReplaceALastMergeStepThatDoesNotFit(t *testing.T) {
	options := sim.Options{Configure: func(settings *config.Settings) { settings.MemoryTableSize, settings.LogSize = 64<<20, 128<<20 }}
	runScript(t, options, func(s *scenario) {
		s.SetValueSize(64 << 10)
		writes := s.writeKeys(440)
		s.flushAllEntries()
		writes = append(writes, s.writeKeys(130)...)
		s.flushAllEntries()
		s.waitUntil("a full merge has cut the run into files", func() bool { return table.CountRuns(s.getManifest()) == 1 })
		writes = append(writes, s.writeKeys(160)...)
		s.a.GetReplica(0).RequestCheckpoint()
		s.runWithFreeBytes(15<<20, 10*time.Second)
		require.Equal(s.t, 2, table.CountRuns(s.getManifest()))

		for _, write := range writes {
			s.Send(s.a.ID, wire.OperationDelete, write.Key)
		}
		s.runWithFreeBytes(15<<20, 10*time.Second)
		require.Less(s.t, s.getManifest().GetSize(), int64(1<<20))
	})
}
