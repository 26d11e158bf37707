package incident

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/router"
	"github.com/pinecrest-freight/salvor/internal/operator/replay"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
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
		s.ignoresArchiveErrors = true
		writeAfterRebuild := func(isHigher bool, heard ...*sim.Node) *sim.Call {
			if s.rebuildWithout(s.listNodesExcept(heard...)...); isHigher {
				s.raiseBallots()
			}
			return s.approveAndWrite(s.diagnosePartition(0).Loss)
		}
		lost := writeAfterRebuild(hasHigherBallot, s.b, spares[1])
		s.writeKeys(3) // The disks learn that lost is committed.
		s.setStoreFate(sim.StoreFails, 0, selectAllRequests)
		later := writeAfterRebuild(!hasHigherBallot, s.c, spares[2])
		require.Equal(s.t, hasHigherBallot, lost.Response.Ballot > later.Response.Ballot)
		s.approveAndWrite(s.rebuildWithout(s.listNodesExcept(s.c, spares[2])...))
		s.b.Start()
		if s.Run(time.Second); s.IsHalted() { // b has the higher epoch.
			s.rebuildKeeping(s.c)
			s.approveAndWrite(s.diagnosePartition(0).Loss)
		}
		s.Run(30 * time.Second)

		require.Equal(s.t, replay.OutcomeUndecidable, s.findReplayOutcome(lost.Key, later.Response.Decree))
	})
}

// simulatedQuarantine is the replay.Quarantine of a scenario.
type simulatedQuarantine struct{ *scenario }

func (q simulatedQuarantine) GetQuarantinePage(_ context.Context, node, name string, cursor []byte) (*api.QuarantinePage, error) {
	page, err := sim.RunCommand(q.Cluster, func(leader *meta.Leader, done func(api.QuarantinePage, error)) {
		leader.ExportQuarantine(node, name, cursor, done)
	})
	return &page, err
}

// uniformStore is a replay.Store in which every key last changed at changeDecree, and has no lost value. It permits only plain requests.
type uniformStore struct{ changeDecree model.Decree }

func (u uniformStore) Execute(_ context.Context, request router.Request) (*wire.Response, error) {
	if request.Operation.HasTransaction() {
		return nil, router.ErrForbidden
	}
	if options := request.Options; options != nil && options.Condition == wire.ConditionUnchanged && u.changeDecree <= options.Decree {
		return &wire.Response{Verdict: wire.VerdictHolds}, nil
	}
	return &wire.Response{Verdict: wire.VerdictFails}, nil
}

func (uniformStore) ScanPartition(context.Context, router.Cursor, int) (*wire.Response, error) {
	return &wire.Response{}, nil
}

// findReplayOutcome returns the outcome of key in a replay of partition 0 into a uniformStore, or "" if it has none.
func (s *scenario) findReplayOutcome(key string, changeDecree model.Decree) (outcome replay.Outcome) {
	require.NoError(s.t, replay.Run(s.t.Context(), &replay.Options{
		Quarantine: simulatedQuarantine{s}, Store: uniformStore{changeDecree},
		Approvals: s.GetLeader().GetHistory(0).Approvals, Items: s.listQuarantine(),
		Report: func(result replay.Result) error {
			if string(result.Key) == key {
				outcome = result.Outcome
			}
			return nil
		},
	}))
	return outcome
}
