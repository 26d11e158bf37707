package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// Each schedule ends with the loss of a suffix of the metadata log, or of all of it, amid writes and node faults.
func TestRebuildKeepsEveryAcknowledgedWrite(t *testing.T) {
	count := *scheduleCount / 20
	for seed := *firstSeed; seed < *firstSeed+count; seed++ {
		s := newSchedule(seed, getTrace())
		s.faults = []func(*schedule, *Node){(*schedule).killNode, (*schedule).cutPower, (*schedule).isolateNode, (*schedule).stopNode}
		require.NoError(t, s.SetSettings("recovery=auto"))
		require.True(t, s.RunUntil(time.Minute, s.IsHealthy))
		s.finalizeUpgrade()
		s.Run(time.Second)
		s.faultsEnd += time.Second
		length := s.GetLogLength() * int(seed%2)
		s.Nodes[0].Kill()
		s.Nodes[0].Start()
		s.After(0, s.sendBurst)
		s.After(time.Second, s.injectFault)
		s.Run(s.faultsEnd - s.Now())

		s.RollBack(length)
		s.Heal()
		for _, node := range s.Nodes {
			node.OnExit = node.Start
			node.Start()
		}
		s.ElectLeader()
		require.True(t, s.RunUntil(time.Minute, s.IsHalted), "seed %d: %v", seed, s.Err())
		s.Run(time.Second)
		result, err := s.RebuildMeta()
		require.NoError(t, err, "seed %d", seed)
		require.Zero(t, result.Incomplete, "seed %d", seed)
		require.True(t, s.RunUntil(time.Minute, s.IsHealthy), "seed %d: %v", seed, s.Err())
		_, err = s.VerifyHistory()
		require.NoError(t, err, "seed %d", seed)
		require.NoError(t, s.Err(), "seed %d", seed)
		s.Close()
	}
}

func TestRebuildNeedsEveryNodeAndAnApprovalForALostOne(t *testing.T) {
	c := NewCluster(Options{Nodes: 4, Partitions: 8})
	defer c.Close()
	require.True(t, c.RunUntil(time.Minute, c.IsHealthy))
	_, err := c.RebuildMeta()
	require.ErrorContains(t, err, "nothing to rebuild")
	for _, key := range []string{"a", "b", "c", "d", "e", "f"} {
		require.True(t, c.Put(key).IsOK())
	}

	c.RollBack(0)
	c.Nodes[3].Wipe()
	c.ElectLeader()
	_, err = c.RebuildMeta()
	require.ErrorIs(t, err, api.ErrNoProof)
	require.ErrorContains(t, err, "n3")
	result, err := c.RunMetaRebuild(api.MetaRebuildRequest{Gone: []string{"n3"}, Force: true})
	require.NoError(t, err)
	require.Zero(t, result.Complete)
	require.Equal(t, 8, result.Incomplete)

	c.Run(10 * time.Second)
	for partition := range model.PartitionID(8) {
		if c.GetPartitionState(partition) == wire.StateDead {
			diagnosis, err := c.Diagnose(partition)
			require.NoError(t, err)
			require.Equal(t, "unproven", diagnosis.Verdict)
			_, err = c.Approve(partition, diagnosis.Loss.Token)
			require.NoError(t, err)
			result.Incomplete--
		}
	}
	require.Zero(t, result.Incomplete)
	c.Nodes[3].Start()
	require.True(t, c.RunUntil(time.Minute, c.IsHealthy))
	history, err := c.VerifyHistory()
	require.NoError(t, err)
	require.Zero(t, history.ToleratedLossCount)
}
