package incident

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/storage/archive"
	"github.com/pinecrest-freight/salvor/internal/testing/knownbug"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestRepeatedRestoreFailsOnlyAfterAWrite(t *testing.T) {
	variants := map[string]bool{"write in the log": false, "write in a table": true}
	runVariants(t, sim.Options{Configure: configureArchive}, variants, func(s *scenario, isFlushed bool) {
		writes := s.writeKeys(5)
		require.NoError(s.t, s.SyncArchive())
		request := s.planRestore(archive.Latest)
		target := s.restoreToTime(archive.Latest)
		target.flushAllEntries()
		require.Greater(s.t, target.getServer().GetReplica(0).GetLastDecree(), request.Partitions[0].Position.Decree, "a flush takes a decree")
		target.getServer().Kill()
		target.Run(observationPeriod)
		require.NoError(s.t, target.RestoreArchive(s.Cluster, request))

		require.True(s.t, target.RouteRequest(wire.OperationDelete, writes[0].Key).IsOK())
		if isFlushed {
			target.flushAllEntries()
			target.cutPower(target.Nodes...)
			target.startNodes(target.Nodes...)
			target.waitUntilHealthy()
		}
		require.ErrorContains(s.t, target.RestoreArchive(s.Cluster, request), "has had writes")
	})
}

func TestUnfinishedRestoreMovesAfterAFlushOfAFinishedPartition(t *testing.T) {
	runScript(t, sim.Options{Partitions: 2, Configure: configureArchive}, func(s *scenario) {
		first := s.putKey(s.newKey(1))
		s.Run(time.Second)
		s.putKey(s.newKey(1))
		require.NoError(s.t, s.SyncArchive())
		target := s.newEmptyCluster()
		target.setStoreFate(sim.StoreFails, 0, func(request sim.StoreRequest) bool { return strings.Contains(request.Name, "/partitions/0") })
		require.NoError(s.t, target.RestoreArchive(s.Cluster, s.planRestore(s.getArchivedTime(first))))
		target.waitUntil("the other partition is restored", func() bool { return target.GetPartitionState(1) == wire.StateHealthy })
		primary := target.Nodes[target.GetRecord(1).FindServer().Node].GetReplica(1)
		target.waitUntil("a flush takes a decree", func() bool {
			primary.RequestCheckpoint()
			return primary.GetCommitted().Decree > first.Response.Decree
		})
		target.Run(observationPeriod)
		err := target.RestoreArchive(s.Cluster, s.planRestore(archive.Latest))
		knownbug.ExpectSymptom(s.t, 2603, err != nil && strings.Contains(err.Error(), "has flushed or merged"), "a flush keeps the restore from moving")
	})
}
