package incident

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// A filled partition has 8 MiB, which is too large for a flush to merge, and is flushed in parts of 256 KiB.
const (
	filledKeyCount, filledValueSize = 512, 16 << 10
	flushedKeyCount                 = 16
	filledSize                      = filledKeyCount * filledValueSize
)

var filledOptions = sim.Options{Configure: func(settings *config.Settings) {
	settings.MemoryTableSize, settings.LogSize = 6<<20, 4<<20
}}

// fillWithRuns returns the keys of a filled partition.
func (s *scenario) fillWithRuns() (keys []string) {
	s.t.Helper()
	for range filledKeyCount {
		keys = append(keys, s.newKey(0))
	}
	rand.New(rand.NewPCG(s.seed, 0)).Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
	s.SetValueSize(filledValueSize)
	s.writeAndFlush(keys)
	s.Run(time.Second)
	return keys
}

func (s *scenario) writeAndFlush(keys []string) {
	s.t.Helper()
	for part := range slices.Chunk(keys, flushedKeyCount) {
		for _, key := range part {
			s.putKey(key)
		}
		s.getServer().GetReplica(0).RequestCheckpoint()
		s.waitForIdleDisks()
	}
}

// measureTables returns the bytes under the tables directory of node.
func (s *scenario) measureTables(node *sim.Node) (total int64) {
	for _, name := range s.listFiles(node, "tables") {
		if file, err := node.Disk.FS().Open("tables/" + name); err == nil {
			size, _ := file.Size()
			total += size
			require.NoError(s.t, file.Close())
		}
	}
	return total
}

// countReceivedBlocks returns a counter of the table bytes that node receives from now on.
func (s *scenario) countReceivedBlocks(node *sim.Node) *int {
	size := new(int)
	interceptMessages(s, anyAddress, node.Address(), sim.Deliver, func(reply *wire.BlockReply) bool {
		for _, extent := range reply.Extents {
			*size += len(extent.Data)
		}
		return false
	})
	return size
}

func TestReturningCopyMovesOnlyMissedBytesWhenAMergeWasDue(t *testing.T) {
	variants := map[string]func(*scenario){
		"as a learner": func(*scenario) {},
		"as an assembler": func(s *scenario) {
			s.stopNodes(s.b)
			s.waitForReader(s.a)
		},
	}
	runVariants(t, filledOptions, variants, func(s *scenario, prepareReturn func(*scenario)) {
		const missedCount = filledKeyCount * 3 / 8
		keys := s.fillWithRuns()
		s.dropReplica(s.c)
		s.writeAndFlush(keys[:missedCount/2])
		s.cutPower(s.a, s.b)
		s.startNodes(s.a, s.b)
		s.waitForWriteSet(s.a, s.b)
		s.writeAndFlush(keys[missedCount/2 : missedCount])
		require.True(s.t, table.NeedsFullMerge(s.getManifest(), 0))

		prepareReturn(s)
		receivedSize := s.countReceivedBlocks(s.c)
		s.c.Start()
		s.waitUntil("c is a member", func() bool { return getRole(s.c).IsMember() })
		require.Less(s.t, *receivedSize, missedCount*filledValueSize*5/4)
		s.b.Start()
		s.waitUntil("the delayed merge has run", func() bool { return s.measureTables(s.c) < filledSize*6/5 })
		s.verifyLosslessRecovery()
	})
}

func TestReturningCopyMovesOnlyMissedBytesAfterMassDeletes(t *testing.T) {
	runScript(t, filledOptions, func(s *scenario) {
		const deletedCount, missedCount = filledKeyCount * 2 / 3, flushedKeyCount
		keys := s.fillWithRuns()
		s.dropReplica(s.c)
		for _, key := range keys[:deletedCount] {
			s.deleteKey(key)
		}
		s.writeAndFlush(keys[deletedCount:][:missedCount])
		s.Run(70 * time.Second)

		receivedSize := s.countReceivedBlocks(s.c)
		s.c.Start()
		s.waitUntil("c is a member", func() bool { return getRole(s.c).IsMember() })
		require.Less(s.t, *receivedSize, 2*missedCount*filledValueSize)
		s.waitUntil("the delayed merge has run", func() bool { return s.measureTables(s.c) < filledSize/2 })
		s.verifySoleCopy(s.c)
	})
}

