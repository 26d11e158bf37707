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

func TestPartitionRecoversFromSyncsThatOutlastTheStallTimeout(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		ballot := s.GetRecord(0).Ballot
		for _, node := range s.Nodes {
			node.SlowDisk(2 * time.Second)
		}
		s.a.Kill()
		s.a.Start()
		for key, count := s.newKey(0), 0; count < 600; count++ {
			s.RouteWrite(wire.OperationSet, key, 4*time.Second)
			s.Run(100 * time.Millisecond)
		}
		knownbug.AllowSymptom(s.t, 149, s.GetRecord(0).Ballot > ballot+4, "a partition whose disks are all very slow reopens repeatedly")
		for _, node := range s.Nodes {
			node.EndSlowness()
		}
		s.verifyLosslessRecovery()
	})
}
