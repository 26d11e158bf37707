package incident

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// requireDiscardedAtFailover requires that node has removed writes from its log. It keeps none in quarantine.
func (s *scenario) requireDiscardedAtFailover(node *sim.Node, writes ...*sim.Call) {
	s.t.Helper()
	entries, _ := node.GetReplica(0).GetEntries()
	for _, write := range writes {
		require.False(s.t, slices.ContainsFunc(entries, func(entry model.Entry) bool { return string(entry.Key) == write.Key }))
	}
	s.requireQuarantine(node)
}

// discardWrite makes primary discard a write that it had logged, and returns once the partition is healthy again. Unless
// shutDown is nil, it ends the backups first, so that their disks decide.
func (s *scenario) discardWrite(primary *sim.Node, shutDown shutdown) *sim.Call {
	s.t.Helper()
	s.Isolate(primary.Address())
	write, backups := s.sendWrite(primary), s.listOtherReplicas(primary)
	if shutDown != nil {
		shutDown(s, backups...)
		s.startNodes(backups...)
	}
	s.waitForWriteSet(backups...)
	s.BreakStalledLinks()
	s.Heal()
	s.waitUntilHealthy()
	s.waitForIdleDisks()
	return write
}

func TestOnlyADecisionFromDisksQuarantinesWritesInFlight(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		for range 2 { // A node that is isolated more often is declared impaired.
			primary := s.getServer()
			s.requireDiscardedAtFailover(primary, s.discardWrite(primary, nil))
			s.writeKey()
		}
		primary := s.getServer()
		s.requireQuarantine(primary, s.discardWrite(primary, (*scenario).cutPower))
		s.verifyLosslessRecovery()
	})
}

// quarantineCheckpoint approves the loss of a table that only a and b have, and lets them return.
func (s *scenario) quarantineCheckpoint() {
	s.t.Helper()
	s.dropReplica(s.c)
	s.writeTable(20)
	s.cutPower(s.a, s.b)
	s.startNodes(s.c)
	s.approveLoss(0, s.requireUnproven(s.a, s.b).Loss)
	s.startNodes(s.a, s.b)
	s.waitUntilHealthy()
	s.waitForIdleDisks()
	require.Len(s.t, s.listQuarantine(), 2)
}

func (s *scenario) purgeItem(node, name string) error {
	_, err := sim.RunCommand(s.Cluster, func(leader *meta.Leader, done func(api.TaskState, error)) {
		leader.PollPurge(1<<40, node, []string{name}, done)
	})
	return err
}

func TestPurgedItemFreesItsTablesAndDoesNotReturnFromTheLog(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		s.quarantineCheckpoint()
		require.ErrorContains(s.t, s.purgeItem(getName(s.a), "../identity"), "is invalid")
		for _, item := range s.listQuarantine() {
			require.NoError(s.t, s.purgeItem(item.Node, item.Name))
			require.NoError(s.t, s.purgeItem(item.Node, item.Name), "a request may be repeated")
		}
		s.Run(observationPeriod)
		require.Empty(s.t, s.listOtherAlarms())
		require.Empty(s.t, s.listSectors(s.a, "tables"))
		s.cutPower(s.a, s.b, s.c)
		s.startNodes(s.a, s.b, s.c)
		require.Empty(s.t, s.listQuarantine())
	})
}

func TestScrubCoversQuarantinedTables(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		s.quarantineCheckpoint()
		sector := s.listSectors(s.a, "tables")[1]
		s.damageSector(s.a, sector, fault.ModeFlip)
		require.EqualValues(s.t, 1, s.runTask(wire.TaskScrub).BlocksRepaired)

		s.damageSector(s.a, sector, fault.ModeFlip)
		s.damageSector(s.b, sector, fault.ModeFlip)
		state, err := s.RunTask(wire.TaskScrub)
		require.NoError(s.t, err)
		require.EqualValues(s.t, 2, state.BlocksUnrepairable)
		require.Contains(s.t, state.Errors[0], "quarantined tables of partition 0")
		require.Len(s.t, s.exportFirstPage(s.listQuarantine()[0]).Omitted, 1)
		require.Nil(s.t, s.diagnosePartition(0).Loss)
	})
}

func TestTablesShowWhetherAKeyMayHaveBeenDeleted(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		// flushDelete returns the decree of a delete, and the highest that a key without a record may have afterwards.
		flushDelete := func() (deletedAt, bound model.Decree) {
			deletion := s.RouteRequest(wire.OperationDelete, s.writeKey().Key)
			s.writeKey()
			s.runTask(wire.TaskCheckpoint)
			s.waitForIdleDisks()
			return deletion.Response.Decree, table.NewAbsentVersion(s.getServer().GetReplica(0).GetManifest()).Decree
		}
		erasedAt, bound := flushDelete()
		require.Equal(s.t, erasedAt, bound)
		s.quarantineCheckpoint()
		_, bound = flushDelete()
		require.Equal(s.t, erasedAt, bound, "after an approval, the tables keep each delete")
	})
}
