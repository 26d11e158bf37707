package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

func TestArchiveSyncWaitsForEntriesThatOnlyABackupHas(t *testing.T) {
	runScript(t, sim.Options{Configure: configureArchive}, func(s *scenario) {
		s.writeKey()
		require.NoError(s.t, s.SyncArchive())
		s.setStoreFate(sim.StoreFails, 0, selectAllRequests)
		s.writeTable(5)
		s.Run(10 * time.Second)
		s.moveServerToNewCopy()
		s.Store.Filter = nil
		s.restartAllNodesAfterAKill() // The backup waits for a server's claim again.
		require.NotSame(s.t, s.c, s.getServer())
		require.NoError(s.t, s.SyncArchive())
		require.Empty(s.t, s.verifyArchive(false).Gaps)
	})
}
