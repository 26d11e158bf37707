package incident

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestLostBlockWaitsForALiveNodeThatCannotSupplyIt(t *testing.T) {
	variants := map[string]bool{"cut from its peers": true, "on an empty mount point": false}
	runVariants(t, sim.Options{Configure: keepEntriesInLog}, variants, func(s *scenario, isCut bool) {
		s.writeTable(100)
		reason := " runs on another disk than before"
		if isCut {
			reason = " runs, but the primary cannot rely on its answers"
			s.CutFromNodes(s.c.Address(), true, true)
		} else {
			s.c.Kill()
			s.c.Wipe()
		}
		s.waitForWriteSet(s.a, s.b)
		for _, node := range []*sim.Node{s.a, s.b} {
			sectors := s.listSectors(node, "tables/")
			s.damageSector(node, sectors[len(sectors)/3], fault.Modes[s.seed%uint64(len(fault.Modes))])
		}
		if !isCut {
			s.startNodes(s.c)
			s.waitUntilHealthy()
		}
		require.Positive(s.t, s.runTask(wire.TaskScrub).BlocksUnrepairable)
		diagnosis := s.diagnosePartition(0)
		require.Equal(s.t, getNames(s.c), diagnosis.WaitingFor)
		require.Contains(s.t, diagnosis.Reason, getName(s.c)+reason)
	})
}
