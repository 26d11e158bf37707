package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/meta"
	"github.com/pinecrest-freight/salvor/internal/testing/knownbug"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
)

// decommissionSpares decommissions and returns the nodes without a copy.
func (s *scenario) decommissionSpares() []*sim.Node {
	spares := s.listNodesExcept(s.a, s.b, s.c)
	for _, node := range spares {
		s.decommissionNode(node)
	}
	s.Run(5 * time.Second)
	return spares
}

func (s *scenario) recommissionNodes(nodes []*sim.Node) {
	s.t.Helper()
	_, err := sim.RunCommand(s.Cluster, func(leader *meta.Leader, done func(struct{}, error)) {
		leader.Recommission(getNames(nodes...), func(err error) { done(struct{}{}, err) })
	})
	require.NoError(s.t, err)
	s.Run(5 * time.Second)
}

func TestRemovedNodesCostARebuildNoProof(t *testing.T) {
	runScript(t, sim.Options{Nodes: 6}, func(s *scenario) {
		removed := s.decommissionSpares()
		s.loseMetadata(removed...)
		result := s.rebuildMetadata(removed...)
		knownbug.ExpectSymptom(s.t, 280, len(result.Unproven) > 0, "removed nodes leave an intact partition unproven")
	})
}

// The partition moves to three spares after a change of the quorum that the other spares have synced. A restored service
// then gives the definition of its backup the highest revision.
func TestRestoredDefinitionHidesNoRelocation(t *testing.T) {
	type variant struct {
		// removedCount spares are decommissioned in the backup, and lateCount spares return after the rebuild.
		removedCount, lateCount int
	}
	variants := map[string]variant{"recommission": {4, 0}, "lower quorum": {0, 0}, "lower quorum on returned disks": {0, 10}}
	runVariants(t, sim.Options{Nodes: 16}, variants, func(s *scenario, variant variant) {
		spares, restore := s.listNodesExcept(s.a, s.b, s.c), restoreVariants["higher terms, wiped"]
		for _, node := range spares[:variant.removedCount] {
			s.decommissionNode(node)
		}
		s.Run(5 * time.Second)
		s.cutPower(s.a, s.b, s.c)
		length := s.backUpMetadata(restore)
		if variant.removedCount > 0 {
			s.recommissionNodes(spares[:3])
		} else {
			s.decommissionNode(spares[3])
		}
		s.waitForRelocationQuorum(3)
		s.cutPower(spares[3:]...)
		s.Run(2 * s.Config.Settings.Lease)
		for _, node := range []*sim.Node{s.a, s.b, s.c} {
			s.decommissionNode(node)
		}
		s.Run(2 * s.Config.Settings.Lease)
		s.approveLoss(0, s.diagnosePartition(0).Loss)
		s.waitUntilHealthy()
		s.writeKey()

		s.restoreMetadata(restore, length, s.c)
		require.NoError(s.t, s.SetSettings("memory_table_size=64KiB"))
		s.Run(time.Second)
		gone := spares[:3+variant.lateCount]
		s.haltMetadata(restore, gone...)
		result := s.rebuildMetadata(gone...)
		s.startNodes(gone[3:]...)
		s.requireNeedsApproval(result)
	})
}

func TestRecommissionedNodesMayHoldALaterHistory(t *testing.T) {
	runScript(t, sim.Options{Nodes: 6}, func(s *scenario) {
		s.recommissionNodes(s.decommissionSpares())
		successors, _ := s.relocatePartition()
		s.loseMetadata(successors...)
		s.requireNeedsApproval(s.rebuildMetadata(successors...))
	})
}

// The heard disks are like those of TestRemovedNodesCostARebuildNoProof: each has synced the removal, as the removed nodes have.
// The members and the removed nodes then return from earlier backups, and take over the partition without a recommission.
func TestRemovedNodesMayHoldALaterHistory(t *testing.T) {
	runScript(t, sim.Options{Nodes: 6}, func(s *scenario) {
		spares, length := s.listNodesExcept(s.a, s.b, s.c), s.backUpMetadata(restoreVariant{})
		var images []fault.Image
		for _, node := range spares {
			images = append(images, node.Disk.Snapshot())
		}
		s.decommissionSpares()
		s.restoreMetadata(restoreVariant{}, length)
		swapDisks(spares, images)
		s.startNodes(spares...)
		s.Run(2 * s.Config.Settings.Lease)
		for _, node := range []*sim.Node{s.a, s.b, s.c} {
			s.decommissionNode(node)
		}
		s.Run(2 * s.Config.Settings.Lease)
		s.approveLoss(0, s.diagnosePartition(0).Loss)
		s.waitUntilHealthy()
		write := s.writeKey()

		s.loseMetadata(spares...)
		s.rebuildMetadata(spares...)
		s.requireReportedLoss(0, write)
	})
}
