package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/knownbug"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// restartAfterAnOutage stops every process for outage, during which all wall clocks step by shift.
func (s *scenario) restartAfterAnOutage(outage, shift time.Duration) {
	s.storeTrustedTime()
	s.restartWithoutWitness(outage, func() { s.ShiftAllWallClocks(shift) })
}

// restartWithoutWitness stops every process for outage, and calls setClocks before the new ones have exchanged a message.
func (s *scenario) restartWithoutWitness(outage time.Duration, setClocks func()) {
	s.DeposeLeader(0)
	s.cutPower(s.Nodes...)
	s.Run(outage)
	s.restartCluster(s.Nodes...)
	setClocks()
	s.waitUntilHealthy()
	s.Run(observationPeriod)
}

func TestWrongJumpSoonAfterARestart(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		write := s.writeExpiringKey(time.Hour)
		s.restartWithShiftedClocks(0)
		s.Run(observationPeriod)
		s.jumpAllClocks(2 * time.Hour)
		s.Run(longJumpDuration)
		s.requireRefusedRead(write)
		s.jumpAllClocks(-2 * time.Hour)
		s.requireValues(write)
	})
}

// The cluster sees the same as after an outage that was shorter by the clocks' error, followed by a wrong jump.
func TestCorrectionAfterARestartAndAnElection(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		write := s.writeExpiringKey(time.Hour)
		s.restartAfterAnOutage(time.Hour-time.Minute, -10*time.Minute)
		s.replaceMetadataLeader()
		s.jumpAllClocks(10 * time.Minute)
		s.Run(time.Minute)
		knownbug.ExpectSymptom(s.t, 4107, s.HasClockJump(), "the condition lasts although every clock is right")
		s.requireRefusedRead(write)
		s.confirmClockJump(0)
		s.requireAbsent(write)
	})
}

// The cluster sees the same as after an outage that was longer by the clocks' error.
func TestStartOfEveryProcessWithClocksThatAreAhead(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		write := s.writeExpiringKey(time.Hour)
		s.restartAfterAnOutage(time.Second, 2*time.Hour)
		read := s.Get(write.Key)
		knownbug.ExpectSymptom(s.t, 2133, read.IsOK() && !read.Response.Found, "the key has expired")
	})
}

func TestScanDuringAJumpAhead(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		due, disputed := s.writeExpiringKey(time.Second), s.writeExpiringKey(time.Hour)
		s.jumpAllClocks(2 * time.Hour)
		page := s.ScanPage(0, "", 100, 0)
		require.Equal(s.t, wire.StatusOK, page.Status)
		require.Contains(s.t, page.Keys, []byte(disputed.Key))
		require.NotContains(s.t, page.Keys, []byte(due.Key))
	})
}

// An attempt that waits can outlast its client's timeout, and then has an unknown outcome.
func TestWriteOfAKeyThatIsNearlyDueDuringAJumpIsRefusedAtOnce(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		const ttl = 10 * time.Second
		write, dueAt := s.writeExpiringKey(ttl), s.Now()+ttl
		s.jumpAllClocks(2 * time.Hour)
		s.Run(dueAt - 4*quietPeriod - s.Now())
		deletion := s.Send(s.getServer().ID, wire.OperationDelete, write.Key)
		s.Run(quietPeriod)
		require.Equal(s.t, wire.StatusTryAgain, deletion.Response.Status)
	})
}

// With an outage, the first start is slow by less than that, so that only the unconfirmed correction contradicts the second.
func TestSecondSlowStartShortensNoTTL(t *testing.T) {
	type variant struct {
		clockError, uptime time.Duration
		hasOutage          bool
	}
	variants := map[string]variant{}
	for name, v := range map[string]variant{
		"hours": {clockError: 2 * time.Hour}, "a day": {clockError: 24 * time.Hour}, "long after the correction": {clockError: 3 * time.Minute, uptime: 2 * time.Minute},
	} {
		variants[name], variants[name+", after an outage"] = v, variant{v.clockError, v.uptime, true}
	}
	runVariants(t, sim.Options{}, variants, func(s *scenario, v variant) {
		if v.hasOutage {
			s.restartAfterAnOutage(v.clockError+time.Minute, -v.clockError)
			require.False(s.t, s.HasClockJump())
		} else {
			s.restartWithShiftedClocks(-v.clockError)
			s.Run(observationPeriod)
		}
		s.jumpAllClocks(v.clockError)
		s.Run(v.uptime)
		s.restartWithoutWitness(time.Second, func() { s.ShiftAllWallClocks(-v.clockError) })
		require.True(s.t, s.HasClockJump())
		require.Equal(s.t, wire.StatusTryAgain, s.requestTimeToLive(v.clockError/2).Response.Status)
		s.jumpAllClocks(v.clockError)
		s.confirmClockJump(0)
		s.requireValues(s.writeExpiringKey(v.clockError / 2))
	})
}

