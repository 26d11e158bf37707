package incident

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/storage/archive"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestSyncFailsWhileAPrimaryLacksTheSharedDirectory(t *testing.T) {
	variants := map[string]bool{"empty mount point": false, "copy of the archive": true}
	runVariants(t, directoryStoreOptions, variants, func(s *scenario, hasCopy bool) {
		writes := s.writeKeys(3)
		require.NoError(s.t, s.SyncArchive())
		s.copyStoreToLocalDisk(s.a)
		local := s.Store.LocalStores[s.a].(*archive.MemoryStore)
		if !hasCopy {
			require.NoError(s.t, local.Delete(local.ListNames()))
		}
		s.restartWithPrimary(s.a)
		writes = append(writes, s.writeKeys(3)...)
		s.Run(2 * time.Minute)
		require.NotEmpty(s.t, s.ListArchiveConditions(), "the alarm needs no sync")
		require.ErrorContains(s.t, s.SyncArchive(), "mount")
		for _, name := range local.ListNames() {
			require.True(s.t, hasCopy || strings.HasSuffix(name, ".probe"), "the node has stored %s on its own disk", name)
		}

		s.Store.LocalStores = nil
		s.restartWithPrimary(s.a)
		require.NoError(s.t, s.SyncArchive())
		s.Run(observationPeriod)
		require.Empty(s.t, s.ListArchiveConditions())
		s.restoreToTime(archive.Latest).requireValues(writes...)
	})
}

// The URL names no endpoint, and the environment of a names another one than those of b and c.
func TestSyncFailsWhileAPrimaryHasAnotherEndpoint(t *testing.T) {
	runScript(t, sim.Options{Configure: configureDonor}, func(s *scenario) {
		writes := s.writeKeys(3)
		require.NoError(s.t, s.SyncArchive())
		s.unmountStore(s.a)
		s.restartWithPrimary(s.a)
		writes = append(writes, s.writeKeys(3)...)
		s.Run(2 * time.Minute)
		require.NotEmpty(s.t, s.ListArchiveConditions(), "the alarm needs no sync")
		require.ErrorContains(s.t, s.SyncArchive(), "AWS_ENDPOINT_URL")

		s.Store.LocalStores = nil
		s.restartWithPrimary(s.a)
		require.NoError(s.t, s.SyncArchive())
		s.Run(observationPeriod)
		require.Empty(s.t, s.ListArchiveConditions())
		s.restoreToTime(archive.Latest).requireValues(writes...)
	})
}

func TestApprovalIsRefusedWhileThePrimaryHasAnotherEndpoint(t *testing.T) {
	runScript(t, sim.Options{Configure: configureDonor}, func(s *scenario) {
		s.writeArchivedHistory()
		s.waitForIdleDisks()
		s.damageBlock(s.getManifest().Files[0], 0)
		s.unmountStore(s.a)
		s.restartWithPrimary(s.a)
		s.Run(time.Minute)
		require.Positive(s.t, s.runTask(wire.TaskScrub).BlocksUnrepairable)
		s.Run(observationPeriod)
		s.requireRefusedApproval()
	})
}

func TestNodesOfOneRackStartNoArchiveOnTheirSharedDisk(t *testing.T) {
	options := directoryStoreOptions
	options.Nodes, options.Racks = 6, 3
	runScript(t, options, func(s *scenario) {
		local, neighbors := archive.NewMemoryStore(func() int64 { return 0 }), []*sim.Node{s.Nodes[0], s.Nodes[3]}
		s.Store.LocalStores = map[*sim.Node]archive.Store{neighbors[0]: local, neighbors[1]: local}
		s.killNodes(neighbors...)
		s.startNodes(neighbors...)
		s.Run(20 * time.Second)
		require.Len(s.t, local.ListNames(), len(neighbors), "each has stored only its probe")
		require.Len(s.t, s.ListArchiveConditions(), len(neighbors))
	})
}

func TestClusterOfOneRackStartsAnArchiveInADirectory(t *testing.T) {
	options := directoryStoreOptions
	options.Racks = 1
	runScript(t, options, func(s *scenario) {
		write := s.writeKey()
		require.NoError(s.t, s.SyncArchive())
		require.True(s.t, s.isRestorable(write))
	})
}
