package incident

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/fault"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestRetryOfALostEntryEndsUnknown(t *testing.T) {
	variants := map[string]func(*scenario){"in the log": func(*scenario) {}, "flushed": (*scenario).flushAllEntries}
	runVariants(t, sim.Options{Configure: keepEntriesInLog}, variants, func(s *scenario, disturb func(*scenario)) {
		write, gate, _ := s.commitUnanswered(wire.OperationSet, s.newKey(0))
		s.damageEarlierWrite()
		for _, node := range s.Nodes {
			s.damageFrame(node, write, fault.ModeFlip)
		}
		s.startNodes(s.a, s.b, s.c)
		s.approveLoss(0, s.diagnosePartition(0).Loss)
		s.waitUntilHealthy()
		disturb(s)
		require.Equal(s.t, wire.StatusUnknown, s.finishWrite(write, gate).Status)
		s.requireAbsent(write)
		s.verifyRecovery(0)
	})
}

// The checkpoint of a and b ends within the best copy, and includes the entry that c has lost.
func TestCheckpointWithALostEntryIsQuarantined(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		damaged, later := s.writeKey(), s.writeKeys(5)
		s.waitForIdleDisks()
		s.dropReplica(s.c)
		s.flushAllEntries()
		s.cutPower(s.a, s.b)
		s.damageFrame(s.c, damaged, fault.ModeFlip)
		s.startNodes(s.c)
		s.approveLoss(0, s.requireUnproven(s.a, s.b).Loss)
		s.waitForReader(s.c)
		s.requireAbsent(damaged)

		s.startNodes(s.a, s.b)
		s.waitUntilHealthy()
		s.stopNodes(s.b, s.c)
		s.waitForReader(s.a)
		s.requireAbsent(damaged)
		s.requireValues(later...)
		require.Equal(s.t, later[4].Response.Decree, s.listQuarantine()[0].CheckpointDecree)
	})
}

// c has the install entry of the checkpoint of a and b, and may need their tables for it.
func TestCheckpointThatTheBestCopyInstallsIsKept(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		damaged, later := s.writeKey(), s.writeKeys(5)
		s.waitForIdleDisks()
		interceptMessages(s, s.a.Address(), s.c.Address(), sim.Drop, func(batch *wire.Replication) bool {
			return len(batch.Prepares) > 0 && batch.Prepares[0].Committed > later[4].Response.Decree
		})
		s.a.GetReplica(0).RequestCheckpoint()
		s.waitUntil("a has the checkpoint", func() bool { return !s.getManifest().IsEmpty() })
		s.dropReplica(s.c)
		s.writeKey()
		s.waitForIdleDisks()
		s.cutPower(s.a, s.b)
		s.damageFrame(s.c, damaged, fault.ModeFlip)
		s.startNodes(s.c)
		loss := s.requireUnproven(s.a, s.b).Loss
		require.NotEmpty(s.t, loss.DamagedDecrees)
		s.approveLoss(0, loss)
		s.waitForReader(s.c)

		s.startNodes(s.a, s.b)
		s.waitUntilHealthy()
		for _, item := range s.listQuarantine() {
			require.Zero(s.t, item.CheckpointDecree)
		}
		s.requireValues(damaged)
		s.stopNodes(s.a, s.b)
		s.waitForReader(s.c)
		s.requireValues(damaged)
	})
}
