package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/testing/knownbug"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestWrongJumpSoonAfterARestart(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		write := s.writeExpiringKey(time.Hour)
		s.restartWithShiftedClocks(0)
		s.Run(observationPeriod)
		s.jumpAllClocks(2 * time.Hour)
		s.Run(correctionPeriod)
		read := s.Request(s.getServer().ID, wire.OperationGet, write.Key)
		knownbug.ExpectSymptom(s.t, 2133, read.IsOK() && !read.Response.Found, "the jump counts as a correction, so the key has expired")
	})
}

func TestCorrectionAfterARestartAndAnElection(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.writeExpiringKey(time.Hour)
		s.restartWithShiftedClocks(-10 * time.Minute)
		s.Run(observationPeriod)
		s.replaceMetadataLeader()
		s.jumpAllClocks(10 * time.Minute)
		require.True(s.t, s.HasClockJump())
		s.Run(correctionPeriod)
		knownbug.ExpectSymptom(s.t, 4107, s.HasClockJump(), "the condition lasts although every clock is right")
	})
}

func TestScanDuringAJumpAhead(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.writeExpiringKey(time.Hour)
		require.Equal(s.t, wire.StatusOK, s.ScanPage(0, "", 100, 0).Status)
		s.jumpAllClocks(2 * time.Hour)
		knownbug.ExpectSymptom(s.t, 4108, s.ScanPage(0, "", 100, 0).Status == wire.StatusTryAgain, "a key whose expiry is in dispute fails the scan")
	})
}

// readAfterASecondSlowStart starts the clocks slow by clockError twice, uptime after an unconfirmed correction. It then writes a key with
// half of clockError to live, and reads that after the second correction.
func (s *scenario) readAfterASecondSlowStart(clockError, uptime time.Duration) *sim.Call {
	s.restartWithShiftedClocks(-clockError)
	s.Run(observationPeriod)
	s.jumpAllClocks(clockError)
	s.Run(uptime)
	s.restartWithShiftedClocks(-clockError)
	write := s.writeExpiringKey(clockError / 2)
	s.jumpAllClocks(clockError)
	s.confirmClockJump(0)
	return s.Get(write.Key)
}

func TestSecondSlowStartLongAfterACorrectionShortensNoTTL(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		require.True(s.t, s.readAfterASecondSlowStart(3*time.Minute, 2*time.Minute).Response.Found)
	})
}

func TestSecondStartWithClocksThatAreADaySlow(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		knownbug.ExpectSymptom(s.t, 4106, !s.readAfterASecondSlowStart(24*time.Hour, 0).Response.Found, "the key has expired early")
	})
}
