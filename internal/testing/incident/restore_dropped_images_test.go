package incident

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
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
		s.b.Restore(s.dropAfterImage(s.b))
		s.loseMetadata(s.a, s.c)
		require.NotContains(s.t, s.rebuildMetadata(s.a, s.c).Unheard, getName(s.b))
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

// Each run of b ends before it logs a revision.
func TestRebuildHearsADroppedNodeAfterACrashLoop(t *testing.T) {
	type variant struct{ crashCountBeforeChange, crashCountAfterChange int }
	variants := map[string]variant{"the identity lists the run": {1, 4}, "the log has a later revision": {0, model.MaxEarlierRunCount + 4}}
	runVariants(t, sim.Options{}, variants, func(s *scenario, variant variant) {
		crashAfterRegistration := func(count int) {
			for range count {
				previous := s.GetState().GetNode(s.b.ID).Address.Run
				s.b.Start()
				s.waitUntil("b has registered", func() bool { return s.GetState().GetNode(s.b.ID).Address.Run != previous })
				s.cutPower(s.b)
			}
		}
		s.replaceMembers(s.b)
		crashAfterRegistration(variant.crashCountBeforeChange)
		s.stopNodes(s.c)
		s.Run(2 * s.Config.Settings.IsolationTimeout)
		s.stopNodes(s.a)
		crashAfterRegistration(variant.crashCountAfterChange)
		if variant.crashCountBeforeChange == 0 { // A logged run replaces Identity.LoggedRun and the record.
			s.startNodes(s.b)
			s.Run(quietPeriod)
		}
		s.loseMetadata()
		require.Empty(s.t, s.rebuildMetadata().Unheard)
	})
}

func TestEarlierRebuildErasesTheRunThatExposesAnImage(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.stopNodes(s.b)
		image := s.b.Disk.Snapshot()
		s.startNodes(s.b)
		s.waitUntilHealthy()
		s.writeKey()
		s.cutPower(s.a, s.b, s.c)
		s.b.Restore(image)
		s.loseMetadata(s.b)
		s.rebuildMetadata(s.b)
		s.Run(quietPeriod)
		s.loseMetadata()
		require.Equal(s.t, getNames(s.b), s.rebuildMetadata().Unheard)
	})
}

func TestRebuildFindsImagesOfTheCurrentRunsByTheirBallot(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.waitForIdleDisks()
		images := map[*sim.Node]fault.Image{s.b: s.b.Disk.Snapshot(), s.c: s.c.Disk.Snapshot()}
		s.dropReplica(s.a)
		s.writeKey()
		s.startNodes(s.a)
		s.waitUntilHealthy()
		s.writeKey()
		s.Run(quietPeriod)
		s.cutPower(s.a, s.b, s.c)
		s.b.Restore(images[s.b])
		s.c.Restore(images[s.c])
		s.loseMetadata()
		require.ElementsMatch(s.t, getNames(s.b, s.c), s.rebuildMetadata().Unheard)
	})
}
