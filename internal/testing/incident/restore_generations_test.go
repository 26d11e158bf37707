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
)

// replaceDisks restarts each of nodes in turn on its element of disks, or on an empty disk if disks is nil. It returns their previous disks.
func (s *scenario) replaceDisks(nodes []*sim.Node, disks []fault.Image) (previous []fault.Image) {
	s.t.Helper()
	for index, node := range nodes {
		s.stopNodes(node)
		if previous = append(previous, node.Unmount()); disks != nil {
			node.Restore(disks[index])
		}
		s.startNodes(node)
		s.Run(5 * time.Second)
		require.Contains(s.t, s.getWriteSet(), node)
	}
	return previous
}

// killInSequence kills each of nodes, and lets the records end its grants.
func (s *scenario) killInSequence(nodes []*sim.Node) {
	s.Run(time.Second)
	for _, node := range nodes {
		s.killNodes(node)
		s.Run(3 * time.Second)
	}
}

// imagePath is the step of a rebuild that compares an image with the runs that a peer names.
type imagePath int

const (
	imageIsHeard imagePath = iota
	imageReturns
	peerReturns
)

// requireImagesFound empties the members and rebuilds them. It requires a report of write, which the images of nodes lack.
func (s *scenario) requireImagesFound(path imagePath, nodes []*sim.Node, peer *sim.Node, write *sim.Call) {
	s.t.Helper()
	gone := map[imagePath][]*sim.Node{imageReturns: nodes, peerReturns: {peer}}[path]
	s.loseMetadata(gone...)
	s.rebuildMetadata(gone...)
	if path == peerReturns {
		peer.Start()
		s.waitUntil("both images are exposed", func() bool { return len(s.GetState().Unheard.ListImages()) == 2 })
	} else {
		s.startNodes(gone...)
		s.Run(time.Second)
		require.ElementsMatch(s.t, []model.NodeID{nodes[0].ID, nodes[1].ID}, s.GetState().Unheard.Nodes)
	}
	s.requireReportedLoss(1, write)
}

func TestRebuildFindsImagesOfAnotherGeneration(t *testing.T) {
	type variant struct {
		path                                     imagePath
		isLaterGeneration, isBranched, isDropped bool
	}
	variants := make(map[string]variant)
	for name, path := range map[string]imagePath{"heard": imageIsHeard, "returned": imageReturns, "exposed": peerReturns} {
		for flags := range 8 {
			added := variant{path, flags&1 != 0, flags&2 != 0, flags&4 != 0}
			variants[fmt.Sprintf("%s later=%t branched=%t dropped=%t", name, added.isLaterGeneration, added.isBranched, added.isDropped)] = added
		}
	}
	runVariants(t, overlappingPartitions, variants, func(s *scenario, variant variant) {
		shared, exclusive := s.groupNodesByPartition()
		var disks []fault.Image
		if variant.isLaterGeneration {
			disks = s.replaceDisks(shared, nil)
		}
		s.waitUntilHealthy()
		s.Run(time.Second)
		s.DeposeLeader(0)
		length := s.GetLogLength()
		images, _ := s.writeAfterImages(1, shared, exclusive[1])
		s.replaceDisks(shared, disks)
		write := s.putKey(s.newKey(1))
		if variant.isDropped {
			s.killInSequence(shared)
		}
		if variant.isBranched {
			s.registerImagesWithRestoredMembers(length, shared, images)
		} else {
			s.restoreMetadata(restoreVariant{}, 0)
			swapDisks(shared, images)
		}
		s.requireImagesFound(variant.path, shared, exclusive[0], write)
	})
}

