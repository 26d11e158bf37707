package incident

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// pollRecovery is one request of `salvor recover --partition 0`.
func (s *scenario) pollRecovery() api.Recovery {
	s.t.Helper()
	result, err := sim.RunCommand(s.Cluster, func(leader *meta.Leader, done func(api.Recovery, error)) {
		leader.Recover(new(model.PartitionID), done)
	})
	require.NoError(s.t, err)
	return result
}

func TestIncident66ApprovalIsPendingUntilItsKeysAreAbsent(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		s.writeTable(400)
		writes := s.writeTable(60)
		for _, node := range s.Nodes {
			s.damageSector(node, getFirstSector(s.getManifest().Files[0]), fault.ModeZero)
		}
		require.Zero(s.t, s.GetLeader().GetStatus().Partitions.Damaged)
		require.Positive(s.t, s.runTask(wire.TaskScrub).BlocksUnrepairable)
		require.Equal(s.t, api.PartitionCounts{Healthy: 1, Damaged: 1}, s.GetLeader().GetStatus().Partitions)
		require.True(s.t, s.GetLeader().ListPartitions().Partitions[0].Damaged)

		s.stopNodes(s.b, s.c)
		s.waitForReader(s.a)
		s.approveLoss(0, s.diagnosePartition(0).Loss)
		require.Equal(s.t, wire.StatusDamaged, s.Get(writes[0].Key).Response.Status)
		require.True(s.t, s.pollRecovery().ApprovalPending)

		s.startNodes(s.b, s.c)
		for deadline := s.Now() + waitTimeout; s.pollRecovery().ApprovalPending; {
			require.Less(s.t, s.Now(), deadline)
		}
		s.requireAbsent(writes[0])
		require.Zero(s.t, s.GetLeader().GetStatus().Partitions.Damaged)
	})
}

func TestIncident66CheckpointNamesPartitionsThatItCannotFlush(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.stopNodes(s.b, s.c)
		s.waitForReader(s.a)
		state, err := s.RunTask(wire.TaskCheckpoint)
		require.NoError(s.t, err)
		require.Equal(s.t, []string{"1 of 1 partitions are dead or read-only, and were not flushed"}, state.Errors)
	})
}
