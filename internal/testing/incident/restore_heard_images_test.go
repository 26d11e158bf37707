package incident

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/knownbug"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
)

// connectedNodes gives every two nodes a common partition.
var connectedNodes = sim.Options{Nodes: 5, Partitions: 20}

// requireReportedLoss requires that partition refuses clients until the approval of a report that contains write.
func (s *scenario) requireReportedLoss(partition model.PartitionID, write *sim.Call) {
	s.t.Helper()
	s.Run(2 * s.Config.Settings.IsolationTimeout)
	for _, node := range s.Nodes {
		s.requireRefusal(node, write.Key)
	}
	loss := s.diagnosePartition(partition).Loss
	require.NotNil(s.t, loss)
	require.True(s.t, loss.HasReceipt(write.Response.Ballot, write.Response.Decree), "%+v", loss)
	s.approveLoss(partition, loss)
	s.waitUntil("the partition serves", func() bool { return s.Get(write.Key).IsOK() })
}

func (s *scenario) approveLosses(partitions []model.PartitionID) {
	s.t.Helper()
	s.Run(time.Second)
	for _, partition := range partitions {
		s.approveLoss(partition, s.diagnosePartition(partition).Loss)
	}
}

// The rebuild hears two images, which only the gone copy of partition 0 can expose.
func TestRebuildProvesNothingFromDisksThatOnlyAGoneNodeCouldExpose(t *testing.T) {
	type variant struct {
		goneCount  int
		isApproved bool
	}
	variants := map[string]variant{"every copy is heard": {1, false}, "approved evidence": {1, true}, "approved evidence, gone copy": {2, true}}
	runVariants(t, overlappingPartitions, variants, func(s *scenario, variant variant) {
		shared, exclusive := s.groupNodesByPartition()
		images, write := s.writeAfterImages(1, shared, exclusive[1])
		gone := exclusive[:variant.goneCount]
		s.DeposeLeader(0)
		s.cutPower(s.listNodesExcept(exclusive[1])...)
		swapDisks(shared, images)
		s.loseMetadata(gone...)
		require.Contains(s.t, s.rebuildMetadata(gone...).Unproven, model.PartitionID(1))
		s.requireStaysDead()
		if variant.isApproved {
			s.approveLoss(0, s.diagnosePartition(0).Loss)
		}
		s.startNodes(gone...)
		s.requireReportedLoss(1, write)
	})
}

func TestReturnedDiskConfirmsTheDisksThatOnlyItCouldExpose(t *testing.T) {
	runScript(t, overlappingPartitions, func(s *scenario) {
		_, exclusive := s.groupNodesByPartition()
		write := s.putKey(s.newKey(1))
		s.loseMetadata(exclusive[0])
		s.rebuildMetadata(exclusive[0])
		s.approveLosses([]model.PartitionID{0})
		s.startNodes(exclusive[0])
		s.waitUntilHealthy()
		s.requireValues(write)
	})
}

// A fourth node is heard, but has been off since the images were taken, like the third copy.
func TestReturnedDiskStopsThePartitionsThatImagesHaveProven(t *testing.T) {
	variants := map[string]bool{"suspended evidence": false, "approved evidence": true}
	runVariants(t, connectedNodes, variants, func(s *scenario, isApproved bool) {
		restored, others := []*sim.Node{s.a, s.b}, s.listNodesExcept(s.a, s.b, s.c)
		gone := others[0]
		images, lost := s.writeAfterImages(0, restored, s.c, others[1])
		s.LeaveFaultModel() // No heard disk tells the images from current disks.
		s.restoreMetadata(restoreVariant{}, 0)
		swapDisks(restored, images)
		s.haltMetadata(restoreVariant{}, gone)
		unproven := s.rebuildMetadata(gone).Unproven
		s.waitUntil("partition 0 serves", func() bool { return !s.GetRecord(0).Sealed && s.Get(lost.Key).IsOK() })
		s.Run(time.Second)
		kept := s.writeKey()
		if isApproved {
			s.approveLosses(unproven)
		}

		gone.Start()
		s.waitUntil("the images are exposed", func() bool { return len(s.GetState().Unheard.ListImages()) > 0 })
		s.ElectLeader()
		s.requireReportedLoss(0, lost)
		s.ElectLeader()
		s.Run(time.Second)
		s.requireValues(kept)
		require.Empty(s.t, s.GetState().Unheard.HeardDisks)
	})
}

