package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// This is TestFullyArchivedDeadPartitionShowsAnArchiveGap with one more acknowledged write, of which no surviving process
// receives a message. The leader's committed point equals the end of the archive, so that equality must not remove a gap.
func TestDeadPartitionWithAnUnreportedWriteShowsAnArchiveGap(t *testing.T) {
	configure := func(settings *config.Settings) {
		configureDonor(settings)
		settings.ProgressInterval = time.Second
	}
	runScript(t, sim.Options{Nodes: 4, Configure: configure}, func(s *scenario) {
		archived := s.writeKey()
		require.NoError(s.t, s.SyncArchive())
		s.Run(observationPeriod)
		s.setStoreFate(sim.StoreFails, 0, selectAllRequests)
		s.Filter = func(_, to sim.Address, _ wire.Message) sim.Fate {
			if to == s.a.Address() || to == s.b.Address() || to == s.c.Address() {
				return sim.Deliver
			}
			return sim.Drop
		}
		unreported := s.writeKey()
		s.killNodes(s.a, s.b, s.c)
		s.Filter, s.Store.Filter = nil, nil
		s.Run(30 * time.Second)

		request, gaps, err := s.openArchive().PlanRestore(archive.Latest)
		require.NoError(s.t, err)
		require.Equal(s.t, archived.Response.Decree, request.Partitions[0].Position.Decree)
		require.Equal(s.t, archived.Response.Decree, s.GetState().Partitions[0].Committed)
		require.Len(s.t, gaps, 1)
		require.False(s.t, s.verifyArchive(false).IsIntact())

		s.startNodes(s.a, s.b, s.c)
		s.waitUntilHealthy()
		s.requireValues(archived, unreported)
	})
}
