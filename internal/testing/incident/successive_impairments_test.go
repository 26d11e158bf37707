package incident

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestCutNodeIsBlamedWhileAnotherIsImpaired(t *testing.T) {
	runVariants(t, sim.Options{Partitions: 6}, map[string]func(*scenario){
		"after a cut": func(s *scenario) {
			s.CutFromNodes(s.a.Address(), true, true)
			s.runLoad(3 * time.Second)
			s.requireImpairment(s.a, "")
			s.Heal()
		},
		"beside a slow disk": func(s *scenario) {
			s.a.SlowDisk(100 * time.Millisecond)
			s.runLoad(7 * time.Second)
			s.requireImpairment(s.a, "its disk is slow")
		},
	}, func(s *scenario, impairNode func(*scenario)) {
		impairNode(s)
		s.CutFromNodes(s.b.Address(), true, true)
		s.runLoad(5 * time.Second)
		require.Zero(s.t, s.countRoles(s.b))
		epochSum := s.sumEpochs()
		require.Less(s.t, s.runLoad(5*time.Second), time.Second)
		require.Equal(s.t, epochSum, s.sumEpochs())
		s.writeKey()
	})
}

func TestImpairedNodeFollowsALostBlockWithoutJoining(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		s.writeTable(100)
		s.c.SlowDisk(100 * time.Millisecond)
		s.runLoad(7 * time.Second)
		s.waitForWriteSet(s.a, s.b)
		sectors := s.listSectors(s.a, "tables/")
		for _, node := range s.Nodes {
			s.damageSector(node, sectors[len(sectors)/3], fault.Modes[s.seed%uint64(len(fault.Modes))])
		}
		require.Positive(s.t, s.runTask(wire.TaskScrub).BlocksUnrepairable)
		s.runLoad(time.Second)
		loss, epochSum := s.diagnosePartition(0).Loss, s.sumEpochs()
		s.runLoad(5 * time.Second)
		require.Equal(s.t, epochSum, s.sumEpochs())
		s.approveLoss(0, loss)
	})
}

func TestCutOfConsecutiveNodesBlamesOnlyThose(t *testing.T) {
	runScript(t, sim.Options{Nodes: 24, Partitions: 96}, func(s *scenario) {
		healthy, cut := s.Nodes[:16], s.Nodes[16:]
		for _, node := range cut {
			for _, other := range healthy {
				s.Block(node.Address(), other.Address())
				s.Block(other.Address(), node.Address())
			}
		}
		s.Run(5 * time.Second)
		for range 10 {
			alarms := strings.Join(s.listAlarms(), "\n")
			for _, node := range s.Nodes {
				isBlamed := strings.Contains("\n"+alarms, "\n"+getName(node)+": the node is impaired")
				require.Equal(s.t, slices.Contains(cut, node), isBlamed, "%s in %s", getName(node), alarms)
			}
			s.Run(500 * time.Millisecond)
		}
	})
}
