package incident

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/knownbug"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

var connectedNodesOfVersion2 = sim.Options{Nodes: connectedNodes.Nodes, Partitions: connectedNodes.Partitions, Version: 2}

// rebuildFromImagesBeforeUpgrade rebuilds the metadata from disks of cluster version 2, of which two are images that lack the write lost.
// Only gone has seen the upgrade.
func (s *scenario) rebuildFromImagesBeforeUpgrade() (gone *sim.Node, lost *sim.Call) {
	s.t.Helper()
	restored, others := []*sim.Node{s.a, s.b}, s.listNodesExcept(s.a, s.b, s.c)
	s.DeposeLeader(0)
	length := s.GetLogLength()
	images, _ := s.writeAfterImages(0, restored, s.c, others[1])
	s.finalizeUpgrade()
	lost = s.putKey(s.newKey(0))
	s.registerImagesWithRestoredMembers(length, restored, images)
	s.loseMetadata(others[0])
	s.rebuildMetadata(others[0])
	s.Run(2 * s.Config.Settings.IsolationTimeout)
	require.False(s.t, s.GetState().Definition.HasVersion(3))
	return others[0], lost
}

// stepsBeforeReturn are the operator's steps between a rebuild at cluster version 2 and the return of the disk of gone.
var stepsBeforeReturn = map[string]func(s *scenario, gone *sim.Node){
	"none":     func(*scenario, *sim.Node) {},
	"finalize": func(s *scenario, _ *sim.Node) { s.finalizeUpgrade() },
	"finalize, substitute disk": func(s *scenario, gone *sim.Node) {
		s.finalizeUpgrade()
		disk := gone.Unmount()
		s.startNodes(gone)
		s.Run(time.Second)
		s.stopNodes(gone)
		swapDisks([]*sim.Node{gone}, []fault.Image{disk})
	},
	"finalize, second rebuild": func(s *scenario, gone *sim.Node) {
		s.finalizeUpgrade()
		s.loseMetadata(gone)
		s.rebuildMetadata(gone)
		s.Run(2 * s.Config.Settings.IsolationTimeout)
	},
}

func TestReturnedDiskWithAnUnheardUpgradeStopsTheProvenPartitions(t *testing.T) {
	runVariants(t, connectedNodesOfVersion2, stepsBeforeReturn, func(s *scenario, runSteps func(*scenario, *sim.Node)) {
		gone, lost := s.rebuildFromImagesBeforeUpgrade()
		kept := s.writeKey()
		runSteps(s, gone)
		s.startNodes(gone)
		s.requireReportedLoss(0, lost)
		s.stopNodes(gone)
		s.ElectLeader()
		s.startNodes(gone)
		s.Run(time.Second)
		s.requireValues(kept)
	})
}

func TestNewLeaderCompletesTheReportsOfAnUnheardUpgrade(t *testing.T) {
	runScript(t, connectedNodesOfVersion2, func(s *scenario) {
		gone, lost := s.rebuildFromImagesBeforeUpgrade()
		gone.Start()
		s.waitUntil("the cluster has version 3", func() bool { return s.GetState().Definition.HasVersion(3) })
		require.False(s.t, s.GetRecord(0).IsStopped())
		s.ElectLeader()
		s.requireReportedLoss(0, lost)
	})
}

func TestDiskWithAnUnheardUpgradeWaitsForAnOutdatedProgram(t *testing.T) {
	runScript(t, connectedNodesOfVersion2, func(s *scenario) {
		gone, lost := s.rebuildFromImagesBeforeUpgrade()
		s.stopNodes(s.c)
		isOutdated := true
		interceptMessages(s, s.c.Address(), sim.Meta, sim.Deliver, func(request *wire.Register) bool {
			if isOutdated {
				request.Software.Max = 2
			}
			return isOutdated
		})
		s.startNodes(s.c)
		gone.Start()
		s.Run(5 * time.Second)
		require.False(s.t, s.GetState().Definition.HasVersion(3))
		require.Zero(s.t, s.GetState().GetNode(gone.ID).Address.Run)
		require.True(s.t, slices.ContainsFunc(s.GetLeader().GetStatus().Alarms, func(alarm string) bool {
			return strings.Contains(alarm, "supports version 4 on "+getName(s.c))
		}))
		isOutdated = false
		s.stopNodes(s.c)
		s.startNodes(s.c)
		s.requireReportedLoss(0, lost)
	})
}

func TestReturnedDiskOfVersion2StopsNoPartition(t *testing.T) {
	runVariants(t, connectedNodesOfVersion2, stepsBeforeReturn, func(s *scenario, runSteps func(*scenario, *sim.Node)) {
		gone, write := s.listNodesExcept(s.a, s.b, s.c)[0], s.writeKey()
		s.loseMetadata(gone)
		s.rebuildMetadata(gone)
		s.Run(2 * s.Config.Settings.IsolationTimeout)
		runSteps(s, gone)
		version := s.GetState().Definition.Version
		s.startNodes(gone)
		s.Run(time.Second)
		require.Equal(s.t, version, s.GetState().Definition.Version)
		s.requireValues(write)
	})
}

