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

// A garbage share of 5.5% makes a merge due from a weight of 6, and wire.Ack.LowSpace alone gives at most 3. The overwritten keys are
// adjacent, so the estimate of the garbage is exact to one sample.
func TestSpaceLevelOfABackupMakesAMergeDue(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		freePercent  int64
		expectsMerge bool
	}{
		"the backup is near its reserve": {37, true},
		"the backup has more free space": {50, false},
	} {
		options := sim.Options{Configure: func(settings *config.Settings) { settings.MemoryTableSize = 6 << 20 }}
		runScenario(t, options, func(s *scenario) {
			s.description = name
			s.SetValueSize(filledValueSize)
			keys := s.writeMergedKeys(0, filledKeyCount)
			slices.Sort(keys)
			oldest := s.getOldestFile(0)
			s.writeAndFlush(keys[:filledKeyCount*55/1000])
			s.Run(5 * time.Second)
			s.c.Disk.SetFreeBytes(new(filledSize * test.freePercent / 100))
			s.putKey(keys[0]) // A node measures its free space in the tick after a write.
			s.Run(time.Second)
			s.writeAndFlush(keys[:1])
			require.Equal(s.t, test.expectsMerge, s.RunUntil(10*time.Second, func() bool { return s.getOldestFile(0) != oldest }))
			require.Len(s.t, s.getWriteSet(), model.ReplicaCount)
		})
	}
}

// Each of three nodes lacks one of four partitions. With that copy, 6% of the live data would be free above its reserve, so 10% of
// garbage must make a merge due.
func TestIncomingCopiesRaiseTheSpaceLevel(t *testing.T) {
	t.Parallel()
	const partitionCount, keyCount, reservePercent, slackPercent, rebuildPriority = 4, 256, 25, 6, 1
	options := sim.Options{Nodes: 4, Partitions: partitionCount, Configure: func(settings *config.Settings) {
		settings.MemoryTableSize, settings.ReplaceAfter = 6<<20, 5*time.Second
	}}
	runScenario(t, options, func(s *scenario) {
		s.SetValueSize(filledValueSize)
		var keys [partitionCount][]string
		for partition := range model.PartitionID(partitionCount) {
			keys[partition] = s.writeMergedKeys(partition, keyCount)
		}
		requests := interceptMessages(s, anyAddress, anyAddress, sim.Drop, func(request *wire.BlockRequest) bool { return request.Priority == rebuildPriority })
		s.c.Kill()
		s.waitUntil("the rebuild starts", func() bool { return len(requests.matches) > 0 })
		s.Run(2 * time.Second)
		const diskSize = partitionCount * keyCount * filledValueSize * (100 + reservePercent + slackPercent) / 100
		for _, node := range s.Nodes {
			if node != s.c {
				node.Disk.SetFreeBytes(new(diskSize - s.measureTables(node)))
			}
		}
		var partition model.PartitionID
		for len(s.GetRecord(partition).WriteSet) < model.ReplicaCount {
			partition++
		}
		oldest := s.getOldestFile(partition)
		for _, key := range slices.Sorted(slices.Values(keys[partition]))[:keyCount/10] {
			s.putKey(key)
		}
		s.Run(time.Second)
		s.requestFlush(partition)
		isMerged := s.RunUntil(10*time.Second, func() bool { return s.getOldestFile(partition) != oldest })
		require.True(s.t, isMerged, "the garbage keeps the space that the incoming copies need")
	})
}

func (s *scenario) getOldestFile(partition model.PartitionID) model.TableFile {
	files := s.a.GetReplica(partition).GetManifest().Files
	return files[len(files)-1]
}

// writeMergedKeys writes keyCount new keys in two flushes, whose merge leaves one run of small tables.
func (s *scenario) writeMergedKeys(partition model.PartitionID, keyCount int) (keys []string) {
	s.t.Helper()
	for range 2 {
		for range keyCount / 2 {
			keys = append(keys, s.newKey(partition))
			s.putKey(keys[len(keys)-1])
		}
		s.requestFlush(partition)
		s.Run(2 * time.Second)
	}
	return keys
}

func (s *scenario) requestFlush(partition model.PartitionID) {
	for _, node := range s.Nodes {
		if r := node.GetReplica(partition); r != nil {
			r.RequestCheckpoint()
		}
	}
}
