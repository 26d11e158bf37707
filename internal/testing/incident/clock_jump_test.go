package incident

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta"
	"github.com/pinecrest-freight/salvor/internal/operator/archives"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

// shiftAndConfirmClocks makes every wall clock jump, and runs `salvor clock confirm`.
func (s *scenario) shiftAndConfirmClocks(offset time.Duration) {
	s.t.Helper()
	s.Run(observationPeriod)
	s.ShiftAllWallClocks(offset)
	s.confirmClockJump(offset)
}

func (s *scenario) confirmClockJump(expected time.Duration) {
	s.t.Helper()
	s.waitForCondition(api.ConditionClockJumped, api.SubjectCluster)
	s.Run(time.Second)
	jump, err := sim.RunCommand(s.Cluster, func(leader *meta.Leader, done func(api.ClockJump, error)) { done(leader.ConfirmClockJump()) })
	require.NoError(s.t, err)
	require.InDelta(s.t, expected.Seconds(), jump.Seconds, 3)
}

func (s *scenario) hasClockCondition() bool {
	return slices.ContainsFunc(s.GetLeader().GetStatus().Conditions, func(condition api.Condition) bool {
		return condition.Kind == api.ConditionClockJumped || condition.Kind == api.ConditionClockWrong
	})
}

func TestJumpOfAllClocksInARunningClusterDeletesNothing(t *testing.T) {
	variants := map[string]func(*scenario){
		"no fault":          func(*scenario) {},
		"election":          func(s *scenario) { s.DeposeLeader(0); s.Run(time.Second); s.ElectLeader() },
		"every node starts": func(s *scenario) { s.cutPower(s.Nodes...); s.startNodes(s.Nodes...) },
		"second jump":       func(s *scenario) { s.ShiftAllWallClocks(year); s.Run(observationPeriod); s.ShiftAllWallClocks(-year) },
	}
	runVariants(t, sim.Options{}, variants, func(s *scenario, inject func(*scenario)) {
		lasting := s.writeExpiringKey(time.Hour)
		s.Run(observationPeriod)
		s.ShiftAllWallClocks(year)
		inject(s)
		s.Run(observationPeriod)
		s.waitUntilHealthy()
		s.waitForCondition(api.ConditionClockJumped, api.SubjectCluster)
		brief := s.writeExpiringKey(time.Second)
		s.flushAllEntries()
		s.Run(2 * observationPeriod)
		s.requireValues(lasting)
		s.requireAbsent(brief)

		s.ShiftAllWallClocks(-year)
		s.Run(observationPeriod)
		require.False(s.t, s.hasClockCondition())
		s.requireValues(lasting)
	})
}

func TestConfirmedJumpExpiresKeys(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		due, later := s.writeExpiringKey(time.Hour), s.writeExpiringKey(3*time.Hour)
		s.shiftAndConfirmClocks(2 * time.Hour)
		s.Run(observationPeriod)
		s.DeposeLeader(0)
		s.ElectLeader()
		s.Run(observationPeriod)
		require.False(s.t, s.hasClockCondition())
		s.requireAbsent(due)
		s.requireValues(later)
	})
}

// Each period has a single write, so the times alone would not show the jump.
func TestRestoreIsExactAfterJumpsOfTheClocksInARunningCluster(t *testing.T) {
	variants := map[string]time.Duration{"ahead": 20 * time.Second, "behind": -20 * time.Second, "year ahead": year, "year behind": -year}
	runVariants(t, sim.Options{Configure: configureArchive}, variants, func(s *scenario, offset time.Duration) {
		history := &clockHistory{}
		for _, shift := range []time.Duration{0, offset, -offset} {
			s.ShiftAllWallClocks(shift)
			history.writes = append(history.writes, s.writeKey())
			s.Run(15 * time.Second)
			history.probes = append(history.probes, restoreProbe{s.GetTrueWallTime(), len(history.writes)})
			s.Run(15 * time.Second)
		}
		require.NoError(s.t, s.SyncArchive())
		for _, probe := range history.probes {
			require.True(s.t, history.isExact(probe, s.planRestore(probe.time).Partitions[0].Position), "after %d writes", probe.writeCount)
		}
	})
}

