package incident

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// missApproval leaves C alone. It can read the keys of an approved block, from the same table if hasTable is set and
// otherwise from its log, and has committed the install that removes the block without having fetched its tables. It
// returns a write that the approval lost, and one outside the block.
func (s *scenario) missApproval(hasTable bool) (lost, kept *sim.Call) {
	s.t.Helper()
	writes := s.approveWithoutC(hasTable)
	s.writeKey() // C has something to flush.

	interceptMessages[*wire.BlockReply](s, anyAddress, s.c.Address(), sim.Drop, nil)
	s.startNodes(s.c)
	s.waitForWriteSet(s.a, s.b, s.c)
	s.killNodes(s.a, s.b)
	s.waitForReader(s.c)
	require.Empty(s.t, s.c.GetReplica(0).GetManifest().AcceptedBlocks)
	return writes[0], writes[len(writes)-1]
}

// approveWithoutC drops C with the returned writes, in a table if hasTable is set. The first is then lost and approved.
func (s *scenario) approveWithoutC(hasTable bool) []*sim.Call {
	s.t.Helper()
	callerFilter := s.Filter
	s.SetValueSize(tableValueSize)
	writes := s.writeKeys(60)
	s.waitForIdleDisks()
	if hasTable {
		s.writeTable(0)
	}
	s.dropReplica(s.c)
	s.writeTable(0)
	s.loseBlock(0)
	if !hasTable { // C gets the install entry of the table, so that it can rejoin by entries.
		s.dropBlockReplies(s.c)
		interceptMessages(s, s.c.Address(), anyAddress, sim.Drop, func(batch *wire.Replication) bool {
			return len(batch.EntryReplies) > 0 // They would salvage the block.
		})
		s.startNodes(s.c)
		s.waitForWriteSet(s.a, s.b, s.c)
		s.dropReplica(s.c)
		s.restoreNetwork()
		s.Filter = callerFilter
	}
	s.approveLostBlocks()
	s.waitForIdleDisks()
	s.requireAbsent(writes[0])
	return writes
}

// requireNoValue requires that write's key reads as absent if isKnownAbsent is set, and that C refuses it otherwise.
func (s *scenario) requireNoValue(write *sim.Call, isKnownAbsent bool) {
	s.t.Helper()
	if isKnownAbsent {
		s.requireAbsent(write)
	} else {
		require.Equal(s.t, wire.StatusTryAgain, s.Request(s.c.ID, wire.OperationGet, write.Key).Response.Status)
		require.Equal(s.t, wire.StatusTryAgain, s.Request(s.c.ID, wire.OperationDelete, write.Key).Response.Status)
	}
}

var missedApprovalVariants = map[string]bool{"copy has the table": true, "copy has the entries": false}

// runMissedApprovals runs script for each of missedApprovalVariants, with and without the key sets of cluster version 3.
func runMissedApprovals(t *testing.T, script func(s *scenario, hasTable, hasKeySet bool)) {
	t.Parallel()
	for _, version := range []model.ClusterVersion{2, 3} {
		t.Run(fmt.Sprint("version=", version), func(t *testing.T) {
			runVariants(t, sim.Options{WritesTableFormat1: version == 2, Configure: keepEntriesInLog}, missedApprovalVariants, func(s *scenario, hasTable bool) {
				if version == 2 {
					s.storeDeletionsOfVersion2()
				}
				script(s, hasTable, version >= 3)
			})
		})
	}
}

func TestPendingInstallDoesNotUndoAnApproval(t *testing.T) {
	runVariants(t, sim.Options{Configure: keepEntriesInLog}, missedApprovalVariants, func(s *scenario, hasTable bool) {
		lost, kept := s.missApproval(hasTable)
		s.requireNoValue(lost, hasTable)
		s.requireValues(kept)
		s.startNodes(s.b)
		s.waitUntil("c is the primary", func() bool { return getRole(s.c) == model.RolePrimary })
		s.requireNoValue(lost, hasTable)
		manifest := s.getManifest()
		s.c.GetReplica(0).RequestCheckpoint()
		s.Run(time.Second)
		if !hasTable {
			require.Same(s.t, manifest, s.getManifest())
		}
		s.requireNoValue(lost, hasTable)

		s.restoreNetwork()
		s.waitUntil("c has applied the approval", func() bool { return len(s.getManifest().AcceptedBlocks) > 0 })
		s.requireAbsent(lost)
		s.writeTable(1)
		s.startNodes(s.a)
		s.waitUntilHealthy()
		s.Run(5 * time.Second)
		s.requireAbsent(lost)
	})
}

// The only copies that have the approval in their tables are destroyed, so the partition goes on with what C has.
func TestApprovedKeyStaysAbsentWithoutTheApprovedTables(t *testing.T) {
	runMissedApprovals(t, func(s *scenario, hasTable, hasKeySet bool) {
		lost, kept := s.missApproval(hasTable)
		s.a.Wipe()
		s.b.Wipe()
		s.restoreNetwork()
		s.startNodes(s.a, s.b)
		s.Run(s.Config.Settings.IsolationTimeout + 5*time.Second)
		s.waitUntilHealthy()
		s.requireValues(kept)
		require.True(s.t, slices.ContainsFunc(s.listQuarantine(), func(item api.QuarantineItem) bool { return item.Node == getName(s.c) }))
		if !hasTable && !hasKeySet {
			require.Equal(s.t, wire.StatusDamaged, s.Get(lost.Key).Response.Status)
			s.approveLoss(0, s.diagnosePartition(0).Loss)
			s.Run(time.Second)
		}
		s.requireAbsent(lost)
		s.writeTable(1)
		s.cutPower(s.a, s.b, s.c)
		s.startNodes(s.a, s.b, s.c)
		s.waitUntilHealthy()
		s.requireAbsent(lost)
		s.requireValues(kept)
	})
}

