package incident

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// C repairs an approved block. The block then goes bad again on A and B while C is down.
func TestApprovalEndsWhenItsBlockIsRepaired(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		writes := s.writeTable(60)
		loseFirstBlock := func() {
			for _, node := range []*sim.Node{s.a, s.b} {
				s.damageSector(node, getFirstSector(s.getManifest().Files[0]), fault.ModeZero)
			}
			require.Positive(s.t, s.runTask(wire.TaskScrub).BlocksUnrepairable)
		}
		s.dropBlockReplies(s.c)
		loseFirstBlock()
		s.approveLoss(0, s.diagnosePartition(0).Loss)
		s.restoreNetwork()
		s.Run(5 * time.Second)
		require.Zero(s.t, s.runTask(wire.TaskScrub).BlocksUnrepairable)

		s.dropReplica(s.c)
		loseFirstBlock()
		s.Run(10 * time.Second)
		require.NotNil(s.t, s.diagnosePartition(0).Loss, "the second loss has its own report")
		s.startNodes(s.c)
		s.waitUntilHealthy()
		s.Run(5 * time.Second)
		s.requireValues(writes...)
	})
}

// The next primary has not read the approved block, which is bad on its device too.
func TestApprovalOutlastsAFailover(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		writes := s.writeTable(60)
		s.dropBlockReplies(s.a)
		interceptMessages[*wire.BlockRequest](s, s.a.Address(), anyAddress, sim.Drop, nil)
		s.dropChanges(s.a.Address(), wire.ChangeDeletion)
		s.damageBlock(s.getManifest().Files[0], 7)
		index := slices.IndexFunc(writes, func(write *sim.Call) bool { return !s.Get(write.Key).IsOK() })
		s.waitUntil("a has lost the block", func() bool { return countLostBlocks(s.a) == 1 })
		s.approveLoss(0, s.diagnosePartition(0).Loss)
		require.Zero(s.t, countLostBlocks(s.b)+countLostBlocks(s.c))
		s.dropReplica(s.a)
		s.waitUntil("the block is deleted", func() bool { return len(s.GetRecord(0).Deletions) > 0 })
		s.Run(time.Second)
		s.requireAbsent(writes[index])
	})
}

// C is replaced with the last intact values of a block, and returns after the block's deletion.
func TestRetiredCopyOfAnApprovedBlockIsQuarantined(t *testing.T) {
	runVariants(t, replacementOptions, missedApprovalVariants, func(s *scenario, hasTable bool) {
		s.SetValueSize(tableValueSize)
		writes := s.writeKeys(60)
		s.waitForIdleDisks()
		if hasTable {
			s.writeTable(0)
		}
		s.dropReplica(s.c)
		s.waitUntilHealthy()
		s.writeTable(0)
		s.loseBlock(0)
		s.approveLostBlocks()
		s.Run(2 * observationPeriod)
		s.requireAbsent(writes[0])

		s.startNodes(s.c)
		s.waitUntil("the surplus copy is retired", func() bool { return len(s.GetRecord(0).Copies) == model.ReplicaCount })
		s.Run(observationPeriod)
		require.Len(s.t, s.listAlarms(), 1)
		s.cutPower(s.c)
		s.startNodes(s.c)
		s.Run(2 * observationPeriod)
		require.Zero(s.t, s.runTask(wire.TaskScrub).BlocksUnrepairable)
		items := s.listQuarantine()
		require.Len(s.t, items, 1)
		require.True(s.t, slices.ContainsFunc(s.exportFirstPage(items[0]).Writes, func(write api.QuarantinedWrite) bool {
			return string(write.Key) == writes[0].Key
		}))
	})
}

// C misses two deletions of blocks with long keys, and is then the only copy.
func TestMissedDeletionsAffectOnlyApprovedKeys(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		s.SetValueSize(tableValueSize)
		var writes []*sim.Call
		for index := range 200 {
			writes = append(writes, s.putKey(fmt.Sprintf("key%03d%s", index, strings.Repeat("-", 1000))))
		}
		s.writeTable(0)
		s.dropReplica(s.c)
		for block := range int64(11) {
			s.damageBlock(s.getManifest().Files[0], 2+4*block)
		}
		require.Positive(s.t, s.runTask(wire.TaskScrub).BlocksUnrepairable)
		s.approveLostBlocks()
		s.waitForIdleDisks()
		s.loseBlock(1)
		s.approveLoss(0, s.diagnosePartition(0).Loss)
		s.waitUntil("the second deletion is applied", func() bool { return s.getManifest().DeletionSequence == 2 })
		present, absent := s.splitByPresence(writes)

		// A fetch would mask a summary that comes too early.
		interceptMessages[*wire.DeletionQuery](s, anyAddress, sim.Meta, sim.Drop, nil)
		s.continueFromC()
		s.startNodes(s.a, s.b)
		s.waitUntilHealthy()
		s.Run(2 * observationPeriod)
		s.requireValues(present...)
		for _, write := range absent {
			require.False(s.t, s.Get(write.Key).Response.Found)
		}
	})
}
