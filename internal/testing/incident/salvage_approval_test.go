package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// approveLostBlocks approves the reported loss, and waits until the primary has applied the approval.
func (s *scenario) approveLostBlocks() {
	s.t.Helper()
	s.approveLoss(0, s.diagnosePartition(0).Loss)
	s.waitUntil("the approval has taken effect", func() bool { return len(s.getManifest().AcceptedBlocks) > 0 })
}

func getFirstSector(file model.TableFile) fault.Sector {
	return fault.Sector{File: table.GetKey(0, &file).GetPath(true)}
}

func countLostBlocks(node *sim.Node) int {
	return len(node.GetReplica(0).GetEvidence(0, model.Member{}).LostBlocks)
}

// C misses the approval of a block that it can read. It shares an unapproved lost block with A and B, and their
// manifest has a third lost block. The approved keys must stay absent.
func TestUnapprovedLostBlockDoesNotUndoAnApproval(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		s.writeTable(400)
		writes := s.writeTable(60)
		files := s.getManifest().Files
		require.Len(s.t, files, 2)
		s.dropReplica(s.c)
		s.damageBlock(files[0], 0)
		require.Positive(s.t, s.runTask(wire.TaskScrub).BlocksUnrepairable)
		s.approveLostBlocks()
		s.waitForIdleDisks()
		s.requireAbsent(writes[0])

		s.damageBlock(files[1], 0)
		s.damageSector(s.c, getFirstSector(files[1]), fault.ModeZero)
		s.damageBlock(s.getManifest().Files[0], 0)
		require.Positive(s.t, s.runTask(wire.TaskScrub).BlocksUnrepairable)
		require.Equal(s.t, 2, countLostBlocks(s.a))
		// The repair attempts of A and B make C read the shared block before it catches up.
		interceptMessages(s, s.a.Address(), s.c.Address(), sim.Drop, func(*wire.Replication) bool { return true })
		s.startNodes(s.c)
		s.waitUntil("c has found the shared lost block", func() bool { return countLostBlocks(s.c) == 1 })
		s.restoreNetwork()
		s.Run(10 * time.Second)
		s.waitUntilHealthy()
		s.requireAbsent(writes[0])
	})
}

// C has the last copy of an approved block's keys, and an unrelated lost block in a table that A and B have merged.
func TestUnrelatedLostBlockDoesNotPreventQuarantine(t *testing.T) {
	variants := map[string]bool{"intact table": false, "damaged table": true}
	runVariants(t, sim.Options{Configure: keepEntriesInLog}, variants, func(s *scenario, isDamaged bool) {
		s.writeTable(20)
		oldFile := s.getManifest().Files[0]
		s.writeKeys(40)
		s.waitForIdleDisks()
		s.dropReplica(s.c)
		s.writeTable(0)
		require.Len(s.t, s.getManifest().Files, 1, "the flush merges both tables")
		s.loseBlock(12)
		s.approveLostBlocks()
		if isDamaged {
			s.damageSector(s.c, getFirstSector(oldFile), fault.ModeZero)
		}

		// A scrub runs before C has caught up.
		interceptMessages(s, s.a.Address(), s.c.Address(), sim.Drop, func(*wire.Replication) bool { return true })
		s.startNodes(s.c)
		s.waitUntil("c is a learner", func() bool { return getRole(s.c) == model.RoleLearner })
		s.runTask(wire.TaskScrub)
		s.restoreNetwork()
		s.waitUntilHealthy()
		require.Len(s.t, s.listQuarantine(), 1)
	})
}

// Every replica has lost the same block and has stored that. No restart around the approval justifies a quarantine.
func TestRestartAroundAnApprovalQuarantinesNothing(t *testing.T) {
	variants := map[string]func(*scenario){
		"no restart": (*scenario).approveLostBlocks,
		"backup is down during the approval": func(s *scenario) {
			s.dropReplica(s.c)
			s.approveLostBlocks()
			s.waitForIdleDisks()
			s.startNodes(s.c)
		},
		"both backups are down and one returns": func(s *scenario) {
			s.dropReplica(s.c)
			s.approveLostBlocks()
			s.waitForIdleDisks()
			s.b.Kill()
			s.waitForReader(s.a)
			s.startNodes(s.c)
			s.Run(3 * time.Second)
			s.startNodes(s.b)
		},
		"power cut before the switch is durable": func(s *scenario) {
			s.approveLostBlocks()
			s.cutPower(s.a, s.b, s.c)
			s.startNodes(s.a, s.b, s.c)
		},
		"power cut and one node returns late": func(s *scenario) {
			s.approveLostBlocks()
			s.cutPower(s.a, s.b, s.c)
			s.startNodes(s.a, s.b)
			s.Run(3 * time.Second)
			s.startNodes(s.c)
		},
	}
	runVariants(t, sim.Options{Configure: keepEntriesInLog}, variants, func(s *scenario, approve func(*scenario)) {
		s.writeTable(100)
		s.loseBlock(10)
		s.Run(time.Second)
		approve(s)
		s.waitUntilHealthy()
		s.Run(5 * time.Second)
		require.Empty(s.t, s.listQuarantine())
		require.Empty(s.t, s.listAlarms())
	})
}

// dropBlockReplies keeps node from fetching and from supplying any table.
func (s *scenario) dropBlockReplies(node *sim.Node) {
	interceptMessages[*wire.BlockReply](s, anyAddress, node.Address(), sim.Drop, nil)
	interceptMessages[*wire.BlockReply](s, node.Address(), anyAddress, sim.Drop, nil)
}

// A holder returns between the approval and its deletion.
func TestApprovedBlockIsRepairedBeforeItsDeletion(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		writes := s.writeTable(60)
		s.dropBlockReplies(s.c)
		for _, node := range []*sim.Node{s.a, s.b} {
			s.damageSector(node, getFirstSector(s.getManifest().Files[0]), fault.ModeZero)
		}
		require.Positive(s.t, s.runTask(wire.TaskScrub).BlocksUnrepairable)
		s.approveLoss(0, s.diagnosePartition(0).Loss)
		s.restoreNetwork()
		s.Run(5 * time.Second)
		s.requireValues(writes...)
	})
}
