package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

func TestBackupsLeaveAFillingDiskBeforeItRefusesValues(t *testing.T) {
	runScript(t, sim.Options{Nodes: 6, Racks: 3, Partitions: 12}, func(s *scenario) {
		writes := s.fillTables(2 * rebuildKeyCount)
		s.Run(70 * time.Second) // The balancer has nothing left to do.
		copyCount, tableBytes := s.countCopies(s.a), s.GetLeader().GetStatus().Nodes[s.a.ID].TableBytes
		s.a.Disk.SetFreeBytes(new(model.GetMergeReserve(tableBytes, copyCount) * 3 / 2))
		s.Run(2 * time.Second)
		writes = append(writes, s.writeKey())
		s.pollUntil(balanceTimeout, "a backup has left", func() bool { return s.countCopies(s.a) < copyCount && s.IsHealthy() })
		s.requireValues(writes...)
	})
}

func TestPrimariesAreBalancedWhileOtherPartitionsLackACopy(t *testing.T) {
	options := sim.Options{Nodes: 6, Partitions: 36, Configure: func(settings *config.Settings) { settings.ReplaceAfter = time.Second }}
	runScript(t, options, func(s *scenario) {
		s.b.Wipe()
		s.Run(5 * time.Second)
		s.waitUntilHealthy()
		s.startNodes(s.b)
		s.pollUntil(time.Minute, "the node is empty", func() bool { return s.countCopies(s.b) == 0 })
		require.NoError(s.t, s.SetSettings("replace_after=24h"))
		s.c.Kill()
		s.pollUntil(2*balanceTimeout, "the node has primaries", func() bool {
			return s.countRecords(func(record *model.Record) bool {
				server := record.FindServer()
				return server != nil && server.Node == s.b.ID
			}) >= 4
		})
		require.Positive(s.t, s.GetLeader().GetStatus().Partitions.Degraded)
	})
}