// The cluster starts with wrong clocks, and takes their correction for a jump.
func TestRestoreAsksAboutATimeAtWhichTheClusterIgnoredItsClocks(t *testing.T) {
	type variant struct {
		clockError  time.Duration
		isConfirmed bool
	}
	variants := map[string]variant{
		"ahead": {2 * time.Hour, false}, "behind": {-2 * time.Hour, false}, "ahead, confirmed": {2 * time.Hour, true}, "behind, confirmed": {-2 * time.Hour, true},
	}
	runVariants(t, sim.Options{Configure: configureArchive}, variants, func(s *scenario, v variant) {
		s.restartWithShiftedClocks(v.clockError)
		s.Run(observationPeriod)
		s.ShiftAllWallClocks(-v.clockError)
		history := &clockHistory{}
		for range 3 {
			history.writes = append(history.writes, s.writeKey())
			s.Run(30 * time.Second)
			history.probes = append(history.probes, restoreProbe{s.GetTrueWallTime(), len(history.writes)})
			s.Run(10 * time.Second)
		}
		if v.isConfirmed {
			s.confirmClockJump(-v.clockError)
			s.Run(observationPeriod)
		}
		history.writes = append(history.writes, s.writeKey())
		require.NoError(s.t, s.SyncArchive())
		require.LessOrEqual(s.t, len(s.listObjects(".jump")), 3*len(s.Nodes))
		for _, probe := range history.probes {
			_, _, err := s.openArchive().PlanRestore(probe.time)
			require.ErrorContains(s.t, err, "--clock-step")
			request, gaps, err := s.openArchive().PlanRestoreWithClocks(probe.time, archives.Clocks{StepSide: archive.AfterStep})
			require.NoError(s.t, err)
			require.Empty(s.t, gaps)
			require.True(s.t, history.isExact(probe, request.Partitions[0].Position), "after %d writes", probe.writeCount)
		}
	})
}

// The cluster starts with wrong clocks, which are corrected. Whatever ends the jump, a restore to any time since the correction has exactly
// the earlier writes with --clock-step after, or names a gap. Without the flag it may also be refused.
func TestRestoreAroundTheEndOfAnIgnoredJumpIsExactOrRefused(t *testing.T) {
	endings := map[string]func(*scenario, time.Duration){
		"confirmation": (*scenario).confirmClockJump,
		"restart":      func(s *scenario, _ time.Duration) { s.restartWithShiftedClocks(0) },
		"loss":         nil,
	}
	clockErrors := map[string]time.Duration{"hour ahead": time.Hour, "hour behind": -time.Hour, "seconds ahead": 10 * time.Second, "seconds behind": -10 * time.Second}
	for name, endJump := range endings {
		t.Run(name, func(t *testing.T) {
			runVariants(t, sim.Options{Configure: configureArchive}, clockErrors, func(s *scenario, clockError time.Duration) {
				random, history := rand.New(rand.NewPCG(s.seed, uint64(clockError))), &clockHistory{}
				appendWrites := func(count int) {
					for range count {
						history.writes = append(history.writes, s.writeKey())
						s.Run(4 * time.Second)
						history.probes = append(history.probes, restoreProbe{s.GetTrueWallTime(), len(history.writes)})
						s.Run(4*time.Second + time.Duration(random.IntN(5))*time.Second)
					}
				}
				s.restartWithShiftedClocks(clockError)
				s.Run(observationPeriod)
				s.ShiftAllWallClocks(-clockError)
				appendWrites(3)
				if endJump != nil {
					endJump(s, -clockError)
					s.Run(4 * time.Second)
					history.probes = append(history.probes, restoreProbe{s.GetTrueWallTime(), len(history.writes)})
					s.Run(4 * time.Second)
					appendWrites(random.IntN(4))
				}
				require.NoError(s.t, s.SyncArchive())

				for _, probe := range history.probes {
					for _, side := range []archive.StepSide{"", archive.AfterStep} {
						request, gaps, err := s.openArchive().PlanRestoreWithClocks(probe.time, archives.Clocks{StepSide: side})
						if side == "" && errors.As(err, new(*archives.ClockError)) {
							continue
						}
						require.NoError(s.t, err)
						require.True(s.t, len(gaps) > 0 || history.isExact(probe, request.Partitions[0].Position), "after %d writes, side %q", probe.writeCount, side)
						// After a jump back, the time of a batch may be on either scale, so it does not always show a partition to be complete.
						require.True(s.t, len(gaps) == 0 || clockError > 0, "a needless gap after %d writes: %v", probe.writeCount, gaps)
					}
				}
				for _, side := range []archive.StepSide{"", archive.AfterStep} {
					request, gaps, err := s.openArchive().PlanRestoreWithClocks(s.GetTrueWallTime()+int64(5*time.Minute), archives.Clocks{StepSide: side})
					require.True(s.t, err != nil || len(gaps) > 0, "a time after the end of the archive, side %q", side)
					require.True(s.t, err != nil || history.isExact(restoreProbe{writeCount: len(history.writes)}, request.Partitions[0].Position))
				}
			})
		})
	}
}

