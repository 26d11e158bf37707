package incident

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/meta"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// pendingPeriod exceeds each timeout of a salvage.
const pendingPeriod = 50 * time.Second

// donorKind is what the stopped node c has of a block that is lost on a and b.
type donorKind uint8

const (
	donorHasTable donorKind = iota
	donorHasEntries
	donorHasOlderTable
	donorKindCount
)

// loseBlockThatCHas returns the writes of a table whose first block is lost on a and b. c is down, and has their values.
func (s *scenario) loseBlockThatCHas(kind donorKind) []*sim.Call {
	s.t.Helper()
	s.SetValueSize(tableValueSize)
	writes := s.writeKeys(20)
	if kind != donorHasEntries {
		s.writeTable(0)
	}
	if kind == donorHasOlderTable {
		writes = append(writes, s.writeKeys(40)...) // The next flush merges both.
	}
	s.waitForIdleDisks()
	s.dropReplica(s.c)
	s.writeTable(0)
	require.Len(s.t, s.getManifest().Files, 1)
	s.loseBlock(0)
	return writes
}

func (s *scenario) requireRepairWithoutDeletion(writes []*sim.Call) {
	s.t.Helper()
	require.True(s.t, s.RunUntil(2*time.Minute, func() bool { return s.IsHealthy() && countLostBlocks(s.getServer()) == 0 }), "the block stays lost")
	require.Empty(s.t, s.GetRecord(0).Deletions)
	s.requireValues(writes...)
	s.verifyRecovery(0)
}

// finalizeUpgradeAfterRecovery permits the replay of the keys that an approval has masked before model.MaskVersion.
func (s *scenario) finalizeUpgradeAfterRecovery() {
	s.t.Helper()
	if !s.GetState().Definition.HasVersion(model.MaskVersion) {
		s.Run(observationPeriod)
		s.waitUntilHealthy()
		_, err := sim.RunCommand(s.Cluster, (*meta.Leader).FinalizeUpgrade)
		require.NoError(s.t, err)
	}
}

func selectSalvageReplies(batch *wire.Replication) bool {
	return slices.ContainsFunc(batch.EntryReplies, func(reply wire.EntryReply) bool { return reply.Epoch == 0 })
}

// dropDonatedData drops what c sends for a repair or a salvage.
func (s *scenario) dropDonatedData() {
	interceptMessages(s, s.c.Address(), anyAddress, sim.Drop, func(*wire.BlockReply) bool { return true })
	interceptMessages(s, s.c.Address(), anyAddress, sim.Drop, selectSalvageReplies)
}

// supplyFaults keep the running node c from supplying its data, or the primary from storing it. Each returns the node at fault.
var supplyFaults = []struct {
	name   string
	inject func(*scenario) *sim.Node
}{
	{"the donor has no descriptors", func(s *scenario) *sim.Node {
		s.c.Disk.SetDenial(fault.Denial{Descriptors: true})
		return s.c
	}},
	{"the donor cannot open its files", func(s *scenario) *sim.Node {
		s.c.Disk.SetDenial(fault.Denial{Paths: []string{"tables", "quarantine"}})
		return s.c
	}},
	{"the donor's replies are lost", func(s *scenario) *sim.Node {
		s.dropDonatedData()
		return s.c
	}},
	{"the primary has no descriptors", func(s *scenario) *sim.Node {
		s.a.Disk.SetDenial(fault.Denial{Descriptors: true})
		return s.a
	}},
}

// Whatever c has, and whichever fault begins at whichever step of the repair or the salvage, an approval destroys nothing.
func TestApprovalDestroysNothingThatARunningNodeHas(t *testing.T) {
	t.Parallel()
	for kind := range donorKindCount {
		for _, supplyFault := range supplyFaults {
			t.Run(fmt.Sprint(kind, " ", supplyFault.name), func(t *testing.T) {
				runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
					writes := s.loseBlockThatCHas(kind)
					s.dropDonatedData()
					s.startNodes(s.c)
					s.waitUntilHealthy()
					s.Run(time.Duration(rand.New(rand.NewPCG(s.seed, 0)).Int64N(int64(3 * time.Second))))
					s.restoreNetwork()
					faulty := supplyFault.inject(s)
					s.approveLoss(0, s.diagnosePartition(0).Loss)
					s.Run(pendingPeriod)
					faulty.Disk.SetDenial(fault.Denial{})
					s.restoreNetwork()
					s.requireNoDestroyedKey(writes)
				})
			})
		}
	}
}

