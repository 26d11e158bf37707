package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/meta"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

// decommissionSpares decommissions and returns the nodes without a copy.
func (s *scenario) decommissionSpares() []*sim.Node {
	spares := s.listNodesExcept(s.a, s.b, s.c)
	for _, node := range spares {
		s.decommissionNode(node)
	}
	s.Run(5 * time.Second)
	return spares
}

func (s *scenario) recommissionNodes(nodes []*sim.Node) {
	s.t.Helper()
	_, err := sim.RunCommand(s.Cluster, func(leader *meta.Leader, done func(struct{}, error)) {
		leader.Recommission(getNames(nodes...), func(err error) { done(struct{}{}, err) })
	})
	require.NoError(s.t, err)
	s.Run(5 * time.Second)
}

func TestRemovedNodesCostARebuildNoProof(t *testing.T) {
	runScript(t, sim.Options{Nodes: 6}, func(s *scenario) {
		removed := s.decommissionSpares()
		s.loseMetadata(removed...)
		require.Empty(s.t, s.rebuildMetadata(removed...).Unproven)
		s.verifyLosslessRecovery()
	})
}

// A rebuild that hears only a, b and c would take their records for the newest.
func TestRecommissionThatNoQuorumKnowsPermitsNoRelocation(t *testing.T) {
	runScript(t, sim.Options{Nodes: 6}, func(s *scenario) {
		spares := s.decommissionSpares()
		s.cutPower(s.a, s.b, s.c)
		s.recommissionNodes(spares)
		s.approveEmptyRestart()
		s.requireStaysSealed()
	})
}

func TestRecommissionedNodesMayHoldALaterHistory(t *testing.T) {
	runScript(t, sim.Options{Nodes: 6}, func(s *scenario) {
		s.recommissionNodes(s.decommissionSpares())
		successors, _ := s.relocatePartition()
		s.loseMetadata(successors...)
		s.requireNeedsApproval(s.rebuildMetadata(successors...))
	})
}
