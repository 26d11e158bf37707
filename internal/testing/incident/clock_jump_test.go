package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/knownbug"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/history"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// correctionPeriod is the time after a restart in which, and after which, a jump of the clocks needs no confirmation.
// It includes the drift of the leader's monotonic clock.
const correctionPeriod = 5 * time.Minute * (100 + model.MaxClockDriftPercent) / 100

func (s *scenario) jumpAllClocks(offset time.Duration) {
	s.ShiftAllWallClocks(offset)
	s.Run(2 * observationPeriod)
}

func (s *scenario) requireRefusedRead(write *sim.Call) {
	s.t.Helper()
	s.waitUntilHealthy()
	require.Equal(s.t, wire.StatusTryAgain, s.Request(s.getServer().ID, wire.OperationGet, write.Key).Response.Status)
}

func (s *scenario) replaceMetadataLeader() {
	s.DeposeLeader(0)
	s.ElectLeader()
	s.Run(2 * observationPeriod)
}

func (s *scenario) confirmClockJump(clockError time.Duration) {
	s.t.Helper()
	_, err := s.ConfirmClockJump(clockError)
	require.NoError(s.t, err)
	s.Run(observationPeriod)
}

func TestJumpOfAllClocksInARunningCluster(t *testing.T) {
	variants := map[string]func(*scenario){
		"no other fault": func(s *scenario) { s.jumpAllClocks(year) },
		"election": func(s *scenario) {
			s.jumpAllClocks(year)
			s.replaceMetadataLeader()
		},
		"no leader": func(s *scenario) {
			s.DeposeLeader(0)
			s.jumpAllClocks(year)
			s.ElectLeader()
		},
		"forced rebuild": func(s *scenario) {
			s.jumpAllClocks(year)
			s.approveLoss(0, s.rebuildWithout(s.c))
			s.startNodes(s.c)
		},
		"restart": func(s *scenario) {
			s.jumpAllClocks(year)
			s.restartCluster(s.Nodes...)
		},
	}
	runVariants(t, sim.Options{}, variants, func(s *scenario, jump func(*scenario)) {
		lasting := s.writeExpiringKey(time.Hour)
		s.Run(observationPeriod)
		jump(s)
		s.Run(2 * observationPeriod)
		s.requireRefusedRead(lasting)
		s.flushAllEntries()
		require.True(s.t, s.HasClockJump())
		s.jumpAllClocks(-year)
		s.requireValues(lasting)
		s.waitForNoCondition()
		require.Zero(s.t, s.GetState().ClockJump)
	})
}

func TestKeyThatIsDueOnlyByAJumpIsRefusedAtOnce(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		due, disputed := s.writeExpiringKey(4*time.Second), s.writeExpiringKey(time.Hour)
		s.jumpAllClocks(2 * time.Hour)
		read := s.Send(s.a.ID, wire.OperationGet, disputed.Key)
		s.Run(quietPeriod)
		require.Equal(s.t, wire.StatusTryAgain, read.Response.Status)
		s.Run(observationPeriod)
		s.requireAbsent(due)
	})
}

func TestJumpThatIsCorrectedDuringAnOutageNeedsNoConfirmation(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		expired, lasting := s.writeExpiringKey(time.Hour), s.writeExpiringKey(3*time.Hour)
		s.jumpAllClocks(year)
		s.restartWithShiftedClocks(2*time.Hour - year)
		s.requireAbsent(expired)
		s.requireValues(lasting)
		require.False(s.t, s.HasClockJump())
	})
}

func TestJumpBackAndItsCorrectionShortenNoTTL(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.writeExpiringKey(time.Hour)
		s.jumpAllClocks(-2 * time.Hour)
		write := s.writeExpiringKey(time.Minute)
		s.jumpAllClocks(2 * time.Hour)
		s.requireValues(write)
		require.False(s.t, s.HasClockJump())
		s.Run(time.Minute)
		s.requireAbsent(write)
	})
}

func TestLargeJumpRefusesATimeToLive(t *testing.T) {
	runVariants(t, sim.Options{}, clockErrors, func(s *scenario, offset time.Duration) {
		s.writeExpiringKey(time.Hour)
		s.jumpAllClocks(offset)
		s.WithArguments(history.Arguments{TTL: time.Second}, func() {
			require.Equal(s.t, wire.StatusTryAgain, s.Request(s.a.ID, wire.OperationSet, s.newKey(0)).Response.Status)
		})
		s.requireValues(s.writeKey())
	})
}