// The primary's own repair is the only attempt that can show that c has the block.
func TestApprovalDestroysNothingOfAHolderThatFailsToSendTheBlock(t *testing.T) {
	runInBothVersions(t, func(s *scenario) {
		s.SetValueSize(tableValueSize)
		writes := s.writeTable(20)
		s.waitUntil("every copy has the table", func() bool { return s.c.GetReplica(0).GetManifest().Position == s.getManifest().Position })
		interceptMessages(s, s.c.Address(), anyAddress, sim.Drop, func(reply *wire.BlockReply) bool { return reply.Count > 0 })
		for _, node := range []*sim.Node{s.a, s.b} {
			s.damageSector(node, getFirstSector(s.getManifest().Files[0]), fault.ModeZero)
		}
		require.Positive(s.t, s.runTask(wire.TaskScrub).BlocksUnrepairable)
		s.approveLoss(0, s.diagnosePartition(0).Loss)
		s.Run(pendingPeriod)
		s.restoreNetwork()
		s.finalizeUpgradeAfterRecovery()
		s.requireNoDestroyedKey(writes)
	})
}

func TestSilentDonorDelaysNoApproval(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		writes := s.loseBlockThatCHas(donorHasEntries)
		s.dropDonatedData()
		s.startNodes(s.c)
		s.waitUntilHealthy()
		s.approveAndDelete()
		require.True(s.t, s.flushNewKey())
		s.restoreNetwork()
		s.waitForReplayAdvice()
		s.requireReplayOfMaskedKeys(writes)
	})
}

func TestSalvageAwaitsDiskSpace(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		writes := s.loseBlockThatCHas(donorHasOlderTable)
		s.dropDonatedData()
		s.startNodes(s.c)
		s.waitUntilHealthy()
		s.limitFreeBytes(s.a, s.getManifest().GetSize())
		s.restoreNetwork()
		requests := interceptMessages(s, s.a.Address(), s.c.Address(), sim.Deliver, func(request *wire.BlockRequest) bool {
			return request.File != s.getManifest().Files[0]
		})
		s.Run(waitTimeout)
		require.Empty(s.t, requests.matches, "the primary fetches an older table")
		s.limitFreeBytes(s.a, 1<<30)
		s.requireRepairWithoutDeletion(writes)
	})
}

// Each reply of c takes longer than the first timeout of a donor.
func TestSlowDonorSalvages(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		writes := s.loseBlockThatCHas(donorHasOlderTable)
		s.dropDonatedData()
		s.startNodes(s.c)
		s.waitUntilHealthy()
		s.restoreNetwork()
		replies := interceptMessages(s, s.c.Address(), s.a.Address(), sim.Drop, selectSalvageReplies)
		for step := 0; countLostBlocks(s.a) > 0; step++ {
			require.Less(s.t, step, 30, "the block stays lost")
			delayed := replies.matches
			replies.matches = nil
			s.Run(3 * time.Second)
			for _, batch := range delayed {
				s.a.GetReplica(0).HandleEntryReply(s.c.ID, &batch.EntryReplies[0])
			}
		}
		s.requireRepairWithoutDeletion(writes)
	})
}

func TestDamagedEntryOfADonorCostsOnlyItsKey(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		s.SetValueSize(tableValueSize)
		writes := s.writeKeys(20)
		s.waitForIdleDisks()
		s.dropReplica(s.c)
		s.damageFrame(s.c, writes[1], fault.ModeFlip)
		s.writeTable(0)
		s.loseBlock(0)
		s.startNodes(s.c)
		s.waitUntil("an intact entry is salvaged", func() bool { return s.Get(writes[0].Key).IsOK() })
		s.requireValues(slices.Delete(slices.Clone(writes), 1, 2)...)
		require.Equal(s.t, wire.StatusDamaged, s.Get(writes[1].Key).Response.Status)
		s.approveLostBlocks()
		s.verifyRecovery(1)
	})
}

