package incident

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// A proof tolerates one unheard rack, so one rack must not continue the service alone.
func TestForcedRebuildOfOneRackTakesNoWriteThatAProofWouldOmit(t *testing.T) {
	const rackCount = 6
	options := sim.Options{Nodes: 24, Racks: rackCount, Configure: disableMarks}
	runVariants(t, options, map[string]bool{"with the log": true, "without the log": false}, func(s *scenario, hasLog bool) {
		rack := slices.DeleteFunc(slices.Clone(s.Nodes), func(node *sim.Node) bool { return node.ID%rackCount != s.a.ID%rackCount })
		others := s.listNodesExcept(rack...)
		if !hasLog {
			s.hideHeldLogs()
		}
		s.forceRebuildWithout(others...)
		s.Filter = nil
		_, err := s.Approve(0, s.diagnosePartition(0).Loss.Token)
		require.ErrorContains(s.t, err, "too few nodes can store the approval")
		require.Contains(s.t, s.getUnconfirmedCause(), "start or repair 2 more")

		s.wipeAndStart(others[0])
		s.approveLoss(0, s.diagnosePartition(0).Loss)
		s.Run(2 * s.Config.Settings.IsolationTimeout)
		require.True(s.t, s.Request(s.a.ID, wire.OperationGet, s.newKey(0)).IsOK())
		require.False(s.t, s.Request(s.a.ID, wire.OperationSet, s.newKey(0)).IsOK())
		require.Contains(s.t, s.getUnconfirmedCause(), "start or repair 1 more")

		s.wipeAndStart(others[1])
		s.waitUntil("the roster has one set", func() bool { return s.GetState().Roster.Former == nil })
		s.Run(time.Second)
		write := s.putKey(s.newKey(0))
		s.loseMetadata(rack...)
		_, err = s.RunMetaRebuild(api.MetaRebuildRequest{})
		require.ErrorIs(s.t, err, api.ErrNoProof)
		s.restoreService()
		s.requireValues(write)
	})
}