func TestReturnedDiskExposesAnImageByItsMissingRun(t *testing.T) {
	variants := map[string]bool{"emptied members": false, "restored members": true}
	runVariants(t, sim.Options{Nodes: 4}, variants, func(s *scenario, isRestored bool) {
		length := s.backUpMetadata(restoreVariant{})
		s.DeposeLeader(0)
		s.stopNodes(s.b, s.c)
		image := s.b.Disk.Snapshot()
		s.ElectLeader()
		s.startNodes(s.b)
		s.waitForWriteSet(s.a, s.b)
		s.restoreMetadata(restoreVariant{restoredElectionCount: 2}, length)
		s.b.Restore(image)
		if isRestored { // The image sees a later revision than the gone node has.
			s.LeaveFaultModel()
			s.startNodes(s.b)
			s.Run(time.Second)
		}
		s.haltMetadata(restoreVariant{isWiped: !isRestored}, s.a)
		require.Equal(s.t, getNames(s.a), s.rebuildMetadata(s.a).Unheard)
		s.a.Start()
		s.waitUntil("only b is exposed", func() bool { return slices.Equal(s.GetState().Unheard.ListImages(), []model.NodeID{s.b.ID}) })
	})
}

func TestReturnedDiskExposesImagesByTheirMissingBallot(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.waitForIdleDisks()
		images := []fault.Image{s.b.Disk.Snapshot(), s.c.Disk.Snapshot()}
		s.replaceMembers(s.a)
		s.startNodes(s.a)
		s.waitUntilHealthy()
		s.writeKeys(3)
		s.restoreMetadata(restoreVariant{}, 0)
		swapDisks([]*sim.Node{s.b, s.c}, images)
		s.haltMetadata(restoreVariant{}, s.a)
		s.rebuildMetadata(s.a)
		s.a.Start()
		s.waitUntil("b and c are exposed", func() bool { return len(s.GetState().Unheard.ListImages()) == 2 })
	})
}

func TestStaleReturnedDiskStopsNoPartition(t *testing.T) {
	runScript(t, connectedNodes, func(s *scenario) {
		gone := s.listNodesExcept(s.a, s.b, s.c)[0]
		s.stopNodes(gone)
		for range 4 { // The others forget the runs that the gone node knows.
			s.stopNodes(s.listNodesExcept(gone)...)
			s.startNodes(s.listNodesExcept(gone)...)
			s.Run(3 * time.Second)
		}
		write := s.writeKey()
		s.loseMetadata(gone)
		s.rebuildMetadata(gone)
		s.startNodes(gone)
		s.Run(time.Second)
		s.waitUntilHealthy()
		s.requireValues(write)
	})
}

func TestReturnedDiskShowsAGrantThatImagesOfTheCurrentRunsLack(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.waitForIdleDisks()
		images := []fault.Image{s.a.Disk.Snapshot(), s.b.Disk.Snapshot()}
		for _, peer := range []sim.Address{sim.Meta, s.a.Address(), s.c.Address()} {
			s.Block(s.b.Address(), peer)
		}
		s.waitForWriteSet(s.a, s.c)
		s.Heal()
		s.waitUntilHealthy()
		s.restoreMetadata(restoreVariant{}, 0)
		swapDisks([]*sim.Node{s.a, s.b}, images)
		s.haltMetadata(restoreVariant{}, s.c)
		result := s.rebuildMetadata(s.c)
		s.startNodes(s.c)
		s.requireNeedsApproval(result)
	})
}

func TestReturnedImageLacksTheRunThatAnEarlierReturnedDiskKnew(t *testing.T) {
	runScript(t, overlappingPartitions, func(s *scenario) {
		shared, exclusive := s.groupNodesByPartition()
		images, write := s.writeAfterImages(1, shared, exclusive[1])
		gone := s.listNodesExcept(exclusive[1])
		s.loseMetadata(gone...)
		s.rebuildMetadata(gone...)
		s.approveLosses([]model.PartitionID{0})
		s.startNodes(exclusive[0])
		s.requireOnlyCurrentDisksResume(1, shared, images)
		s.requireValues(write)
	})
}

func TestImagesWhoseHeardPeersWereOffServeUntilTheGoneNodeReturns(t *testing.T) {
	runScript(t, connectedNodes, func(s *scenario) {
		restored, others := []*sim.Node{s.a, s.b}, s.listNodesExcept(s.a, s.b, s.c)
		images, lost := s.writeAfterImages(0, restored, s.c, others[1])
		s.LeaveFaultModel() // No heard disk tells the images from current disks.
		s.restoreMetadata(restoreVariant{}, 0)
		swapDisks(restored, images)
		s.haltMetadata(restoreVariant{}, others[0])
		s.rebuildMetadata(others[0])
		s.Run(2 * s.Config.Settings.IsolationTimeout)
		read := s.Get(lost.Key)
		knownbug.ExpectSymptom(s.t, 185, read.IsOK() && len(read.Response.Value) == 0, "an acknowledged write reads as absent")
	})
}
