package incident

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/node/holder"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// loseBlockWithoutC damages a block of a table whose writes C has only in its log. The block's key set needs several pages.
func (s *scenario) loseBlockWithoutC() []*sim.Call {
	writes := s.writeTable(200)
	s.waitUntil("C has the table", func() bool { return !s.c.GetReplica(0).GetManifest().IsEmpty() })
	for index := 0; index < len(writes); index += 10 {
		writes[index] = s.putKey(writes[index].Key)
	}
	s.waitForIdleDisks()
	s.dropReplica(s.c)
	s.writeTable(0)
	s.damageBlock(s.getManifest().Files[0], 1)
	require.Positive(s.t, s.runTask(wire.TaskScrub).BlocksUnrepairable)
	for _, node := range []*sim.Node{s.a, s.b} {
		node.GetReplica(0).GetDeletions().PageSize = 64
	}
	return writes
}

// requirePagedDeletion requires that the metadata stores exactly the pages of the only deletion.
func (s *scenario) requirePagedDeletion() {
	s.waitUntil("the deletion is applied", func() bool { return s.getManifest().DeletionSequence == 1 })
	deletion := s.GetRecord(0).Deletions[0]
	require.Empty(s.t, deletion.KeySets)
	require.Greater(s.t, deletion.Paged.PageCount, 2)
	require.Len(s.t, s.GetState().Partitions[0].KeySetPages, deletion.Paged.PageCount)
}

func TestCopyFetchesAKeySetOfSeveralPages(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		writes := s.loseBlockWithoutC()
		s.approveLostBlocks()
		s.requirePagedDeletion()
		s.ElectLeader()
		require.Zero(s.t, s.requireNoWrongAnswerFromC(writes))
	})
}

func TestRepairDuringTheCommitsOfPagesDestroysNothing(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		writes := s.writeTable(200)
		for index := 0; index < len(writes); index += 10 {
			writes[index] = s.putKey(writes[index].Key)
		}
		s.writeTable(0)
		s.Run(observationPeriod)
		s.dropReplica(s.c)
		s.damageBlock(s.getManifest().Files[len(s.getManifest().Files)-1], 1)
		require.Positive(s.t, s.runTask(wire.TaskScrub).BlocksUnrepairable)
		s.a.GetReplica(0).GetDeletions().PageSize = 8
		s.Filter = func(from, to sim.Address, message wire.Message) sim.Fate {
			heartbeat, isHeartbeat := message.(*wire.Heartbeat)
			if isHeartbeat && slices.ContainsFunc(heartbeat.Changes, func(change wire.ChangeRequest) bool { return change.Page != nil && change.Page.Index > 0 }) {
				heartbeat.Changes = nil // The deletion stays at its second page.
			}
			return sim.Deliver
		}
		s.approveLoss(0, s.diagnosePartition(0).Loss)
		s.waitUntil("the first page is stored", func() bool { return s.GetRecord(0).StagedKeySets != nil })
		s.startNodes(s.c)
		s.Run(2 * observationPeriod)
		s.requireValues(writes...)
		s.Filter = nil
		s.Run(2 * observationPeriod)
		s.requireNoDestroyedKey(writes)
	})
}

func TestSlowCommitsOfPagesExpireNoDeletion(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		s.loseBlockWithoutC()
		ballot, isDelayed := s.GetRecord(0).Ballot, false
		interceptMessages(s, s.a.Address(), sim.Meta, sim.Deliver, func(heartbeat *wire.Heartbeat) bool {
			if !isDelayed && slices.ContainsFunc(heartbeat.Changes, func(change wire.ChangeRequest) bool { return change.Page != nil }) {
				isDelayed = true
				s.HoldCommits(true)
				s.After(2*s.Config.Settings.Lease, func() { s.HoldCommits(false) })
			}
			return false
		})
		s.approveLoss(0, s.diagnosePartition(0).Loss)
		s.waitUntil("the block is deleted", func() bool { return len(s.GetRecord(0).Deletions) > 0 })
		require.True(s.t, isDelayed)
		require.Equal(s.t, ballot, s.GetRecord(0).Ballot)
		s.requirePagedDeletion()
	})
}

func TestInterruptedUploadOfPagesStartsAgain(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		writes := s.loseBlockWithoutC()
		var stopPrimary func()
		isStopped := false
		stopPrimary = func() {
			if staged := s.GetRecord(0).StagedKeySets; staged == nil || staged.PageCount < 2 {
				s.After(100*time.Microsecond, stopPrimary)
				return
			}
			isStopped = true
			s.a.Kill()
		}
		stopPrimary()
		s.approveLoss(0, s.diagnosePartition(0).Loss)
		s.waitUntil("two pages are stored", func() bool { return isStopped })
		require.Empty(s.t, s.GetRecord(0).Deletions)
		s.waitForReader(s.b)
		s.a.Start()
		s.waitForWriteSet(s.a, s.b)
		s.a.GetReplica(0).GetDeletions().PageSize = 64
		s.requirePagedDeletion()
		require.Zero(s.t, s.requireNoWrongAnswerFromC(writes))
	})
}

// Without a held log, no disk has the key set.
func TestForcedRebuildKeepsTheKeySetsOfItsLog(t *testing.T) {
	runVariants(t, sim.Options{Configure: keepEntriesInLog}, map[string]bool{"held log": true, "no held log": false}, func(s *scenario, hasLog bool) {
		writes := s.loseBlockWithoutC()
		s.approveLostBlocks()
		s.requirePagedDeletion()
		s.stopNodes(s.a, s.b)
		for _, node := range []*sim.Node{s.a, s.b} {
			if !hasLog {
				s.writeTree(node, s.readTree(node).replaceSubtree(holder.Directory, nil))
			}
		}
		s.loseMetadata(s.c)
		s.requireForcedRebuild(s.c)
		s.approveLoss(0, s.diagnosePartition(0).Loss)
		s.waitForWriteSet(s.a, s.b)
		require.Equal(s.t, hasLog, s.requireNoWrongAnswerFromC(writes) == 0)
	})
}