func TestCorrectionAfterARestartDeletesNoLaterKey(t *testing.T) {
	type variant struct {
		clockError time.Duration
		endJump    func(*scenario)
	}
	confirm, wait := func(s *scenario) { s.confirmClockJump(0) }, func(s *scenario) { s.Run(correctionPeriod) }
	variants := map[string]variant{
		"slow, confirmed": {-2 * time.Hour, confirm}, "slow, no operator": {-2 * time.Hour, wait},
		"fast, confirmed": {2 * time.Hour, confirm}, "fast, no operator": {2 * time.Hour, wait},
	}
	runVariants(t, sim.Options{}, variants, func(s *scenario, v variant) {
		before := s.writeExpiringKey(time.Hour)
		s.restartWithShiftedClocks(v.clockError)
		s.Run(observationPeriod)
		s.jumpAllClocks(-v.clockError)
		require.True(s.t, s.HasClockJump())
		after := s.writeExpiringKey(time.Hour)
		v.endJump(s)
		s.replaceMetadataLeader()
		require.False(s.t, s.HasClockJump())
		short := s.writeExpiringKey(time.Second)
		s.Run(observationPeriod)
		s.requireAbsent(short)
		s.requireValues(before, after)
	})
}

func TestOnlyAJumpSoonAfterARestartEndsByItself(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		write := s.writeExpiringKey(time.Hour)
		s.restartWithShiftedClocks(0)
		s.Run(correctionPeriod + observationPeriod)
		s.jumpAllClocks(2 * time.Hour)
		s.Run(correctionPeriod)
		s.requireRefusedRead(write)
	})
}

func TestSmallJumpEndsByItself(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.writeExpiringKey(time.Hour)
		s.jumpAllClocks(4 * time.Second)
		require.True(s.t, s.HasClockJump())
		s.Run(2 * time.Minute)
		require.False(s.t, s.HasClockJump())
	})
}

func TestConfirmationOfClocksThatWereJustCorrectedIsRefused(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		write := s.writeExpiringKey(time.Hour)
		s.jumpAllClocks(year)
		s.ShiftAllWallClocks(-year)
		_, err := s.ConfirmClockJump(0)
		require.ErrorContains(s.t, err, "nothing was changed")
		s.requireValues(write)
	})
}

func TestReturnOfTheNodesClocksEndsAJumpAlthoughTheLeadersStaysAhead(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		write := s.writeExpiringKey(time.Hour)
		s.jumpAllClocks(year)
		s.ShiftLeaderWallClock(year)
		s.jumpAllClocks(-year)
		s.requireValues(write)
	})
}

func TestNodeThatMissedAConfirmationRevivesNoJump(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.writeExpiringKey(time.Hour)
		s.restartWithShiftedClocks(2 * time.Hour)
		s.Run(observationPeriod)
		s.cutFromMeta(s.b)
		s.jumpAllClocks(-2 * time.Hour)
		s.confirmClockJump(0)
		s.DeposeLeader(0)
		s.killNodes(s.c)
		s.Heal()
		s.cutFromMeta(s.a)
		s.c.Start()
		s.ElectLeader()
		s.waitUntil("only the outdated node has a former time", s.HasClockJump)
		s.Heal()
		s.waitUntil("the other node has refuted it", func() bool { return !s.HasClockJump() })
	})
}

// The drift that the returning node must allow for exceeds the jump.
func TestNodeThatWasCutOffForLongRefutesNoJump(t *testing.T) {
	runVariants(t, sim.Options{}, map[string]bool{"same leader": false, "election": true}, func(s *scenario, hasElection bool) {
		s.writeExpiringKey(time.Hour)
		s.Run(observationPeriod)
		s.cutFromMeta(s.b)
		s.replaceMetadataLeader()
		s.Run(15 * time.Minute)
		s.jumpAllClocks(12 * time.Second)
		if s.Heal(); hasElection {
			s.replaceMetadataLeader()
		}
		s.waitUntilHealthy()
		s.Run(observationPeriod)
		require.True(s.t, s.HasClockJump())
	})
}

func TestLargeJumpAheadAfterARestartNeedsAConfirmation(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		write := s.writeExpiringKey(time.Hour)
		s.restartWithShiftedClocks(0)
		s.Run(observationPeriod)
		s.jumpAllClocks(year)
		s.Run(correctionPeriod)
		s.requireRefusedRead(write)
	})
}

