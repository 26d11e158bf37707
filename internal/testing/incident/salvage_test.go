package incident

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// replacementOptions has a fourth node, which replaces a copy that is down for 5 seconds.
var replacementOptions = sim.Options{Nodes: 4, Configure: func(settings *config.Settings) {
	keepEntriesInLog(settings)
	settings.ReplaceAfter = 5 * time.Second
}}

func (s *scenario) getManifest() *model.Manifest { return s.getServer().GetReplica(0).GetManifest() }

// damageBlock damages one block of file on each member that has the block.
func (s *scenario) damageBlock(file model.TableFile, block int64) {
	s.t.Helper()
	sector := fault.Sector{File: table.GetKey(0, &file).GetPath(true), Offset: block * vfs.SectorSize}
	for _, node := range s.getWriteSet() {
		if slices.Contains(s.listSectors(node, sector.File), sector) {
			s.damageSector(node, sector, fault.ModeZero)
		}
	}
}

// loseBlock damages one block of the primary's oldest table on every member, and has them notice.
func (s *scenario) loseBlock(block int64) {
	s.t.Helper()
	s.damageBlock(s.getManifest().Files[len(s.getManifest().Files)-1], block)
	require.Positive(s.t, s.runTask(wire.TaskScrub).BlocksUnrepairable)
}

func (s *scenario) deleteKey(key string) {
	s.t.Helper()
	require.True(s.t, s.RouteRequest(wire.OperationDelete, key).IsOK())
}

// waitForSalvage waits until the primary's checkpoint has no lost block, and donor has it or has deleted its surplus copy.
func (s *scenario) waitForSalvage(donor *sim.Node) {
	s.t.Helper()
	s.waitUntil("the block is salvaged", func() bool {
		server := s.getServer()
		return server != nil && getRole(server) == model.RolePrimary && countLostBlocks(server) == 0 &&
			(donor.GetReplica(0) == nil || s.getManifest().Position == donor.GetReplica(0).GetManifest().Position)
	})
}

// verifySalvage requires that no replica has a lost block any more, and that none keeps the data of the salvage.
func (s *scenario) verifySalvage(donor *sim.Node) {
	s.t.Helper()
	s.waitForSalvage(donor)
	s.Run(2 * observationPeriod)
	require.Zero(s.t, s.runTask(wire.TaskScrub).BlocksUnrepairable)
	require.Empty(s.t, s.listQuarantine())
	require.Empty(s.t, s.listAlarms())
	s.verifyLosslessRecovery()
}

// C has the writes in its log and misses their checkpoint, whose first block then goes bad on A and B.
func TestReturningCopyRebuildsABlockThatIsLostOnTheOthers(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		s.SetValueSize(1024)
		s.writeKeys(20)
		s.waitForIdleDisks()
		s.dropReplica(s.c)
		s.runTask(wire.TaskCheckpoint)
		s.waitForIdleDisks()
		s.loseBlock(0)

		s.startNodes(s.c)
		s.verifySalvage(s.c)
	})
}

// missCheckpoints drops C with writes and a delete in its log. A and B then put them in a table,
// change some of those keys in a second table, and release their entries.
func (s *scenario) missCheckpoints() {
	s.t.Helper()
	s.SetValueSize(tableValueSize)
	writes := s.writeKeys(100)
	s.deleteKey(writes[0].Key)
	s.waitForIdleDisks()
	s.dropReplica(s.c)
	s.writeTable(0)
	s.putKey(writes[1].Key)
	s.deleteKey(writes[2].Key)
	s.writeTable(1)
}

func TestFormerCopySalvagesALostBlock(t *testing.T) {
	variants := map[string]func(*scenario){
		"as a learner": func(s *scenario) { s.startNodes(s.c) },
		"as an assembler": func(s *scenario) {
			s.a.Kill()
			s.waitForReader(s.b)
			s.startNodes(s.c)
			s.waitForSalvage(s.c)
			s.startNodes(s.a)
		},
	}
	runVariants(t, sim.Options{Configure: keepEntriesInLog}, variants, func(s *scenario, rejoin func(*scenario)) {
		s.missCheckpoints()
		s.loseBlock(0)
		rejoin(s)
		s.verifySalvage(s.c)
		s.verifySoleCopy(s.b)
	})
}

