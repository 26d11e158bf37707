package incident

import (
	"crypto/sha512"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/operator/replay"
	"github.com/pinecrest-freight/salvor/internal/testing/releaseformat"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// replayQuarantine replays partition 0, and returns the outcome of each key.
func (s *scenario) replayQuarantine() map[string]replay.Outcome {
	s.t.Helper()
	outcomes, target := map[string]replay.Outcome{}, &sim.ReplayTarget{Cluster: s.Cluster}
	require.NoError(s.t, replay.Run(s.t.Context(), &replay.Options{
		Quarantine: target, Store: target, Approvals: s.GetLeader().GetHistory(0).Approvals, Items: s.listQuarantine(),
		Report: func(result replay.Result) error {
			outcomes[string(result.Key)] = result.Outcome
			return nil
		},
	}))
	return outcomes
}

// approveAndDelete approves the lost blocks, and waits until the primary's checkpoint lacks them.
func (s *scenario) approveAndDelete() {
	s.t.Helper()
	sequence := s.GetRecord(0).GetNextDeletionSequence()
	s.approveLoss(0, s.diagnosePartition(0).Loss)
	s.waitForDeletion(sequence)
}

func (s *scenario) waitForDeletion(sequence uint64) {
	s.t.Helper()
	s.pollUntil(2*time.Minute, "the checkpoint has the deletion", func() bool { return s.getManifest().DeletionSequence >= sequence })
}

// waitForReplayAdvice waits for an alarm of partition 0 that advises a replay, and for its item.
func (s *scenario) waitForReplayAdvice() {
	s.t.Helper()
	s.pollUntil(3*time.Minute, "an alarm advises a replay", func() bool {
		return len(s.listQuarantine()) > 0 && slices.ContainsFunc(s.listAlarms(), func(alarm string) bool {
			return strings.Contains(alarm, "partition 0: ") && strings.Contains(alarm, "salvor quarantine replay")
		})
	})
}

// requireNoDestroyedKey requires that the approved blocks are repaired, or that an alarm and a replay restore their keys.
func (s *scenario) requireNoDestroyedKey(writes []*sim.Call) {
	s.t.Helper()
	s.pollUntil(2*time.Minute, "no block is lost", func() bool { return s.IsHealthy() && countLostBlocks(s.getServer()) == 0 })
	if len(s.GetRecord(0).Deletions) > 0 {
		s.waitForReplayAdvice()
		for key, outcome := range s.replayQuarantine() {
			require.Equal(s.t, replay.OutcomeApplied, outcome, key)
		}
	}
	s.requireValues(writes...)
	s.verifyRecovery(0)
}

// requireReplayOfMaskedKeys overwrites one of the absent keys of writes and deletes another. A replay must restore exactly the rest.
func (s *scenario) requireReplayOfMaskedKeys(writes []*sim.Call) {
	s.t.Helper()
	present, masked := s.splitByPresence(slices.Concat(s.ListCalls()[:initialWriteCount], writes))
	require.Greater(s.t, len(masked), 2)
	s.requireValues(present...)
	overwrite := s.putKey(masked[0].Key)
	s.deleteKey(masked[1].Key)
	s.writeTable(len(writes)) // The flush merges all tables, and would erase the delete.
	expected := map[string]replay.Outcome{masked[0].Key: replay.OutcomeChanged, masked[1].Key: replay.OutcomeChanged}
	for _, outcome := range []replay.Outcome{replay.OutcomeApplied, replay.OutcomePresent} {
		for _, write := range masked[2:] {
			expected[write.Key] = outcome
		}
		require.Equal(s.t, expected, s.replayQuarantine())
		s.requireValues(slices.Concat(present, masked[2:], []*sim.Call{overwrite})...)
		s.requireAbsent(masked[1])
	}
}

func TestReplayRestoresTheMaskedKeysOfAReturningCopy(t *testing.T) {
	variants := map[string]donorKind{"the table": donorHasTable, "entries": donorHasEntries, "an older table": donorHasOlderTable}
	runVariants(t, sim.Options{Configure: keepEntriesInLog}, variants, func(s *scenario, kind donorKind) {
		writes := s.loseBlockThatCHas(kind)
		s.approveAndDelete()
		s.startNodes(s.c)
		s.waitForReplayAdvice()
		s.requireReplayOfMaskedKeys(writes)
	})
}

func TestApprovalDeletesNothingBeforeTheFinalization(t *testing.T) {
	variants := map[string]bool{"c returns before it": true, "c supplies nothing until after it": false}
	runVariants(t, sim.Options{Configure: keepEntriesInLog, Version: releaseformat.Version}, variants, func(s *scenario, returnsBefore bool) {
		writes := s.loseBlockThatCHas(donorHasEntries)
		requests := interceptMessages(s, s.a.Address(), sim.Meta, sim.Deliver, func(heartbeat *wire.Heartbeat) bool {
			return slices.ContainsFunc(heartbeat.Changes, func(change wire.ChangeRequest) bool { return change.Kind == wire.ChangeDeletion })
		})
		s.approveLoss(0, s.diagnosePartition(0).Loss)
		s.requireNever(pendingPeriod, "a request for a deletion", func() bool { return len(requests.matches) > 0 })
		require.Contains(s.t, s.diagnosePartition(0).Reason, api.DeletionAwaitsUpgradeMessage)
		require.True(s.t, s.flushNewKey())
		if s.startNodes(s.c); returnsBefore {
			s.requireRepairWithoutDeletion(writes)
			return
		}
		s.dropDonatedData()
		_, err := sim.RunCommand(s.Cluster, (*meta.Leader).FinalizeUpgrade)
		require.NoError(s.t, err)
		s.waitForDeletion(1)
		s.restoreNetwork()
		s.requireNoDestroyedKey(writes)
	})
}

// Each heartbeat of the primary gets the request that e2314da2 sends.
func TestLeaderRecordsNoDeletionBeforeTheFinalization(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog, Version: releaseformat.Version}, func(s *scenario) {
		s.loseBlockThatCHas(donorHasTable)
		s.approveLoss(0, s.diagnosePartition(0).Loss)
		record, manifest := s.GetRecord(0), s.getManifest()
		request := wire.ChangeRequest{Kind: wire.ChangeDeletion, Ballot: record.Ballot, Deletion: &model.Deletion{
			Sequence: 1, Blocks: record.AcceptedBlocks, Checkpoint: manifest.GetDigest(), Through: manifest.Position.Decree, UsesFilter: true,
		}}
		interceptMessages(s, s.a.Address(), sim.Meta, sim.Deliver, func(heartbeat *wire.Heartbeat) bool {
			heartbeat.Changes = append(heartbeat.Changes, request)
			return false
		})
		s.requireNever(waitTimeout, "a deletion", func() bool { return len(s.GetRecord(0).Deletions) > 0 })
	})
}

