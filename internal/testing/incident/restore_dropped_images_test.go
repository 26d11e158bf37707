package incident

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/fault"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

// dropAfterImage returns a cold image of node, whose next run has been a member and has been dropped.
func (s *scenario) dropAfterImage(node *sim.Node) fault.Image {
	s.t.Helper()
	s.stopNodes(node)
	image := node.Disk.Snapshot()
	s.startNodes(node)
	s.waitUntilHealthy()
	s.replaceMembers(node)
	return image
}

func TestRebuildFindsTheImageOfADroppedNode(t *testing.T) {
	for name, options := range map[string]sim.Options{"dropped": {}, "replaced": quickReplacement} {
		t.Run(name, func(t *testing.T) {
			runScript(t, options, func(s *scenario) {
				s.b.Restore(s.dropAfterImage(s.b))
				s.loseMetadata()
				require.Equal(s.t, getNames(s.b), s.rebuildMetadata().Unheard)
			})
		})
	}
}

func TestRebuildFindsADroppedImageThatARestoredServiceHasRegistered(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		length := s.backUpMetadata(restoreVariant{})
		image := s.dropAfterImage(s.b)
		s.LeaveFaultModel()
		s.restoreMetadata(restoreVariant{restoredElectionCount: 2}, length)
		s.b.Restore(image)
		s.startNodes(s.b)
		s.Run(time.Second)
		s.haltMetadata(restoreVariant{})
		require.Equal(s.t, getNames(s.b), s.rebuildMetadata().Unheard)
	})
}

func TestReturnedDiskExposesTheImageOfADroppedNode(t *testing.T) {
	runScript(t, sim.Options{Nodes: 4}, func(s *scenario) {
		images, _ := s.writeAfterImages(0, []*sim.Node{s.b}, s.c)
		s.stopNodes(s.listNodesExcept(s.a, s.b, s.c)...)
		s.killNodes(s.b)
		s.waitUntil("b has no grant", func() bool { return s.GetRecord(0).FindCopy(s.b.ID).Run == 0 })
		s.Run(quietPeriod)
		s.b.Restore(images[0])
		s.loseMetadata(s.a)
		require.NotContains(s.t, s.rebuildMetadata(s.a).Unheard, getName(s.b))
		s.a.Start()
		s.waitUntil("only b is exposed", func() bool { return slices.Equal(s.GetState().Unheard.ListImages(), []model.NodeID{s.b.ID}) })
	})
}

func TestReturnedImageOfADroppedNodeStaysUnheard(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.b.Restore(s.dropAfterImage(s.b))
		s.loseMetadata(s.b)
		s.rebuildMetadata(s.b)
		s.startNodes(s.b)
		s.Run(time.Second)
		require.Equal(s.t, []model.NodeID{s.b.ID}, s.GetState().Unheard.Nodes)
	})
}

func TestRebuildHearsTheIntactDiskOfADroppedNode(t *testing.T) {
	variants := map[string]int{"the disk names the run": 0, "later runs have replaced it": model.MaxEarlierRunCount + 4}
	runVariants(t, quickReplacement, variants, func(s *scenario, restartCount int) {
		s.dropAfterImage(s.b)
		for range restartCount {
			s.startNodes(s.b)
			s.Run(quietPeriod)
			s.cutPower(s.b)
		}
		s.loseMetadata()
		require.Empty(s.t, s.rebuildMetadata().Unheard)
	})
}

func TestRebuildHearsAnIntactDiskWhoseSubstituteWasDropped(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		nodes := []*sim.Node{s.b}
		intact := swapDisks(nodes, []fault.Image{s.dropAfterImage(s.b)})
		s.startNodes(s.b)
		s.waitUntilHealthy()
		s.replaceMembers(s.b)
		swapDisks(nodes, intact)
		s.loseMetadata()
		require.Empty(s.t, s.rebuildMetadata().Unheard)
	})
}

// No run on the full disk logs a revision, so only its identity shows that it follows the run that its peers have kept.
func TestRebuildHearsADroppedNodeThatRestartedOnAFullDisk(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.replaceMembers(s.b)
		freeDisk := s.keepDiskFull(s.b)
		s.startNodes(s.b)
		s.killNodes(s.c)
		s.Run(quietPeriod)
		s.startNodes(s.c)
		s.waitForWriteSet(s.a, s.c)
		for range 4 {
			s.killNodes(s.b)
			s.startNodes(s.b)
			s.Run(quietPeriod)
		}
		s.killNodes(s.b)
		freeDisk()
		s.loseMetadata()
		require.Empty(s.t, s.rebuildMetadata().Unheard)
	})
}