func TestStartBehindTheStoredTimeShortensNoTTL(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.restartAfterAnOutage(time.Hour, -year)
		s.replaceMetadataLeader()
		require.Equal(s.t, wire.StatusTryAgain, s.requestTimeToLive(time.Minute).Response.Status)
		s.jumpAllClocks(year)
		write := s.writeExpiringKey(time.Minute)
		s.confirmClockJump(0)
		s.requireValues(write)
	})
}

func TestIdleClusterStoresItsTime(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.Run(150 * time.Second)
		s.restartWithoutWitness(time.Second, func() { s.ShiftAllWallClocks(-80 * time.Second) })
		require.True(s.t, s.HasClockJump())
	})
}

func TestJumpBackOutlastsARestart(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.writeExpiringKey(time.Hour)
		s.jumpAllClocks(-2 * time.Hour)
		s.restartWithoutWitness(time.Minute, func() {})
		write := s.writeExpiringKey(time.Hour)
		s.jumpAllClocks(2 * time.Hour)
		require.False(s.t, s.HasClockJump())
		s.requireValues(write)
	})
}

func TestStartWithThreeDifferentClocksExpiresNoKeyEarly(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		write := s.writeExpiringKey(time.Hour)
		shiftTwoClocks := func(offset time.Duration) {
			s.a.ShiftWallClock(offset)
			s.b.ShiftWallClock(2 * offset)
		}
		s.restartWithoutWitness(time.Minute, func() { shiftTwoClocks(year) })
		s.requireRefusedRead(write)
		s.replaceMetadataLeader()
		s.requireRefusedRead(write)
		shiftTwoClocks(-year)
		s.Run(2 * observationPeriod)
		require.False(s.t, s.HasClockJump())
		s.requireValues(write, s.writeExpiringKey(time.Hour))
	})
}

func TestCorrectionOfTheMembersAfterAnElectionEndsTheirDispute(t *testing.T) {
	runVariants(t, sim.Options{}, clockErrors, func(s *scenario, clockError time.Duration) {
		s.configureMembers("member0:1")
		s.SetFollowerClocks(sim.FollowerClock{Error: clockError}, sim.FollowerClock{Error: clockError})
		s.restartAfterAnOutage(time.Second, 0)
		s.replaceMetadataLeader()
		require.True(s.t, s.HasClockJump())
		s.SetFollowerClocks(sim.FollowerClock{}, sim.FollowerClock{})
		s.Run(observationPeriod)
		require.False(s.t, s.HasClockJump())
		s.requireValues(s.writeExpiringKey(time.Hour))
	})
}

func TestMemberThatKeptRunningIsAWitness(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		write := s.writeExpiringKey(time.Hour)
		s.Run(observationPeriod)
		s.storeTrustedTime()
		s.cutPower(s.Nodes...)
		s.Run(2 * observationPeriod)
		s.ShiftAllWallClocks(year)
		s.ReelectLeader()
		s.startNodes(s.Nodes...)
		s.Run(2 * observationPeriod)
		s.requireRefusedRead(write)
		s.jumpAllClocks(-year)
		s.requireValues(write)
	})
}

func TestConfirmationOfClocksThatAreAnHourFromTheOperatorsIsRefused(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.writeExpiringKey(time.Hour)
		s.jumpAllClocks(year)
		_, err := s.ConfirmClockJump(year - time.Hour)
		require.ErrorContains(s.t, err, "nothing was changed")
	})
}

func TestConfirmationOfASmallWrongJumpIsRefused(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.writeExpiringKey(time.Hour)
		s.jumpAllClocks(20 * time.Second)
		_, err := s.ConfirmClockJump(0)
		require.ErrorContains(s.t, err, "nothing was changed")
	})
}

// The clocks may as well be slow again after a correction, and the stored time is all that bounds the true one.
func TestJumpThatIsCorrectedDuringAnOutageRefusesATimeToLive(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.writeExpiringKey(time.Hour)
		s.jumpAllClocks(2 * time.Hour)
		s.restartWithoutWitness(time.Minute, func() { s.ShiftAllWallClocks(-2 * time.Hour) })
		require.Equal(s.t, wire.StatusTryAgain, s.requestTimeToLive(time.Hour).Response.Status)
	})
}

