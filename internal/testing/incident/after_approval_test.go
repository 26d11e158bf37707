package incident

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// approveDroppedCopy approves the copy of c, which has left the write set, and then lets a and b return.
func (s *scenario) approveDroppedCopy() {
	s.killNodes(s.a, s.b)
	s.startNodes(s.c)
	s.waitUntil("the partition is dead", func() bool { return s.GetPartitionState(0) == wire.StateDead })
	s.Run(s.Config.Settings.IsolationTimeout)
	s.approveLoss(0, s.diagnosePartition(0).Loss)
	s.startNodes(s.a, s.b)
	s.waitUntilHealthy()
}

func TestFailoverInTheFirstWriteAfterAnApprovalHasAKnownOutcome(t *testing.T) {
	variants := map[string]func(*scenario){
		"no other write": func(*scenario) {},
		"other write":    func(s *scenario) { s.writeKey() },
		"checkpoint": func(s *scenario) {
			s.writeKey()
			s.flushAllEntries()
		},
	}
	runVariants(t, sim.Options{}, variants, func(s *scenario, disturb func(*scenario)) {
		s.dropReplica(s.c)
		s.approveDroppedCopy()
		primary := s.getServer()
		primary.Pause()
		write, gate := s.startWrite(wire.OperationSet, s.newKey(0), longWriteTimeout, sim.ClientFate{BreaksConnection: true})
		s.waitForWriteSet(s.listOtherReplicas(primary)...)
		primary.Kill()
		disturb(s)
		require.Equal(s.t, wire.StatusOK, s.finishWrite(write, gate).Status)
		s.requireValues(write)
	})
}

func TestPrimaryReplacesADamagedTableThatOnlyItsBackupsHave(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		s.SetValueSize(tableValueSize)
		writes := s.writeKeys(200)
		s.waitForIdleDisks()
		s.dropReplica(s.c)
		s.flushAllEntries()
		file := s.getManifest().Files[0]
		s.approveDroppedCopy()
		s.damageBlock(file, 1)
		require.Zero(s.t, s.runTask(wire.TaskScrub).BlocksUnrepairable)
		s.Run(observationPeriod)
		require.Zero(s.t, s.runTask(wire.TaskScrub).BlocksUnrepairable)
		s.requireValues(writes...)
	})
}