// The rebuild raises the terms and restarts the indexes, so the images have a lower term and a higher index than the later runs.
func TestReturnedImagesFromBeforeAnEarlierRebuildAreNoWitnesses(t *testing.T) {
	runScript(t, overlappingPartitions, func(s *scenario) {
		shared, exclusive := s.groupNodesByPartition()
		s.repeatLoggedRuns(30, exclusive[0])
		s.waitUntilHealthy()
		s.Run(time.Second)
		s.DeposeLeader(0)
		s.stopNodes(s.Nodes...)
		gone := append(slices.Clone(shared), exclusive[1])
		var images []fault.Image
		for _, node := range gone {
			images = append(images, node.Disk.Snapshot())
		}
		s.ElectLeader()
		s.startNodes(s.Nodes...)
		s.loseMetadata()
		require.Empty(s.t, s.rebuildMetadata().Unproven)
		s.waitUntilHealthy()
		write := s.putKey(s.newKey(1))
		length := s.backUpMetadata(restoreVariant{})
		s.killInSequence(gone)
		s.repeatLoggedRuns(1, exclusive[0])
		s.restoreMetadata(restoreVariant{}, length)
		swapDisks(gone, images)
		s.haltMetadata(restoreVariant{}, gone...)
		s.rebuildMetadata(gone...)
		s.startNodes(gone...)
		s.requireReportedLoss(1, write)
	})
}

// resumeDiskAfterSubstitute runs a on an empty disk until c stops, restarts that disk restartCount times, and resumes the first disk
// after electionCount elections.
func (s *scenario) resumeDiskAfterSubstitute(restartCount, electionCount int) *sim.Call {
	s.t.Helper()
	nodes := []*sim.Node{s.a}
	s.repeatLoggedRuns(1, s.a)
	s.waitUntilHealthy()
	disks := s.replaceDisks(nodes, nil)
	s.replaceMembers(s.c)
	s.repeatLoggedRuns(restartCount, s.a)
	for range electionCount {
		s.ElectLeader()
		s.Run(time.Second)
	}
	s.replaceDisks(nodes, disks)
	s.ElectLeader()
	s.repeatLoggedRuns(1, s.a)
	s.waitForWriteSet(s.a, s.b)
	write := s.writeKey()
	s.Run(time.Second)
	return write
}

// requireNoImageFound empties the members and rebuilds them. It requires that the records of c leave a a witness.
func (s *scenario) requireNoImageFound(path imagePath) {
	s.t.Helper()
	gone := map[imagePath][]*sim.Node{imageReturns: {s.a}, peerReturns: {s.c}}[path]
	s.loseMetadata(gone...)
	require.ElementsMatch(s.t, getNames(gone...), s.rebuildMetadata(gone...).Unheard)
	s.startNodes(gone...)
	s.waitUntilHealthy()
}

func TestRebuildAcceptsADiskThatHasResumedItsGeneration(t *testing.T) {
	t.Parallel()
	for electionCount := range 2 {
		t.Run(fmt.Sprint("elections=", electionCount), func(t *testing.T) { testResumedDiskIsAccepted(t, 0, electionCount) })
	}
}

func TestRebuildAcceptsAResumedDiskWhoseSubstituteHasRestarted(t *testing.T) {
	testResumedDiskIsAccepted(t, 1, 0)
}

func testResumedDiskIsAccepted(t *testing.T, restartCount, electionCount int) {
	variants := map[string]imagePath{"heard": imageIsHeard, "returned": imageReturns, "stale peer returns": peerReturns}
	runVariants(t, sim.Options{}, variants, func(s *scenario, path imagePath) {
		write := s.resumeDiskAfterSubstitute(restartCount, electionCount)
		s.requireNoImageFound(path)
		s.requireValues(write)
	})
}

func TestStalePeerNamesAnEarlierRunOfASubstitute(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.resumeDiskAfterSubstitute(1, 1)
		s.loseMetadata()
		knownbug.ExpectSymptom(s.t, 365, len(s.rebuildMetadata().Unheard) > 0, "the rebuild takes the current disk for an image")
	})
}

// The stale c names a run of a that the restored disk, which has had a new generation since, never had.
func TestRebuildHearsARestoredDiskThatHasRejoined(t *testing.T) {
	variants := map[string]imagePath{"heard": imageIsHeard, "returned": imageReturns, "stale peer returns": peerReturns}
	runVariants(t, sim.Options{}, variants, func(s *scenario, path imagePath) {
		s.repeatLoggedRuns(2, s.a)
		s.stopNodes(s.a)
		image := s.a.Disk.Snapshot()
		s.startNodes(s.a)
		s.waitUntilHealthy()
		s.replaceMembers(s.c)
		s.repeatLoggedRuns(1, s.a)
		s.ElectLeader()
		s.replaceDisks([]*sim.Node{s.a}, []fault.Image{image})
		s.requireNoImageFound(path)
	})
}
