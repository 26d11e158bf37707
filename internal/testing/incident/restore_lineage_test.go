package incident

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/meta"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/knownbug"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
)

var imagePathVariants = map[string]imagePath{"heard": imageIsHeard, "returned": imageReturns, "peer returns": peerReturns}

func (s *scenario) finalizeUpgrade() {
	s.t.Helper()
	_, err := sim.RunCommand(s.Cluster, (*meta.Leader).FinalizeUpgrade)
	require.NoError(s.t, err)
	s.Run(time.Second)
}

// forkGenerations writes to partition 1 without stale. It then restores the members, and nodes from images that are one start older,
// so the restored service gives them generation 2 and refills them from stale.
func (s *scenario) forkGenerations(nodes []*sim.Node, stale *sim.Node) *sim.Call {
	s.t.Helper()
	s.stopNodes(nodes...)
	images := []fault.Image{nodes[0].Disk.Snapshot(), nodes[1].Disk.Snapshot()}
	s.startNodes(nodes...)
	s.waitUntilHealthy()
	s.Run(time.Second)
	s.DeposeLeader(0)
	length := s.GetLogLength()
	_, write := s.writeAfterImages(1, nil, stale)
	s.registerImagesWithRestoredMembers(length, nodes, images)
	s.startNodes(stale)
	s.waitUntil("the images are members again", func() bool {
		return !slices.ContainsFunc(nodes, func(node *sim.Node) bool {
			return !slices.Contains(s.GetRecord(1).WriteSet, model.Member{Node: node.ID, Generation: 2})
		})
	})
	s.Run(time.Second)
	return write
}

func TestRebuildFindsImagesWithAGenerationOfTheRestoredBranch(t *testing.T) {
	runVariants(t, overlappingPartitions, imagePathVariants, func(s *scenario, path imagePath) {
		shared, exclusive := s.groupNodesByPartition()
		s.requireImagesFound(path, shared, exclusive[0], s.forkGenerations(shared, exclusive[1]))
	})
}

// Only b has seen both the leader that wrote the record of c and the one that registered the new disk of a.
func TestRebuildHearsAReplacedDiskThatSharesNoLeaderWithAStalePeer(t *testing.T) {
	runVariants(t, sim.Options{}, imagePathVariants, func(s *scenario, path imagePath) {
		s.replaceMembers(s.c)
		for range 2 {
			s.ElectLeader()
			s.Run(time.Second)
			s.repeatLoggedRuns(1, s.a)
		}
		s.replaceDisks([]*sim.Node{s.a}, nil)
		s.requireNoImageFound(path)
	})
}

var overlappingPartitionsOfVersion2 = sim.Options{Nodes: 4, Partitions: 2, Version: 2}

// forkImagesBeforeUpgrade is forkImagesBeforeWrite with `salvor upgrade finalize` between the backups and the write.
func (s *scenario) forkImagesBeforeUpgrade(nodes []*sim.Node, stale *sim.Node) *sim.Call {
	s.t.Helper()
	s.Run(time.Second)
	s.DeposeLeader(0)
	length := s.GetLogLength()
	images, _ := s.writeAfterImages(1, nodes, stale)
	s.finalizeUpgrade()
	write := s.putKey(s.newKey(1))
	s.registerImagesWithRestoredMembers(length, nodes, images)
	return write
}

func TestRebuildFindsImagesFromBeforeTheUpgrade(t *testing.T) {
	variants := map[string]imagePath{"heard": imageIsHeard, "returned": imageReturns}
	runVariants(t, overlappingPartitionsOfVersion2, variants, func(s *scenario, path imagePath) {
		shared, exclusive := s.groupNodesByPartition()
		s.requireImagesFound(path, shared, exclusive[0], s.forkImagesBeforeUpgrade(shared, exclusive[1]))
	})
}

// The peer has never seen cluster version 3. Its disk and the images are like those of TestStalePeerFromBeforeTheUpgradeExposesIntactDisks.
func TestRebuildFindsImagesThatTheRestoredServiceHasUpgraded(t *testing.T) {
	runScript(t, overlappingPartitionsOfVersion2, func(s *scenario) {
		shared, exclusive := s.groupNodesByPartition()
		write := s.forkImagesBeforeWrite(shared, exclusive[1], false)
		s.finalizeUpgrade()
		s.requireImagesFound(imageIsHeard, shared, exclusive[0], write)
	})
}

// Every disk is intact. The record of c names runs of a and b, whose logs have dropped every revision of that record's leader.
func TestStalePeerFromBeforeTheUpgradeExposesIntactDisks(t *testing.T) {
	runScript(t, sim.Options{Version: 2}, func(s *scenario) {
		s.replaceMembers(s.c)
		s.ElectLeader()
		s.Run(time.Second)
		s.repeatLoggedRuns(1, s.a, s.b)
		for range 4 {
			s.writeTable(100)
		}
		s.repeatLoggedRuns(3, s.a, s.b)
		s.finalizeUpgrade()
		s.repeatLoggedRuns(1, s.a, s.b)
		s.loseMetadata()
		knownbug.ExpectSymptom(s.t, 214, len(s.rebuildMetadata().Unheard) > 0, "the rebuild takes intact disks for images")
	})
}