// The approval of decrees loses a write of a key, which the stale copy has in a lost block or writes again before it loses that.
func TestLostWritesAreOrderedAgainstAMaskedKey(t *testing.T) {
	variants := map[string]replay.Outcome{"older": replay.OutcomeChanged, "older than an expiry": replay.OutcomeUndecidable, "newer": replay.OutcomeApplied}
	runVariants(t, sim.Options{Nodes: 6, Configure: keepEntriesInLog}, variants, func(s *scenario, expected replay.Outcome) {
		writes := s.writeTable(100)
		s.dropReplica(s.c)
		for _, write := range []*sim.Call{writes[0], writes[len(writes)-1]} { // The second entry shows that the first is committed.
			s.WithTransaction(model.Transaction{Commands: [][][]byte{{[]byte("DEL"), []byte(write.Key)}}, Protocol: 2}, func() {
				require.True(s.t, s.RouteRequest(wire.OperationTransaction, write.Key).IsOK())
			})
		}
		s.waitForIdleDisks()
		s.cutPower(s.a, s.b)
		s.startNodes(s.c)
		s.decommissionNode(s.a)
		s.decommissionNode(s.b)
		s.approveLoss(0, s.requireUnproven(s.a, s.b).Loss)
		s.waitUntilHealthy()
		switch expected {
		case replay.OutcomeChanged:
			writes[0] = s.putKey(writes[0].Key)
			s.writeTable(0)
		case replay.OutcomeUndecidable:
			s.WithTransaction(model.Transaction{Commands: [][][]byte{{[]byte("EXPIRE"), []byte(writes[0].Key), []byte("100000")}}, Protocol: 2}, func() {
				require.True(s.t, s.RouteRequest(wire.OperationTransaction, writes[0].Key).IsOK())
			})
			s.writeTable(0)
		default:
		}
		late := s.getWriteSet()[slices.IndexFunc(s.getWriteSet(), func(node *sim.Node) bool { return node != s.getServer() })]
		s.stopNodes(late)
		for _, node := range s.getWriteSet() {
			if node != late {
				s.damageSector(node, getFirstSector(s.getManifest().Files[0]), fault.ModeZero)
			}
		}
		s.runTask(wire.TaskScrub)
		s.approveAndDelete()
		s.requireAbsent(writes[0])
		s.startNodes(late, s.a)
		s.pollUntil(time.Minute, "both nodes have an item", func() bool { return len(s.listItemsOf(late)) > 0 && len(s.listItemsOf(s.a)) > 0 })
		require.Equal(s.t, expected, s.replayQuarantine()[writes[0].Key], "the outcome of the lost delete")
		if expected == replay.OutcomeApplied {
			s.requireAbsent(writes[0])
		} else {
			s.requireValues(writes[0])
		}
	})
}

