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

// simulatedQuarantine is the replay.Quarantine of a scenario.
type simulatedQuarantine struct{ *scenario }

func (q simulatedQuarantine) GetQuarantinePage(_ context.Context, node, name string, cursor []byte) (*api.QuarantinePage, error) {
	page, err := sim.RunCommand(q.Cluster, func(leader *meta.Leader, done func(api.QuarantinePage, error)) {
		leader.ExportQuarantine(node, name, cursor, done)
	})
	return &page, err
}

// uniformStore is a replay.Store in which every key last changed at changeDecree, and has no lost value.
type uniformStore struct{ changeDecree model.Decree }

func (u uniformStore) Execute(_ context.Context, request router.Request) (*wire.Response, error) {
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

// Three rebuilds hear disjoint nodes. The second continues above the first's archived decrees, which the third cannot read.
func TestReplayOfAWriteAboveTheReportYieldsOnlyToLaterWrites(t *testing.T) {
	archivedWriteCounts := map[string]int{"the item begins above the report": 0, "the item begins in the report": 1}
	runVariants(t, sim.Options{Nodes: 7, Configure: configureDonor}, archivedWriteCounts, func(s *scenario, archivedWriteCount int) {
		s.writeKeys(3)
		kept := s.writeKey()
		s.LeaveFaultModel()
		spares := s.listNodesExcept(s.a, s.b, s.c)
		s.approveLoss(0, s.rebuildWithout(s.listNodesExcept(s.a, spares[0])...))
		s.Run(2 * s.Config.Settings.IsolationTimeout)
		s.writeKeys(archivedWriteCount)
		require.NoError(s.t, s.SyncArchive())
		lost := s.approveAndWrite(s.rebuildWithout(s.listNodesExcept(s.b, spares[1])...))
		s.writeKeys(3) // The disks learn that lost is committed.
		s.setStoreFate(sim.StoreFails, 0, selectAllRequests)
		later := s.approveAndWrite(s.rebuildWithout(s.listNodesExcept(s.c, spares[2])...))
		require.Greater(s.t, lost.Response.Decree, later.Response.Decree)
		s.startNodes(s.b, spares[1])
		s.Run(30 * time.Second)

		require.Equal(s.t, replay.OutcomeApplied, s.findReplayOutcome(lost.Key, kept.Response.Decree))
		require.Equal(s.t, replay.OutcomeChanged, s.findReplayOutcome(lost.Key, later.Response.Decree))
	})
}
