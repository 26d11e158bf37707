package incident

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/operator/triage"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const fieldCount = 40

// writeHash gives key fieldCount incompressible fields, which fill several table blocks.
func (s *scenario) writeHash(key string) {
	s.t.Helper()
	line, random := "HSET "+key, rand.NewChaCha8([32]byte{key[len(key)-1]})
	for index := range fieldCount {
		value := make([]byte, 200)
		_, _ = random.Read(value)
		line += fmt.Sprintf(" field%02d %x", index, value)
	}
	s.execute(line)
}

func (s *scenario) requireDamaged(detail string, lines ...string) {
	s.t.Helper()
	for _, line := range lines {
		response := s.request(wire.OperationTransaction, sim.NewTransaction(line)).Response
		require.Equal(s.t, wire.StatusDamaged, response.Status, line)
		require.Contains(s.t, response.Detail, detail)
	}
}

func (s *scenario) countFields(key string) int {
	s.t.Helper()
	call := s.request(wire.OperationQuery, sim.NewTransaction("HKEYS "+key))
	require.True(s.t, call.IsOK(), "%+v", call.Response)
	return strings.Count(call.Transaction.Replies, "field")
}

// isAtRisk is the answer of `diagnose --keys`.
func (s *scenario) isAtRisk(key string) bool {
	diagnosis := &api.Diagnosis{Partitions: []api.PartitionDiagnosis{s.diagnosePartition(0)}}
	return triage.NewLossIndex(diagnosis, nil).AssessKey(triage.KeyQuery{Key: api.Text(key)}).AtRisk
}

// loseElements writes the hashes a, b and c, and loses a block that has only fields of b.
func (s *scenario) loseElements() {
	s.t.Helper()
	for _, key := range []string{"a", "b", "c"} {
		s.writeHash(key)
	}
	s.flushAllEntries()
	file := s.getManifest().Files[0]
	s.loseBlock(file.DataSize / 2 / file.BlockSize)
	s.requireDamaged("no copy can supply", "HGETALL b")
	require.Equal(s.t, []bool{false, true, false}, []bool{s.isAtRisk("a"), s.isAtRisk("b"), s.isAtRisk("c")})
}

func TestApprovedBlockLeavesNoSilentHole(t *testing.T) {
	variants := map[string]func(*scenario){
		"at once":   func(*scenario) {},
		"merged":    func(s *scenario) { s.mergeAllTables() },
		"successor": func(s *scenario) { s.dropReplica(s.a) },
	}
	runVariants(t, sim.Options{Configure: keepEntriesInLog}, variants, func(s *scenario, disturb func(*scenario)) {
		s.loseElements()
		s.execute("HSET b field99 written-before-the-approval", "HDEL a field00")
		s.approveLostBlocks()
		disturb(s)
		s.requireDamaged("approved loss", "HGETALL b", "HLEN b", "HGET b field20", "HSET b field98 1")
		require.Equal(s.t, []int{fieldCount - 1, fieldCount}, []int{s.countFields("a"), s.countFields("c")})

		require.Equal(s.t, ":1 :0", formatReplies(s.execute("SALVOR.ACCEPT b", "SALVOR.ACCEPT c")))
		s.restartCluster(s.Nodes...)
		s.waitUntilHealthy()
		require.InDelta(s.t, fieldCount*3/4, s.countFields("b"), fieldCount/4-1)
		s.requireReplies(fmt.Sprintf(":%d written-before-the-approval", s.countFields("b")), "HLEN b", "HGET b field99")
	})
}

