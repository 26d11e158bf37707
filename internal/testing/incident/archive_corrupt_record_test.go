package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

func (s *scenario) corruptArchivedRecords() {
	for _, name := range s.listObjects(".record") {
		s.CorruptObject(name)
	}
	require.Nil(s.t, s.ReadArchiveIndex(0))
}

func TestSyncReplacesACorruptRecord(t *testing.T) {
	runScript(t, sim.Options{Configure: configureArchive}, func(s *scenario) {
		write := s.writeKey()
		require.NoError(s.t, s.SyncArchive())
		s.corruptArchivedRecords()
		require.NoError(s.t, s.SyncArchive())
		require.True(s.t, s.isRestorable(write))
		require.True(s.t, s.verifyArchive(false).IsIntact())
	})
}

// A backup cannot upload the entries that only it has without the server's record.
func TestSyncOfABacklogEndsAfterACorruptRecord(t *testing.T) {
	runScript(t, sim.Options{Configure: configureArchive}, func(s *scenario) {
		s.writeKey()
		require.NoError(s.t, s.SyncArchive())
		s.setStoreFate(sim.StoreFails, 0, selectAllRequests)
		s.writeTable(5)
		s.Run(10 * time.Second)
		s.moveServerToNewCopy()
		s.Store.Filter = nil
		s.restartAllNodesAfterAKill()
		s.waitUntil("the server has stored its record", func() bool {
			return s.ReadArchiveIndex(0).GetRecord().Ballot == s.getServer().GetReplica(0).GetRecord().Ballot
		})
		s.corruptArchivedRecords()
		require.NoError(s.t, s.SyncArchive())
		require.Empty(s.t, s.verifyArchive(false).Gaps)
	})
}
