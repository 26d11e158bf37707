package incident

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/testing/knownbug"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const respTimeout = 4 * time.Second

// backlogOptions rules out the refusals of a node whose checkpoints lag.
var backlogOptions = sim.Options{Configure: func(settings *config.Settings) { settings.MemoryTableSize = 64 << 20 }}

// runWrites starts count writes at once, and waits for their outcomes.
func (s *scenario) runWrites(count int, timeout time.Duration) []*sim.Call {
	calls := make([]*sim.Call, count)
	for index := range calls {
		calls[index] = s.RouteWrite(wire.OperationSet, s.newKey(0), timeout)
	}
	for _, call := range calls {
		s.waitUntil("the write has an outcome", func() bool { return call.Answered })
	}
	return calls
}

// runWriteBatch returns the number of acknowledged writes of runWrites.
func (s *scenario) runWriteBatch(count int, timeout time.Duration) int {
	return len(slices.DeleteFunc(s.runWrites(count, timeout), func(call *sim.Call) bool { return !call.IsOK() }))
}

func (s *scenario) setLinkRates(bytesPerSecond int) {
	for _, node := range s.Nodes {
		node.SlowLink(bytesPerSecond)
	}
}

func (s *scenario) setDiskLatencies(latency time.Duration) {
	for _, node := range s.Nodes {
		node.SlowDisk(latency)
	}
}

// The client sends more writes per timeout than the disks commit.
func TestTimedOutWritesDoNotStarveLaterOnes(t *testing.T) {
	runScript(t, backlogOptions, func(s *scenario) {
		const batchSize, batchCount = 400, 8
		s.SetValueSize(1 << 10)
		s.setDiskLatencies(400 * time.Millisecond)
		s.runWriteBatch(batchSize, respTimeout)
		s.runWriteBatch(batchSize, respTimeout)
		acknowledgedCount := 0
		for range batchCount {
			acknowledgedCount += s.runWriteBatch(batchSize, respTimeout)
		}
		require.Greater(s.t, acknowledgedCount, 64, "acknowledged writes of %d batches", batchCount)
	})
}

func TestBacklogLimitEndsAfterAStall(t *testing.T) {
	runScript(t, backlogOptions, func(s *scenario) {
		const batchSize = 200
		for _, node := range s.Nodes {
			node.StallDisk(respTimeout + 500*time.Millisecond)
		}
		require.Equal(s.t, batchSize, s.runWriteBatch(batchSize, waitTimeout))
		require.Equal(s.t, 5*batchSize, s.runWriteBatch(5*batchSize, time.Second), "writes to fast disks under the limit")

		s.Run(11 * time.Second)
		s.setDiskLatencies(500 * time.Millisecond)
		require.Equal(s.t, batchSize, s.runWriteBatch(batchSize, respTimeout), "writes to slow disks after the limit")
	})
}

// A link carries 20 values within the timeout.
func TestLargeWritesDoNotStarveLaterOnesOnSlowLinks(t *testing.T) {
	runScript(t, backlogOptions, func(s *scenario) {
		const smallBatchSize, batchSize, batchCount = 4, 32, 4
		s.SetValueSize(16 << 10)
		s.setLinkRates(80 << 10)
		require.Equal(s.t, smallBatchSize, s.runWriteBatch(smallBatchSize, respTimeout), "writes without a backlog")
		s.runWriteBatch(batchSize, respTimeout)
		s.runWriteBatch(batchSize, respTimeout)
		acknowledgedCount := 0
		for range batchCount {
			acknowledgedCount += s.runWriteBatch(batchSize, respTimeout)
		}
		require.GreaterOrEqual(s.t, acknowledgedCount, batchCount*smallBatchSize, "acknowledged writes while the links are overloaded")
		s.setLinkRates(0)
		s.waitUntilHealthy()
		s.waitUntil("no link counts as slow", func() bool { return len(s.listOtherAlarms()) == 0 })
		s.verifyLosslessRecovery()
	})
}

// Each batch needs 13 s on a link, which could carry 20 values within every timeout.
func TestOnsetOfAnOverloadOnSlowLinks(t *testing.T) {
	runScript(t, backlogOptions, func(s *scenario) {
		const batchSize = 64
		s.SetValueSize(16 << 10)
		s.setLinkRates(80 << 10)
		require.Positive(s.t, s.runWriteBatch(batchSize, respTimeout), "writes without a backlog")
		acknowledgedCount := s.runWriteBatch(batchSize, respTimeout) + s.runWriteBatch(batchSize, respTimeout)
		knownbug.ExpectSymptom(s.t, 441, acknowledgedCount < 4, "almost every write fails in the first seconds of an overload")
	})
}