func TestCachedElementsOfALostBlockFailBeforeTheApproval(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		s.writeHash("a")
		s.flushAllEntries()
		listAnswered := func() (lines []string) {
			for index := range fieldCount {
				line := fmt.Sprintf("HGET a field%02d", index)
				if call := s.request(wire.OperationQuery, sim.NewTransaction(line)); call.IsOK() && len(call.Transaction.Replies) > 100 {
					lines = append(lines, line)
				}
			}
			return lines
		}
		for range 3 {
			require.Len(s.t, listAnswered(), fieldCount, "these reads fill the cache")
		}
		s.loseBlock(1)
		answered := listAnswered()
		s.approveLostBlocks()
		s.execute("SALVOR.ACCEPT a")
		require.Less(s.t, s.countFields("a"), fieldCount)
		require.Equal(s.t, answered, listAnswered())
	})
}

func TestSecondApprovalChecksCollectionsAgain(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		s.loseElements()
		s.approveLostBlocks()
		s.execute("DEL b")
		s.mergeAllTables()
		require.Equal(s.t, fieldCount, s.countFields("a"))
		s.loseBlock(2)
		s.approveLostBlocks()
		s.waitUntil("the second approval has taken effect", func() bool { return s.getManifest().DeletionSequence == 2 })
		s.requireDamaged("approved loss", "HLEN a")
	})
}

func TestApprovedHeaderLeavesNoElement(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		s.writeHash("a")
		s.flushAllEntries()
		s.loseBlock(0)
		s.requireDamaged("no copy can supply", "HGET a field39", "HSET a field00 1")
		require.True(s.t, s.isAtRisk("a"))
		s.approveLostBlocks()
		s.execute("HSET a field00 1")
		s.requireReplies("*2 field00 1", "HGETALL a")
	})
}

func TestLostTransactionLeavesNoSilentHole(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		s.execute("RPUSH events first", "HSET fields status first", "SADD intact member removed")
		s.flushAllEntries()
		s.execute("SREM intact removed")
		lost := s.execute("SET marker-of-the-entry 1", "RPUSH events lost", "HSET fields status lost")
		s.execute("RPUSH events last")
		s.damageEarlierWrite()
		for _, node := range s.Nodes {
			s.damageSector(node, s.findLogSectors(node, lost.Key)[0], fault.ModeFlip)
		}
		s.startNodes(s.a, s.b, s.c)
		loss := s.diagnosePartition(0).Loss
		require.Equal(s.t, []api.Text{api.Text("events"), api.Text("fields"), api.Text(lost.Key)}, loss.Keys)
		s.approveLoss(0, loss)
		s.waitUntilHealthy()
		for _, disturb := range []func(){func() {}, s.flushAllEntries} {
			disturb()
			s.requireDamaged("approved loss", "LRANGE events 0 -1", "RPUSH events next")
			s.requireReplies("first *1 member", "HGET fields status", "SMEMBERS intact")
		}
		s.requireReplies("*2 9223372036854775810 *1 first *2 0 *1 last *2 0 *2 status first",
			"SALVOR.REMAINING events 0 COUNT 1", "SALVOR.REMAINING events 9223372036854775810", "SALVOR.REMAINING fields 0")
		require.Equal(s.t, wire.StatusDamaged, s.request(wire.OperationQuery, sim.NewTransaction("SALVOR.REMAINING events 0", "LLEN events")).Response.Status)
		s.execute("SALVOR.ACCEPT events")
		s.requireReplies("*2 first last", "LRANGE events 0 -1")
	})
}

func TestSalvageRestoresElementsFromTransactions(t *testing.T) {
	runScript(t, replacementOptions, func(s *scenario) {
		s.writeHash("a")
		s.execute("SET z 1")
		s.waitForIdleDisks()
		s.dropReplica(s.c)
		s.flushAllEntries()
		s.loseBlock(2)
		s.requireDamaged("no copy can supply", "HGETALL a")
		s.startNodes(s.c)
		s.waitForSalvage(s.c)
		require.Equal(s.t, fieldCount, s.countFields("a"))
	})
}

