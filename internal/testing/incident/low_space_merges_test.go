package incident

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// The limited disks have 5% of the live data free above their reserve, like a large node that live data fills to 85%, which a target of
// a rebuild may reach.
func TestOverwritesNeverReachTheReserve(t *testing.T) {
	const partitionCount, keysPerPartition, reservePercent, slackPercent = 6, 256, 25, 5
	options := sim.Options{Partitions: partitionCount, Configure: func(settings *config.Settings) { settings.MemoryTableSize = 6 << 20 }}
	runVariants(t, options, map[string]bool{"all disks": true, "the disks of the backups": false}, func(s *scenario, limitsPrimary bool) {
		s.SetValueSize(filledValueSize)
		var keys []string
		for partition := range model.PartitionID(partitionCount) {
			for range keysPerPartition {
				key := s.newKey(partition)
				if s.putKey(key); limitsPrimary || s.a.GetReplica(partition).GetRole() == model.RolePrimary {
					keys = append(keys, key)
				}
			}
			s.requestFlush(partition)
			s.Run(time.Second)
		}
		limited := slices.DeleteFunc(slices.Clone(s.Nodes), func(node *sim.Node) bool { return node == s.a && !limitsPrimary })
		for _, node := range limited {
			node.Disk.SetFreeBytes(new(s.measureTables(node) * (reservePercent + slackPercent) / 100))
		}
		random := rand.New(rand.NewPCG(s.seed, 0))
		for range partitionCount * keysPerPartition / 6 {
			key := keys[random.IntN(len(keys))]
			response := s.Put(key).Response
			require.Equal(s.t, wire.StatusOK, response.Status, response.Detail)
			s.requestFlush(s.Config.GetKeyMap().FindPartition([]byte(key)))
			s.Run(200 * time.Millisecond)
		}
	})
}

// The garbage reaches the reserve before the sizes of the runs make a merge due.
func TestPinOfAnAbsentCopyDoesNotKeepAClusterFull(t *testing.T) {
	options := sim.Options{Configure: func(settings *config.Settings) { settings.MemoryTableSize = 6 << 20 }}
	runScript(t, options, func(s *scenario) {
		keys := s.fillWithRuns()
		for files := s.getManifest().Files; s.getManifest().Files[len(s.getManifest().Files)-1] == files[len(files)-1]; keys = append(keys[1:], keys[0]) {
			s.writeAndFlush(keys[:1])
		}
		s.Run(time.Second)
		s.dropReplica(s.c)
		for _, node := range []*sim.Node{s.a, s.b} {
			node.Disk.SetFreeBytes(new(s.measureTables(node) / 2))
		}
		for _, key := range keys[:filledKeyCount/3] {
			s.pollUntil(time.Minute, "a value is accepted", func() bool { return s.Put(key).IsOK() })
			s.a.GetReplica(0).RequestCheckpoint()
			s.Run(200 * time.Millisecond)
		}
	})
}
