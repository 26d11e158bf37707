package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/knownbug"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestDiskStallThatThePrimarySharesDropsNoBackup(t *testing.T) {
	runWithAndWithoutMarks(t, func(s *scenario, _ bool) {
		epochSum := s.sumEpochs()
		for _, node := range s.Nodes {
			node.StallDisk(4 * time.Second)
		}
		write := s.RouteWrite(wire.OperationSet, s.newKey(0), waitTimeout)
		s.requireNever(6*time.Second, "the record changed", func() bool { return s.sumEpochs() != epochSum })
		require.True(s.t, write.IsOK())
	})
}

// countBallotsWithSlowDisks restarts the primary and writes for a minute, while each disk operation takes latency. It returns the
// number of new ballots.
func (s *scenario) countBallotsWithSlowDisks(latency time.Duration, writeCount int) int {
	ballot := s.GetRecord(0).Ballot
	for _, node := range s.Nodes {
		node.SlowDisk(latency)
	}
	s.a.Kill()
	s.a.Start()
	for key, count := s.newKey(0), 0; count < writeCount; count++ {
		s.RouteWrite(wire.OperationSet, key, 4*time.Second)
		s.Run(100 * time.Millisecond)
	}
	for _, node := range s.Nodes {
		node.EndSlowness()
	}
	return int(s.GetRecord(0).Ballot - ballot)
}

func TestPartitionRecoversFromSyncsThatOutlastTheStallTimeout(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		require.LessOrEqual(s.t, s.countBallotsWithSlowDisks(2*time.Second, 600), 4, "a partition whose disks are all very slow reopens repeatedly")
		s.verifyLosslessRecovery()
	})
}

func TestEquallySlowDisksCauseNoRepeatedReopening(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		require.LessOrEqual(s.t, s.countBallotsWithSlowDisks(4*time.Second, 3000), 4, "a partition whose disks are all very slow reopens repeatedly")
		s.verifyLosslessRecovery()
	})
}

func TestDisksThatTakeTwoStallTimeoutsCauseNoRepeatedReopening(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		require.LessOrEqual(s.t, s.countBallotsWithSlowDisks(8*time.Second, 3000), 4)
	})
}

func TestEquallySlowDisksDropNoBackup(t *testing.T) {
	// A backup can be one group commit behind, which with the second latency exceeds the stall timeout.
	latencies := map[string]time.Duration{"2s": 2 * time.Second, "3.5s": 3500 * time.Millisecond}
	runVariantsWithAndWithoutMarks(t, sim.Options{}, latencies, func(s *scenario, latency time.Duration) {
		epochSum, key := s.sumEpochs(), s.newKey(0)
		for index, node := range s.Nodes { // The differences shift the nodes' group commits against each other.
			node.SlowDisk(latency + time.Duration(index)*150*time.Millisecond)
		}
		for range 1200 {
			s.Send(s.a.ID, wire.OperationSet, key)
			s.requireNever(100*time.Millisecond, "the record changed", func() bool { return s.sumEpochs() != epochSum })
		}
	})
}

func TestNodeReturnsToAnIdleClusterWhoseDisksAreAsSlow(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		const latency = 500 * time.Millisecond
		s.b.SlowDisk(latency)
		for deadline := s.Now() + waitTimeout; len(s.getWriteSet()) == len(s.Nodes); {
			require.Less(s.t, s.Now(), deadline, "the slow node keeps its role")
			s.Send(s.a.ID, wire.OperationSet, s.newKey(0))
			s.Run(100 * time.Millisecond)
			require.NoError(s.t, s.Err())
		}
		s.Run(waitTimeout) // Each node logs the metadata changes that follow the drop.
		s.a.SlowDisk(latency)
		s.c.SlowDisk(latency)
		s.waitUntilHealthy()
	})
}

func TestOldStallDoesNotDelayTheDetectionOfAHungDisk(t *testing.T) {
	runWithAndWithoutMarks(t, func(s *scenario, _ bool) {
		for _, node := range s.Nodes {
			node.StallDisk(5 * time.Second)
		}
		require.Equal(s.t, 1, s.runWriteBatch(1, waitTimeout))
		s.Run(30 * time.Second)
		s.a.StallDisk(time.Minute)
		startedAt := s.Now()
		s.RouteWrite(wire.OperationSet, s.newKey(0), waitTimeout)
		s.waitUntil("the primary has left the write set", func() bool { return len(s.getWriteSet()) < len(s.Nodes) })
		require.Less(s.t, s.Now()-startedAt, 6500*time.Millisecond)
	})
}

func TestStatusReportsDisksThatFailEveryWrite(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		for _, node := range s.Nodes {
			node.SlowDisk(4500 * time.Millisecond)
		}
		for key, count := s.newKey(0), 0; count < 10; count++ {
			write := s.RouteWrite(wire.OperationSet, key, 4*time.Second)
			s.Run(4 * time.Second)
			require.False(s.t, write.IsOK())
		}
		knownbug.ExpectSymptom(s.t, 6001, len(s.GetLeader().GetStatus().Conditions) == 0, "no condition while equally slow disks fail the writes")
	})
}
