package incident

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/storage/archive"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/history"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestRestoreSurvivesAFailureAtEachStep(t *testing.T) {
	variants := map[string]func(*scenario){
		"new leader": func(s *scenario) { s.ElectLeader() },
		"power cut": func(s *scenario) {
			s.cutPower(s.Nodes...)
			s.ElectLeader()
			s.startNodes(s.Nodes...)
		},
		"lost metadata": func(s *scenario) {
			s.loseMetadata()
			s.rebuildMetadata()
		},
		"writes": func(s *scenario) {
			var writes []*sim.Call
			for _, node := range s.Nodes {
				writes = append(writes, s.sendWrite(node))
			}
			s.Run(3 * time.Second)
			s.waitUntilHealthy()
			for _, write := range writes {
				if write.IsOK() {
					s.requireValues(write)
				}
			}
		},
	}
	runVariants(t, sim.Options{Partitions: 3, Configure: configureArchive}, variants, func(s *scenario, interrupt func(*scenario)) {
		writes := s.writeTable(20)
		require.NoError(s.t, s.SyncArchive())
		s.deleteKey(writes[0].Key)
		writes = append(writes, s.writeTable(5)...)
		writes = append(writes, s.writeKey())
		s.waitUntilRestorable(writes[len(writes)-1])
		target := s.newEmptyCluster()
		target.setStoreFate(sim.StoreIsSlow, 20*time.Millisecond, selectAllRequests)
		require.NoError(s.t, target.RestoreArchive(s.Cluster, s.planRestore(archive.Latest)))
		target.Run(time.Duration(s.seed) * 70 * time.Millisecond)
		interrupt(target)
		target.Run(time.Second)
		target.waitUntilHealthy()
		target.requireValues(writes[1:]...)
		target.requireAbsent(writes[0])
	})
}

func TestHungStoreDoesNotDelayACopyThatReturns(t *testing.T) {
	runScript(t, sim.Options{Nodes: 6, Configure: configureDonor}, func(s *scenario) {
		s.writeArchivedHistory()
		s.killNodes(s.b, s.c)
		s.waitForReader(s.a)
		s.b.Wipe()
		s.c.Wipe()
		s.killNodes(s.a)
		isHung := false
		s.setStoreFate(sim.StoreIsSlow, time.Hour, func(request sim.StoreRequest) bool {
			isHung = isHung || s.seed%2 == 0 || isStoreRead(request) && strings.HasSuffix(request.Name, ".table")
			return isHung
		})
		s.startNodes(s.b, s.c)
		s.Run(5 * time.Second)
		require.True(s.t, isHung)
		s.startNodes(s.a)
		s.verifyLosslessRecovery()
	})
}

func TestHungStoreDelaysAnApprovedDeletionOnlyUntilItsTimeout(t *testing.T) {
	const salvageTimeout = 30 * time.Second
	runScript(t, donorOptions, func(s *scenario) {
		s.writeTable(20)
		s.setStoreFate(sim.StoreIsSlow, time.Hour, isStoreRead)
		s.loseBlock(2)
		s.approveLoss(0, s.diagnosePartition(0).Loss)
		s.Run(salvageTimeout)
		s.waitUntil("the block is deleted", func() bool { return len(s.GetRecord(0).Deletions) > 0 })
	})
}

// The store returns after merges have passed over the lost block.
func TestLateSalvageRevivesNoExpiredOrDeletedKey(t *testing.T) {
	runScript(t, donorOptions, func(s *scenario) {
		s.SetValueSize(8)
		expired, overwritten, deleted := s.writeExpiringKey(3*time.Second), s.writeKey(), s.writeKey()
		kept := s.writeTable(20)
		s.waitUntilRestorable(s.writeKey())
		s.deleteKey(deleted.Key)
		s.requireApplied(s.requestWith(history.Arguments{TTL: time.Second}, wire.OperationSet, overwritten.Key))
		s.setStoreFate(sim.StoreFails, 0, selectAllRequests)
		s.damageBlock(s.getManifest().Files[0], 0)
		require.Positive(s.t, s.runTask(wire.TaskScrub).BlocksUnrepairable)
		s.Run(4 * time.Second)
		for range 3 {
			s.writeTable(30)
		}
		s.Store.Filter = nil
		s.waitForSalvage(s.c)
		s.requireAbsent(expired, overwritten, deleted)
		s.requireValues(kept...)
	})
}