// The deletion of one block finds a second lost block in the same table, and turns it into a gap.
func TestFormerCopySalvagesAGap(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		s.missCheckpoints()
		s.loseBlock(20)
		s.damageBlock(s.getManifest().Files[len(s.getManifest().Files)-1], 10)
		approved := s.diagnosePartition(0).Loss.KeyRanges
		require.Len(s.t, approved, 1)
		s.approveLostBlocks()
		require.True(s.t, slices.ContainsFunc(s.getManifest().Gaps, func(gap model.Gap) bool { return !gap.Accepted }))

		s.startNodes(s.c)
		s.waitForSalvage(s.c)
		s.Run(2 * observationPeriod)
		require.Zero(s.t, s.runTask(wire.TaskScrub).BlocksUnrepairable)
		approvedCount := 0
		for index := range s.keyCount {
			if key := fmt.Sprintf("parcel-%05d", index); string(approved[0].Start) <= key && key <= string(approved[0].End) {
				approvedCount++
			}
		}
		s.verifyRecovery(approvedCount)
	})
}

func TestReplacedCopySalvagesALostBlock(t *testing.T) {
	runScript(t, replacementOptions, func(s *scenario) {
		s.missCheckpoints()
		s.waitUntilHealthy()
		s.loseBlock(0)
		// C registers with a new leader, which hears of the lost block only later.
		interceptMessages(s, anyAddress, sim.Meta, sim.Drop, selectChange(wire.ChangeLostBlocks))
		s.ElectLeader()
		s.startNodes(s.c)
		s.Run(observationPeriod / 2)
		s.restoreNetwork()
		s.verifySalvage(s.c)
		s.waitUntil("the surplus copy is deleted", func() bool { return len(s.GetRecord(0).Copies) == model.ReplicaCount })
	})
}

// C cannot salvage the block, so no salvage can end before the leader plans C's role.
func TestSurplusCopyFollowsWhileABlockIsLost(t *testing.T) {
	runScript(t, replacementOptions, func(s *scenario) {
		s.dropReplica(s.c)
		s.writeTable(20)
		s.waitUntilHealthy()
		s.loseBlock(0)
		s.startNodes(s.c)
		s.waitUntil("the surplus copy follows the primary", func() bool { return getRole(s.c) == model.RoleLearner })
	})
}

// The lost table also holds a write that C missed, so C's values may be stale.
func TestUnprovenCopyOfALostBlockIsQuarantined(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		s.SetValueSize(tableValueSize)
		writes := s.writeKeys(20)
		s.waitForIdleDisks()
		s.dropReplica(s.c)
		s.putKey(writes[0].Key)
		s.writeTable(0)
		s.loseBlock(0)

		s.startNodes(s.c)
		s.waitUntilHealthy()
		require.Len(s.t, s.listAlarms(), 1)
		s.cutPower(s.c)
		s.startNodes(s.c)
		s.waitUntilHealthy()
		s.Run(2 * observationPeriod)
		require.Equal(s.t, wire.StatusDamaged, s.Get(writes[0].Key).Response.Status)
		items := s.listQuarantine()
		require.Len(s.t, items, 1)
		require.Equal(s.t, initialWriteCount+len(writes), items[0].EntryCount)
	})
}

// C has the keys of two lost blocks. The loss of the first is approved, so its keys must stay absent.
func TestSalvageDoesNotUndoAnApproval(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		writes := s.writeTable(20)
		s.dropReplica(s.c)
		s.loseBlock(0)
		s.approveLostBlocks()
		s.waitForIdleDisks()
		s.requireAbsent(writes[0])
		s.loseBlock(0)

		s.startNodes(s.c)
		s.waitUntilHealthy()
		s.Run(2 * observationPeriod)
		s.requireAbsent(writes[0])
		require.Len(s.t, s.listQuarantine(), 1)
	})
}