// The table's index is lost between the approval of a data block and its deletion, so the primary can no longer tell
// the block's keys from the other keys of the table.
func TestApprovalDeletesOnlyTheReportedKeys(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		writes := s.writeTable(60)
		file := s.getManifest().Files[0]
		s.dropReplica(s.c)
		s.loseBlock(0)
		s.b.Kill()
		s.waitForReader(s.a)
		s.approveLoss(0, s.diagnosePartition(0).Loss)
		s.cutPower(s.a, s.b)
		s.c.Wipe()
		layout, err := table.NewLayout(&file)
		require.NoError(s.t, err)
		indexBlock := (file.PayloadSize - 1) / file.BlockSize
		for _, node := range []*sim.Node{s.a, s.b} {
			for _, sector := range s.listSectors(node, "tables/") {
				if block := sector.Offset / file.BlockSize; block == indexBlock || block >= layout.BlockCount {
					s.damageSector(node, sector, fault.ModeZero)
				}
			}
		}
		s.startNodes(s.a, s.b, s.c)
		s.waitUntilHealthy()
		s.Run(5 * time.Second)
		require.Equal(s.t, wire.StatusDamaged, s.Get(writes[len(writes)-1].Key).Response.Status)
	})
}

// Every copy that has heard of the approval is destroyed, and the operator accepts the stale copy C.
func TestApprovedKeyStaysAbsentAfterALossOfDecrees(t *testing.T) {
	runMissedApprovals(t, func(s *scenario, hasTable, hasKeySet bool) {
		writes := s.approveWithoutC(hasTable)
		s.a.Wipe()
		s.b.Wipe()
		s.startNodes(s.c)
		s.requireStaysDead()
		s.approveLoss(0, s.diagnosePartition(0).Loss)
		s.waitForReader(s.c)
		s.requireNoValue(writes[0], hasTable)
		s.requireValues(writes[len(writes)-1])

		s.startNodes(s.a, s.b)
		s.waitUntilHealthy()
		s.Run(2 * observationPeriod)
		if !hasTable && !hasKeySet {
			require.Equal(s.t, wire.StatusDamaged, s.Get(writes[0].Key).Response.Status)
			s.approveLoss(0, s.diagnosePartition(0).Loss)
			s.Run(time.Second)
		}
		s.requireAbsent(writes[0])
		_, err := s.VerifyHistory()
		require.NoError(s.t, err)
	})
}

// No copy is left, so the deleted range holds nothing and is no new lost block.
func TestPartitionRestartsEmptyAfterAnApproval(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		writes := s.approveWithoutC(true)
		for _, node := range s.Nodes {
			node.Wipe()
		}
		s.startNodes(s.a, s.b, s.c)
		s.requireStaysDead()
		s.approveLoss(0, s.diagnosePartition(0).Loss)
		s.waitUntilHealthy()
		s.requireAbsent(writes...)
		require.Nil(s.t, s.diagnosePartition(0).Loss)
	})
}

// loseTablesAfterApproval approves the lost blocks, and then destroys the tables of A and B. It returns the deleted writes.
func (s *scenario) loseTablesAfterApproval(writes []*sim.Call) []*sim.Call {
	s.t.Helper()
	s.approveLostBlocks()
	s.waitForIdleDisks()
	absent := slices.DeleteFunc(slices.Clone(writes), func(write *sim.Call) bool { return s.Get(write.Key).Response.Found })
	require.NotEmpty(s.t, absent)
	require.LessOrEqual(s.t, len(absent), 10)
	s.cutPower(s.a, s.b)
	for _, node := range []*sim.Node{s.a, s.b} {
		for _, sector := range s.listSectors(node, "tables/") {
			s.damageSector(node, sector, fault.ModeZero)
		}
	}
	s.startNodes(s.a, s.b)
	s.waitForWriteSet(s.a, s.b)
	require.Positive(s.t, s.runTask(wire.TaskScrub).BlocksUnrepairable)
	return absent
}

// C has lost the approved block too, and misses its deletion. The table that the deletion writes is then lost.
func TestDeletedBlockDoesNotPreventASalvage(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		writes := s.writeTable(60)
		s.loseBlock(10)
		s.Run(time.Second)
		s.dropReplica(s.c)
		absent := s.loseTablesAfterApproval(writes)
		s.startNodes(s.c)
		s.waitForSalvage(s.c)
		s.Run(2 * observationPeriod)
		require.Zero(s.t, s.runTask(wire.TaskScrub).BlocksUnrepairable)
		s.requireAbsent(absent...)
		s.requireValues(slices.DeleteFunc(writes, func(write *sim.Call) bool { return slices.Contains(absent, write) })...)
	})
}

// C has the keys of a deleted block in its log. The table that the deletion writes is then lost.
func TestSalvageFromEntriesDoesNotUndoAnApproval(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		s.SetValueSize(tableValueSize)
		writes := s.writeKeys(60)
		s.waitForIdleDisks()
		s.dropReplica(s.c)
		s.writeTable(0)
		s.loseBlock(10)
		absent := s.loseTablesAfterApproval(writes)
		s.startNodes(s.c)
		s.Run(10 * time.Second)
		for _, write := range absent {
			require.False(s.t, s.Get(write.Key).Response.Found)
		}
	})
}