// Each new primary pins the runs that it finds, until they exceed the bound on their number.
func TestReturningCopyMovesOnlyMissedBytesAfterManyFailovers(t *testing.T) {
	runScript(t, filledOptions, func(s *scenario) {
		const failoverCount, flushCount, missedCount = 8, 6, filledKeyCount * 3 / 8
		keys := s.fillWithRuns()
		s.dropReplica(s.c)
		for part := range slices.Chunk(keys[:failoverCount*flushCount], flushCount) {
			for key := range slices.Chunk(part, 1) {
				s.writeAndFlush(key)
			}
			s.cutPower(s.a, s.b)
			s.startNodes(s.a, s.b)
			s.waitForWriteSet(s.a, s.b)
		}
		s.writeAndFlush(keys[failoverCount*flushCount : missedCount])
		s.Run(10 * time.Second)
		require.LessOrEqual(s.t, table.CountRuns(s.getManifest()), 32)

		receivedSize := s.countReceivedBlocks(s.c)
		s.c.Start()
		s.waitUntil("c is a member", func() bool { return getRole(s.c).IsMember() })
		require.Less(s.t, *receivedSize, missedCount*filledValueSize*5/4)
		s.verifySoleCopy(s.c)
	})
}

func TestMergeInFlightIsAbandonedWhenACopyLeaves(t *testing.T) {
	runScript(t, filledOptions, func(s *scenario) {
		keys := s.fillWithRuns()
		offers := interceptMessages(s, s.a.Address(), s.c.Address(), sim.Deliver, func(batch *wire.Replication) (hasMerge bool) {
			for index := range batch.Prepares {
				prepare := &batch.Prepares[index]
				flushes := slices.DeleteFunc(slices.Clone(prepare.Offers), func(offer wire.Offer) bool { return offer.Manifest.Position.Decree == 0 })
				hasMerge, prepare.Offers = hasMerge || len(flushes) < len(prepare.Offers), flushes
			}
			return hasMerge
		})
		for ; !offers.hasMatched(); keys = keys[flushedKeyCount:] {
			s.writeAndFlush(keys[:flushedKeyCount])
		}
		files := s.c.GetReplica(0).GetManifest().Files
		s.dropReplica(s.c)
		s.Run(3 * time.Second)
		require.Equal(s.t, files, s.getManifest().Files)
	})
}

func TestProtectionOfAnAbsentCopyIsBounded(t *testing.T) {
	limitDisk := func(s *scenario, node *sim.Node) { node.Disk.SetFreeBytes(new(filledSize*8/5 - s.measureTables(node))) }
	variants := map[string]func(*scenario){
		"by the missed bytes":   func(*scenario) {},
		"by the primary's disk": func(s *scenario) { limitDisk(s, s.a) },
		"by the backup's disk":  func(s *scenario) { limitDisk(s, s.b) },
	}
	runVariants(t, filledOptions, variants, func(s *scenario, limit func(*scenario)) {
		keys := s.fillWithRuns()
		s.dropReplica(s.c)
		limit(s)
		ballot := s.GetRecord(0).Ballot
		for part := range slices.Chunk(keys, flushedKeyCount) {
			s.writeAndFlush(part)
			require.Less(s.t, max(s.measureTables(s.a), s.measureTables(s.b)), int64(2*filledSize))
			require.Equal(s.t, ballot, s.GetRecord(0).Ballot, "a disk was full")
		}
	})
}

