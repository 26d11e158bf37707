package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// dropDonations keeps the primary from salvaging from another node.
func (s *scenario) dropDonations() {
	interceptMessages(s, anyAddress, anyAddress, sim.Drop, func(batch *wire.Replication) bool { return len(batch.EntryReplies) > 0 })
}

// C has the only copy of a lost block's keys, and restarts before it has donated them.
func TestRestartBeforeTheSalvageKeepsTheLastCopy(t *testing.T) {
	variants := map[string]func(*scenario){
		"salvaged table": (*scenario).missCheckpoints,
		"log entries": func(s *scenario) {
			s.SetValueSize(tableValueSize)
			s.writeKeys(20)
			s.waitForIdleDisks()
			s.dropReplica(s.c)
			s.writeTable(0)
		},
	}
	runVariants(t, sim.Options{Configure: keepEntriesInLog}, variants, func(s *scenario, missTable func(*scenario)) {
		missTable(s)
		s.loseBlock(0)
		s.dropDonations()
		s.startNodes(s.c)
		s.Run(time.Second)
		require.Len(s.t, s.listQuarantine(), 1)
		s.dropReplica(s.c)
		s.restoreNetwork()
		s.startNodes(s.c)
		s.Run(10 * time.Second)
		require.Zero(s.t, s.runTask(wire.TaskScrub).BlocksUnrepairable, "quarantine has %d items", len(s.listQuarantine()))
	})
}

// A, the preferred primary, has the keys of a lost block in its log, and an
// undetected bad block in an older table that B and C have merged.
func TestSalvageFromACopyWithAnUndetectedBadBlock(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		writes := s.writeTable(20)
		s.writeKeys(40)
		s.waitForIdleDisks()
		s.dropReplica(s.a)
		oldSector := s.listSectors(s.a, "tables/")[1]
		s.writeTable(0)
		require.Len(s.t, s.getManifest().Files, 1, "the flush merges both tables")
		s.loseBlock(12)
		s.requireValues(writes...)

		s.dropDonations()
		s.startNodes(s.a)
		s.Run(time.Second)
		s.damageSector(s.a, oldSector, fault.ModeZero)
		s.restoreNetwork()
		s.Run(10 * time.Second)
		s.writeKeys(5)
		base := s.getManifest().Position.Decree
		s.getServer().GetReplica(0).RequestCheckpoint()
		s.Run(5 * time.Minute)
		damagedCount := 0
		for _, write := range writes {
			if s.Get(write.Key).Response.Status == wire.StatusDamaged {
				damagedCount++
			}
		}
		require.Greater(s.t, s.getManifest().Position.Decree, base, "no checkpoint; %d readable keys became damaged", damagedCount)
		require.Zero(s.t, damagedCount)
	})
}

// A becomes the primary before it has donated, and its older table has a bad block too.
func TestPrimarySalvagesFromItsOwnQuarantine(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		writes := append(s.writeTable(20), s.writeKeys(40)...)
		s.waitForIdleDisks()
		s.dropReplica(s.a)
		oldSector := s.listSectors(s.a, "tables/")[1]
		s.writeTable(0)
		require.Len(s.t, s.getManifest().Files, 1, "the flush merges both tables")
		s.loseBlock(12)

		s.dropDonations()
		s.startNodes(s.a)
		s.waitUntilHealthy()
		s.waitForIdleDisks()
		s.damageSector(s.a, oldSector, fault.ModeZero)
		primary := s.getServer()
		s.dropReplica(primary)
		s.runTask(wire.TaskScrub)
		s.startNodes(primary)
		s.waitForSalvage(s.a)
		require.Equal(s.t, model.RolePrimary, getRole(s.a))
		s.requireValues(writes...)

		s.restoreNetwork()
		s.Run(10 * time.Second)
		require.Zero(s.t, s.runTask(wire.TaskScrub).BlocksUnrepairable)
		s.verifyLosslessRecovery()
	})
}

// C returns after the approval of a block whose keys it has in its log.
func TestCopyOfAnApprovedBlockIsQuarantined(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		s.missCheckpoints()
		s.loseBlock(10)
		s.approveLostBlocks()
		s.startNodes(s.c)
		s.waitUntilHealthy()
		s.Run(2 * observationPeriod)
		require.Len(s.t, s.listQuarantine(), 1)
	})
}

