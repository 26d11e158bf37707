package incident

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/testing/knownbug"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const respTimeout = 4 * time.Second

// backlogOptions rules out the refusals of a node whose checkpoints lag.
var backlogOptions = sim.Options{Configure: func(settings *config.Settings) { settings.MemoryTableSize = 64 << 20 }}

// runWriteBatch starts count writes at once, waits for their outcomes, and returns the number of acknowledged ones.
func (s *scenario) runWriteBatch(count int, timeout time.Duration) int {
	calls := make([]*sim.Call, count)
	for index := range calls {
		calls[index] = s.RouteWrite(wire.OperationSet, s.newKey(0), timeout)
	}
	for _, call := range calls {
		s.waitUntil("the write has an outcome", func() bool { return call.Answered })
	}
	return len(slices.DeleteFunc(calls, func(call *sim.Call) bool { return !call.IsOK() }))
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
func TestLargeWritesStarveLaterOnesOnSlowLinks(t *testing.T) {
	runScript(t, backlogOptions, func(s *scenario) {
		const smallBatchSize, batchSize, batchCount = 4, 32, 4
		s.SetValueSize(16 << 10)
		for _, node := range s.Nodes {
			node.SlowLink(80 << 10)
		}
		require.Equal(s.t, smallBatchSize, s.runWriteBatch(smallBatchSize, respTimeout), "writes without a backlog")
		s.runWriteBatch(batchSize, respTimeout)
		s.runWriteBatch(batchSize, respTimeout)
		acknowledgedCount := 0
		for range batchCount {
			acknowledgedCount += s.runWriteBatch(batchSize, respTimeout)
		}
		knownbug.ExpectSymptom(s.t, 441, acknowledgedCount < batchCount*smallBatchSize, "almost every write fails while the links are overloaded")
		for _, node := range s.Nodes {
			node.SlowLink(0)
		}
		s.waitUntilHealthy()
		s.waitUntil("no link counts as slow", func() bool { return len(s.listOtherAlarms()) == 0 })
		s.verifyLosslessRecovery()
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
		require.Positive(s.t, acknowledgedCount, "acknowledged writes of %d batches", batchCount)
	})
}

// Commits take longer than respTimeout, but the client awaits them.
func TestAwaitedWritesStartNoBacklogLimit(t *testing.T) {
	runScript(t, backlogOptions, func(s *scenario) {
		const batchSize = 200
		s.SetValueSize(1 << 10)
		s.setDiskLatencies(400 * time.Millisecond)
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
		s.setDiskLatencies(400 * time.Millisecond)
		for range 4 {
			s.runWriteBatch(2*batchSize, respTimeout)
		}
		call := s.RouteWrite(wire.OperationSet, s.newKey(0), time.Second)
		s.waitUntil("the write has an outcome", func() bool { return call.Answered })
		require.Contains(s.t, call.Response.Detail, "the partition is overloaded")

		s.setDiskLatencies(0)
		s.Run(25 * time.Second)
		s.SetValueSize(16)
		s.setDiskLatencies(500 * time.Millisecond)
		require.Equal(s.t, batchSize, s.runWriteBatch(batchSize, respTimeout), "writes to slow disks after the limit")
	})
}
