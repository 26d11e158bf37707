package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/history"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestSlowMachineOfTheLeaderAndANodeDeletesNothing(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.writeExpiringKey(time.Hour)
		s.dropReplica(s.c)
		s.b.ShiftWallClock(-year)
		s.DeposeLeader(0)
		s.ElectLeader()
		s.ShiftLeaderWallClock(-year)
		s.Run(2 * observationPeriod)
		write := s.writeExpiringKey(time.Hour)
		s.startNodes(s.c)
		s.Run(observationPeriod)
		s.requireValues(write)
	})
}

func TestRestartedNodeWithASlowClockServesNoExpiredKey(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		write := s.writeExpiringKey(time.Hour)
		s.restartCluster(s.Nodes...)
		s.ShiftAllWallClocks(2 * time.Hour)
		s.waitUntil("the partition is writable", func() bool { return s.RouteRequest(wire.OperationSet, s.newKey(0)).IsOK() })
		s.getServer().ShiftWallClock(-year)
		s.requireAbsent(write)
	})
}

func TestMetadataOutageDoesNotLengthenLaterTTLs(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		const ttl, maxLateness = 5 * time.Second, 3 * time.Second
		s.writeExpiringKey(time.Hour)
		s.DeposeLeader(0)
		s.Run(5 * time.Minute)
		s.ElectLeader()
		write := s.writeExpiringKey(ttl)
		s.Run(ttl + maxLateness)
		s.requireAbsent(write)
	})
}

func TestMetadataOutageDoesNotLengthenATTLThatIsSetDuringIt(t *testing.T) {
	options := sim.Options{Configure: func(settings *config.Settings) { settings.IsolationTimeout = 10 * time.Minute }}
	runScript(t, options, func(s *scenario) {
		const ttl, maxEarliness, maxLateness = 20 * time.Second, time.Second, 3 * time.Second
		s.writeExpiringKey(time.Hour)
		s.DeposeLeader(0)
		s.Run(5 * time.Minute)
		write := s.writeExpiringKey(ttl)
		expiresAt := s.Now() + ttl
		s.ElectLeader()
		s.Run(expiresAt - maxEarliness - s.Now())
		s.requireValues(write)
		s.Run(expiresAt + maxLateness - s.Now())
		s.requireAbsent(write)
	})
}

func TestOneSlowClockOfTwoInARackBlocksNoDueKey(t *testing.T) {
	runScript(t, sim.Options{Nodes: 4, Racks: 2}, func(s *scenario) {
		s.writeExpiringKey(time.Hour)
		s.b.ShiftWallClock(-time.Hour)
		s.DeposeLeader(0)
		s.ElectLeader()
		write := s.requireApplied(s.requestWith(history.Arguments{TTL: time.Second}, wire.OperationSet, s.newKey(0)))
		s.Run(2 * observationPeriod)
		s.requireAbsent(write)
	})
}

func TestFirstEntriesAfterARestartIgnoreAWrongWallClock(t *testing.T) {
	variants := map[string]time.Duration{"ahead": 2 * time.Hour, "behind": -2 * time.Hour}
	runVariants(t, sim.Options{}, variants, func(s *scenario, clockError time.Duration) {
		getTimeOfNextEntry := func() int64 {
			s.writeKey()
			entries, _ := s.getServer().GetReplica(0).GetEntries()
			return entries[len(entries)-1].Time
		}
		expected := getTimeOfNextEntry()
		for _, node := range []*sim.Node{s.a, s.b} { // Either may become the primary.
			s.restartCluster(s.a, s.b)
			node.ShiftWallClock(clockError)
			s.waitForWriteSet(s.a, s.b)
			require.InDelta(s.t, expected, getTimeOfNextEntry(), float64(time.Minute))
			node.ShiftWallClock(-clockError)
		}
	})
}

// agreementWaitDuration exceeds the time for which a restarted node holds every key with an expiry.
const agreementWaitDuration = 10 * time.Second