// The stall reopens the partition. If each ballot's entries queued behind those of the former ones, the backup would seem stalled.
func TestReopeningOnASlowLinkWithABacklog(t *testing.T) {
	runScript(t, backlogOptions, func(s *scenario) {
		const batchSize, batchCount = 64, 6
		s.SetValueSize(16 << 10)
		s.setLinkRates(80 << 10)
		s.c.Kill()
		s.After(time.Second, func() { s.b.StallDisk(respTimeout) })
		epochSum := s.sumEpochs()
		var acknowledgedCount int
		for range batchCount {
			acknowledgedCount = s.runWriteBatch(batchSize, respTimeout)
		}
		require.LessOrEqual(s.t, s.sumEpochs(), epochSum+batchCount, "the partition reopens for as long as the overload lasts")
		require.GreaterOrEqual(s.t, acknowledgedCount, 10, "acknowledged writes of the last batch, of which the link carries 20")
		s.setLinkRates(0)
		s.c.Start()
		s.Run(time.Minute)
		s.verifyLosslessRecovery()
	})
}

// The burst needs 13 s on each link, and the primary's echoes queue behind it.
func TestBurstOnSlowLinksArrivesGraduallyWithoutAFailover(t *testing.T) {
	runScript(t, backlogOptions, func(s *scenario) {
		const batchSize = 64
		s.SetValueSize(16 << 10)
		s.setLinkRates(80 << 10)
		epochSum := s.sumEpochs()
		for range batchSize {
			s.Send(s.a.ID, wire.OperationSet, s.newKey(0))
		}
		s.requireNever(6*time.Second, "the record changed", func() bool { return s.sumEpochs() != epochSum })
		require.Greater(s.t, s.b.GetReplica(0).GetLastDecree(), model.Decree(initialWriteCount+20), "entries that have arrived, of 30 that the link has carried")
	})
}

func TestBackloggedLinkTakesTheSmallWriteOfAnIdlePartition(t *testing.T) {
	options := backlogOptions
	options.Partitions = 6
	runScript(t, options, func(s *scenario) {
		idle := model.PartitionID(1)
		for s.GetState().Partitions[idle].Record.FindServer().Node != s.a.ID {
			idle++
		}
		s.SetValueSize(16 << 10)
		s.setLinkRates(80 << 10)
		for range 12 {
			s.RouteWrite(wire.OperationSet, s.newKey(0), respTimeout)
		}
		s.Run(1600 * time.Millisecond)
		require.Equal(s.t, wire.OverloadedPartitionDetail, s.Request(s.a.ID, wire.OperationSet, s.newKey(idle)).Response.Detail, "a large write")
		s.SetValueSize(16)
		require.True(s.t, s.Request(s.a.ID, wire.OperationSet, s.newKey(idle)).IsOK(), "a small write")
	})
}

func TestLargeTimedOutWritesDoNotStarveLaterOnes(t *testing.T) {
	runScript(t, backlogOptions, func(s *scenario) {
		const batchSize, batchCount = 32, 4
		s.SetValueSize(16 << 10)
		s.setDiskLatencies(400 * time.Millisecond)
		require.Equal(s.t, 1, s.runWriteBatch(1, respTimeout), "writes without a backlog")
		s.runWriteBatch(batchSize, respTimeout)
		s.runWriteBatch(batchSize, respTimeout)
		acknowledgedCount := 0
		for range batchCount {
			acknowledgedCount += s.runWriteBatch(batchSize, respTimeout)
		}
		require.GreaterOrEqual(s.t, acknowledgedCount, batchCount*4, "acknowledged writes of %d batches", batchCount)
	})
}

// Commits take longer than respTimeout, but the client awaits them.
func TestAwaitedWritesStartNoBacklogLimit(t *testing.T) {
	runScript(t, backlogOptions, func(s *scenario) {
		const batchSize = 200
		s.SetValueSize(1 << 10)
		s.setDiskLatencies(800 * time.Millisecond)
		startedAt := s.Now()
		require.Equal(s.t, 2*batchSize, s.runWriteBatch(2*batchSize, 20*time.Second))
		require.Greater(s.t, s.Now()-startedAt, 2*respTimeout)

		s.Run(5 * time.Second)
		s.SetValueSize(16)
		s.setDiskLatencies(500 * time.Millisecond)
		require.Equal(s.t, batchSize, s.runWriteBatch(batchSize, respTimeout), "writes after the slow commits")
	})
}

func TestBacklogLimitEndsAfterTimeouts(t *testing.T) {
	runScript(t, backlogOptions, func(s *scenario) {
		const batchSize = 200
		s.SetValueSize(1 << 10)
		s.setDiskLatencies(800 * time.Millisecond)
		for range 4 {
			s.runWriteBatch(2*batchSize, respTimeout)
		}
		// The backlog may have drained, and no limit applies without one.
		isBatchLimited := func() bool {
			return slices.ContainsFunc(s.runWrites(batchSize, time.Second), func(call *sim.Call) bool { return call.Response.Detail == wire.OverloadedPartitionDetail })
		}
		require.True(s.t, isBatchLimited())

		s.setDiskLatencies(0)
		s.Run(25 * time.Second)
		s.setDiskLatencies(800 * time.Millisecond)
		require.False(s.t, isBatchLimited())

		s.setDiskLatencies(0)
		s.Run(25 * time.Second)
		s.SetValueSize(16)
		s.setDiskLatencies(500 * time.Millisecond)
		require.Equal(s.t, batchSize, s.runWriteBatch(batchSize, respTimeout), "writes to slow disks after the limit")
	})
}
