package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
)

var overlappingPartitions = sim.Options{Nodes: 4, Partitions: 2}

// writeAfterImages takes cold images of nodes, restarts every node except stale, and writes to partition.
func (s *scenario) writeAfterImages(partition model.PartitionID, nodes []*sim.Node, stale ...*sim.Node) (images []fault.Image, write *sim.Call) {
	s.t.Helper()
	s.DeposeLeader(0)
	s.stopNodes(s.Nodes...)
	for _, node := range nodes {
		images = append(images, node.Disk.Snapshot())
	}
	s.ElectLeader()
	s.startNodes(s.listNodesExcept(stale...)...)
	s.waitUntil("the partition is open on two members", func() bool {
		return !s.GetRecord(partition).Sealed && len(s.GetRecord(partition).WriteSet) == 2
	})
	s.Run(quietPeriod)
	write = s.putKey(s.newKey(partition))
	s.Run(time.Second)
	return images, write
}

// swapDisks gives each of nodes its element of images, and returns the disks that they had.
func swapDisks(nodes []*sim.Node, images []fault.Image) (previous []fault.Image) {
	for index, node := range nodes {
		previous = append(previous, node.Unmount())
		node.Restore(images[index])
	}
	return previous
}

// groupNodesByPartition returns the two nodes of overlappingPartitions that hold both partitions, and the third node of each.
func (s *scenario) groupNodesByPartition() (shared []*sim.Node, exclusive [2]*sim.Node) {
	s.t.Helper()
	for _, node := range s.Nodes {
		switch {
		case s.GetRecord(1).FindCopy(node.ID) == nil:
			exclusive[0] = node
		case s.GetRecord(0).FindCopy(node.ID) == nil:
			exclusive[1] = node
		default:
			shared = append(shared, node)
		}
	}
	require.Len(s.t, shared, 2)
	return shared, exclusive
}

// requireOnlyCurrentDisksResume starts nodes on images, which must leave partition suspended, and then on their current disks.
func (s *scenario) requireOnlyCurrentDisksResume(partition model.PartitionID, nodes []*sim.Node, images []fault.Image) {
	s.t.Helper()
	current := swapDisks(nodes, images)
	s.startNodes(nodes...)
	s.requireNever(3*time.Second, "the images are witnesses", func() bool { return !metastate.IsSuspended(s.GetRecord(partition)) })
	s.stopNodes(nodes...)
	swapDisks(nodes, current)
	s.startNodes(nodes...)
	s.waitUntilHealthy()
}

func TestReturnedImageLacksTheRunOfTheHaltedService(t *testing.T) {
	runScript(t, sim.Options{Nodes: 4}, func(s *scenario) {
		gone := []*sim.Node{s.a, s.b}
		images, write := s.writeAfterImages(0, gone, s.c)
		length := s.backUpMetadata(restoreVariant{})
		for range 3 * (s.seed % 2) { // The current disks then lack the registered runs too.
			s.stopNodes(gone...)
			s.startNodes(gone...)
			s.waitForWriteSet(gone...)
		}
		s.setRebuild(api.RebuildChange{Paused: new(false)}) // The node without a copy sees this entry.
		s.restoreMetadata(restoreVariant{}, length)
		s.haltMetadata(restoreVariant{}, s.a, s.b, s.c)
		s.haltMetadata(restoreVariant{}, gone...)
		s.requireNeedsApproval(s.rebuildMetadata(gone...))
		s.requireOnlyCurrentDisksResume(0, gone, images)
		s.requireValues(write)
	})
}

func TestReturnedImageLacksTheRunOfAnApprovedPartition(t *testing.T) {
	runScript(t, overlappingPartitions, func(s *scenario) {
		shared, exclusive := s.groupNodesByPartition()
		images, write := s.writeAfterImages(1, shared, exclusive[1])
		s.loseMetadata(shared...)
		require.Equal(s.t, []model.PartitionID{0, 1}, s.rebuildMetadata(shared...).Unproven)
		s.requireStaysDead()
		s.approveLoss(0, s.diagnosePartition(0).Loss)
		s.requireOnlyCurrentDisksResume(1, shared, images)
		s.requireValues(write)
	})
}

func TestReplacedDisksOfAnUncontradictedServiceAreHeard(t *testing.T) {
	runScript(t, sim.Options{Nodes: 5}, func(s *scenario) {
		spares := s.listNodesExcept(s.a, s.b, s.c)
		s.stopNodes(spares...)
		for _, node := range spares {
			node.Wipe()
		}
		s.startNodes(spares...)
		write := s.writeKey()
		s.Run(time.Second)
		s.haltMetadata(restoreVariant{isWiped: true})
		result := s.rebuildMetadata()
		require.Empty(s.t, result.Unheard)
		require.Empty(s.t, result.Unproven)
		s.verifyLosslessRecovery()
		s.requireValues(write)
	})
}

func TestReturnedImageOfTheCurrentRunLacksItsGrant(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.waitForIdleDisks()
		image := s.c.Disk.Snapshot()
		for _, peer := range []sim.Address{sim.Meta, s.a.Address(), s.b.Address()} {
			s.Block(s.c.Address(), peer)
		}
		s.waitForWriteSet(s.a, s.b)
		s.Heal()
		s.waitUntilHealthy()
		s.writeKey()
		s.loseMetadata(s.c)
		result := s.rebuildMetadata(s.c)
		s.c.Restore(image)
		s.startNodes(s.c)
		s.requireNeedsApproval(result)
	})
}