func TestCorrectionOfUnequalJumpsAfterAnElectionDeletesNothing(t *testing.T) {
	variants := map[string]time.Duration{"back": -24 * time.Hour, "ahead": 24 * time.Hour}
	runVariants(t, sim.Options{}, variants, func(s *scenario, offset time.Duration) {
		write := s.writeExpiringKey(time.Hour)
		s.Run(observationPeriod)
		s.a.ShiftWallClock(offset)
		s.b.ShiftWallClock(offset + 10*time.Second)
		s.Run(observationPeriod)
		s.DeposeLeader(0)
		s.ElectLeader()
		s.waitForCondition(api.ConditionClockJumped, api.SubjectCluster)
		s.a.ShiftWallClock(-offset)
		s.b.ShiftWallClock(-offset - 10*time.Second)
		s.Run(observationPeriod)
		s.requireValues(write)
		require.False(s.t, s.hasClockCondition())
	})
}

func TestJumpOfClocksThatAreSecondsApartDeletesNothing(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		write := s.writeExpiringKey(time.Hour)
		s.a.ShiftWallClock(-5 * time.Second)
		s.b.ShiftWallClock(5 * time.Second)
		s.Run(observationPeriod)
		s.DeposeLeader(0)
		s.ElectLeader()
		s.Run(agreementWaitDuration)
		s.ShiftAllWallClocks(year)
		s.Run(observationPeriod)
		s.requireValues(write)
	})
}

// Half of the nodes keep correct clocks, and two of three racks do not.
func TestNewLeaderInheritsAJumpOfSomeRacks(t *testing.T) {
	runScript(t, sim.Options{Nodes: 4, Racks: 3}, func(s *scenario) {
		write := s.writeExpiringKey(time.Hour)
		s.Run(observationPeriod)
		s.Nodes[1].ShiftWallClock(24 * time.Hour)
		s.Nodes[2].ShiftWallClock(24 * time.Hour)
		s.Run(observationPeriod)
		s.DeposeLeader(0)
		s.ElectLeader()
		s.Run(observationPeriod)
		s.requireValues(write)
		s.waitForCondition(api.ConditionClockJumped, api.SubjectCluster)
	})
}

func TestGradualCorrectionEndsAJumpAndDeletesNothing(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		const stepCount, step = 60, 500 * time.Millisecond
		write := s.writeExpiringKey(50 * time.Second)
		s.Run(observationPeriod)
		s.ShiftAllWallClocks(-stepCount * step)
		for range stepCount {
			s.Run(400 * time.Millisecond)
			s.ShiftAllWallClocks(step)
		}
		s.Run(observationPeriod)
		s.requireValues(write)
		require.False(s.t, s.hasClockCondition())
	})
}
