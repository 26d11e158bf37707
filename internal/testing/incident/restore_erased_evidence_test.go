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

// repeatLoggedRuns restarts nodes count times. Each run logs a revision.
func (s *scenario) repeatLoggedRuns(count int, nodes ...*sim.Node) {
	s.t.Helper()
	for range count {
		s.stopNodes(nodes...)
		s.startNodes(nodes...)
		s.Run(quietPeriod)
	}
}

// registerImagesWithRestoredMembers lets nodes, on images, see later revisions than the lost branch has.
func (s *scenario) registerImagesWithRestoredMembers(length int, nodes []*sim.Node, images []fault.Image) {
	s.t.Helper()
	s.LeaveFaultModel()
	s.restoreMetadata(restoreVariant{restoredElectionCount: 4}, length)
	swapDisks(nodes, images)
	s.startNodes(nodes...)
	s.Run(3 * time.Second)
}

func TestSecondRebuildReportsTheWritesThatGoneImagesLack(t *testing.T) {
	variants := map[string]bool{"gone": true, "heard": false}
	runVariants(t, overlappingPartitions, variants, func(s *scenario, areImagesGone bool) {
		shared, exclusive := s.groupNodesByPartition()
		images, write := s.writeAfterImages(1, shared, exclusive[1])
		s.restoreMetadata(restoreVariant{}, 0)
		swapDisks(shared, images)
		gone := []*sim.Node{exclusive[1]}
		if areImagesGone {
			gone = append(gone, shared...)
		}
		s.haltMetadata(restoreVariant{}, gone...)
		s.rebuildMetadata(gone...)
		s.cutPower(shared...) // They have stored nothing of the rebuilt service.
		s.Run(time.Second)
		s.approveLoss(0, s.diagnosePartition(0).Loss)
		s.Run(time.Second)
		s.loseMetadata()
		require.ElementsMatch(s.t, getNames(shared...), s.rebuildMetadata().Unheard)
		s.requireReportedLoss(1, write)
	})
}

// Only the halted service knows the later run of b.
func TestSecondRebuildKnowsTheRunThatTheFirstHaltedServiceRegistered(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.replaceMembers(s.b)
		image := s.b.Disk.Snapshot()
		s.stopNodes(s.a, s.c)
		s.startNodes(s.b)
		s.Run(quietPeriod)
		s.cutPower(s.b)
		s.b.Restore(image)
		length := s.backUpMetadata(restoreVariant{})
		s.startNodes(s.c)
		s.restoreMetadata(restoreVariant{}, length)
		s.haltMetadata(restoreVariant{}, s.a, s.b)
		s.cutPower(s.c)
		s.haltMetadata(restoreVariant{}, s.b, s.c)
		s.rebuildMetadata(s.b, s.c)
		s.Run(time.Second)
		s.loseMetadata(s.c)
		require.Contains(s.t, s.rebuildMetadata(s.c).Unheard, getName(s.b))
	})
}

func TestRebuildOnEmptiedMembersFindsImagesWithLaterRevisions(t *testing.T) {
	type variant struct {
		earlierRunCount, laterRunCount int
		isDropped                      bool
	}
	variants := map[string]variant{
		"granted": {0, 0, false}, "dropped": {0, 0, true},
		"granted, full identity": {model.MaxEarlierRunCount + 4, 3, false}, "dropped, full identity": {model.MaxEarlierRunCount + 4, 3, true},
	}
	runVariants(t, overlappingPartitions, variants, func(s *scenario, variant variant) {
		shared, exclusive := s.groupNodesByPartition()
		s.repeatLoggedRuns(variant.earlierRunCount, shared...)
		write := s.forkImagesBeforeWrite(shared, exclusive[1], variant.isDropped)
		s.repeatLoggedRuns(variant.laterRunCount, shared...)
		s.loseMetadata()
		require.Subset(s.t, s.rebuildMetadata().Unheard, getNames(shared...))
		s.requireReportedLoss(1, write)
	})
}

// forkImagesBeforeWrite backs up the members and nodes, writes to partition 1 without stale, and then runs the backups.
func (s *scenario) forkImagesBeforeWrite(nodes []*sim.Node, stale *sim.Node, isDropped bool) *sim.Call {
	s.t.Helper()
	s.waitUntilHealthy()
	s.Run(time.Second)
	s.DeposeLeader(0)
	length := s.GetLogLength()
	images, write := s.writeAfterImages(1, nodes, stale)
	if isDropped {
		for _, node := range nodes {
			s.killNodes(node)
			s.Run(3 * time.Second)
		}
	}
	s.registerImagesWithRestoredMembers(length, nodes, images)
	return write
}

func TestReturnedDiskExposesImagesWithLaterRevisions(t *testing.T) {
	variants := map[string]bool{"granted": false, "dropped": true}
	runVariants(t, overlappingPartitions, variants, func(s *scenario, isDropped bool) {
		shared, exclusive := s.groupNodesByPartition()
		s.forkImagesBeforeWrite(shared, exclusive[1], isDropped)
		s.loseMetadata(exclusive[0])
		require.Equal(s.t, getNames(exclusive[0]), s.rebuildMetadata(exclusive[0]).Unheard)
		exclusive[0].Start()
		s.waitUntil("both images are exposed", func() bool { return len(s.GetState().Unheard.ListImages()) == 2 })
	})
}

func TestReturnedImagesWithLaterRevisionsStayUnheard(t *testing.T) {
	runScript(t, overlappingPartitions, func(s *scenario) {
		shared, exclusive := s.groupNodesByPartition()
		s.forkImagesBeforeWrite(shared, exclusive[1], true)
		s.loseMetadata(shared...)
		s.rebuildMetadata(shared...)
		s.startNodes(shared...)
		s.Run(time.Second)
		require.Len(s.t, s.GetState().Unheard.Nodes, 2)
	})
}

