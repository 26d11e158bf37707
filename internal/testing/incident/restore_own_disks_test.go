package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// switchMetadata cuts all power, gives the members image, and starts nodes. It returns the members' former disks.
func (s *scenario) switchMetadata(image sim.MetaImage, nodes ...*sim.Node) sim.MetaImage {
	s.waitForIdleDisks()
	s.cutPower(s.Nodes...)
	former := s.SnapshotMeta()
	s.RestoreMeta(image)
	s.ElectLeader()
	s.startNodes(nodes...)
	return former
}

// rebuildWithoutTwoMembers rebuilds the metadata without a and b, and returns the members' original disks.
func (s *scenario) rebuildWithoutTwoMembers() sim.MetaImage {
	s.t.Helper()
	s.writeKeys(3)
	s.Run(time.Second)
	s.LeaveFaultModel()
	s.DeposeLeader(0)
	original := s.SnapshotMeta()
	s.loseMetadata(s.a, s.b)
	s.rebuildMetadata(s.a, s.b)
	s.Run(time.Second)
	return original
}

func TestRebuildKeepsTheBranchThatHasPrunedTheCommonSeal(t *testing.T) {
	variants := map[string]restoreVariant{"halted": {}, "emptied": {isWiped: true}}
	runVariants(t, sim.Options{}, variants, func(s *scenario, variant restoreVariant) {
		s.switchMetadata(s.rebuildWithoutTwoMembers())
		var writes []*sim.Call
		for range 5 {
			s.startNodes(s.a, s.b)
			s.waitForWriteSet(s.a, s.b)
			s.Run(quietPeriod)
			writes = append(writes, s.writeKeys(2)...)
			s.runTask(wire.TaskCheckpoint)
			s.Run(time.Second)
			s.killNodes(s.a, s.b)
		}
		s.haltMetadata(variant)
		require.Equal(s.t, []model.PartitionID{0}, s.rebuildMetadata().Unproven)
		s.Run(2 * s.Config.Settings.IsolationTimeout)
		s.approveLoss(0, s.diagnosePartition(0).Loss)
		s.waitUntil("the partition serves", func() bool { return s.getServer() != nil && s.getServer().HasLease() })
		s.requireValues(writes...)
	})
}

// forkAfterApproval approves the loss of a and b, and has a write on other nodes. a and b, which were only cut off, then acknowledge
// laterWrites under their old ballot, with the members' original disks. rebuilt is the disks of the rebuilt service.
func (s *scenario) forkAfterApproval(hasApprovedWrite bool) (rebuilt sim.MetaImage, laterWrites []*sim.Call) {
	s.t.Helper()
	first, others := s.writeKey(), s.listNodesExcept(s.a, s.b)
	s.Run(time.Second)
	s.LeaveFaultModel()
	s.DeposeLeader(0)
	original := s.SnapshotMeta()
	s.cutPower(others...)
	for _, node := range []*sim.Node{s.a, s.b} {
		s.Block(node.Address(), sim.Meta)
		s.CutFromNodes(node.Address(), true, true)
	}
	s.RollBack(0)
	s.ElectLeader()
	s.haltMetadata(restoreVariant{}, s.a, s.b)
	s.rebuildMetadata(s.a, s.b)
	s.Run(time.Second)
	s.approveLoss(0, s.diagnosePartition(0).Loss)
	s.Run(2 * s.Config.Settings.IsolationTimeout)
	if hasApprovedWrite {
		s.putKey(s.newKey(0))
	}
	s.Run(time.Second)
	s.cutPower(others...)
	rebuilt = s.SnapshotMeta()
	s.RestoreMeta(original)
	s.Heal()
	s.ElectLeader()
	s.waitForWriteSet(s.a, s.b)
	s.Run(quietPeriod)
	laterWrites = s.writeKeys(3)
	require.Equal(s.t, first.Response.Ballot, laterWrites[0].Response.Ballot)
	return rebuilt, laterWrites
}

// requireLaterWritesReported approves a report of writes, and of nothing else.
func (s *scenario) requireLaterWritesReported(writes []*sim.Call) {
	s.t.Helper()
	s.Run(2 * s.Config.Settings.IsolationTimeout)
	require.True(s.t, s.GetRecord(0).IsStopped())
	loss := s.diagnosePartition(0).Loss
	for _, write := range writes {
		require.True(s.t, loss.HasReceipt(write.Response.Ballot, write.Response.Decree), "%+v", loss)
	}
	s.approveLoss(0, loss)
	s.waitUntil("the partition serves", func() bool { return s.Get(writes[0].Key).IsOK() })
}