// Row 5103: c repairs the block after the primary has requested its deletion.
func TestBlockThatIsRepairedDuringItsDeletionIsReplayed(t *testing.T) {
	runScript(t, sim.Options{Nodes: 9, Configure: keepEntriesInLog}, func(s *scenario) {
		writes := s.approveWithoutDeletion()
		s.Run(2 * observationPeriod) // The last attempt ends.
		s.startNodes(s.c)
		s.pollUntil(time.Minute, "the block is repaired", func() bool { return countLostBlocks(s.a) == 0 })
		s.Filter = nil
		s.waitForDeletion(1)
		s.waitForReplayAdvice()
		s.requireReplayOfMaskedKeys(writes)
	})
}

// Row 6201: the primary reads another store, and the leader has not compared the endpoints yet.
func TestArchiveSuppliesTheKeysThatAPrimaryWithAnotherStoreHasMasked(t *testing.T) {
	variants := map[string]bool{"the table": true, "entries": false}
	runVariants(t, sim.Options{Configure: configureDonor}, variants, func(s *scenario, hasTable bool) {
		require.NoError(s.t, s.SyncArchive())
		writes := s.writeTable(400)
		if s.waitUntilRestorable(writes[len(writes)-1]); hasTable {
			require.NoError(s.t, s.SyncArchive())
		}
		require.Equal(s.t, hasTable, len(s.listObjects(".table")) > 0)
		s.waitForIdleDisks()
		s.damageBlock(s.getManifest().Files[0], 0)
		if s.unmountStore(s.a); hasTable { // A backup would repair its block from the archive.
			s.unmountStore(s.a, s.b, s.c)
		}
		s.restartWithPrimary(s.a)
		s.ElectLeader()
		s.waitUntilHealthy()
		require.Positive(s.t, s.runTask(wire.TaskScrub).BlocksUnrepairable)
		s.Run(observationPeriod)
		s.approveAndDelete()
		s.Run(observationPeriod)
		require.Empty(s.t, s.listQuarantine())

		s.unmountStore()
		s.restartWithPrimary(s.a)
		s.waitForReplayAdvice()
		s.requireReplayOfMaskedKeys(writes)
		items := s.listQuarantine()
		s.dropReplica(s.a)
		s.startNodes(s.a)
		s.Run(4 * observationPeriod)
		require.Equal(s.t, items, s.listQuarantine(), "the next primary finds no masked key")
	})
}