// c's first item has missed a deletion of the range that is lost next. Its second has the deletion.
func TestOlderItemDoesNotHideABetterOne(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		writes := s.loseBlockThatCHas(donorHasEntries)
		s.approveLostBlocks()
		s.startNodes(s.c)
		s.waitUntilHealthy()
		present, absent := s.splitByPresence(writes)
		require.NotEmpty(s.t, absent)
		s.waitForIdleDisks()
		s.dropReplica(s.c)

		// The second approval rewrites the table without a new write, so the first item still reaches it.
		s.loseBlock(2)
		s.approveLoss(0, s.diagnosePartition(0).Loss)
		s.waitUntil("the second approval has taken effect", func() bool { return len(s.getManifest().AcceptedBlocks) == 2 })
		s.waitForIdleDisks()
		present, _ = s.splitByPresence(present)
		file := s.getManifest().Files[0]
		for block := range file.Size / file.BlockSize {
			s.damageBlock(file, block)
		}
		require.Positive(s.t, s.runTask(wire.TaskScrub).BlocksUnrepairable)
		requests := interceptMessages(s, s.a.Address(), s.c.Address(), sim.Deliver, func(batch *wire.Replication) bool {
			return slices.ContainsFunc(batch.EntryRequests, func(request wire.EntryRequest) bool { return request.Candidate > 0 })
		})
		s.startNodes(s.c)
		s.waitUntil("the primary asks for the second item", func() bool { return len(requests.matches) > 0 })
		s.Run(2 * observationPeriod)
		s.requireValues(present...)
	})
}

// The seal that has voided c's checkpoint is pruned, and the partition's decrees have passed it.
func TestContradictedCheckpointSalvagesNothing(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		s.LeaveFaultModel()
		first := s.writeTable(400)
		images := []fault.Image{s.a.Disk.Snapshot(), s.b.Disk.Snapshot()}
		overwriteKeys := func(count int) (writes []*sim.Call) {
			for index := range count {
				writes = append(writes, s.putKey(first[index%len(first)].Key))
			}
			s.writeTable(0)
			return writes
		}
		overwriteKeys(70)
		s.cutPower(s.a, s.b, s.c)
		s.replaceDisks([]*sim.Node{s.a, s.b}, images)
		s.startNodes(s.a, s.b)
		s.waitForWriteSet(s.a, s.b)
		newest := overwriteKeys(60)
		lostFile := s.getManifest().Files[0]
		s.SetValueSize(8)
		s.writeKeys(20)
		s.startNodes(s.c)
		s.waitUntil("the partition is stopped", func() bool { return s.GetRecord(0).IsStopped() })
		s.waitForWriteSet(s.a, s.b, s.c)
		s.approveLoss(0, s.diagnosePartition(0).Loss)
		for range 4 {
			s.waitUntilHealthy()
			s.writeKey()
			primary := s.getServer()
			s.dropReplica(primary)
			s.startNodes(primary)
		}
		s.waitUntilHealthy()
		s.runTask(wire.TaskCheckpoint)
		s.waitForIdleDisks()
		require.Contains(s.t, s.getManifest().Files, lostFile)
		require.False(s.t, s.GetRecord(0).IsVoid(model.Position{Ballot: first[0].Response.Ballot, Decree: lostFile.Through.Decree}))

		s.damageBlock(lostFile, 1)
		s.runTask(wire.TaskScrub)
		s.Run(2 * observationPeriod)
		require.Positive(s.t, countLostBlocks(s.getServer()))
		for _, write := range newest {
			if s.Get(write.Key).Response.Status != wire.StatusDamaged {
				s.requireValues(write)
			}
		}
	})
}

// c gets no request before the fault, so it has no item in memory.
func TestApprovalDestroysNothingOfADonorThatCannotReadItsQuarantine(t *testing.T) {
	runInBothVersions(t, func(s *scenario) {
		writes := s.loseBlockThatCHas(donorHasEntries)
		interceptMessages(s, anyAddress, s.c.Address(), sim.Drop, func(batch *wire.Replication) bool { return len(batch.EntryRequests) > 0 })
		s.startNodes(s.c)
		s.waitUntilHealthy()
		s.waitForIdleDisks()
		s.c.Disk.SetDenial(fault.Denial{Paths: []string{"quarantine"}})
		s.restoreNetwork()
		s.approveLoss(0, s.diagnosePartition(0).Loss)
		s.Run(pendingPeriod)
		s.c.Disk.SetDenial(fault.Denial{})
		s.finalizeUpgradeAfterRecovery()
		s.requireNoDestroyedKey(writes)
	})
}

