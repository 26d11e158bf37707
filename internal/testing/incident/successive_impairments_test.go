package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/fault"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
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