// Row 6309: only the quarantine of a former copy has the table, and that node starts after the diagnosis.
func TestReplayRestoresTheMaskedKeysOfAFormerCopysQuarantine(t *testing.T) {
	runScript(t, sim.Options{Nodes: 6, Configure: keepEntriesInLog}, func(s *scenario) {
		writes := s.quarantineSharedTable()
		s.stopNodes(s.a)
		s.loseBlock(0)
		loss := s.diagnosePartition(0).Loss
		s.startNodes(s.a)
		s.approveLoss(0, loss)
		s.waitForDeletion(1)
		s.waitForReplayAdvice()
		_, masked := s.splitByPresence(writes)
		require.NotEmpty(s.t, masked)
		outcomes := s.replayQuarantine()
		for _, write := range masked {
			require.Equal(s.t, replay.OutcomeApplied, outcomes[write.Key])
		}
		s.requireValues(writes...)
	})
}

// c has stopped before the last writes of the lost table.
func TestReplayWithholdsTheValuesOfAStaleCopy(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		stale := s.writeTable(20)
		s.dropReplica(s.c)
		var writes []*sim.Call
		for _, write := range stale {
			writes = append(writes, s.putKey(write.Key))
		}
		s.writeTable(0)
		s.damageBlock(s.getManifest().Files[0], 0)
		s.runTask(wire.TaskScrub)
		s.approveAndDelete()
		s.startNodes(s.c)
		s.waitForReplayAdvice()
		_, masked := s.splitByPresence(writes)
		outcomes := s.replayQuarantine()
		require.NotEmpty(s.t, masked)
		for _, write := range masked {
			require.Equal(s.t, replay.OutcomeUndecidable, outcomes[write.Key])
		}
		s.requireAbsent(masked...)
	})
}

// The key is deleted in a newer table than the lost one, and a merge erases that delete after the approval.
func TestReplayRestoresNoKeyThatWasDeletedBeforeTheApproval(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		writes := s.writeTable(100)
		s.dropReplica(s.c)
		s.deleteKey(writes[0].Key)
		s.writeTable(1)
		s.loseBlock(0)
		s.approveAndDelete()
		s.writeTable(400)
		s.startNodes(s.c)
		s.waitForReplayAdvice()
		require.NotContains(s.t, s.replayQuarantine(), writes[0].Key)
		s.requireAbsent(writes[0])
		s.requireValues(writes[1:]...)
	})
}

// A newer table has a key of the older table's lost block, and is lost too. c has only the older one.
func TestReplayRestoresNoValueBelowAnotherMask(t *testing.T) {
	runVariants(t, sim.Options{Configure: keepEntriesInLog}, map[string]bool{"one deletion": false, "two deletions": true}, func(s *scenario, isSeparate bool) {
		writes := s.writeTable(400)
		s.dropReplica(s.c)
		s.putKey(writes[0].Key)
		s.writeTable(0)
		require.Len(s.t, s.getManifest().Files, 2)
		if s.damageBlock(s.getManifest().Files[0], 0); isSeparate {
			s.runTask(wire.TaskScrub)
			s.approveAndDelete()
		}
		s.loseBlock(0)
		s.approveAndDelete()
		s.startNodes(s.c)
		s.waitForReplayAdvice()
		require.Equal(s.t, replay.OutcomeUndecidable, s.replayQuarantine()[writes[0].Key])
		s.requireAbsent(writes[0])
	})
}

