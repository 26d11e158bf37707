package incident

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// configureMembers gives later leaders three members. The first is the leader, and has leaderAddress.
func (s *scenario) configureMembers(leaderAddress string) {
	file := *s.Config
	for index, address := range []string{leaderAddress, "member1:1", "member2:1"} {
		file.Metas = append(file.Metas, config.Meta{Name: fmt.Sprint("m", index), Address: address})
	}
	s.SetMemberFile(&file)
}

// restartWithOneRack returns a key that has expired in an outage and one that has not. Only node c returns, and both
// its wall clock and the leader's are wrong by clockError.
func (s *scenario) restartWithOneRack(clockError time.Duration) (expired, live *sim.Call) {
	expired, live = s.writeExpiringKey(time.Hour), s.writeExpiringKey(3*time.Hour)
	s.killNodes(s.a, s.b)
	s.waitForReader(s.c)
	s.restartCluster(s.c)
	s.ShiftAllWallClocks(2 * time.Hour)
	s.ShiftLeaderWallClock(clockError)
	s.c.ShiftWallClock(clockError)
	s.waitForReader(s.c)
	s.Run(agreementWaitDuration)
	return expired, live
}

var clockErrors = map[string]time.Duration{"slow": -year, "fast": year}

func TestMembersOutvoteTheClockOfTheOnlyRackAndTheLeader(t *testing.T) {
	runVariants(t, sim.Options{}, clockErrors, func(s *scenario, clockError time.Duration) {
		s.configureMembers(s.GetState().GetNode(s.c.ID).Address.Address)
		s.SetFollowerClocks(sim.FollowerClock{}, sim.FollowerClock{})
		expired, live := s.restartWithOneRack(clockError)
		s.requireAbsent(expired)
		s.requireValues(live)
	})
}

func TestMembersDecideBetweenTwoRacks(t *testing.T) {
	runVariants(t, sim.Options{}, map[string]bool{"primary": true, "backup": false}, func(s *scenario, isPrimarySlow bool) {
		s.configureMembers("member0:1")
		s.SetFollowerClocks(sim.FollowerClock{}, sim.FollowerClock{})
		s.requireAbsent(s.restartWithTwoClocks(isPrimarySlow))
		write := s.writeExpiringKey(time.Hour)
		s.startNodes(s.c)
		s.Run(observationPeriod)
		s.requireValues(write)
	})
}

// The addresses do not show that the leader and the node share a clock.
func TestClockOfTheOnlyRackAndTheLeaderOutvotesNoMember(t *testing.T) {
	runVariants(t, sim.Options{}, clockErrors, func(s *scenario, clockError time.Duration) {
		s.configureMembers("member0:1")
		s.SetFollowerClocks(sim.FollowerClock{})
		expired, live := s.restartWithOneRack(clockError)
		require.False(s.t, s.Request(s.c.ID, wire.OperationGet, expired.Key).Response.Found)
		s.SetFollowerClocks(sim.FollowerClock{}, sim.FollowerClock{})
		s.Run(observationPeriod)
		s.requireAbsent(expired)
		s.requireValues(live)
	})
}

func TestMembersThatDisagreeDecideNothingBetweenTwoRacks(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.configureMembers("member0:1")
		s.SetFollowerClocks(sim.FollowerClock{})
		expired := s.restartWithTwoClocks(true)
		require.False(s.t, s.Request(s.getServer().ID, wire.OperationGet, expired.Key).Response.Found)
	})
}

func TestLateMemberReadingsBoundTheTimeButDoNotVote(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.configureMembers("member0:1")
		late := sim.FollowerClock{Delay: 4 * time.Second}
		s.SetFollowerClocks(late, late)
		expired, _ := s.restartWithOneRack(-year)
		require.Equal(s.t, wire.StatusTryAgain, s.Request(s.c.ID, wire.OperationGet, expired.Key).Response.Status)
	})
}

func TestExpiredKeyStaysHiddenWhenTheLaterClockFallsSilent(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.configureMembers("member0:1")
		s.SetFollowerClocks(sim.FollowerClock{})
		expired, _ := s.restartWithOneRack(-year)
		s.SetFollowerClocks()
		s.Run(agreementWaitDuration)
		require.False(s.t, s.Request(s.c.ID, wire.OperationGet, expired.Key).Response.Found)
	})
}

func TestSilentMemberDoesNotVoteWithItsFormerClock(t *testing.T) {
	runInBothVersions(t, func(s *scenario) {
		s.configureMembers("member0:1")
		s.SetFollowerClocks(sim.FollowerClock{}, sim.FollowerClock{Error: year})
		_, live := s.restartWithOneRack(0)
		s.SetFollowerClocks(sim.FollowerClock{})
		s.Run(agreementWaitDuration)
		s.ShiftLeaderWallClock(year)
		s.Run(observationPeriod)
		s.requireValues(live)
	})
}

func TestMembersThatAreAheadOfTheOnlyRackExpireNoKey(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.configureMembers("member0:1")
		write := s.writeExpiringKey(time.Hour)
		s.killNodes(s.a, s.b)
		s.waitForReader(s.c)
		s.SetFollowerClocks(sim.FollowerClock{Error: year}, sim.FollowerClock{Error: year})
		s.restartCluster(s.c)
		s.waitForReader(s.c)
		s.Run(2 * observationPeriod)
		require.Equal(s.t, wire.StatusTryAgain, s.Request(s.c.ID, wire.OperationGet, write.Key).Response.Status)
		s.startNodes(s.a, s.b)
		s.Run(2 * observationPeriod)
		require.False(s.t, s.HasClockJump())
		s.requireValues(write)
	})
}
