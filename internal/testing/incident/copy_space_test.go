package incident

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

func TestEachHeartbeatReportsTheCurrentFreeSpace(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.waitForIdleDisks()
		for freeBytes := int64(8 << 30); freeBytes > 1<<30; freeBytes /= 2 {
			s.c.Disk.SetFreeBytes(&freeBytes)
			s.Run(2 * model.GetHeartbeatInterval(s.Config.Settings.Lease))
			require.LessOrEqual(s.t, s.GetLeader().GetStatus().Nodes[s.c.ID].FreeBytes, freeBytes)
		}
	})
}

func TestNewCopyDoesNotFillADiskThatShrankAfterItsAdmission(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.fillTables(8 * rebuildKeyCount)
		s.dropReplica(s.c)
		s.c.Wipe()
		s.c.Start()
		s.waitUntil("the copy is admitted", func() bool { return getRole(s.c) == model.RoleLearner })
		s.c.Disk.SetFreeBytes(new(s.getManifest().GetSize() / 2))
		traffic := s.measureBlocks(anyAddress, s.c.Address())
		s.waitForAlarm("a copy receives nothing")
		require.Zero(s.t, traffic.total)
		s.c.Disk.SetFreeBytes(nil)
		s.verifyLosslessRecovery()
	})
}

// C lacks no flush, so it learns of the merge from an install entry, and not from a checkpoint.
func TestLearnerDoesNotFillItsDiskForAMissedMerge(t *testing.T) {
	runVariants(t, largeLogOptions, map[string]bool{"idle": false, "a flush follows": true}, func(s *scenario, flushes bool) {
		s.SetValueSize(64 << 10)
		writes := s.writeKeys(160)
		s.flushAllEntries()
		oldest := s.getManifest().Files[0]
		freeBytes := new(int64(3 << 20))
		var limitSpace func() // It also takes the space of the log that C reclaims.
		limitSpace = func() {
			s.c.Disk.SetFreeBytes(freeBytes)
			s.After(time.Millisecond, limitSpace)
		}
		limitSpace()
		for _, write := range writes[:100] {
			s.deleteKey(write.Key)
		}
		s.flushAllEntries()
		s.SetValueSize(8)
		require.Contains(s.t, s.getManifest().Files, oldest)
		s.dropReplica(s.c)
		s.waitUntil("the tables are merged", func() bool { return !slices.Contains(s.getManifest().Files, oldest) })

		traffic := s.measureBlocks(anyAddress, s.c.Address())
		s.c.Start()
		for index := range 100 {
			sentAt := s.Now()
			s.putKey("key")
			require.Less(s.t, s.Now()-sentAt, quietPeriod, "a commit waits for the learner")
			if s.Run(20 * time.Millisecond); flushes && index == 50 {
				s.a.GetReplica(0).RequestCheckpoint()
			}
		}
		require.Zero(s.t, traffic.total)
		s.waitForAlarm("a copy receives nothing")
		freeBytes = nil
		s.verifyLosslessRecovery()
		s.waitUntil("C has the merged tables", func() bool { return !slices.Contains(s.c.GetReplica(0).GetManifest().Files, oldest) })
	})
}
