package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

func TestRebuildKeepsTheApprovalOfALeaderWithASlowClock(t *testing.T) {
	variants := map[string]bool{"approval": false, "approval subsumes a seal": true}
	runVariants(t, sim.Options{Nodes: 5}, variants, func(s *scenario, hasFailover bool) {
		s.waitForIdleDisks()
		others := s.listNodesExcept(s.a, s.b)
		s.killNodes(others...)
		s.waitForWriteSet(s.a, s.b)
		s.Run(quietPeriod)
		s.writeKey()
		if hasFailover {
			s.killNodes(s.a, s.b)
			s.writeWithTwoMembers()
		}
		s.Run(time.Second)
		s.ShiftLeaderWallClock(-time.Hour)
		s.cutPower(s.a, s.b)
		s.startNodes(others...)
		s.Run(2 * s.Config.Settings.IsolationTimeout)
		kept := s.approveAndWrite(s.diagnosePartition(0).Loss)

		s.loseMetadata()
		require.Empty(s.t, s.rebuildMetadata().Unproven)
		s.waitUntil("the partition serves", func() bool { return s.Get(kept.Key).IsOK() })
		s.requireValues(kept)
	})
}

func TestApprovalOfALeaderWithAFastClockCoversNoLaterWrite(t *testing.T) {
	runScript(t, sim.Options{Nodes: 5}, func(s *scenario) {
		original := s.rebuildWithoutTwoMembers()
		s.ShiftLeaderWallClock(time.Hour)
		s.approveAndWrite(s.diagnosePartition(0).Loss)
		rebuilt := s.switchMetadata(original)
		writes := s.writeWithTwoMembers()
		s.switchMetadata(rebuilt, s.Nodes...)
		s.requireLaterWritesReported(writes)
	})
}

// The seal precedes the agreement of the wall clocks.
func TestFirstSealOfALeaderIgnoresItsWrongClock(t *testing.T) {
	offsets := map[string]time.Duration{"slow": -time.Hour, "fast": time.Hour}
	runVariants(t, sim.Options{}, offsets, func(s *scenario, offset time.Duration) {
		_, start := s.writeKey().GetWallTimes()
		s.killNodes(s.Nodes...)
		s.ElectLeader()
		s.ShiftLeaderWallClock(offset)
		s.startNodes(s.Nodes...)
		s.waitUntilHealthy()
		_, end := s.writeKey().GetWallTimes()
		require.WithinRange(s.t, time.Unix(0, s.GetRecord(0).LastSeal().Time), start, end)
		require.WithinRange(s.t, s.getLastSeal().Time, start, end)
	})
}

func TestTimeWindowIgnoresTheLeadersSlowClock(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.Run(time.Second)
		s.ShiftLeaderWallClock(-time.Hour)
		_, answeredAt := s.writeKey().GetWallTimes()
		s.cutPower(s.a, s.b, s.c)
		outage := 2 * s.Config.Settings.IsolationTimeout
		s.Run(outage)
		require.WithinRange(s.t, s.diagnosePartition(0).Loss.ToTime, answeredAt, answeredAt.Add(outage))
	})
}

func TestCorrectionOfALeadersFastClockKeepsTheOrderOfSeals(t *testing.T) {
	runScript(t, sim.Options{Nodes: 5}, func(s *scenario) {
		s.ShiftLeaderWallClock(time.Hour)
		s.waitForIdleDisks()
		s.killNodes(s.Nodes...)
		s.startNodes(s.Nodes...)
		s.waitUntilHealthy()
		others := s.listNodesExcept(s.a, s.b)
		s.killNodes(others...)
		s.waitForWriteSet(s.a, s.b)
		s.Run(quietPeriod)
		s.writeKey()
		s.Run(time.Second)
		s.cutPower(s.a, s.b)
		s.startNodes(others...)
		s.Run(2 * s.Config.Settings.IsolationTimeout)
		s.approveAndWrite(s.diagnosePartition(0).Loss)

		s.loseMetadata()
		require.Empty(s.t, s.rebuildMetadata().Unproven)
	})
}

func TestTimeWindowIgnoresTheSurvivorsSlowClocks(t *testing.T) {
	runScript(t, sim.Options{Nodes: 5}, func(s *scenario) {
		s.Run(time.Second)
		_, answeredAt := s.writeKey().GetWallTimes()
		s.cutPower(s.Nodes...)
		s.ElectLeader()
		survivors := s.listNodesExcept(s.a, s.b, s.c)
		for _, node := range survivors {
			node.Start()
			node.ShiftWallClock(-time.Hour)
		}
		outage := 2 * s.Config.Settings.IsolationTimeout
		s.Run(outage)
		require.WithinRange(s.t, s.diagnosePartition(0).Loss.ToTime, answeredAt, answeredAt.Add(2*outage))
	})
}
