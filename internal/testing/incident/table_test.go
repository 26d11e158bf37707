package incident

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// tableValueSize puts a few values in each table block.
const tableValueSize = 1000

// writeTable writes keyCount keys, and returns once every member has installed them as a checkpoint.
func (s *scenario) writeTable(keyCount int) []*sim.Call {
	s.t.Helper()
	s.SetValueSize(tableValueSize)
	writes := s.writeKeys(keyCount)
	s.runTask(wire.TaskCheckpoint)
	s.waitForIdleDisks()
	return writes
}

func TestIncident13RestartCopiesOnlyMissedWrites(t *testing.T) {
	const storedCount, missedCount = 200, 5
	variants := map[string]bool{"missed entries": false, "missed checkpoint": true}
	runVariants(t, sim.Options{Configure: keepEntriesInLog}, variants, func(s *scenario, missesCheckpoint bool) {
		s.writeTable(storedCount)
		s.writeKeys(storedCount / 2)
		limit := 2 * missedCount * tableValueSize
		if missesCheckpoint {
			s.runTask(wire.TaskCheckpoint)
			s.waitForIdleDisks()
			limit += 16 << 10 // A table's index, digests and their mirror.
		}
		s.dropReplica(s.b)
		s.writeKeys(missedCount)
		if missesCheckpoint {
			s.runTask(wire.TaskCheckpoint)
		}
		copiedBefore := s.getBytesCopied()

		receivedSize := 0
		interceptMessages(s, anyAddress, s.b.Address(), sim.Deliver, func(message wire.Message) bool {
			receivedSize += len(wire.AppendMessage(nil, message))
			return false
		})
		s.startNodes(s.b)
		s.waitUntilHealthy()
		for _, size := range []int{int(s.getBytesCopied() - copiedBefore), receivedSize} {
			require.GreaterOrEqual(s.t, size, missedCount*tableValueSize)
			require.Less(s.t, size, limit)
		}
		s.verifySoleCopy(s.b)
	})
}

// isReplacingInstall reports whether entry installs a manifest that lacks a table of current.
func isReplacingInstall(entry model.Entry, current *model.Manifest) bool {
	manifest := &model.Manifest{}
	return entry.Kind == model.EntryInstall && model.Decode(entry.Key, manifest) == nil &&
		slices.ContainsFunc(current.Files, func(file model.TableFile) bool { return !slices.Contains(manifest.Files, file) })
}

func TestIncident29OldTablesOutliveUncommittedManifest(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		// The primary never learns that the backups have prepared the first manifest that replaces tables.
		var installDecree model.Decree
		var oldManifest *model.Manifest
		interceptMessages(s, s.a.Address(), s.b.Address(), sim.Deliver, func(batch *wire.Replication) bool {
			for _, prepare := range batch.Prepares {
				for _, entry := range prepare.Entries {
					if current := s.a.GetReplica(0).GetManifest(); installDecree == 0 && isReplacingInstall(entry, current) {
						installDecree, oldManifest = entry.Decree, current
					}
				}
			}
			return false
		})
		interceptMessages(s, anyAddress, s.a.Address(), sim.Drop, func(batch *wire.Replication) bool {
			return installDecree != 0 && hasAck(batch) && batch.Acks[0].Prepared >= installDecree
		})
		s.SetValueSize(tableValueSize)
		for round := 0; installDecree == 0; round++ {
			require.Less(s.t, round, 20, "no checkpoint replaced a table")
			s.writeKeys(4)
			s.a.GetReplica(0).RequestCheckpoint()
			s.Run(2 * quietPeriod)
		}
		s.waitForIdleDisks()
		for _, node := range s.Nodes {
			r := node.GetReplica(0)
			require.Equal(s.t, installDecree, r.GetPrepared())
			require.Equal(s.t, oldManifest.Files, r.GetManifest().Files)
			require.Greater(s.t, len(s.listFiles(node, "tables")), len(oldManifest.Files), "the old and the new tables exist")
		}

		// The primary supplies its committed point and is then lost, so only the backups' old tables remain.
		s.waitForSeal()
		require.Equal(s.t, installDecree-1, s.getLastSeal().RecoveryPoint.Decree)
		s.a.Wipe()
		s.restoreNetwork()
		s.waitForWriteSet(s.b, s.c)
		scrub := s.runTask(wire.TaskScrub)
		require.Zero(s.t, scrub.BlocksRepaired+scrub.BlocksUnrepairable)
		s.startNodes(s.a)
		s.verifyLosslessRecovery()
	})
}

// requireReadsOutside requires that exactly the keys from start to end fail as damaged, and returns their count.
func (s *scenario) requireReadsOutside(writes []*sim.Call, start, end string) (damagedCount int) {
	s.t.Helper()
	for _, write := range writes {
		if start <= write.Key && write.Key <= end {
			require.Equal(s.t, wire.StatusDamaged, s.Get(write.Key).Response.Status, write.Key)
			damagedCount++
		} else {
			s.requireValues(write)
		}
	}
	return damagedCount
}

func TestIncident36LostBlockDoesNotPreventFailover(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		writes := s.writeTable(100)
		sectors := s.listSectors(s.a, "tables/")
		for _, node := range s.Nodes {
			s.damageSector(node, sectors[len(sectors)/3], fault.Modes[s.seed%uint64(len(fault.Modes))])
		}
		require.Positive(s.t, s.runTask(wire.TaskScrub).BlocksUnrepairable)
		diagnosis := s.diagnosePartition(0)
		require.Equal(s.t, recovery.VerdictDamaged, diagnosis.Verdict)
		require.Equal(s.t, recovery.SourceBlock, diagnosis.Loss.LastDecreeSource)
		require.Len(s.t, diagnosis.Loss.KeyRanges, 1)
		keyRange := diagnosis.Loss.KeyRanges[0]

		s.dropReplica(s.a)
		require.Equal(s.t, "seal", s.getLastSeal().Kind)
		damagedCount := s.requireReadsOutside(writes, string(keyRange.Start), string(keyRange.End))
		require.True(s.t, 0 < damagedCount && damagedCount < len(writes)/2, "%d keys are damaged", damagedCount)
		s.writeKey()
		require.Equal(s.t, getNames(s.a), s.diagnosePartition(0).WaitingFor)

		s.startNodes(s.a)
		s.waitUntilHealthy()
		loss := s.diagnosePartition(0).Loss
		require.Equal(s.t, diagnosis.Loss.KeyRanges, loss.KeyRanges)
		s.approveLoss(0, loss)
		s.waitUntil("a new manifest omits the lost block", func() bool {
			return len(s.getServer().GetReplica(0).GetEvidence(0, model.Member{}).LostBlocks) == 0
		})
		require.Equal(s.t, recovery.VerdictProven, s.diagnosePartition(0).Verdict)
		s.verifyRecovery(damagedCount)
	})
}
