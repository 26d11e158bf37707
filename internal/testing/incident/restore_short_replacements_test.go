package incident

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/knownbug"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
)

// replaceShortLogsOnRestoredBranch is replaceDisksOnRestoredBranch, with images of the current runs of shared.
func (s *scenario) replaceShortLogsOnRestoredBranch(partition model.PartitionID, shared []*sim.Node, stale, peer *sim.Node) *sim.Call {
	s.t.Helper()
	length := s.backUpMetadata(restoreVariant{})
	s.waitForIdleDisks()
	images := []fault.Image{shared[0].Disk.Snapshot(), shared[1].Disk.Snapshot()}
	s.stopNodes(stale)
	s.Run(3 * time.Second)
	s.repeatLoggedRuns(1, peer)
	s.Run(time.Second)
	write := s.putKey(s.newKey(partition))
	s.Run(time.Second)
	s.LeaveFaultModel()
	for index, node := range shared {
		node.Restore(images[index]) // Without a reboot, the node detects its short log.
	}
	s.restoreMetadata(restoreVariant{}, length, shared[0], shared[1], stale)
	s.waitUntil("the new generations are members", func() bool {
		return !slices.ContainsFunc(shared, func(node *sim.Node) bool {
			return !slices.Contains(s.GetRecord(partition).WriteSet, model.Member{Node: node.ID, Generation: 2})
		})
	})
	s.Run(time.Second)
	require.Empty(s.t, s.GetState().Definition.Retained.FormerDisks)
	return write
}

func TestRebuildFindsShortLogsThatARestoredServiceReplaced(t *testing.T) {
	runVariants(t, overlappingPartitions, imagePathVariants, func(s *scenario, path imagePath) {
		shared, exclusive := s.groupNodesByPartition()
		s.requireImagesFound(path, shared, exclusive[0], s.replaceShortLogsOnRestoredBranch(1, shared, exclusive[1], exclusive[0]))
	})
}

func TestSecondRebuildForgetsTheReplacementOfAShortLog(t *testing.T) {
	runScript(t, connectedNodes, func(s *scenario) {
		others := s.listNodesExcept(s.a, s.b, s.c)
		s.stopNodes(others[1])
		s.Run(3 * time.Second)
		lost := s.replaceShortLogsOnRestoredBranch(0, []*sim.Node{s.a, s.b}, s.c, others[0])
		s.loseMetadata(others[0])
		require.NotContains(s.t, s.rebuildMetadata(others[0]).Unproven, model.PartitionID(0))
		s.Run(2 * s.Config.Settings.IsolationTimeout)
		s.loseMetadata()
		if result := s.rebuildMetadata(); len(result.Unheard) == 1 { // With some seeds, another rule finds one image.
			require.Contains(s.t, result.Unproven, model.PartitionID(0))
			return
		}
		s.Run(2 * s.Config.Settings.IsolationTimeout)
		read := s.Get(lost.Key)
		knownbug.ExpectSymptom(s.t, 533, read.IsOK() && len(read.Response.Value) == 0, "an acknowledged write reads as absent")
	})
}

// Only b and c see the lost entries, but they have seen the replacement too.
func TestRebuildHearsAShortLogThatWasReplacedBeforeTheBackup(t *testing.T) {
	runVariants(t, sim.Options{}, restoreVariants, func(s *scenario, variant restoreVariant) {
		s.waitForIdleDisks()
		image := s.a.Disk.Snapshot()
		s.writeKey()
		s.Run(time.Second)
		s.a.Restore(image)
		s.startNodes(s.a)
		s.Run(5 * time.Second)
		require.Len(s.t, s.GetState().Definition.Retained.ShortDisks, 1)
		s.replaceMembers(s.a)
		length := s.backUpMetadata(variant)
		s.repeatLoggedRuns(1, s.b)
		s.restoreMetadata(variant, length, s.a)
		s.haltMetadata(variant)
		require.Empty(s.t, s.rebuildMetadata().Unheard)
		s.waitUntilHealthy()
	})
}

func TestWritesOfARestoredBranchHideALossFromItsReport(t *testing.T) {
	runScript(t, overlappingPartitions, func(s *scenario) {
		shared, exclusive := s.groupNodesByPartition()
		lost := s.replaceDisksOnRestoredBranch(shared, exclusive[1], restoreVariant{restoredElectionCount: 2}, false)
		kept := s.putKey(s.newKey(1))
		for kept.Response.Decree <= lost.Response.Decree+1 {
			kept = s.putKey(s.newKey(1))
		}
		s.Run(time.Second)
		s.loseMetadata()
		require.Contains(s.t, s.rebuildMetadata().Unproven, model.PartitionID(1))
		s.Run(2 * s.Config.Settings.IsolationTimeout)
		loss := s.diagnosePartition(1).Loss
		require.NotNil(s.t, loss)
		s.approveLoss(1, loss)
		s.Run(2 * s.Config.Settings.IsolationTimeout)
		s.requireValues(kept)
		read, isReported := s.Get(lost.Key), loss.HasReceipt(lost.Response.Ballot, lost.Response.Decree)
		knownbug.ExpectSymptom(s.t, 531, read.IsOK() && len(read.Response.Value) == 0 && !isReported, "the report omits a lost write")
	})
}

// The first rebuild hears the intact disk of a, so it has proven nothing from an image.
func TestStaleNodeCostsALaterImageASecondApproval(t *testing.T) {
	runScript(t, connectedNodes, func(s *scenario) {
		stale := s.listNodesExcept(s.a, s.b, s.c)[0]
		s.loseMetadata(stale)
		s.approveLosses(s.rebuildMetadata(stale).Unproven)
		s.Run(2 * s.Config.Settings.IsolationTimeout)
		s.stopNodes(s.a)
		image := s.a.Disk.Snapshot()
		s.startNodes(s.a)
		s.Run(5 * time.Second)
		write := s.writeKey()
		s.LeaveFaultModel() // The faults are inside the model, but its invariant rejects the stop that is this bug's symptom.
		s.cutPower(s.a)
		s.a.Restore(image)
		s.loseMetadata()
		require.Equal(s.t, getNames(s.a), s.rebuildMetadata().Unheard)
		s.Run(2 * s.Config.Settings.IsolationTimeout)
		hasFullReport := slices.ContainsFunc(s.GetRecord(0).Contradictions, func(found model.Contradiction) bool { return found.First == 1 })
		knownbug.ExpectSymptom(s.t, 532, hasFullReport, "the partition has a report from decree 1")
		for range 2 {
			if loss := s.diagnosePartition(0).Loss; loss != nil {
				s.approveLoss(0, loss)
			}
			s.Run(2 * s.Config.Settings.IsolationTimeout)
		}
		s.requireValues(write)
	})
}
