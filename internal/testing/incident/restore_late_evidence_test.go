package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
)

func TestRelocationOnAReturnedDiskStopsAProvenPartition(t *testing.T) {
	runScript(t, sim.Options{Nodes: 7}, func(s *scenario) {
		images := map[*sim.Node]fault.Image{}
		s.waitForIdleDisks()
		for _, node := range s.Nodes {
			images[node] = node.Disk.Snapshot()
		}
		successors, write := s.relocatePartition()
		gone := s.listNodesExcept(append(successors, s.a, s.b, s.c)...)
		s.LeaveFaultModel() // No heard disk tells the images from current disks.
		s.restoreMetadata(restoreVariant{}, 0)
		for _, node := range successors {
			node.Restore(images[node])
		}
		s.haltMetadata(restoreVariant{}, gone...)
		require.Empty(s.t, s.rebuildMetadata(gone...).Unproven)
		s.waitUntilHealthy()
		s.startNodes(gone...)
		s.requireReportedLoss(0, write)
	})
}

func TestExposedImageDoesNotStopAnApprovedPartition(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.writeKeys(2 * model.MinDecreeLead) // Only the primary has the raised decree limit.
		restored := []*sim.Node{s.b}
		images, _ := s.writeAfterImages(0, restored, s.c)
		s.restoreMetadata(restoreVariant{}, 0)
		swapDisks(restored, images)
		s.haltMetadata(restoreVariant{}, s.a)
		s.approveLosses(s.rebuildMetadata(s.a).Unproven)
		s.startNodes(s.a)
		s.Run(time.Second)
		s.waitUntilHealthy()
	})
}

func TestReportCoversAnApprovalAfterARebuildThatHeardEveryNode(t *testing.T) {
	runScript(t, sim.Options{Nodes: 4, Manual: true}, func(s *scenario) {
		s.loseMetadata()
		s.rebuildMetadata()
		s.Run(2 * time.Second)
		s.killNodes(s.listNodesExcept(s.b, s.c)...)
		s.Run(2 * s.Config.Settings.IsolationTimeout)
		s.approveLosses([]model.PartitionID{0})
		s.waitForWriteSet(s.b, s.c)
		write := s.writeKey()
		s.loseMetadata(s.a, s.b, s.c)
		s.rebuildMetadata(s.a, s.b, s.c)
		s.Run(time.Second)
		require.GreaterOrEqual(s.t, s.diagnosePartition(0).Loss.LastDecree, write.Response.Decree)
	})
}