func TestReplayRestoresAMaskedCollection(t *testing.T) {
	type collection struct{ write, read string }
	variants := map[string]collection{
		"list": {"RPUSH %s %[3]s%[2]d", "LRANGE %s 0 -1"}, "hash": {"HSET %s %d %s", "HGETALL %s"},
		"set": {"SADD %s %[3]s%[2]d", "SMEMBERS %s"}, "sorted set": {"ZADD %s %[2]d %[3]s%[2]d", "ZRANGE %s 0 -1 WITHSCORES"},
	}
	runVariants(t, sim.Options{Configure: keepEntriesInLog}, variants, func(s *scenario, commands collection) {
		key, block := "collection", int64(s.seed%2) // Block 0 has the header.
		run := func(operation wire.Operation, text string) (call *sim.Call) {
			var words [][]byte
			for word := range strings.FieldsSeq(text) {
				words = append(words, []byte(word))
			}
			s.WithTransaction(model.Transaction{Commands: [][][]byte{words}, Protocol: 2}, func() { call = s.RouteRequest(operation, key) })
			return call
		}
		for index := range 200 {
			value := fmt.Sprintf("%x", sha512.Sum512([]byte{byte(index)}))
			require.True(s.t, run(wire.OperationTransaction, fmt.Sprintf(commands.write, key, index, value)).IsOK())
		}
		run(wire.OperationTransaction, "EXPIRE collection 100000")
		read := func() string {
			return run(wire.OperationQuery, fmt.Sprintf(commands.read, key)).Transaction.Replies + run(wire.OperationQuery, "PEXPIRETIME collection").Transaction.Replies
		}
		expected := read()
		s.writeTable(0)
		s.dropReplica(s.c)
		s.loseBlock(block)
		s.approveAndDelete()
		require.NotEqual(s.t, expected, read())
		s.startNodes(s.c)
		s.waitForReplayAdvice()
		require.Equal(s.t, replay.OutcomeApplied, s.replayQuarantine()[key])
		require.Equal(s.t, expected, read())
		require.Equal(s.t, replay.OutcomePresent, s.replayQuarantine()[key])
	})
}

// c assembles the partition from a long archived log, and applies the deletion in a flush of its own.
func TestAssemblerQuarantinesItsMaskedKeysBeforeItFlushesTheArchive(t *testing.T) {
	runScript(t, sim.Options{Configure: configureDonor}, func(s *scenario) {
		require.NoError(s.t, s.SetSettings("memory_table_size=1MiB"))
		writes := s.writeTable(100)
		require.NoError(s.t, s.SyncArchive())
		s.dropReplica(s.c)
		s.setStoreFate(sim.StoreFails, 0, selectAllRequests)
		s.loseBlock(0)
		s.approveAndDelete()
		s.Store.Filter = nil
		later := s.writeKeys(600)
		s.waitUntilRestorable(later[len(later)-1])
		s.cutPower(s.a, s.b)
		s.setStoreFate(sim.StoreFails, 0, isTableRead)
		s.startNodes(s.c)
		s.Run(observationPeriod)
		s.approveLoss(0, s.diagnosePartition(0).Loss)
		s.pollUntil(time.Minute, "c has applied the deletion", func() bool { return s.c.GetReplica(0).GetManifest().DeletionSequence == 1 })
		items := s.listItemsOf(s.c)
		require.Len(s.t, items, 1)
		require.Equal(s.t, writes[len(writes)-1].Response.Decree, items[0].CheckpointDecree)
	})
}

// Each masked key has a later write that builds on its absence, so a replay can only list it, and the export must have its value.
func TestArchiveSearchKeepsAKeyThatWasNotReplaced(t *testing.T) {
	runScript(t, donorOptions, func(s *scenario) {
		writes := slices.Concat(s.ListCalls()[:initialWriteCount], s.writeTable(100))
		require.NoError(s.t, s.SyncArchive())
		s.setStoreFate(sim.StoreFails, 0, selectAllRequests)
		s.loseBlock(0)
		s.approveAndDelete()
		_, masked := s.splitByPresence(writes)
		for _, write := range masked {
			s.WithTransaction(model.Transaction{Commands: [][][]byte{{[]byte("RPUSH"), []byte(write.Key), []byte("later")}}, Protocol: 2}, func() {
				require.True(s.t, s.RouteRequest(wire.OperationTransaction, write.Key).IsOK())
			})
		}
		s.Store.Filter = nil
		s.waitForReplayAdvice()
		require.GreaterOrEqual(s.t, len(s.exportFirstPage(s.listQuarantine()[0]).Writes), len(masked))
	})
}