// The partition is overwritten at four fifths of the rebuild's rate, so several full merges become due during the copy.
// A copy that fetches each write once moves five times the partition.
func TestIncident71CopyFinishesUnderOverwrites(t *testing.T) {
	runScript(t, filledOptions, func(s *scenario) {
		keys := s.fillWithRuns()
		start := s.Now()
		s.writeAndFlush(keys[:filledKeyCount/4])
		rate := int64(1.5 * filledSize / 4 / (s.Now() - start).Seconds())
		_, err := s.SetRebuild(api.RebuildChange{FixedRate: &rate})
		require.NoError(s.t, err)
		s.dropReplica(s.c)
		s.c.Wipe()
		receivedSize := s.countReceivedBlocks(s.c)
		s.startNodes(s.c)
		for index := 0; getRole(s.c) != model.RoleBackup; index = (index + flushedKeyCount) % filledKeyCount {
			require.Less(s.t, *receivedSize, 6*filledSize)
			partEnd := s.Now() + flushedKeyCount*filledValueSize*time.Second/time.Duration(rate*4/5)
			s.writeAndFlush(keys[index:][:flushedKeyCount])
			s.Run(max(partEnd-s.Now(), 0))
		}
		_, err = s.SetRebuild(api.RebuildChange{FixedRate: new(int64(1 << 30))})
		require.NoError(s.t, err)
		s.verifySoleCopy(s.c)
	})
}

func TestOverwritesAndMergesStayUnderTheSpaceBound(t *testing.T) {
	runScript(t, filledOptions, func(s *scenario) {
		keys := s.fillWithRuns()
		// The space peaks when a job's output is complete, which is when a backup acknowledges it.
		var peakSize int64
		interceptMessages(s, anyAddress, s.a.Address(), sim.Deliver, func(batch *wire.Replication) bool {
			if hasAck(batch) && len(batch.Acks[0].Fetched) > 0 {
				peakSize = max(peakSize, s.measureTables(s.a), s.measureTables(s.b))
			}
			return false
		})
		s.writeAndFlush(keys)
		require.Less(s.t, peakSize, int64(filledSize*3/2+flushedKeyCount*filledValueSize), "1.5 times the live data, and one flush")
		s.verifySoleCopy(s.b)
	})
}

func TestDeletesAndShorterValuesFreeSpace(t *testing.T) {
	variants := map[string]func(*scenario, []string){
		"deletes without a checkpoint": func(s *scenario, keys []string) {
			for _, key := range keys {
				s.deleteKey(key)
			}
		},
		"shorter values": func(s *scenario, keys []string) {
			s.SetValueSize(16)
			s.writeAndFlush(keys)
			s.Run(time.Minute)
		},
	}
	runVariants(t, filledOptions, variants, func(s *scenario, shrink func(*scenario, []string)) {
		keys, isOriginal := s.fillWithRuns(), make(map[model.FileID]bool)
		for _, file := range s.getManifest().Files {
			isOriginal[file.ID] = true
		}
		shrink(s, keys[:filledKeyCount/2])
		// The size alone is reached before the last step of the merge, whose output lies beside its inputs.
		s.waitUntil("the primary has merged", func() bool {
			manifest := s.getManifest()
			return manifest.GetSize() < filledSize*3/4 && !slices.ContainsFunc(manifest.Files, func(file model.TableFile) bool { return isOriginal[file.ID] })
		})
		s.waitForIdleDisks()
		for _, node := range s.Nodes {
			require.Less(s.t, s.measureTables(node), int64(filledSize*3/4))
		}
		s.verifySoleCopy(s.b)
	})
}

func TestMergeWaitsForSpace(t *testing.T) {
	variants := map[string]func(*scenario) *sim.Node{
		"on the primary": func(s *scenario) *sim.Node { return s.a },
		"on a backup":    func(s *scenario) *sim.Node { return s.b },
	}
	runVariants(t, filledOptions, variants, func(s *scenario, selectNode func(*scenario) *sim.Node) {
		keys, node := s.fillWithRuns(), selectNode(s)
		s.SetValueSize(16)
		s.writeAndFlush(keys[:filledKeyCount*2/5])
		epoch := s.GetRecord(0).Epoch
		s.limitFreeBytes(node, 96<<10)
		s.requireNever(time.Minute, "the write set changes", func() bool { return s.GetRecord(0).Epoch != epoch })
		require.Greater(s.t, s.getManifest().GetSize(), int64(filledSize))
		node.Disk.SetFreeBytes(nil)
		s.waitUntil("the merge has run", func() bool { return s.getManifest().GetSize() < filledSize*3/4 })
	})
}
