package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestFailedNodeStallsWritesForOneLease(t *testing.T) {
	variants := map[string]func(*scenario){
		"crash":     func(s *scenario) { s.a.Kill() },
		"freeze":    func(s *scenario) { s.a.Pause() },
		"power cut": func(s *scenario) { s.cutPower(s.a) },
	}
	runVariants(t, sixNodes, variants, func(s *scenario, inject func(*scenario)) {
		s.runLoad(time.Second)
		inject(s)
		require.LessOrEqual(s.t, s.runLoad(2*time.Second), 600*time.Millisecond)
	})
}

func TestSilentNodeGetsMoreTimeWhileOthersAreLate(t *testing.T) {
	variants := map[string]func(*scenario, time.Duration){
		"leader": func(s *scenario, lateness time.Duration) { s.PauseLeader(lateness) },
		"two nodes": func(s *scenario, lateness time.Duration) {
			for _, node := range []*sim.Node{s.b, s.c} {
				node.Pause()
				s.After(lateness, node.Resume)
			}
		},
	}
	runVariants(t, sim.Options{}, variants, func(s *scenario, delay func(*scenario, time.Duration)) {
		lease, epochSum := s.Config.Settings.Lease, s.sumEpochs()
		delay(s, lease*2/3)
		s.Run(time.Second)
		s.a.Pause()
		s.Run(lease * 3 / 2)
		require.Equal(s.t, epochSum, s.sumEpochs())
		s.waitForWriteSet(s.b, s.c)
	})
}

func TestNodeThatHasBeenLateGetsMoreTimeThanOthers(t *testing.T) {
	runVariants(t, sim.Options{}, map[string]bool{"the same node": true, "another node": false}, func(s *scenario, isSame bool) {
		lease, epochSum, late := s.Config.Settings.Lease, s.sumEpochs(), s.b
		if isSame {
			late = s.a
		}
		late.Pause()
		s.After(lease*7/10, late.Resume)
		s.Run(time.Second)
		s.a.Pause()
		s.Run(lease * 9 / 8)
		require.Equal(s.t, isSame, s.GetLeader().GetStatus().Nodes[s.a.ID].Alive)
		require.True(s.t, !isSame || s.sumEpochs() == epochSum)
		s.waitForWriteSet(s.b, s.c)
	})
}

func TestPlannedHandoffIsNeverReportedAsDead(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.dropReplica(s.a)
		s.startNodes(s.a)
		s.waitUntilHealthy()
		require.True(s.t, s.RunUntil(time.Minute, func() bool {
			if s.GetRoute(0).State != wire.RouteWritable {
				require.Equal(s.t, 1, s.GetLeader().GetStatus().Partitions.Healthy)
				require.Len(s.t, s.GetLeader().ListPartitions().Partitions[0].Replicas, 3)
			}
			return s.getServer() == s.a && s.IsHealthy()
		}))
	})
}

func TestPlannedHandoffThatHangsIsReportedAsDead(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.dropReplica(s.a)
		s.startNodes(s.a)
		interceptMessages[*wire.FenceReply](s, anyAddress, sim.Meta, sim.Drop, nil)
		require.True(s.t, s.RunUntil(time.Minute, func() bool { return s.GetRoute(0).State != wire.RouteWritable }))
		s.Run(3 * time.Second)
		require.Equal(s.t, 1, s.GetLeader().GetStatus().Partitions.Dead)
	})
}

// The primary has seen no backup fall silent, so only its lease keeps it from answering.
func TestResumedPrimaryServesNoStaleRead(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		write := s.writeKey()
		s.Run(quietPeriod + quietPeriod/4)
		s.a.Pause()
		s.Isolate(s.a.Address())
		s.waitForWriteSet(s.b, s.c)
		s.putKey(write.Key)
		s.a.Resume()
		require.Equal(s.t, model.RolePrimary, getRole(s.a))
		require.False(s.t, s.Request(s.a.ID, wire.OperationGet, write.Key).IsOK())
	})
}
