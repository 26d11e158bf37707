package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/knownbug"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestRebuildKeepsTheApprovalOfALeaderWithASlowClock(t *testing.T) {
	type variant struct{ isFinalized, hasFailover bool }
	variants := map[string]variant{
		"version 2": {}, "version 3": {isFinalized: true}, "approval subsumes a seal": {isFinalized: true, hasFailover: true},
	}
	runVariants(t, sim.Options{Nodes: 5, Version: 2}, variants, func(s *scenario, variant variant) {
		if variant.isFinalized {
			s.finalizeUpgrade()
		}
		s.waitForIdleDisks()
		others := s.listNodesExcept(s.a, s.b)
		s.killNodes(others...)
		s.waitForWriteSet(s.a, s.b)
		s.Run(quietPeriod)
		s.writeKey()
		if variant.hasFailover {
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
		unproven := s.rebuildMetadata().Unproven
		if variant.isFinalized {
			require.Empty(s.t, unproven)
		} else {
			knownbug.ExpectSymptom(s.t, 473, len(unproven) > 0, "intact disks need a second approval")
			s.approveLosses(unproven)
		}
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

// The first write after the approval reaches only a deposed primary, after the failover has sealed at the approved position.
func TestRebuildKeepsASealThatHasInheritedAnApprovalOfVersion2(t *testing.T) {
	type variant struct{ isFinalized, hasLaterWrite bool }
	variants := map[string]variant{"version 2": {}, "idle": {isFinalized: true}, "written": {isFinalized: true, hasLaterWrite: true}}
	runVariants(t, sim.Options{Version: 2}, variants, func(s *scenario, variant variant) {
		writes := s.writeKeys(1)
		s.waitForIdleDisks()
		s.cutPower(s.a, s.b, s.c)
		s.startNodes(s.a)
		s.Run(2 * s.Config.Settings.IsolationTimeout)
		s.approveLoss(0, s.diagnosePartition(0).Loss)
		s.startNodes(s.b, s.c)
		s.waitForWriteSet(s.a, s.b, s.c)
		if s.Run(quietPeriod); variant.isFinalized {
			s.finalizeUpgrade()
		}
		primary := s.getServer()
		backups := s.listOtherReplicas(primary)
		s.CutFromNodes(primary.Address(), true, true)
		s.Block(primary.Address(), sim.Meta)
		s.Block(sim.Meta, primary.Address())
		fence := s.GetRecord(0).LastSeal().Fence
		s.waitUntil("the failover has sealed", func() bool { return s.GetRecord(0).LastSeal().Fence > fence })
		voided := s.Send(primary.ID, wire.OperationSet, writes[0].Key)
		s.Run(quietPeriod / 2)
		s.killNodes(primary)
		s.Heal()
		s.waitForWriteSet(backups...)
		require.True(s.t, s.GetRecord(0).LastSeal().Approved)
		s.Run(quietPeriod)
		sealed := s.GetRecord(0).LastSeal().Position
		if variant.hasLaterWrite {
			writes = append(writes, s.writeKey())
		}
		s.Run(time.Second)
		require.False(s.t, voided.IsOK())

		if !variant.isFinalized {
			s.LeaveFaultModel()
		}
		s.loseMetadata()
		s.rebuildMetadata()
		s.waitUntilHealthy()
		if variant.isFinalized {
			s.requireValues(writes...)
		} else {
			knownbug.ExpectSymptom(s.t, 472, s.GetRecord(0).LastSeal().Position != sealed, "a rebuild revives a voided write")
		}
	})
}

func TestCorrectionOfALeadersFastClockKeepsTheOrderOfSeals(t *testing.T) {
	runScript(t, sim.Options{Nodes: 5, Version: 2}, func(s *scenario) {
		s.ShiftLeaderWallClock(time.Hour)
		s.waitForIdleDisks()
		s.killNodes(s.Nodes...)
		s.startNodes(s.Nodes...)
		s.waitUntilHealthy()
		s.finalizeUpgrade()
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
