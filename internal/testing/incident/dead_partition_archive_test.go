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

// This is TestUnsealedDeadPartitionShowsAnArchiveGap with one more acknowledged write, of which no surviving process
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

func TestSealedDeadPartitionShowsAGapOnlyIfTheArchiveMayLackAWrite(t *testing.T) {
	variants := map[string]bool{"archive reaches the seal": false, "archive lacks a write": true}
	runVariants(t, sim.Options{Nodes: 4, Configure: configureArchive}, variants, func(s *scenario, lacksWrite bool) {
		other := s.listNodesExcept(s.a, s.b, s.c)[0]
		s.killNodes(other)
		s.writeKey()
		require.NoError(s.t, s.SyncArchive())
		// The other node can only upload, so it restores nothing.
		s.setStoreFate(sim.StoreFails, 0, func(request sim.StoreRequest) bool { return request.Node != other || isStoreRead(request) })
		if lacksWrite {
			s.writeKey()
		}
		s.killNodes(s.b, s.c)
		s.waitForReader(s.a)
		s.killNodes(s.a)
		s.startNodes(other)
		s.Run(30 * time.Second)
		require.Equal(s.t, wire.StateDead, s.GetPartitionState(0))
		require.Equal(s.t, !lacksWrite, s.verifyArchive(false).IsIntact())
		require.Equal(s.t, lacksWrite, s.countRestoreGaps(archive.Latest) > 0)

		s.killNodes(other)
		s.startNodes(s.a, s.b, s.c)
		s.waitUntilHealthy()
		s.startNodes(other)
		s.writeKey()
		s.Run(30 * time.Second)
		require.Equal(s.t, 1, s.countRestoreGaps(archive.Latest))
	})
}
