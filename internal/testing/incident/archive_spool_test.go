package incident

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/node/backlog"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

// overflowBacklogs fails the store, and writes until every node has files for it.
func (s *scenario) overflowBacklogs() (writes []*sim.Call) {
	s.writeKey()
	require.NoError(s.t, s.SyncArchive())
	s.setStoreFate(sim.StoreFails, 0, selectAllRequests)
	writes = s.overwriteKeys(7 * time.Second)
	s.Run(observationPeriod)
	return writes
}

func (s *scenario) haveEmptySpools() bool {
	return !slices.ContainsFunc(s.Nodes, func(node *sim.Node) bool {
		names, _ := node.Disk.FS().List(backlog.SpoolDirectory)
		return len(names) > 0
	})
}

func TestLongOutageOfTheStoreLeavesNoGap(t *testing.T) {
	faults := map[string]func(*scenario){
		"no other fault": func(*scenario) {},
		"failover":       func(s *scenario) { s.dropReplica(s.a); s.startNodes(s.a) },
		"power cut":      func(s *scenario) { s.restartCluster(s.Nodes...); s.waitUntilHealthy() },
		"new copies":     (*scenario).moveServerToNewCopy,
		"damaged files": func(s *scenario) {
			for _, name := range s.listFiles(s.a, backlog.SpoolDirectory) {
				name = backlog.SpoolDirectory + "/" + name
				data := s.readFile(s.a, name)
				data[len(data)/2]++
				require.NoError(s.t, vfs.WriteAtomic(s.a.Disk.FS(), name, data))
			}
		},
	}
	runVariants(t, sim.Options{Configure: configureArchive}, faults, func(s *scenario, injectFault func(*scenario)) {
		writes := s.overflowBacklogs()
		injectFault(s)
		s.Store.Filter = nil
		s.waitUntilRestorable(writes[len(writes)-1])
		require.NoError(s.t, s.SyncArchive())
		result := s.verifyArchive(false)
		require.True(s.t, result.IsIntact())
		require.Empty(s.t, result.Gaps)
		require.True(s.t, s.isRestorable(writes[len(writes)/4]))
		s.waitUntil("the files are deleted", s.haveEmptySpools)
	})
}

func TestSyncAwaitsTheSpool(t *testing.T) {
	runScript(t, sim.Options{Configure: configureArchive}, func(s *scenario) {
		writes := s.overflowBacklogs()
		// The name of a segment has its writer's run and next batch, which are 0 for entries that no stream has.
		s.setStoreFate(sim.StoreFails, 0, func(request sim.StoreRequest) bool {
			return request.Operation == sim.StorePut && strings.HasSuffix(request.Name, ".segment") && strings.Contains(request.Name, "-0-0-")
		})
		s.waitUntilRestorable(writes[len(writes)-1])
		s.After(5*time.Second, func() { s.Store.Filter = nil })
		require.NoError(s.t, s.SyncArchive())
		require.Empty(s.t, s.verifyArchive(false).Gaps)
	})
}

func TestSpoolYieldsItsSpaceAndLeavesAReportedGap(t *testing.T) {
	runScript(t, sim.Options{Configure: configureArchive}, func(s *scenario) {
		s.overflowBacklogs()
		require.False(s.t, s.haveEmptySpools())
		s.pollUntil(waitTimeout, "the files are deleted", func() bool {
			for _, node := range s.Nodes { // Another program takes the space that becomes free.
				node.Disk.SetFreeBytes(new(int64(s.Config.Settings.LogSize) / 2))
			}
			return s.haveEmptySpools()
		})
		for _, node := range s.Nodes {
			node.Disk.SetFreeBytes(nil)
		}
		s.Store.Filter = nil
		s.waitUntilRestorable(s.writeKey())
		result := s.verifyArchive(false)
		require.True(s.t, result.IsIntact())
		require.Len(s.t, result.Gaps, 1)
		_, gaps, err := s.openArchive().PlanRestore(result.Gaps[0].To.UnixNano() - 1)
		require.NoError(s.t, err)
		require.Equal(s.t, result.Gaps, gaps)
	})
}

func TestEndOfTheArchiveEmptiesTheSpool(t *testing.T) {
	runScript(t, sim.Options{Configure: configureArchive}, func(s *scenario) {
		s.overflowBacklogs()
		require.False(s.t, s.haveEmptySpools())
		require.NoError(s.t, s.SetSettings("archive=none"))
		s.waitUntil("the files are deleted", s.haveEmptySpools)
	})
}
