package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func (s *scenario) checkStop(nodes ...*sim.Node) api.StopCheck {
	check, err := sim.RunCommand(s.Cluster, func(leader *meta.Leader, done func(api.StopCheck, error)) {
		leader.CheckStop(getNames(nodes...), done)
	})
	require.NoError(s.t, err)
	return check
}

func (s *scenario) pollDrain(node *sim.Node) api.DrainState {
	state, err := sim.RunCommand(s.Cluster, func(leader *meta.Leader, done func(api.DrainState, error)) {
		leader.Drain(getName(node), done)
	})
	require.NoError(s.t, err)
	return state
}

func TestIncident14RestartThatOutrunsCatchUpIsRefused(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		require.True(s.t, s.checkStop(s.b).OK)
		require.False(s.t, s.checkStop(s.b, s.c).OK)
		s.dropReplica(s.c)
		s.writeKey()
		s.Block(s.a.Address(), s.c.Address())
		s.startNodes(s.c)
		s.Run(time.Second)
		require.Equal(s.t, model.RoleLearner, s.c.GetReplica(0).GetRole())
		require.Equal(s.t, api.StopCheck{AtRisk: []model.PartitionID{0}, WaitingFor: getNames(s.c), LocalErrors: []string{}},
			s.checkStop(s.b))

		s.Heal()
		s.waitUntil("the partition is healthy", s.IsHealthy)
		require.True(s.t, s.checkStop(s.b).OK)
	})
}

func TestStopIsRefusedWhileASilentReplicaStillCountsAsAlive(t *testing.T) {
	runScript(t, withLease(longLease), func(s *scenario) {
		s.c.Pause()
		require.False(s.t, s.checkStop(s.b).OK)
		require.Equal(s.t, wire.StateHealthy, s.GetPartitionState(0))
		s.c.Resume()
	})
}

func TestOnlyOneOfTwoConcurrentDrainsTakesTheSpareReplica(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		var granted []*sim.Node
		for _, node := range []*sim.Node{s.a, s.b} {
			sim.StartCommand(s.Cluster, func(leader *meta.Leader, done func(api.DrainState, error)) { leader.Drain(getName(node), done) },
				func(state api.DrainState, _ error) {
					if state.OK {
						granted = append(granted, node)
					}
				})
		}
		s.Run(time.Second)
		require.Len(s.t, granted, 1)
		s.ElectLeader()
		for _, node := range []*sim.Node{s.a, s.b} {
			require.Equal(s.t, node == granted[0], s.pollDrain(node).Done)
			require.Equal(s.t, node == granted[0], s.GetLeader().GetStatus().Nodes[node.ID].Draining)
		}
	})
}

func TestRollingRestartWithDrainFailsNoWrite(t *testing.T) {
	runScript(t, sim.Options{Nodes: 4, Partitions: 6}, func(s *scenario) {
		writeAll := func() {
			for partition := range model.PartitionID(6) {
				require.True(s.t, s.Put(s.newKey(partition)).IsOK())
			}
		}
		for _, node := range s.Nodes {
			for !s.pollDrain(node).Done {
				writeAll()
			}
			node.Kill()
			writeAll()
			node.Start()
			s.waitUntil("the node has restarted", node.HasLease)
		}
	})
}

func TestDrainedPrimaryGivesWayToADecommissionedBackup(t *testing.T) {
	runScript(t, sim.Options{Nodes: 5}, func(s *scenario) {
		for _, node := range s.Nodes {
			if s.GetRecord(0).FindCopy(node.ID) == nil {
				node.Kill() // No new copy joins.
				s.waitUntil("the node is down", func() bool { return !s.GetLeader().GetStatus().Nodes[node.ID].Alive })
			}
		}
		s.decommissionNode(s.b)
		s.decommissionNode(s.c)
		epochSum := s.sumEpochs()
		require.True(s.t, s.pollDrain(s.a).OK)
		s.Run(time.Second)
		require.True(s.t, s.pollDrain(s.a).Done)
		require.LessOrEqual(s.t, s.sumEpochs(), epochSum+3, "a seal, an opening and a drop")
		s.writeKey()
	})
}

func TestImpairedBackupsDoNotAllowADrain(t *testing.T) {
	runScript(t, sim.Options{Nodes: 16, Partitions: 32}, func(s *scenario) {
		s.b.SlowDisk(100 * time.Millisecond)
		s.c.SlowDisk(100 * time.Millisecond)
		// Both disks stay busy, so one window blames both. The first verdict alone would drop its backup.
		for range 7 * time.Second / loadInterval {
			s.sendWrite(s.a)
			s.Run(loadInterval)
		}
		require.Len(s.t, s.listAlarms(), 2)
		require.Len(s.t, s.GetRecord(0).WriteSet, model.ReplicaCount)
		state := s.pollDrain(s.a)
		require.Contains(s.t, state.AtRisk, model.PartitionID(0))
		require.Subset(s.t, state.WaitingFor, getNames(s.b, s.c))
	})
}
