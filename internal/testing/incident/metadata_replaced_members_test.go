package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// replacedMemberHistories let a and b, which a forced rebuild has not heard, acknowledge writes under the replaced members after the
// approval (U4). Each returns the disks of the rebuilt service.
var replacedMemberHistories = map[string]func(*scenario) sim.MetaImage{
	"same ballot": func(s *scenario) sim.MetaImage {
		rebuilt, _ := s.forkAfterApproval(s.seed%2 == 0)
		return rebuilt
	},
	"later ballot": func(s *scenario) sim.MetaImage {
		original := s.rebuildWithoutTwoMembers()
		s.approveAndWrite(s.diagnosePartition(0).Loss)
		rebuilt := s.switchMetadata(original)
		s.writeWithTwoMembers()
		return rebuilt
	},
}

func TestBranchOfReplacedMembersHidesNoLoss(t *testing.T) {
	endings := map[string]func(*scenario, sim.MetaImage){
		"replaced members halt":  func(s *scenario, _ sim.MetaImage) { s.haltMetadata(restoreVariant{}) },
		"rebuilt members return": func(s *scenario, rebuilt sim.MetaImage) { s.switchMetadata(rebuilt) },
		"members are emptied":    func(s *scenario, _ sim.MetaImage) { s.loseMetadata() },
		"second rebuild hears only a and b": func(s *scenario, _ sim.MetaImage) {
			gone := s.listNodesExcept(s.a, s.b)
			s.loseMetadata(gone...)
			s.restoreService(gone...)
			s.writeKey()
		},
	}
	t.Parallel()
	for name, runEnding := range endings {
		t.Run(name, func(t *testing.T) {
			runVariants(t, sim.Options{Nodes: 5}, replacedMemberHistories, func(s *scenario, runHistory func(*scenario) sim.MetaImage) {
				rebuilt := runHistory(s)
				s.extendApprovals()
				s.isForkHidden = true
				runEnding(s, rebuilt)
				s.restoreService()
			})
		})
	}
}

// a and b fail after the rebuild has heard them, and before they get an assignment of it.
func TestHeardNodesDisputeTheReplacedMembers(t *testing.T) {
	runVariants(t, sim.Options{Nodes: 5}, map[string]int{"proven": 0, "forced": 1}, func(s *scenario, goneCount int) {
		s.Run(time.Second)
		s.DeposeLeader(0)
		original, gone := s.SnapshotMeta(), s.listNodesExcept(s.a, s.b, s.c)[:goneCount]
		s.loseMetadata(gone...)
		s.AfterNextCommit(func() { s.cutPower(s.a, s.b) })
		s.rebuildMetadata(gone...)
		rebuilt := s.switchMetadata(original)
		s.a.Start()
		s.b.Start()
		s.requireDispute("are a confirmation quorum")
		s.requireRefusal(s.a, s.newKey(0))
		s.requireRefusal(s.b, s.newKey(0))

		s.switchMetadata(rebuilt)
		require.Equal(s.t, goneCount, s.restoreService())
		s.verifyRecovery(0)
	})
}

// Nothing was approved, so the log that a and b have continued still has a proof.
func TestRebuildKeepsTheWritesOfReplacedMembersBeforeAnApproval(t *testing.T) {
	runVariants(t, sim.Options{}, map[string]bool{"disputed": false, "emptied": true}, func(s *scenario, isWiped bool) {
		s.switchMetadata(s.rebuildWithoutTwoMembers())
		var writes []*sim.Call
		for range 5 { // The record prunes the seal that both branches have.
			writes = append(writes, s.writeWithTwoMembers()...)
			s.runTask(wire.TaskCheckpoint)
			s.Run(time.Second)
			s.killNodes(s.a, s.b)
		}
		if !isWiped { // Without b, the members cannot tell that the forced rebuild was never confirmed.
			s.a.Start()
			s.c.Start()
			s.requireDispute("may have confirmed it")
			s.b.Start()
			s.requireJoinWithoutAHalt()
			s.requireValues(writes...)
			return
		}
		s.haltMetadata(restoreVariant{isWiped: isWiped})
		s.requireProvenRebuild()
		s.repeatRebuild()
		require.Zero(s.t, s.restoreService())
		s.requireValues(writes...)
	})
}