// c's replies have the partition's positions, and omit a write that only another branch has approved as lost.
func TestSalvageRefusesTheApprovalsOfAnotherBranch(t *testing.T) {
	variants := map[string]func(*wire.EntryReply){
		"entry": func(reply *wire.EntryReply) {
			reply.Entries = slices.Clone(reply.Entries)
			if last := len(reply.Entries) - 1; last > 0 {
				reply.Entries[last] = reply.Entries[last].ToLost(0, reply.Entries[last-1].Digest)
			} else {
				reply.Entries = nil // The primary has refused the lost entry, and asks for it again.
			}
		},
		"entry in a checkpoint": func(reply *wire.EntryReply) {
			if reply.Checkpoint != nil {
				reply.Checkpoint = new(*reply.Checkpoint)
				reply.Checkpoint.LostEntries = []model.DecreeRange{{First: 1, Last: 1}}
			}
		},
		"block": func(reply *wire.EntryReply) {
			if reply.Checkpoint != nil {
				reply.Checkpoint = new(*reply.Checkpoint)
				reply.Checkpoint.AcceptedBlocks = []model.LostBlock{{File: model.FileID{Ballot: 1}}}
			}
		},
	}
	runVariants(t, sim.Options{Configure: keepEntriesInLog}, variants, func(s *scenario, changeReply func(*wire.EntryReply)) {
		s.loseBlockThatCHas(donorHasOlderTable)
		replies := interceptMessages(s, s.c.Address(), s.a.Address(), sim.Drop, selectSalvageReplies)
		s.startNodes(s.c)
		replyCount := 0
		for end := s.Now() + waitTimeout; s.Now() < end; s.Run(quietPeriod) {
			for ; replyCount < len(replies.matches); replyCount++ {
				reply := replies.matches[replyCount].EntryReplies[0]
				changeReply(&reply)
				s.a.GetReplica(0).HandleEntryReply(s.c.ID, &reply)
			}
		}
		require.Positive(s.t, replyCount)
		require.Positive(s.t, countLostBlocks(s.a))
	})
}

// c has answered the last periodic repair, and its sector becomes readable again just before the approval.
func TestApprovalRepeatsARepairThatEveryHolderHasAnswered(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		writes := s.writeTable(20)
		path := getFirstSector(s.getManifest().Files[0]).File
		intact := s.readFile(s.c, path)
		s.loseBlock(0)
		loss := s.diagnosePartition(0).Loss
		file, err := s.c.Disk.FS().Open(path)
		require.NoError(s.t, err)
		require.NoError(s.t, errors.Join(vfs.WriteDurablyAt(file, intact[:vfs.SectorSize], 0), file.Close()))
		s.approveLoss(0, loss)
		s.requireRepairWithoutDeletion(writes)
	})
}

// The primary lacks descriptors for a moment after each of the tables that its last salvage writes. One of those moments fails
// only the flush that would install them.
func TestApprovalDeletesNothingAfterAFailedFlushOfSalvagedTables(t *testing.T) {
	runVariants(t, donorOptions, map[string]int{"first table": 1, "second table": 2}, func(s *scenario, tableCount int) {
		s.writeArchivedHistory()
		loss := s.reportBlockWithoutWarning()
		s.Store.Filter = nil
		s.writeKey()
		countTables := func() int {
			return len(slices.DeleteFunc(s.listFiles(s.a, "tables"), func(name string) bool { return !strings.HasSuffix(name, ".table") }))
		}
		tableCount += countTables()
		s.startTool(loss.Token)
		s.waitUntil("the salvage has written the table", func() bool { return countTables() >= tableCount })
		s.a.Disk.SetDenial(fault.Denial{Descriptors: true})
		s.Run(quietPeriod)
		s.a.Disk.SetDenial(fault.Denial{})
		s.verifyApprovedKeysAreKept()
	})
}
