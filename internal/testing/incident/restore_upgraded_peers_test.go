package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/meta"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/knownbug"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

// finalizeAfterManyLeaders raises the cluster version once nodes list no present run or leadership, as after a trim of their logs.
func (s *scenario) finalizeAfterManyLeaders(nodes ...*sim.Node) {
	s.t.Helper()
	for range model.MaxLeadershipCount + 1 {
		s.ElectLeader()
		s.Run(time.Second)
		s.repeatLoggedRuns(1, nodes...)
	}
	_, err := sim.RunCommand(s.Cluster, (*meta.Leader).FinalizeUpgrade)
	require.NoError(s.t, err)
	s.Run(time.Second)
}

func TestPeerOfClusterVersion2ExposesIntactUpgradedDisks(t *testing.T) {
	runScript(t, sim.Options{Version: 2}, func(s *scenario) {
		s.replaceMembers(s.c)
		s.finalizeAfterManyLeaders(s.a, s.b)
		s.loseMetadata()
		knownbug.ExpectSymptom(s.t, 367, len(s.rebuildMetadata().Unheard) > 0, "the rebuild takes the current disks for images")
	})
}

// The disks give the same evidence as in TestPeerOfClusterVersion2ExposesIntactUpgradedDisks.
func TestPeerOfClusterVersion2ExposesUpgradedImages(t *testing.T) {
	options := overlappingPartitions
	options.Version = 2
	runScript(t, options, func(s *scenario) {
		shared, exclusive := s.groupNodesByPartition()
		write := s.forkImagesBeforeWrite(shared, exclusive[1], false)
		s.finalizeAfterManyLeaders(shared...)
		s.loseMetadata()
		s.rebuildMetadata()
		s.requireReportedLoss(1, write)
	})
}