// The images are of the last runs. Only partition 0 shows that both nodes have acknowledged later entries.
func TestRebuildFindsImagesOfTheLastRunsByTheirMissingCommits(t *testing.T) {
	type variant struct{ hasLaterBallot, isDropped, isReturned bool }
	variants := map[string]variant{
		"later ballot, dropped": {true, true, false}, "later ballot, dropped, returned": {true, true, true},
		"same ballot": {false, false, false}, "same ballot, returned": {false, false, true},
		"same ballot, dropped": {false, true, false}, "same ballot, dropped, returned": {false, true, true},
	}
	options := overlappingPartitions
	options.Configure = withCommitTracking.Configure
	runVariants(t, options, variants, func(s *scenario, variant variant) {
		shared, exclusive := s.groupNodesByPartition()
		s.Run(time.Second)
		s.waitForIdleDisks()
		images := []fault.Image{shared[0].Disk.Snapshot(), shared[1].Disk.Snapshot()}
		if ballot := s.GetRecord(0).Ballot; variant.hasLaterBallot {
			s.Block(s.a.Address(), sim.Meta)
			s.CutFromNodes(s.a.Address(), true, true)
			s.waitUntil("partition 0 has a later ballot", func() bool { return s.GetRecord(0).Ballot > ballot })
			s.Heal()
			s.waitUntilHealthy()
		}
		s.stopNodes(exclusive[1])
		s.Run(3 * time.Second)
		s.writeKeys(3)
		write := s.putKey(s.newKey(1))
		s.Run(time.Second)
		if variant.isDropped {
			s.cutPower(shared[0])
			s.Run(3 * time.Second)
			require.False(s.t, slices.Contains(s.getWriteSet(), shared[0]))
		}
		s.LeaveFaultModel()
		s.restoreMetadata(restoreVariant{}, 0)
		swapDisks(shared, images)
		if variant.isReturned {
			s.haltMetadata(restoreVariant{}, exclusive[0])
			s.rebuildMetadata(exclusive[0])
			exclusive[0].Start()
			s.waitUntil("both images are exposed", func() bool { return len(s.GetState().Unheard.ListImages()) == 2 })
		} else {
			s.haltMetadata(restoreVariant{})
			require.ElementsMatch(s.t, getNames(shared...), s.rebuildMetadata().Unheard)
		}
		s.requireReportedLoss(1, write)
	})
}

// forkImagesBeyondTheirLists returns the result of forkImagesBeforeWrite, once nodes list only starts of the restored branch.
func (s *scenario) forkImagesBeyondTheirLists(nodes []*sim.Node, stale *sim.Node, isDropped bool) *sim.Call {
	s.t.Helper()
	write := s.forkImagesBeforeWrite(nodes, stale, isDropped)
	s.repeatLoggedRuns(model.MaxEarlierRunCount+4, nodes...)
	return write
}

var dropVariants = map[string]bool{"granted": false, "dropped": true}

func TestRebuildFindsImagesThatListOnlyRunsOfTheRestoredBranch(t *testing.T) {
	runVariants(t, overlappingPartitions, dropVariants, func(s *scenario, isDropped bool) {
		shared, exclusive := s.groupNodesByPartition()
		write := s.forkImagesBeyondTheirLists(shared, exclusive[1], isDropped)
		s.loseMetadata()
		require.Subset(s.t, s.rebuildMetadata().Unheard, getNames(shared...))
		s.requireReportedLoss(1, write)
	})
}

func TestReturnedDiskExposesImagesThatListOnlyRunsOfTheRestoredBranch(t *testing.T) {
	runVariants(t, overlappingPartitions, dropVariants, func(s *scenario, isDropped bool) {
		shared, exclusive := s.groupNodesByPartition()
		s.forkImagesBeyondTheirLists(shared, exclusive[1], isDropped)
		s.loseMetadata(exclusive[0])
		require.Equal(s.t, getNames(exclusive[0]), s.rebuildMetadata(exclusive[0]).Unheard)
		exclusive[0].Start()
		s.waitUntil("both images are exposed", func() bool { return len(s.GetState().Unheard.ListImages()) == 2 })
	})
}

func TestReturnedImagesThatListOnlyRunsOfTheRestoredBranchStayUnheard(t *testing.T) {
	runScript(t, overlappingPartitions, func(s *scenario) {
		shared, exclusive := s.groupNodesByPartition()
		s.forkImagesBeyondTheirLists(shared, exclusive[1], true)
		s.loseMetadata(shared...)
		s.rebuildMetadata(shared...)
		s.startNodes(shared...)
		s.Run(time.Second)
		require.Len(s.t, s.GetState().Unheard.Nodes, 2)
	})
}

// The record of c names runs that a and b have forgotten, and they have seen many leaders since.
func TestRebuildHearsOftenRestartedPeersOfANodeThatWasOff(t *testing.T) {
	variants := map[string]bool{"heard": false, "returned": true}
	runVariants(t, sim.Options{}, variants, func(s *scenario, isReturned bool) {
		s.stopNodes(s.c)
		for range model.MaxEarlierRunCount + 4 {
			s.ElectLeader()
			s.Run(time.Second)
			s.repeatLoggedRuns(1, s.a, s.b)
		}
		s.waitForWriteSet(s.a, s.b)
		write := s.writeKey()
		if isReturned {
			s.loseMetadata(s.a, s.b)
			s.rebuildMetadata(s.a, s.b)
			s.startNodes(s.a, s.b)
		} else {
			s.loseMetadata()
			require.Empty(s.t, s.rebuildMetadata().Unheard)
		}
		s.waitUntilHealthy()
		s.requireValues(write)
	})
}
