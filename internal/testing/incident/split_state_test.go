package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/knownbug"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestPartitionThatASplitKeepsFromWritingIsNotHealthy(t *testing.T) {
	runScript(t, sim.Options{Nodes: 6, Partitions: 16}, func(s *scenario) {
		firstHalf := append(s.listNodesExcept(s.a, s.b, s.c)[:2], s.a)
		for _, first := range firstHalf {
			for _, second := range s.listNodesExcept(firstHalf...) {
				s.Block(first.Address(), second.Address())
				s.Block(second.Address(), first.Address())
			}
		}
		s.Run(10 * time.Second)
		require.True(s.t, new(s.diagnoseCluster()).HasNetworkSplit())
		isMisreported := false
		for partition := model.PartitionID(0); int(partition) < s.Config.Partitions && !isMisreported; partition++ {
			isMisreported = s.GetPartitionState(partition) == wire.StateHealthy &&
				!s.Request(s.GetRecord(partition).FindServer().Node, wire.OperationSet, s.newKey(partition)).IsOK()
		}
		knownbug.ExpectSymptom(s.t, 3603, isMisreported, "an idle partition counts as healthy, and does not acknowledge its next write")
	})
}