// The restarted nodes agree before the running one has reported its trusted time.
func TestNewLeaderWaitsForTheRunningNode(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		write := s.writeExpiringKey(time.Hour)
		s.storeTrustedTime()
		s.DeposeLeader(0)
		s.killNodes(s.b, s.c)
		s.ShiftAllWallClocks(year)
		s.ElectLeader()
		isTimeWithheld := true
		interceptMessages(s, s.a.Address(), sim.Meta, sim.Deliver, func(heartbeat *wire.Heartbeat) bool {
			if isTimeWithheld {
				heartbeat.Renewed, heartbeat.Time.Trusted, heartbeat.Time.Awaited = 0, nil, 1+s.GetState().Time
			}
			return true
		})
		s.b.Start()
		s.c.Start()
		s.Run(5 * quietPeriod / 2)
		isTimeWithheld = false
		s.Run(observationPeriod)
		s.jumpAllClocks(-year)
		s.requireValues(write)
	})
}

func TestLeaderWhoseMonotonicClockHasStoppedRaisesNoJump(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.writeExpiringKey(time.Hour)
		s.Run(observationPeriod)
		s.StopLeaderMonotonicClock(10 * time.Second)
		s.Run(2 * observationPeriod)
		require.False(s.t, s.HasClockJump())
	})
}

func TestFollowerThatKeptRunningIsAWitness(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		write := s.writeExpiringKey(time.Hour)
		s.Run(observationPeriod)
		s.storeTrustedTime()
		follower := s.GetLeader().MemberWitness
		s.configureMembers("member0:1")
		s.restartWithoutWitness(time.Second, func() { s.ShiftAllWallClocks(year) })
		require.True(s.t, s.GetLeader().NeedsMemberWitness("m1"))
		s.GetLeader().HandleMemberClock("m1", s.GetTrueWallTime()+int64(year), follower.ContinueTrustedTime(), s.GetLeader().Now())
		s.Run(observationPeriod)
		s.requireRefusedRead(write)
		s.jumpAllClocks(-year)
		s.requireValues(write)
	})
}

func TestGradualCorrectionEndsAJump(t *testing.T) {
	runVariants(t, sim.Options{}, map[string]time.Duration{"ahead": 20 * time.Second, "back": -20 * time.Second}, func(s *scenario, jump time.Duration) {
		const stepCount = 480
		s.writeExpiringKey(time.Hour)
		s.jumpAllClocks(jump)
		for range stepCount {
			s.ShiftAllWallClocks(-jump / stepCount)
			s.Run(500 * time.Millisecond)
		}
		s.Run(2 * observationPeriod)
		require.False(s.t, s.HasClockJump())
	})
}

func TestOnlyALastingRefusalNamesTheDispute(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		const ttl = 10 * time.Second
		write, dueAt := s.writeExpiringKey(ttl), s.Now()+ttl
		s.jumpAllClocks(year)
		require.Equal(s.t, wire.DisputedTimeDetail, s.requestTimeToLive(ttl).Response.Detail)
		require.Equal(s.t, wire.DisputedTimeDetail, s.Request(s.getServer().ID, wire.OperationGet, write.Key).Response.Detail)
		s.Run(dueAt - 2*quietPeriod - s.Now())
		require.NotEqual(s.t, wire.DisputedTimeDetail, s.Request(s.getServer().ID, wire.OperationGet, write.Key).Response.Detail)
	})
}

// The feed subtracts Disputed from the time of an entry.
func TestFirstEntriesAfterARestartDuringAJumpNameIt(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.writeExpiringKey(time.Hour)
		s.jumpAllClocks(2 * time.Hour)
		s.restartCluster(s.a, s.b)
		s.requireTrueFeedTime()
	})
}

func TestEntriesNameTheDistanceOfTwoClocksThatDisagree(t *testing.T) {
	runVariants(t, sim.Options{}, clockErrors, func(s *scenario, clockError time.Duration) {
		s.storeTrustedTime()
		s.restartCluster(s.a, s.b)
		s.a.ShiftWallClock(clockError)
		s.ShiftLeaderWallClock(max(clockError, 0))
		s.Run(agreementWaitDuration)
		s.requireTrueFeedTime()
	})
}

// requireTrueFeedTime writes a key once nodes a and b are the write set.
func (s *scenario) requireTrueFeedTime() {
	s.waitForWriteSet(s.a, s.b)
	s.writeKey()
	entries, _ := s.getServer().GetReplica(0).GetEntries()
	last := entries[len(entries)-1]
	require.InDelta(s.t, s.GetTrueWallTime(), last.Time-int64(last.Disputed)*int64(time.Millisecond), float64(time.Minute))
}