// restartWithTwoClocks returns a key that has expired in an outage, after which the clocks of the primary and its only backup
// disagree. The primary's is slow if isPrimarySlow, and otherwise the backup's. The leader shares the slow clock.
func (s *scenario) restartWithTwoClocks(isPrimarySlow bool) (expired *sim.Call) {
	expired, live := s.writeExpiringKey(time.Hour), s.writeExpiringKey(3*time.Hour)
	s.restartCluster(s.a, s.b)
	s.ShiftAllWallClocks(2 * time.Hour)
	s.ShiftLeaderWallClock(-year)
	s.a.ShiftWallClock(-year)
	s.waitForWriteSet(s.a, s.b)
	s.writeKey()
	if (s.getServer() == s.a) != isPrimarySlow {
		s.b.ShiftWallClock(-2 * year) // The two clocks agree at no time.
		s.Run(time.Second)
		s.a.ShiftWallClock(year)
		s.ShiftLeaderWallClock(-year)
	}
	s.Run(agreementWaitDuration)
	s.requireValues(live)
	return expired
}

func TestSlowClockOfTwoServesNoExpiredKey(t *testing.T) {
	runVariants(t, sim.Options{}, map[string]bool{"primary": true, "backup": false}, func(s *scenario, isPrimarySlow bool) {
		expired := s.restartWithTwoClocks(isPrimarySlow)
		read := s.Request(s.getServer().ID, wire.OperationGet, expired.Key)
		require.False(s.t, read.Response.Found)
		require.Equal(s.t, wire.StatusTryAgain, read.Response.Status, "a key whose expiry is between the only two wall clocks")
		s.startNodes(s.c)
		s.Run(observationPeriod)
		s.requireAbsent(expired)
	})
}

// U5. The key expires in the outage, and is served until correct clocks return.
func TestOnlyMachineHasASlowClockAfterARestart(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		write, file := s.writeExpiringKey(time.Hour), *s.Config
		file.Metas = []config.Meta{{Name: "m0", Address: s.GetState().GetNode(s.c.ID).Address.Address}}
		s.SetMemberFile(&file)
		s.killNodes(s.a, s.b)
		s.waitForReader(s.c)
		s.restartCluster(s.c)
		s.ShiftAllWallClocks(2 * time.Hour)
		s.ShiftLeaderWallClock(-year)
		s.c.ShiftWallClock(-year)
		s.waitForReader(s.c)
		s.Run(agreementWaitDuration)
		s.requireValues(write)

		s.startNodes(s.a, s.b)
		s.waitUntilHealthy()
		s.Run(agreementWaitDuration)
		s.requireAbsent(write)
	})
}

// Two votes agree within 2 s, and the cluster time starts at the earlier one.
func TestEndOfASlightlySlowVoteShortensNoTTL(t *testing.T) {
	const clockError, ttl, maxEarliness, maxLateness = 1900 * time.Millisecond, 20 * time.Second, time.Second, 3 * time.Second
	runVariants(t, sim.Options{}, map[string]bool{"corrected": true, "outvoted": false}, func(s *scenario, isCorrected bool) {
		s.writeExpiringKey(time.Hour)
		s.dropReplica(s.c)
		s.b.ShiftWallClock(-clockError)
		s.DeposeLeader(0)
		s.ElectLeader()
		s.Run(2 * observationPeriod)
		write := s.writeExpiringKey(ttl)
		expiresAt := s.Now() + ttl
		if isCorrected {
			s.b.ShiftWallClock(clockError)
		} else {
			s.startNodes(s.c)
		}
		s.Run(expiresAt - maxEarliness - s.Now())
		s.requireValues(write)
		s.Run(expiresAt + maxLateness - s.Now())
		s.requireAbsent(write)
	})
}

// With one fast vote of two, an expiry passes by the correct one.
func TestTTLIsTheRemainingTimeWhileOneVoteIsSlightlyFast(t *testing.T) {
	const ttl, tolerance = 5 * time.Second, 300 * time.Millisecond
	runVariants(t, sim.Options{}, map[string]time.Duration{"fast": 1900 * time.Millisecond, "correct": 0}, func(s *scenario, clockError time.Duration) {
		s.writeExpiringKey(time.Hour)
		s.dropReplica(s.c)
		s.b.ShiftWallClock(clockError)
		s.Run(2 * observationPeriod)
		write := s.writeExpiringKey(ttl)
		remaining := s.RouteRequest(wire.OperationTimeToLive, write.Key).Extension.Reply.TTL
		require.LessOrEqual(s.t, remaining, ttl+clockError)
		s.Run(remaining - tolerance)
		s.requireValues(write)
		s.Run(2 * tolerance)
		s.requireAbsent(write)
	})
}
