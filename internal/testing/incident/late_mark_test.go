package incident

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

// The disk of a loses a write that b has marked and the outsider has not, so no client has its receipt.
func TestLateMarkOfAnUnacknowledgedWriteStopsNothing(t *testing.T) {
	runMarkScript(t, func(s *scenario, outsider *sim.Node) {
		acknowledged := s.writeKey()
		beforeWrite := s.waitForIdleDisks()
		s.cutPower(outsider)
		write := s.sendWrite(s.a)
		s.Run(20 * time.Millisecond)
		require.False(s.t, write.IsOK())
		s.loseWritesSince(s.a, beforeWrite)
		s.cutPower(s.b, s.c)
		s.startNodes(s.a, outsider)
		s.waitForReader(s.a)
		s.requireSealAt(recovery.RuleRemoteMark, acknowledged)

		s.cutPower(outsider)
		s.ElectLeader()
		s.startNodes(s.b, s.c)
		s.requireNever(2*observationPeriod, "a stop", func() bool { return s.GetRecord(0).IsStopped() })
		require.True(s.t, slices.ContainsFunc(s.listAlarms(), s.a.HasMarkAlarm))
		s.requireValues(acknowledged)
	})
}

func TestLateMarksOfAWitnessAndItsHolderStopThePartition(t *testing.T) {
	runMarkScript(t, func(s *scenario, outsider *sim.Node) {
		s.LeaveFaultModel()
		s.writeKey()
		beforeWrite := s.waitForIdleDisks()
		write := s.writeKey()
		s.runLoad(2 * time.Duration(s.Config.Partitions) * loadInterval) // The outsider raises its own marks.
		s.loseWritesSince(s.a, beforeWrite)
		s.loseWritesSince(outsider, beforeWrite)
		s.cutPower(s.b, s.c)
		s.ElectLeader()
		s.startNodes(s.a, outsider)
		s.waitForReader(s.a)
		s.requireAbsent(write)

		s.startNodes(s.b)
		s.waitUntil("marks have stopped the partition", func() bool {
			return slices.ContainsFunc(s.GetRecord(0).Contradictions, func(found model.Contradiction) bool { return found.IsFromMarks })
		})
	})
}