// C has the collections only in its log, and has missed the flush and the approval.
func TestCopyThatMissedAnApprovalShowsTheSameHole(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		for _, key := range []string{"a", "b", "c"} {
			s.writeHash(key)
		}
		s.waitForIdleDisks()
		s.dropReplica(s.c)
		s.flushAllEntries()
		file := s.getManifest().Files[0]
		s.loseBlock(file.DataSize / 2 / file.BlockSize)
		s.approveLostBlocks()
		s.a.Wipe()
		s.b.Wipe()
		s.startNodes(s.c)
		s.requireStaysDead()
		s.approveLoss(0, s.diagnosePartition(0).Loss)
		s.waitForReader(s.c)
		require.Equal(s.t, wire.StatusTryAgain, s.request(wire.OperationQuery, sim.NewTransaction("HGETALL b")).Response.Status)
		require.Equal(s.t, fieldCount, s.countFields("a"))
		s.startNodes(s.a, s.b)
		s.waitUntilHealthy()
		s.requireDamaged("approved loss", "HGETALL b")
		require.Equal(s.t, []int{fieldCount, fieldCount}, []int{s.countFields("a"), s.countFields("c")})
	})
}

func TestRestoreHasCollectionsAndOutcomes(t *testing.T) {
	runScript(t, donorOptions, func(s *scenario) {
		s.writeHash("a")
		s.flushAllEntries()
		require.NoError(s.t, s.SyncArchive())
		transaction := sim.NewTransaction("RPUSH events scan", "HDEL a field00")
		transaction.IdempotencyID = []byte("scan-1")
		kept := s.request(wire.OperationTransaction, transaction)
		s.Run(time.Second)
		s.waitUntilRestorable(s.execute("RPUSH events later", "DEL a"))
		target := s.restoreToTime(s.getArchivedTime(kept))
		require.True(s.t, target.request(wire.OperationTransaction, transaction).Response.Found)
		target.requireReplies("*1 scan", "LRANGE events 0 -1")
		require.Equal(s.t, fieldCount-1, target.countFields("a"))
	})
}

func TestRestoreKeepsAnIncompleteCollectionDamaged(t *testing.T) {
	runScript(t, donorOptions, func(s *scenario) {
		s.setStoreFate(sim.StoreFails, 0, isUpload)
		s.loseElements()
		s.approveLostBlocks()
		s.mergeAllTables()
		s.Store.Filter = nil
		require.NoError(s.t, s.SyncArchive())
		last := s.writeKey()
		s.waitUntilRestorable(last)
		target := s.restoreToTime(s.getArchivedTime(last))
		target.requireDamaged("approved loss", "HLEN b")
		require.Equal(s.t, fieldCount, target.countFields("c"))
	})
}

// mergeAllTables overwrites one key until no table of the present checkpoint remains.
func (s *scenario) mergeAllTables() {
	s.t.Helper()
	through := s.getServer().GetReplica(0).GetLastDecree()
	defer s.SetValueSize(0)
	for round := 0; ; round++ {
		require.Less(s.t, round, 20, "no full merge")
		s.SetValueSize(int(s.getManifest().GetSize()))
		s.putKey("padding")
		s.flushAllEntries()
		s.deleteKey("padding")
		s.flushAllEntries()
		if files := s.getManifest().Files; files[len(files)-1].Through.Decree > through {
			return
		}
	}
}

func (s *scenario) countTableRecords() (count int64) {
	for _, file := range s.getManifest().Files {
		count += file.RecordCount
	}
	return count
}

func TestMergesDropTheElementsOfRemovedCollections(t *testing.T) {
	variants := map[string]string{"deleted": "DEL a", "replaced": "SET a text", "expired": "PEXPIRE a 500"}
	runVariants(t, sim.Options{Configure: keepEntriesInLog}, variants, func(s *scenario, line string) {
		s.writeHash("a")
		s.writeHash("b")
		s.flushAllEntries()
		s.execute(line)
		entries, _ := s.a.GetReplica(0).GetEntries()
		require.Less(s.t, entries[len(entries)-1].GetSize(), 100, "the entry depends on the collection's size")
		s.Run(time.Second)
		s.execute("EXISTS a") // It has the time of the expiry committed.
		s.mergeAllTables()
		require.InDelta(s.t, fieldCount+initialWriteCount+1, s.countTableRecords(), 3)
		require.Equal(s.t, fieldCount, s.countFields("b"))
	})
}

