package incident

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

var largeMemoryTableOptions = sim.Options{Configure: func(settings *config.Settings) { settings.MemoryTableSize = 6 << 20 }}

// The flush adds a sixteenth of the keys again, or as many new ones. Only the primary's sample tells those apart.
func TestBackupLearnsTheLiveSizeWhereSpaceIsLow(t *testing.T) {
	runVariants(t, largeMemoryTableOptions, map[string]bool{"overwrites": true, "inserts": false}, func(s *scenario, isOverwrite bool) {
		s.SetValueSize(filledValueSize)
		keys := slices.Sorted(slices.Values(s.writeMergedKeys(0, filledKeyCount)))[:filledKeyCount/16]
		oldSize := s.getManifest().GetSize()
		for _, key := range keys {
			if !isOverwrite {
				key = s.newKey(0)
			}
			s.putKey(key)
		}
		s.requestFlush(0)
		s.Run(time.Second)
		expectedSize := s.getManifest().GetSize()
		if isOverwrite {
			expectedSize = oldSize
		}
		s.a.Disk.SetFreeBytes(new(int64(filledSize * 3 / 10)))
		s.a.GetReplica(0).RequestCheckpoint()
		s.Run(5 * time.Second)
		require.InEpsilon(s.t, expectedSize, s.c.GetReplica(0).EstimateLiveSize(), 0.025)
	})
}

// A tenth of garbage makes a merge due at the primary's level of space, which the copy would then have to fetch from the start.
func TestLowSpaceDoesNotRestartARunningCopy(t *testing.T) {
	runScript(t, largeMemoryTableOptions, func(s *scenario) {
		s.SetValueSize(filledValueSize)
		keys := slices.Sorted(slices.Values(s.writeMergedKeys(0, filledKeyCount)))
		oldest := s.getOldestFile(0)
		s.dropReplica(s.c)
		s.c.Wipe()
		requests := interceptMessages(s, s.c.Address(), anyAddress, sim.Drop, func(*wire.BlockRequest) bool { return true })
		s.c.Start()
		s.waitUntil("the copy starts", func() bool { return len(requests.matches) > 0 })
		s.writeAndFlush(keys[:filledKeyCount/10])
		s.b.Disk.SetFreeBytes(new(int64(filledSize * 30 / 100)))
		s.putKey(keys[0])
		s.Run(time.Second)
		s.writeAndFlush(keys[:1])
		s.b.Disk.SetFreeBytes(nil) // The primary keeps the reported level for a minute.
		s.Run(10 * time.Second)
		require.Equal(s.t, model.RoleLearner, getRole(s.c))
		require.Equal(s.t, oldest, s.getOldestFile(0))
		s.c.Kill()
		s.Run(10 * time.Second)
		s.writeAndFlush(keys[:1])
		s.waitUntil("the tables are merged without the copy", func() bool { return s.getOldestFile(0) != oldest })
	})
}

// A node reports reclaimable bytes only above 128 MiB of tables, so the test changes the heartbeats.
func TestReclaimableSpaceOfATargetAdmitsACopy(t *testing.T) {
	options := sim.Options{Nodes: 4, Configure: func(settings *config.Settings) {
		settings.MemoryTableSize, settings.ReplaceAfter = 6<<20, 5*time.Second
	}}
	runScript(t, options, func(s *scenario) {
		s.SetValueSize(filledValueSize)
		s.writeMergedKeys(0, filledKeyCount/4)
		spare := s.Nodes[slices.IndexFunc(s.Nodes, func(node *sim.Node) bool { return getRole(node) == model.RoleNone })]
		var reclaimableBytes int64
		interceptMessages(s, spare.Address(), sim.Meta, sim.Deliver, func(heartbeat *wire.Heartbeat) bool {
			if heartbeat.Rebuild != nil {
				heartbeat.Rebuild.FreeBytes, heartbeat.Rebuild.ReclaimableBytes = filledSize/8, reclaimableBytes
			}
			return false
		})
		s.c.Kill()
		require.False(s.t, s.RunUntil(20*time.Second, func() bool { return getRole(spare) != model.RoleNone }))
		reclaimableBytes = filledSize
		s.waitUntil("the spare node is a backup", func() bool { return getRole(spare) == model.RoleBackup })
	})
}