// C's quarantined table has a bad block of its own, which no other node can supply.
func TestQuarantineExportOmitsLostBlocks(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		writes := s.writeTable(20)
		s.dropReplica(s.c)
		s.damageSector(s.c, s.listSectors(s.c, "tables/")[0], fault.ModeZero)
		s.writeTable(40) // The flush merges both tables.
		s.loseBlock(2)
		s.startNodes(s.c)
		s.waitUntilHealthy()

		items := s.listQuarantine()
		require.Len(s.t, items, 1)
		page := s.exportFirstPage(items[0])
		require.Greater(s.t, string(page.Writes[0].Key), writes[0].Key)
		require.Equal(s.t, writes[len(writes)-1].Key, string(page.Writes[len(page.Writes)-1].Key))
	})
}

// A flush waits for C's disk, and meanwhile its table goes bad on A and B.
func TestScrubFindsDamageInAnOfferedTable(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		s.SetValueSize(tableValueSize)
		s.writeKeys(20)
		s.waitForIdleDisks()
		interceptMessages(s, anyAddress, s.c.Address(), sim.Drop, func(*wire.BlockReply) bool { return true })
		s.a.GetReplica(0).RequestCheckpoint()
		s.waitForIdleDisks()
		for _, node := range []*sim.Node{s.a, s.b} {
			s.damageSector(node, s.listSectors(node, "tables/")[0], fault.ModeFlip)
		}
		require.Positive(s.t, s.runTask(wire.TaskScrub).BlocksUnrepairable)
		s.dropReplica(s.c)
		s.c.Wipe()
		s.restoreNetwork()
		s.Run(2 * observationPeriod)
		s.startNodes(s.c)
		s.verifyLosslessRecovery()
	})
}

// Random writes, checkpoints and lost blocks surround a random absence of a node, whose return power cuts may interrupt.
// No read may return a wrong value, and the partition must become healthy.
func TestRandomSalvages(t *testing.T) {
	t.Parallel()
	for seed := range 25 * *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runScenario(t, sim.Options{Seed: seed, Configure: keepEntriesInLog}, runRandomSalvage)
		})
	}
}

func runRandomSalvage(s *scenario) {
	random := rand.New(rand.NewPCG(s.seed, 0))
	writeRandomKeys := func() {
		for range random.IntN(40) {
			s.SetValueSize(8 << random.IntN(8))
			operations := [...]wire.Operation{wire.OperationSet, wire.OperationSet, wire.OperationDelete, wire.OperationGet}
			s.RouteRequest(operations[random.IntN(4)], fmt.Sprintf("key%02d", random.IntN(60)))
		}
	}
	writeRandomTables := func() {
		for range random.IntN(3) {
			writeRandomKeys()
			s.writeTable(0)
		}
	}
	scrubAndApprove := func() {
		s.runTask(wire.TaskScrub)
		if loss := s.diagnosePartition(0).Loss; loss != nil {
			_, _ = s.Approve(0, loss.Token)
			s.Run(observationPeriod)
		}
	}
	for range 1 + random.IntN(3) {
		writeRandomTables()
		writeRandomKeys()
		s.waitForIdleDisks()
		absent := s.Nodes[random.IntN(len(s.Nodes))]
		s.dropReplica(absent)
		s.writeTable(0)
		for range 1 + random.IntN(2) {
			writeRandomTables()
			if files := s.getManifest().Files; len(files) > 0 {
				file := files[random.IntN(len(files))]
				s.damageBlock(file, random.Int64N(file.Size/vfs.SectorSize))
			}
			if random.IntN(5) == 0 {
				scrubAndApprove()
			}
		}
		absent.Start()
		for range random.IntN(4) {
			s.Run(time.Duration(random.Int64N(int64(10 * time.Millisecond << random.IntN(9)))))
			victims := [][]*sim.Node{{absent}, {s.Nodes[random.IntN(len(s.Nodes))]}, s.Nodes}[random.IntN(3)]
			s.cutPower(victims...)
			for _, victim := range victims {
				victim.Start()
			}
		}
		writeRandomKeys()
		s.waitUntilHealthy()
		s.Run(2 * observationPeriod)
		s.waitUntilHealthy()
	}
	for round := 0; s.runTask(wire.TaskScrub).BlocksUnrepairable > 0; round++ {
		require.Less(s.t, round, 10, "lost blocks remain after their approval")
		scrubAndApprove()
	}
	s.waitUntilHealthy()
	_, err := s.VerifyHistory()
	require.NoError(s.t, err)
}
