package incident

import (
	"slices"
	"testing"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
)

var imagePathVariants = map[string]imagePath{"heard": imageIsHeard, "returned": imageReturns, "peer returns": peerReturns}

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
