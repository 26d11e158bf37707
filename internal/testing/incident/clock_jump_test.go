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

// longJumpDuration is how long a script lets a jump last to show that no duration makes the cluster accept it.
const longJumpDuration = 5 * time.Minute * (100 + model.MaxClockDriftPercent) / 100

// storeTrustedTime makes the leader propose an entry, which has its trusted time. An idle leader does that once a minute.
func (s *scenario) storeTrustedTime() {
	write := s.writeExpiringKey(time.Second)
	s.Run(observationPeriod)
	s.requireAbsent(write)
}

func (s *scenario) requestTimeToLive(ttl time.Duration) (write *sim.Call) {
	s.WithArguments(history.Arguments{TTL: ttl}, func() { write = s.Request(s.getServer().ID, wire.OperationSet, s.newKey(0)) })
	return write
}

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

// The cluster sees the same in TestSecondSlowStartShortensNoTTL.
func TestJumpThatIsCorrectedDuringAnOutageEndsByAConfirmation(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		expired, lasting := s.writeExpiringKey(time.Hour), s.writeExpiringKey(3*time.Hour)
		s.jumpAllClocks(year)
		s.restartWithShiftedClocks(2*time.Hour - year)
		s.Run(observationPeriod)
		knownbug.ExpectSymptom(s.t, 4107, s.HasClockJump(), "the condition lasts although every clock is right")
		s.requireRefusedRead(expired)
		s.confirmClockJump(2 * time.Hour)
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
	type variant struct{ clockError, outage time.Duration }
	variants := map[string]variant{
		"slow": {-2 * time.Hour, 0}, "slow, after an outage": {-2 * time.Hour, time.Minute},
		"fast": {2 * time.Hour, 0}, "fast, after an outage": {2 * time.Hour, time.Minute},
	}
	runVariants(t, sim.Options{}, variants, func(s *scenario, v variant) {
		before := s.writeExpiringKey(time.Hour)
		if v.outage > 0 {
			s.restartAfterAnOutage(v.outage, v.clockError)
		} else {
			s.restartWithShiftedClocks(v.clockError)
			s.Run(observationPeriod)
		}
		s.jumpAllClocks(-v.clockError)
		require.True(s.t, s.HasClockJump())
		after := s.writeExpiringKey(time.Hour)
		s.confirmClockJump(0)
		s.replaceMetadataLeader()
		require.False(s.t, s.HasClockJump())
		short := s.writeExpiringKey(time.Second)
		s.Run(observationPeriod)
		s.requireAbsent(short)
		s.requireValues(before, after)
	})
}

func TestJumpLongAfterARestartDoesNotEndByItself(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		write := s.writeExpiringKey(time.Hour)
		s.restartWithShiftedClocks(0)
		s.Run(longJumpDuration + observationPeriod)
		s.jumpAllClocks(2 * time.Hour)
		s.Run(longJumpDuration)
		s.requireRefusedRead(write)
	})
}

func TestSmallJumpExpiresNoKeyEarly(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		const ttl, jump = 5 * time.Minute, 5 * time.Second
		write, dueAt := s.writeExpiringKey(ttl), s.Now()+ttl
		s.jumpAllClocks(jump)
		s.Run(dueAt - 2*time.Second - s.Now())
		s.requireRefusedRead(write)
		s.jumpAllClocks(-jump)
		require.False(s.t, s.HasClockJump())
	})
}

func TestOrdinaryStepsOfTheClocksNeedNoOperator(t *testing.T) {
	runVariants(t, sim.Options{}, map[string]time.Duration{"ahead": 2500 * time.Millisecond, "back": -2500 * time.Millisecond}, func(s *scenario, step time.Duration) {
		s.restartAfterAnOutage(time.Minute, -step)
		s.jumpAllClocks(step)
		require.False(s.t, s.HasClockJump())
		s.Run(240 * time.Second) // The drift of a simulated clock takes up to 0.9% of the 2% by which the trusted time follows.
		s.jumpAllClocks(step)
		s.replaceMetadataLeader()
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
		s.requireNever(2*observationPeriod, "the outdated node revives the jump", s.HasClockJump)
		s.Heal()
		s.requireNever(2*observationPeriod, "the other node revives the jump", s.HasClockJump)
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
		s.Run(longJumpDuration)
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
		require.True(s.t, last.Response.Found)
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
