package incident

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/storage/archive"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

// voidArchivedHistory approves an empty restart of the partition while the store is unreachable.
func (s *scenario) voidArchivedHistory() {
	s.setStoreFate(sim.StoreFails, 0, selectAllRequests)
	s.wipeReplicas()
	s.startNodes(s.a, s.b, s.c)
	s.requireStaysDead()
	s.approveLoss(0, s.diagnosePartition(0).Loss)
	s.waitUntilHealthy()
	s.Store.Filter = nil
}

func TestVoidHistoryStaysUntilTheArchiveHasItsSeal(t *testing.T) {
	variants := map[string]bool{"in a batch": false, "in a segment": true}
	runVariants(t, sim.Options{Configure: configureShortRetention}, variants, func(s *scenario, hasSegment bool) {
		s.setStoreFate(sim.StoreLoses, 0, func(request sim.StoreRequest) bool { return !hasSegment && strings.HasSuffix(request.Name, ".segment") })
		write := s.writeKey()
		s.waitUntilRestorable(write)
		if hasSegment {
			require.NoError(s.t, s.SyncArchive())
			require.NoError(s.t, s.Store.Delete(s.listObjects(".batch")))
		}
		s.voidArchivedHistory()
		s.setStoreFate(sim.StoreLoses, 0, func(request sim.StoreRequest) bool {
			return request.Operation == sim.StorePut && !strings.HasSuffix(request.Name, ".batch")
		})
		s.Run(5 * shortRetention)
		require.True(s.t, s.isRestorable(write))

		s.Store.Filter = nil
		require.NoError(s.t, s.SyncArchive())
		require.False(s.t, s.isRestorable(write))
	})
}

func TestVoidCheckpointKeepsItsTablesUntilItExpires(t *testing.T) {
	runScript(t, sim.Options{Configure: configureLongRetention}, func(s *scenario) {
		s.writeTable(20)
		require.NoError(s.t, s.SyncArchive())
		sharedTable := s.listObjects(".table")[0]
		s.Run(3 * longRetention / 4)
		s.writeTable(1)
		require.NoError(s.t, s.SyncArchive())
		s.voidArchivedHistory()
		for deadline := s.Now() + 3*longRetention; s.hasObject(sharedTable); {
			require.Less(s.t, s.Now(), deadline, "a table of the void history remains")
			s.Run(time.Second)
			require.Empty(s.t, s.verifyArchive(false).Problems)
		}
	})
}

func TestCheckpointExpiresOnlyWithItsNewestTable(t *testing.T) {
	runScript(t, sim.Options{Configure: configureLongRetention}, func(s *scenario) {
		writes := s.writeTable(5)
		require.NoError(s.t, s.SyncArchive())
		s.writeTable(5)
		require.NoError(s.t, s.SyncArchive())
		table := slices.Max(s.listObjects(".table"))
		content := s.Store.GetContent(table)
		require.NoError(s.t, s.Store.Delete([]string{table}))
		s.setStoreFate(sim.StoreFails, 0, func(request sim.StoreRequest) bool { return request.Operation == sim.StorePut && request.Name == table })
		s.Run(2 * longRetention)
		s.Store.SetContent(table, content)
		s.Run(3 * longRetention / 4)
		require.True(s.t, s.isRestorable(writes[0]))
	})
}

func TestFullStoreFreesItsExpiredObjects(t *testing.T) {
	variants := map[string]func(*scenario){
		"same server": func(*scenario) {},
		"new server":  (*scenario).restartAllNodesAfterAKill,
	}
	runVariants(t, sim.Options{Configure: configureLongRetention}, variants, func(s *scenario, changeServer func(*scenario)) {
		var writes []*sim.Call
		for range 2 {
			writes = append(writes, s.writeTable(5)...)
			require.NoError(s.t, s.SyncArchive())
		}
		s.setStoreFate(sim.StoreFails, 0, isUpload)
		changeServer(s)
		s.Run(longRetention / 2)
		require.True(s.t, s.isRestorable(writes[0]))
		s.Run(2 * longRetention)
		require.Len(s.t, s.listObjects(".checkpoint"), 1)
		s.restoreToTime(archive.Latest).requireValues(writes...)
	})
}