func TestTransactionKeysAreExportedFromQuarantine(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		s.dropReplica(s.c)
		s.execute("RPUSH events scan", "HSET fields status sorted")
		s.waitForIdleDisks()
		s.approveDroppedCopy()
		s.requireReplies(":0", "EXISTS events fields")
		require.Contains(s.t, s.exportKeys(s.listQuarantine()[0]), "events")
	})
}

func TestMarksListEachKeyOfALostTransaction(t *testing.T) {
	runBoundScript(t, configureLongRetention, func(s *scenario, first, second *sim.Node) {
		s.waitUntilRestorable(s.writeKey())
		s.setStoreFate(sim.StoreFails, 0, selectAllRequests)
		events, fields := s.newKey(0), s.newKey(0)
		lost := s.execute("RPUSH "+events+" scan", "HSET "+fields+" status sorted", "GET "+s.newKey(0))
		s.cutPower(s.Nodes...)
		s.Store.Filter = nil
		s.startNodes(first, second)
		loss := s.requireMarkBound(lost)
		require.Equal(s.t, []any{true, []api.Text{api.Text(events), api.Text(fields)}}, []any{loss.HasAllKeys, loss.Keys})
	})
}

func TestMarksDoNotListAPartOfATransaction(t *testing.T) {
	runBoundScript(t, configureLongRetention, func(s *scenario, first, second *sim.Node) {
		s.waitUntilRestorable(s.writeKey())
		s.setStoreFate(sim.StoreFails, 0, selectAllRequests)
		longKey := strings.Repeat("x", 300)
		for s.Config.GetKeyMap().FindPartition([]byte(longKey)) != 0 {
			longKey += "x"
		}
		lost := s.execute("HSET "+s.newKey(0)+" status sorted", "RPUSH "+longKey+" scan")
		s.cutPower(s.Nodes...)
		s.Store.Filter = nil
		s.startNodes(first, second)
		require.False(s.t, s.requireMarkBound(lost).HasAllKeys)
	})
}

// The header's long key fills the first block, so the range of the lost one starts directly after it.
func TestReportNamesAHeaderThatEndsThePreviousBlock(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		random := make([]byte, model.MaxKeySize/2-1)
		_, _ = rand.NewChaCha8([32]byte{}).Read(random)
		key := fmt.Sprintf("a%x", random)
		s.writeHash(key)
		s.flushAllEntries()
		s.loseBlock(2)
		require.Equal(s.t, api.Text(key), s.diagnosePartition(0).Loss.KeyRanges[0].Start)
		require.True(s.t, s.isAtRisk(key))
	})
}

// The counter's long key fills the first block, and the lost one has its idempotency IDs.
func TestReportNamesACounterWhoseIdempotencyIDsAreLost(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		random := make([]byte, model.MaxKeySize/2-1)
		_, _ = rand.NewChaCha8([32]byte{}).Read(random)
		key := fmt.Sprintf("a%x", random)
		for index := range 3 {
			increment := sim.NewTransaction("INCR " + key)
			increment.IdempotencyID = fmt.Append(nil, index)
			require.True(s.t, s.request(wire.OperationTransaction, increment).IsOK())
		}
		s.flushAllEntries()
		s.loseBlock(2)
		require.True(s.t, s.isAtRisk(key))
	})
}

// The header comes from the cache, and the run has missed by the time that it checks the collection.
func TestVoidRunStoresNoWrongVerdict(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		s.loseElements()
		s.approveLostBlocks()
		s.mergeAllTables()
		for range 5 {
			s.requireReplies(":1", "EXISTS c")
		}
		require.Equal(s.t, fmt.Sprint(":0 :", fieldCount), formatReplies(s.execute("SALVOR.ACCEPT c", "HLEN c")))
	})
}