func TestSecondRebuildReportsTheWritesThatFollowAnApproval(t *testing.T) {
	variants := map[string]restoreVariant{"halted": {}, "emptied": {isWiped: true}}
	runVariants(t, sim.Options{Nodes: 5}, variants, func(s *scenario, variant restoreVariant) {
		_, writes := s.forkAfterApproval(true)
		s.haltMetadata(variant)
		require.Equal(s.t, []model.PartitionID{0}, s.rebuildMetadata().Unproven)
		s.requireLaterWritesReported(writes)
	})
}

func TestReturnedDiskReportsTheWritesThatFollowAnApproval(t *testing.T) {
	variants := map[string]bool{"written": true, "sealed again at the approved position": false}
	runVariants(t, sim.Options{Nodes: 5}, variants, func(s *scenario, hasApprovedWrite bool) {
		rebuilt, writes := s.forkAfterApproval(hasApprovedWrite)
		s.switchMetadata(rebuilt, s.listNodesExcept(s.a, s.b)...)
		s.waitUntilHealthy()
		s.startNodes(s.a, s.b)
		s.requireLaterWritesReported(writes)
	})
}

func TestReturnedApprovalCoversNoLaterWriteOfTheHeardDisks(t *testing.T) {
	runScript(t, sim.Options{Nodes: 5}, func(s *scenario) {
		_, writes := s.forkAfterApproval(true)
		s.Run(time.Second)
		gone := s.listNodesExcept(s.a, s.b)
		s.loseMetadata(gone...)
		s.rebuildMetadata(gone...)
		s.startNodes(gone...)
		s.Run(2 * s.Config.Settings.IsolationTimeout)
		require.True(s.t, s.GetRecord(0).IsStopped())
		s.requireRefusal(s.c, writes[0].Key)
	})
}

func TestSecondRebuildPrefersLaterWritesToAnApprovalWithoutWrites(t *testing.T) {
	variants := map[string]restoreVariant{"halted": {}, "emptied": {isWiped: true}}
	runVariants(t, sim.Options{Nodes: 5}, variants, func(s *scenario, variant restoreVariant) {
		_, writes := s.forkAfterApproval(false)
		s.haltMetadata(variant)
		s.approveLosses(s.rebuildMetadata().Unproven)
		s.waitUntil("the partition serves", func() bool { return s.Get(writes[0].Key).IsOK() })
		s.requireValues(writes...)
	})
}

// The first write after an approval reaches only the primary. The proof that voids it seals at the approved position.
func TestRebuildKeepsASealThatHasInheritedAnApproval(t *testing.T) {
	type variant struct{ isPrimaryGone, areBackupsGone, hasLaterWrite bool }
	variants := map[string]variant{
		"idle": {}, "written": {hasLaterWrite: true},
		"primary returns": {isPrimaryGone: true, hasLaterWrite: true}, "backups return": {areBackupsGone: true, hasLaterWrite: true},
	}
	runVariants(t, sim.Options{}, variants, func(s *scenario, variant variant) {
		kept := s.writeKey()
		s.waitForIdleDisks()
		s.cutPower(s.a, s.b, s.c)
		s.startNodes(s.a)
		s.Run(2 * s.Config.Settings.IsolationTimeout)
		s.approveLoss(0, s.diagnosePartition(0).Loss)
		s.startNodes(s.b, s.c)
		s.waitForWriteSet(s.a, s.b, s.c)
		s.Run(quietPeriod)
		primary := s.getServer()
		backups := s.listOtherReplicas(primary)
		s.CutFromNodes(primary.Address(), true, true)
		s.Send(primary.ID, wire.OperationSet, kept.Key)
		s.Run(quietPeriod / 2)
		s.killNodes(s.a, s.b, s.c)
		s.Heal()
		s.startNodes(backups...)
		s.waitForWriteSet(backups...)
		require.True(s.t, s.GetRecord(0).LastSeal().Approved)
		writes := []*sim.Call{kept}
		if variant.hasLaterWrite {
			writes = append(writes, s.writeKey())
		}
		s.Run(time.Second)

		var gone []*sim.Node
		if variant.isPrimaryGone {
			gone = []*sim.Node{primary}
		} else if variant.areBackupsGone {
			gone = backups
		}
		s.loseMetadata(gone...)
		s.rebuildMetadata(gone...)
		for _, node := range gone {
			s.startNodes(node)
			s.Run(time.Second)
		}
		s.waitUntilHealthy()
		s.requireValues(writes...)
	})
}
