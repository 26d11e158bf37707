package incident

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/knownbug"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// replaceDisksOnRestoredBranch is forkGenerations, except that nodes keep the runs that the members' backup has. They return on empty
// disks unless hasImages is set.
func (s *scenario) replaceDisksOnRestoredBranch(nodes []*sim.Node, stale *sim.Node, restore restoreVariant, hasImages bool) *sim.Call {
	s.t.Helper()
	s.stopNodes(nodes...)
	images := []fault.Image{nodes[0].Disk.Snapshot(), nodes[1].Disk.Snapshot()}
	s.startNodes(nodes...)
	s.waitUntilHealthy()
	length := s.backUpMetadata(restore)
	s.stopNodes(stale)
	s.Run(3 * time.Second)
	s.repeatLoggedRuns(1, s.listNodesExcept(nodes[0], nodes[1], stale)...)
	s.Run(time.Second)
	write := s.putKey(s.newKey(1))
	if s.seed%2 == 1 {
		s.killInSequence(nodes)
	}
	s.LeaveFaultModel()
	s.restoreMetadata(restore, length)
	if swapDisks(nodes, images); !hasImages {
		nodes[0].Wipe()
		nodes[1].Wipe()
	}
	s.startNodes(nodes[0], nodes[1], stale)
	s.waitUntil("the new generations are members", func() bool {
		return !slices.ContainsFunc(nodes, func(node *sim.Node) bool {
			return !slices.Contains(s.GetRecord(1).WriteSet, model.Member{Node: node.ID, Generation: 2})
		})
	})
	s.Run(time.Second)
	return write
}

func TestRebuildFindsDisksThatReplacedARunOfBothBranches(t *testing.T) {
	type variant struct {
		path    imagePath
		restore restoreVariant
	}
	variants := make(map[string]variant)
	for pathName, path := range imagePathVariants {
		for restoreName, restore := range restoreVariants {
			variants[fmt.Sprintf("%s, %s", pathName, restoreName)] = variant{path, restore}
		}
	}
	runVariants(t, overlappingPartitions, variants, func(s *scenario, variant variant) {
		shared, exclusive := s.groupNodesByPartition()
		write := s.replaceDisksOnRestoredBranch(shared, exclusive[1], variant.restore, s.seed%4 >= 2)
		if variant.restore.isWiped {
			s.requireImagesFound(variant.path, shared, exclusive[0], write)
			return
		}
		gone := map[imagePath][]*sim.Node{imageReturns: shared, peerReturns: {exclusive[0]}}[variant.path]
		s.haltMetadata(variant.restore)
		s.cutPower(gone...)
		s.rebuildMetadata(gone...)
		for _, node := range gone {
			node.Start()
		}
		s.Run(time.Second)
		s.requireReportedLoss(1, write)
	})
}

// The spare shares no record with the other disks, and no leader with the new disk of a.
func TestStaleNodeWithoutCopiesExposesNoReplacedDisk(t *testing.T) {
	runScript(t, sim.Options{Nodes: 4}, func(s *scenario) {
		spare := s.listNodesExcept(s.a, s.b, s.c)[0]
		s.Run(time.Second)
		s.repeatLoggedRuns(2, spare)
		s.DeposeLeader(0)
		s.stopNodes(spare)
		s.ElectLeader()
		s.Run(time.Second)
		s.replaceDisks([]*sim.Node{s.a}, nil)
		s.requireNoImageFound(imageIsHeard)
	})
}

// Only b and c see the lost entries, but they have seen the replacement too.
func TestRebuildHearsADiskThatWasReplacedBeforeTheBackup(t *testing.T) {
	runVariants(t, sim.Options{}, restoreVariants, func(s *scenario, variant restoreVariant) {
		s.replaceDisks([]*sim.Node{s.a}, nil)
		s.replaceMembers(s.a)
		length := s.backUpMetadata(variant)
		s.repeatLoggedRuns(1, s.b)
		s.restoreMetadata(variant, length, s.a)
		s.haltMetadata(variant)
		require.Empty(s.t, s.rebuildMetadata().Unheard)
		s.waitUntilHealthy()
	})
}

// The log of b drops the last entry that c has seen, and b loses power before its identity lists that entry.
func TestStaleNodeExposesAReplacedDiskWhosePeerLostALeadership(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.replaceMembers(s.c)
		s.ElectLeader()
		s.Run(time.Second)
		for range 2 {
			for range 4 {
				s.writeTable(100)
			}
			s.cutPower(s.b)
			s.startNodes(s.b)
			s.waitForWriteSet(s.a, s.b)
			s.Run(3 * time.Second)
		}
		s.replaceDisks([]*sim.Node{s.a}, nil)
		s.loseMetadata()
		knownbug.AllowSymptom(s.t, 492, len(s.rebuildMetadata().Unheard) > 0, "the rebuild takes an intact disk for an image")
	})
}

// No remaining disk has seen both the last leader of c and the one that replaced the disks.
func TestStaleNodeExposesPeersThatWereAllReplaced(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.replaceMembers(s.c)
		s.ElectLeader()
		s.Run(time.Second)
		s.replaceDisks([]*sim.Node{s.a, s.b}, nil)
		s.loseMetadata()
		knownbug.ExpectSymptom(s.t, 492, len(s.rebuildMetadata().Unheard) > 0, "the rebuild takes intact disks for images")
	})
}

// Every disk is intact, and nothing was approved.
func TestSecondRebuildResumesNoSuspendedPartition(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		write := s.writeKey()
		s.loseMetadata(s.a, s.b)
		s.rebuildMetadata(s.a, s.b)
		s.Run(time.Second)
		s.loseMetadata()
		require.Empty(s.t, s.rebuildMetadata().Unheard)
		s.Run(2 * s.Config.Settings.IsolationTimeout)
		knownbug.ExpectSymptom(s.t, 491, s.GetPartitionState(0) == wire.StateDead, "the partition needs an approval")
		s.approveLoss(0, s.diagnosePartition(0).Loss)
		s.waitUntilHealthy()
		s.requireValues(write)
	})
}