// The members restart after they have lost a block, and then the replaced copy C returns.
func TestReplacedCopySurvivesARestartOfTheMembers(t *testing.T) {
	runScript(t, replacementOptions, func(s *scenario) {
		s.missCheckpoints()
		s.waitUntilHealthy()
		s.loseBlock(0)
		members := s.getWriteSet()
		s.stopNodes(members...)
		s.startNodes(members...)
		s.waitUntilHealthy()
		s.Run(2 * observationPeriod)
		s.startNodes(s.c)
		s.Run(20 * time.Second)
		require.Zero(s.t, s.runTask(wire.TaskScrub).BlocksUnrepairable, "quarantine has %d items", len(s.listQuarantine()))
	})
}

// One of C's log entries has lost its value, so C salvages nothing and its entries go to quarantine.
func TestQuarantineExportMarksDamagedEntries(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		s.SetValueSize(tableValueSize)
		writes := s.writeKeys(20)
		s.waitForIdleDisks()
		s.dropReplica(s.c)
		s.damageFrame(s.c, writes[5], fault.ModeZero)
		s.writeTable(0)
		s.loseBlock(0)
		s.startNodes(s.c)
		s.waitUntilHealthy()

		items := s.listQuarantine()
		require.Len(s.t, items, 1)
		page := s.exportFirstPage(items[0])
		require.Len(s.t, page.Writes, initialWriteCount+len(writes))
		for _, write := range page.Writes[initialWriteCount:] {
			if string(write.Key) == writes[5].Key {
				require.Equal(s.t, "damaged", write.Operation)
			} else {
				require.Equal(s.t, "set", write.Operation)
				require.Len(s.t, write.Value, tableValueSize)
			}
		}
	})
}

// The power fails before every switch to the checkpoint is durable, and its table goes bad on every node.
func TestLogRestoresATableAfterAPowerCut(t *testing.T) {
	variants := map[string]bool{"no switch is durable": false, "two switches are durable": true}
	runVariants(t, sim.Options{Configure: keepEntriesInLog}, variants, func(s *scenario, areTwoDurable bool) {
		s.SetValueSize(tableValueSize)
		s.writeKeys(20)
		s.a.GetReplica(0).RequestCheckpoint()
		s.waitUntil("the primary has switched", func() bool { return !s.getManifest().IsEmpty() })
		file := s.getManifest().Files[0]
		s.cutPower(s.c)
		if areTwoDurable {
			s.waitForWriteSet(s.a, s.b)
			s.waitForIdleDisks()
		}
		s.cutPower(s.a, s.b)
		for _, node := range s.Nodes {
			s.damageSector(node, getFirstSector(file), fault.ModeZero)
			node.Start()
		}
		require.True(s.t, s.c.GetReplica(0).GetManifest().IsEmpty())
		require.Equal(s.t, areTwoDurable, !s.a.GetReplica(0).GetManifest().IsEmpty())
		s.Run(2 * observationPeriod)
		require.Zero(s.t, s.runTask(wire.TaskScrub).BlocksUnrepairable)
		s.verifyLosslessRecovery()
	})
}

// C's log does not show its last writes to be committed, and the seal that would is pruned.
func TestCopyBehindAPrunedSealSalvagesALostBlock(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		s.missCheckpoints()
		for range 5 {
			s.killNodes(s.a, s.b)
			s.startNodes(s.a, s.b)
			s.waitForWriteSet(s.a, s.b)
			s.writeKey()
		}
		require.Equal(s.t, model.PrunedProven, s.GetRecord(0).Seals[0].Pruned)
		s.loseBlock(0)
		s.startNodes(s.c)
		s.waitForSalvage(s.c)
		s.Run(10 * time.Second)
		require.Len(s.t, s.listQuarantine(), 1, "the entries that the pruned seal has clipped")
		s.verifyLosslessRecovery()
	})
}

// C cannot donate, and an approval would have it deleted.
func TestDecommissionedCopyOfALostBlockIsQuarantined(t *testing.T) {
	runScript(t, replacementOptions, func(s *scenario) {
		s.missCheckpoints()
		s.waitUntilHealthy()
		s.loseBlock(0)
		s.decommissionFormerCopy()
		s.dropDonations()
		s.startNodes(s.c)
		s.Run(2 * observationPeriod)
		require.Len(s.t, s.listQuarantine(), 1)
	})
}