// The gone node of the second rebuild has the upgrade that followed the first one.
func TestReturnedDiskWithAHeardUpgradeStopsNoPartition(t *testing.T) {
	runScript(t, connectedNodesOfVersion2, func(s *scenario) {
		gone, write := s.listNodesExcept(s.a, s.b, s.c)[0], s.writeKey()
		s.loseMetadata()
		s.rebuildMetadata()
		s.waitUntilHealthy()
		s.finalizeUpgrade()
		s.loseMetadata(gone)
		s.rebuildMetadata(gone)
		s.startNodes(gone)
		s.Run(time.Second)
		s.waitUntilHealthy()
		s.requireValues(write)
	})
}

// Every disk is intact, and only the gone node was running at the upgrade.
func TestUnheardUpgradeStopsIntactPartitions(t *testing.T) {
	runScript(t, connectedNodesOfVersion2, func(s *scenario) {
		gone, write := s.listNodesExcept(s.a, s.b, s.c)[0], s.writeKey()
		s.stopNodes(s.listNodesExcept(gone)...)
		s.finalizeUpgrade()
		s.loseMetadata(gone)
		s.rebuildMetadata(gone)
		s.LeaveFaultModel() // The checker would end the run at the symptom.
		s.startNodes(gone)
		s.Run(2 * s.Config.Settings.IsolationTimeout)
		knownbug.ExpectSymptom(s.t, 400, s.GetRecord(0).IsStopped(), "intact disks that missed the upgrade need an approval")
		s.requireReportedLoss(0, write)
		s.requireValues(write)
	})
}

// No disk has seen cluster version 3, so the rebuilt service does not store what the heard ones knew.
func TestReturnedDiskExposesNoImagesToAServiceOfVersion2(t *testing.T) {
	runScript(t, connectedNodesOfVersion2, func(s *scenario) {
		restored, others := []*sim.Node{s.a, s.b}, s.listNodesExcept(s.a, s.b, s.c)
		s.DeposeLeader(0)
		length := s.GetLogLength()
		images, lost := s.writeAfterImages(0, restored, s.c, others[1])
		s.registerImagesWithRestoredMembers(length, restored, images)
		s.loseMetadata(others[0])
		s.rebuildMetadata(others[0])
		s.startNodes(others[0])
		s.Run(2 * s.Config.Settings.IsolationTimeout)
		read := s.Get(lost.Key)
		knownbug.ExpectSymptom(s.t, 215, read.IsOK() && len(read.Response.Value) == 0, "an acknowledged write reads as absent")
	})
}

// restartWithVersion2Program makes `upgrade finalize` refuse because of node.
func (s *scenario) restartWithVersion2Program(node *sim.Node) {
	s.t.Helper()
	s.stopNodes(node)
	interceptMessages(s, node.Address(), sim.Meta, sim.Deliver, func(request *wire.Register) bool {
		request.Software.Max = 2
		return true
	})
	s.startNodes(node)
}

func TestDisksWithAnUnheardUpgradeDonateIfNoPartitionIsProven(t *testing.T) {
	runVariants(t, connectedNodesOfVersion2, map[string]int{"one rebuild": 1, "two rebuilds": 2}, func(s *scenario, rebuildCount int) {
		gone, heard, write := []*sim.Node{s.a, s.b, s.c}, s.listNodesExcept(s.a, s.b, s.c), s.writeKey()
		s.stopNodes(heard...)
		s.finalizeUpgrade()
		for range rebuildCount {
			s.loseMetadata(gone...)
			s.rebuildMetadata(gone...)
			s.Run(2 * s.Config.Settings.IsolationTimeout)
		}
		s.restartWithVersion2Program(heard[0])
		s.startNodes(gone...)
		s.approveLosses([]model.PartitionID{0})
		s.Run(2 * s.Config.Settings.IsolationTimeout)
		s.requireValues(write)
	})
}

func TestApprovalIsRefusedWhileADiskWithAnUnheardUpgradeCannotRegister(t *testing.T) {
	runScript(t, connectedNodesOfVersion2, func(s *scenario) {
		gone, _ := s.rebuildFromImagesBeforeUpgrade()
		s.restartWithVersion2Program(s.c)
		gone.Start()
		s.Run(time.Minute)
		partition := model.PartitionID(slices.IndexFunc(s.GetState().Partitions, func(stored metastate.Partition) bool {
			return stored.Record.FindCopy(gone.ID) != nil
		}))
		_, err := s.Approve(partition, s.diagnosePartition(partition).Loss.Token)
		require.ErrorContains(s.t, err, "supports version 4 on "+getName(s.c))
		s.stopNodes(gone)
		s.Run(time.Minute)
		s.approveLoss(partition, s.diagnosePartition(partition).Loss)
	})
}

// Every disk is intact, and the second rebuild runs at cluster version 3.
func TestUnheardUpgradeNeedsNoSecondApprovalAfterAFurtherRebuild(t *testing.T) {
	runScript(t, connectedNodesOfVersion2, func(s *scenario) {
		gone, write := s.listNodesExcept(s.a, s.b, s.c), s.writeKey()
		s.stopNodes(s.a, s.b, s.c)
		s.finalizeUpgrade()
		s.loseMetadata(gone...)
		unproven := s.rebuildMetadata(gone...).Unproven
		s.startNodes(gone[1])
		s.finalizeUpgrade()
		s.approveLosses(unproven)
		s.Run(2 * s.Config.Settings.IsolationTimeout)
		s.loseMetadata(gone[0])
		s.rebuildMetadata(gone[0])
		s.startNodes(gone[0])
		s.Run(2 * s.Config.Settings.IsolationTimeout)
		s.requireValues(write)
	})
}
