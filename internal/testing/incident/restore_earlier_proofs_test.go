package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/knownbug"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

// rebuildFromImages rebuilds the metadata from disks of which two are images that lack the write lost. Only gone can expose them.
func (s *scenario) rebuildFromImages() (gone *sim.Node, lost *sim.Call) {
	s.t.Helper()
	restored, others := []*sim.Node{s.a, s.b}, s.listNodesExcept(s.a, s.b, s.c)
	images, lost := s.writeAfterImages(0, restored, s.c, others[1])
	s.LeaveFaultModel() // No heard disk tells the images from current disks.
	s.restoreMetadata(restoreVariant{}, 0)
	swapDisks(restored, images)
	s.haltMetadata(restoreVariant{}, others[0])
	s.rebuildMetadata(others[0])
	s.Run(2 * s.Config.Settings.IsolationTimeout)
	return others[0], lost
}

func TestReportCoversAnImageThatAnEarlierRebuildHeard(t *testing.T) {
	type variant struct {
		goneCount  int
		isApproved bool
	}
	variants := map[string]variant{"every node is heard": {0, false}, "proven": {1, false}, "unproven": {2, false}, "approved": {2, true}}
	runVariants(t, connectedNodes, variants, func(s *scenario, variant variant) {
		_, lost := s.rebuildFromImages()
		kept := s.writeKey()
		for kept.Response.Decree <= lost.Response.Decree+1 {
			kept = s.writeKey()
		}
		s.Run(time.Second)
		gone := s.listNodesExcept(s.a, s.b, s.c)[:variant.goneCount]
		s.loseMetadata(gone...)
		if result := s.rebuildMetadata(gone...); variant.isApproved {
			s.approveLosses(result.Unproven)
		}
		s.startNodes(gone...)
		s.Run(2 * s.Config.Settings.IsolationTimeout)
		if loss := s.diagnosePartition(0).Loss; loss != nil && loss.LastBallot == 0 {
			s.approveLoss(0, loss) // The report of an unproven record covers only the end of the log.
		}
		s.requireReportedLoss(0, lost)
		s.requireValues(kept)
	})
}

func TestApprovalAfterAnEarlierRebuildCoversItsImages(t *testing.T) {
	runScript(t, connectedNodes, func(s *scenario) {
		restored, gone := []*sim.Node{s.a, s.b}, s.listNodesExcept(s.a, s.b, s.c)
		images, _ := s.writeAfterImages(0, restored, s.c, gone[1])
		s.LeaveFaultModel() // No heard disk tells the images from current disks.
		s.restoreMetadata(restoreVariant{}, 0)
		swapDisks(restored, images)
		s.haltMetadata(restoreVariant{}, gone...)
		s.approveLosses(s.rebuildMetadata(gone...).Unproven)
		s.Run(2 * s.Config.Settings.IsolationTimeout)
		kept := s.writeKey()
		s.loseMetadata(gone...)
		s.approveLosses(s.rebuildMetadata(gone...).Unproven)
		s.startNodes(gone...)
		s.Run(2 * s.Config.Settings.IsolationTimeout)
		require.Empty(s.t, s.GetRecord(0).Contradictions)
		s.requireValues(kept)
	})
}

// The second rebuild stores nothing about the images, so the returned disk is compared with neither.
func TestSecondRebuildWithoutTheImagesHidesTheirLoss(t *testing.T) {
	runScript(t, connectedNodes, func(s *scenario) {
		gone, lost := s.rebuildFromImages()
		for range lost.Response.Decree {
			s.writeKey()
		}
		s.Run(time.Second)
		s.loseMetadata(gone, s.a, s.b)
		s.rebuildMetadata(gone, s.a, s.b)
		s.startNodes(gone)
		s.Run(2 * s.Config.Settings.IsolationTimeout)
		loss := s.diagnosePartition(0).Loss
		s.approveLoss(0, loss)
		s.Run(2 * s.Config.Settings.IsolationTimeout)
		read, isReported := s.Get(lost.Key), loss.HasReceipt(lost.Response.Ballot, lost.Response.Decree)
		knownbug.ExpectSymptom(s.t, 482, !isReported && read.IsOK() && len(read.Response.Value) == 0, "no report covers a lost write")
	})
}