// readAfterALateWitness restarts all but node c with clocks a year ahead, and connects c after beforeHeal. It reads a key that is not due,
// and again after the correction of the clocks.
func (s *scenario) readAfterALateWitness(beforeHeal func()) (first, last *sim.Call) {
	write := s.writeExpiringKey(time.Hour)
	s.Run(observationPeriod)
	s.cutFromMeta(s.c)
	s.DeposeLeader(0)
	s.killNodes(s.a, s.b)
	s.ShiftAllWallClocks(year)
	s.c.ShiftWallClock(-year)
	s.ElectLeader()
	s.startNodes(s.a, s.b)
	s.Run(2 * observationPeriod)
	beforeHeal()
	s.Heal()
	s.Run(2 * observationPeriod)
	s.waitUntilHealthy()
	first = s.Request(s.getServer().ID, wire.OperationGet, write.Key)
	s.c.ShiftWallClock(year)
	s.jumpAllClocks(-year)
	last = s.Get(write.Key)
	require.True(s.t, last.IsOK())
	return first, last
}

func TestRunningNodeThatReachesANewLeaderLateOpensADispute(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		first, last := s.readAfterALateWitness(func() {})
		require.Equal(s.t, wire.StatusTryAgain, first.Response.Status)
		require.True(s.t, last.Response.Found)
	})
}

func TestRunningNodeThatMissesTheFirstLeaderAfterAWrongStart(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		_, last := s.readAfterALateWitness(s.replaceMetadataLeader)
		knownbug.ExpectSymptom(s.t, 4105, !last.Response.Found, "the key has expired for good")
	})
}

func TestCorrectionOfTheMembersEndsTheirDispute(t *testing.T) {
	runVariants(t, sim.Options{}, clockErrors, func(s *scenario, clockError time.Duration) {
		s.configureMembers("member0:1")
		s.SetFollowerClocks(sim.FollowerClock{Error: clockError}, sim.FollowerClock{Error: clockError})
		s.restartWithShiftedClocks(0)
		s.Run(observationPeriod)
		require.True(s.t, s.HasClockJump())
		s.SetFollowerClocks(sim.FollowerClock{}, sim.FollowerClock{})
		s.Run(observationPeriod)
		require.False(s.t, s.HasClockJump())
		s.requireValues(s.writeExpiringKey(time.Hour))
	})
}

func TestMembersDisputeTheClocksOfRestartedNodes(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.configureMembers("member0:1")
		s.SetFollowerClocks(sim.FollowerClock{}, sim.FollowerClock{})
		write := s.writeExpiringKey(time.Hour)
		s.restartCluster(s.Nodes...)
		shiftNodes := func(offset time.Duration) {
			for _, node := range s.Nodes {
				node.ShiftWallClock(offset)
			}
			s.Run(2 * observationPeriod)
		}
		shiftNodes(year)
		s.requireRefusedRead(write)
		shiftNodes(-year)
		s.requireValues(write)
	})
}

func TestOneWrongMemberDisputesNothingAfterARestart(t *testing.T) {
	runVariants(t, sim.Options{}, clockErrors, func(s *scenario, clockError time.Duration) {
		s.configureMembers("member0:1")
		s.SetFollowerClocks(sim.FollowerClock{Error: clockError})
		s.restartWithShiftedClocks(0)
		s.Run(observationPeriod)
		require.False(s.t, s.HasClockJump())
	})
}

func TestSmallStepsBetweenCommitsAddUpToAJump(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		const step, stepCount = 2500 * time.Millisecond, 30
		write := s.writeExpiringKey(time.Minute)
		for range stepCount {
			short := s.writeExpiringKey(time.Millisecond)
			s.ShiftAllWallClocks(step)
			s.Run(2 * quietPeriod)
			s.Request(s.a.ID, wire.OperationGet, short.Key)
		}
		s.jumpAllClocks(-stepCount * step)
		s.requireValues(write)
	})
}

func TestSecondSlowStartBeforeAConfirmationShortensNoTTL(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.restartWithShiftedClocks(-2 * time.Hour)
		s.Run(observationPeriod)
		s.jumpAllClocks(2 * time.Hour)
		s.restartWithShiftedClocks(-2 * time.Hour)
		write := s.writeExpiringKey(time.Hour)
		s.jumpAllClocks(2 * time.Hour)
		s.confirmClockJump(0)
		s.requireValues(write)
	})
}
