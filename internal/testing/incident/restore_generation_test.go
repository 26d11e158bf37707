package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

// rebuildWithRunningSpare returns a node with a replaced disk that has run throughout a rebuild that counted it as unheard, and that has
// then replaced c in the write set.
func (s *scenario) rebuildWithRunningSpare() *sim.Node {
	s.t.Helper()
	spares := s.listNodesExcept(s.a, s.b, s.c)
	spare, absent := spares[0], spares[1]
	s.writeKeys(2)
	spare.Wipe()
	s.startNodes(spare)
	s.Run(time.Second)
	s.stopNodes(absent)
	s.ElectLeader()
	s.stopNodes(s.c)
	s.startNodes(s.c)
	s.waitUntilHealthy()
	s.Run(time.Second)
	s.haltMetadata(restoreVariant{isWiped: true})
	result := s.rebuildMetadata()
	require.Equal(s.t, getNames(spare), result.Unheard)
	require.Empty(s.t, result.Unproven)
	s.waitUntilHealthy()
	s.decommissionNode(absent)
	s.decommissionNode(s.c)
	s.waitForWriteSet(s.a, s.b, spare)
	s.Run(time.Second)
	return spare
}

func TestUnheardNodeThatKeepsRunningIsAWitnessOfLaterWriteSets(t *testing.T) {
	runScript(t, sim.Options{Nodes: 5}, func(s *scenario) {
		spare := s.rebuildWithRunningSpare()
		writes := s.writeKeys(2)
		s.cutPower(s.a, s.b)
		s.waitForReader(spare)
		s.requireValues(writes...)
	})
}

func TestUnheardNodeThatKeepsRunningIsHeardInTheNextRebuild(t *testing.T) {
	runScript(t, sim.Options{Nodes: 5}, func(s *scenario) {
		s.rebuildWithRunningSpare()
		writes := s.writeKeys(2)
		s.haltMetadata(restoreVariant{isWiped: true})
		require.Empty(s.t, s.rebuildMetadata().Unproven)
		s.waitUntilHealthy()
		s.requireValues(writes...)
	})
}

func TestImageThatKeepsRunningIsNoWitnessOfItsOldData(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		length := s.backUpMetadata(restoreVariant{})
		image := s.dropAfterImage(s.b)
		write := s.writeKey()
		s.LeaveFaultModel()
		s.restoreMetadata(restoreVariant{restoredElectionCount: 2}, length)
		s.b.Restore(image)
		s.startNodes(s.b)
		s.Run(time.Second)
		s.haltMetadata(restoreVariant{})
		require.Equal(s.t, getNames(s.b), s.rebuildMetadata().Unheard)
		s.cutPower(s.a, s.c)
		s.requireStaysDead()
		diagnosis := s.diagnosePartition(0)
		require.False(s.t, s.findSurvivor(diagnosis.Survivors, s.b).Witness)
		require.True(s.t, diagnosis.Loss.HasReceipt(write.Response.Ballot, write.Response.Decree))
	})
}
