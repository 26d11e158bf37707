package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

var lossWindowOptions = sim.Options{Configure: func(settings *config.Settings) {
	disableMarks(settings)
	settings.ProgressInterval = time.Second
}}

// writeWithoutC returns the time of a write that only a and b have. It follows the last write of c by minutes.
func (s *scenario) writeWithoutC() time.Time {
	s.dropReplica(s.c)
	s.Run(5 * time.Minute)
	writtenAt := time.Unix(0, s.GetTrueWallTime())
	s.writeKey()
	return writtenAt
}

func (s *scenario) requireWindowOfLostWrite(writtenAt time.Time) {
	s.t.Helper()
	s.startNodes(s.c)
	s.Run(agreementWaitDuration)
	loss := s.diagnosePartition(0).Loss
	require.WithinRange(s.t, writtenAt, loss.FromTime, loss.ToTime)
}

func TestSlowClockOfOneLeaderEndsNoLossWindow(t *testing.T) {
	variants := map[string]bool{"the members correct it": true, "the leader corrects it later": false}
	runVariants(t, lossWindowOptions, variants, func(s *scenario, hasMembers bool) {
		const clockError = -3 * time.Minute
		writtenAt := s.writeWithoutC()
		if hasMembers {
			s.configureMembers("member0:1")
			s.SetFollowerClocks(sim.FollowerClock{}, sim.FollowerClock{})
		}
		s.restartCluster()
		s.ShiftLeaderWallClock(clockError)
		s.Run(2 * s.Config.Settings.IsolationTimeout)
		if s.ShiftLeaderWallClock(-clockError); hasMembers {
			s.DeposeLeader(0)
			s.ElectLeader()
		}
		s.requireWindowOfLostWrite(writtenAt)
	})
}

func TestLossWindowIgnoresTheTimeOfAWriteUnderClocksThatWereAhead(t *testing.T) {
	runScript(t, lossWindowOptions, func(s *scenario) {
		s.restartWithShiftedClocks(2 * time.Hour)
		s.writeKey()
		s.restartWithShiftedClocks(-2 * time.Hour)
		writtenAt := s.writeWithoutC()
		s.cutPower(s.Nodes...)
		s.requireWindowOfLostWrite(writtenAt)
	})
}

func TestApprovalUnderClocksThatAreBehindIsListedSinceItsWrites(t *testing.T) {
	runScript(t, lossWindowOptions, func(s *scenario) {
		writtenAt := s.writeWithoutC()
		s.restartCluster()
		s.ShiftAllWallClocks(-2 * time.Hour)
		s.requireWindowOfLostWrite(writtenAt)
		s.approveLoss(0, s.diagnosePartition(0).Loss)
		require.Len(s.t, s.GetLeader().ListEvents(api.EventQuery{Since: writtenAt}).Approvals, 1)
	})
}
