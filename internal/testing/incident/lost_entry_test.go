package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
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

// c has the install entry of the checkpoint of a and b, and its tables, which contain the write.
func TestInstallEntryDoesNotRestoreALostEntry(t *testing.T) {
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
		s.requireAbsent(damaged)

		s.restoreNetwork()
		s.startNodes(s.a, s.b)
		s.waitUntilHealthy()
		s.requireAbsentOnEachCopy(damaged, later)
	})
}

// requireAbsentOnEachCopy reads lost and kept from each member alone.
func (s *scenario) requireAbsentOnEachCopy(lost *sim.Call, kept []*sim.Call) {
	s.t.Helper()
	for _, node := range s.getWriteSet() {
		others := s.listOtherReplicas(node)
		s.stopNodes(others...)
		s.waitForReader(node)
		s.requireAbsent(lost)
		s.requireValues(kept...)
		s.startNodes(others...)
		s.waitUntilHealthy()
	}
}

// approveEntryOfFlushedCopies leaves c as the lone reader without the first write, which the stopped a and b have in a table.
func (s *scenario) approveEntryOfFlushedCopies(afterFlush func()) (damaged *sim.Call, later []*sim.Call) {
	s.t.Helper()
	damaged, later = s.writeKey(), s.writeKeys(5)
	s.waitForIdleDisks()
	s.dropReplica(s.c)
	s.flushAllEntries()
	afterFlush()
	s.cutPower(s.a, s.b)
	s.damageFrame(s.c, damaged, fault.ModeFlip)
	s.startNodes(s.c)
	s.requireStaysDead()
	s.approveLoss(0, s.diagnosePartition(0).Loss)
	s.waitForReader(s.c)
	s.requireAbsent(damaged)
	return damaged, later
}

// A answers other nodes, but has not received the record with the approval.
func TestDonorThatMissedAnApprovalDoesNotRestoreALostEntry(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		var stale *model.Manifest
		damaged, later := s.approveEntryOfFlushedCopies(func() { stale = s.getManifest() })
		s.b.Wipe()
		interceptMessages[*wire.Replication](s, s.c.Address(), anyAddress, sim.Drop, nil)
		s.startNodes(s.a, s.b)
		s.waitUntil("b is an assembler", func() bool { return getRole(s.b) == model.RoleAssembler })
		for range 200 {
			s.b.GetReplica(0).HandleEntryReply(s.a.ID, &wire.EntryReply{Epoch: s.GetRecord(0).FindCopy(s.b.ID).Since, Checkpoint: stale})
			s.Run(10 * time.Millisecond)
		}
		s.restoreNetwork()
		s.waitUntilHealthy()
		for _, item := range s.listQuarantine() {
			require.NotEqual(s.t, getName(s.b), item.Node, "b has adopted the checkpoint")
		}
		require.NotEqual(s.t, stale.Files, s.b.GetReplica(0).GetManifest().Files)
		s.requireAbsentOnEachCopy(damaged, later)
	})
}

func TestSalvageDoesNotRestoreALostEntry(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		damaged, _ := s.approveEntryOfFlushedCopies(func() {})
		s.startNodes(s.a, s.b)
		s.waitUntilHealthy()
		s.flushAllEntries()
		s.loseBlock(0)
		s.Run(10 * time.Second)
		require.False(s.t, s.Get(damaged.Key).Response.Found)
	})
}

// The archive has the checkpoint with the write, and is unreachable during the approval.
func TestRestoreDoesNotRestoreALostEntry(t *testing.T) {
	runScript(t, donorOptions, func(s *scenario) {
		damaged, later := s.approveEntryOfFlushedCopies(func() {
			require.NoError(s.t, s.SyncArchive())
			s.setStoreFate(sim.StoreFails, 0, selectAllRequests)
		})
		s.Store.Filter = nil
		s.startNodes(s.a, s.b)
		s.waitUntilHealthy()
		s.waitUntilRestorable(s.writeKey())
		target := s.restoreToTime(s.getArchivedTime(later[4]))
		target.requireAbsent(damaged)
		target.requireValues(later...)
	})
}
