package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/operator/replay"
	"github.com/pinecrest-freight/salvor/internal/testing/knownbug"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

// Three histories hear disjoint nodes. The third is rebuilt again, so its writes precede the only stored report.
func TestReplayWithholdsAWriteThatDoesNotContinueTheBestCopy(t *testing.T) {
	variants := map[string]bool{"the lost write has a lower ballot": false, "the lost write has a higher ballot": true}
	runVariants(t, sim.Options{Nodes: 7, Configure: configureDonor}, variants, func(s *scenario, hasHigherBallot bool) {
		s.writeKeys(4)
		s.LeaveFaultModel()
		spares := s.listNodesExcept(s.a, s.b, s.c)
		s.approveLoss(0, s.rebuildWithout(s.listNodesExcept(s.a, spares[0])...))
		s.Run(2 * s.Config.Settings.IsolationTimeout)
		require.NoError(s.t, s.SyncArchive())
		if hasHigherBallot {
			s.approveAndWrite(s.rebuildWithout(s.listNodesExcept(s.b, spares[1])...))
		}
		lost := s.approveAndWrite(s.rebuildWithout(s.listNodesExcept(s.b, spares[1])...))
		s.writeKeys(3) // The disks learn that lost is committed.
		s.setStoreFate(sim.StoreFails, 0, selectAllRequests)
		later := s.approveAndWrite(s.rebuildWithout(s.listNodesExcept(s.c, spares[2])...))
		require.Equal(s.t, hasHigherBallot, lost.Response.Ballot > later.Response.Ballot)
		s.approveAndWrite(s.rebuildWithout(s.listNodesExcept(s.c, spares[2])...))
		s.startNodes(s.b, spares[1])
		s.Run(30 * time.Second)

		outcome := s.findReplayOutcome(lost.Key, later.Response.Decree)
		if hasHigherBallot {
			knownbug.ExpectSymptom(s.t, 543, outcome == replay.OutcomeApplied, "a replay overwrites a newer write of the best copy")
		} else {
			require.Equal(s.t, replay.OutcomeUndecidable, outcome)
		}
	})
}
