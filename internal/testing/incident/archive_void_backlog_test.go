package incident

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

// The returning nodes keep flushed entries for the archive, which an approval has abandoned, and no later write passes them.
func TestSyncDoesNotAwaitAbandonedEntries(t *testing.T) {
	options := sim.Options{Configure: func(settings *config.Settings) {
		configureArchive(settings)
		disableMarks(settings)
	}}
	runScript(t, options, func(s *scenario) {
		s.flushAllEntries()
		require.NoError(s.t, s.SyncArchive())
		s.Run(observationPeriod)
		s.dropReplica(s.c)
		s.setStoreFate(sim.StoreFails, 0, selectAllRequests)
		s.writeTable(3)
		s.killNodes(s.a, s.b)
		s.startNodes(s.c)
		s.Run(observationPeriod)
		s.approveLoss(0, s.diagnosePartition(0).Loss)
		s.Store.Filter = nil
		s.startNodes(s.a, s.b)
		s.waitUntilHealthy()
		require.NoError(s.t, s.SyncArchive())
	})
}
