package incident

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/operator/archives"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// restoreProbe is a time at which the clocks were correct, and the number of writes before it.
type restoreProbe struct {
	time       int64
	writeCount int
}

// clockHistory is the writes of partition 0 under jumps of all wall clocks.
type clockHistory struct {
	writes []*sim.Call
	probes []restoreProbe
}

// restartWithShiftedClocks leaves no process that could notice the jump.
func (s *scenario) restartWithShiftedClocks(offset time.Duration) {
	s.Run(observationPeriod) // The archive has every write.
	s.restartCluster(s.Nodes...)
	s.ShiftAllWallClocks(offset)
	s.waitUntilHealthy()
}

// appendClockPeriod writes keys between random checkpoints and segments.
func (s *scenario) appendClockPeriod(history *clockHistory, random *rand.Rand, isCorrect bool) {
	for range 2 + random.IntN(3) {
		history.writes = append(history.writes, s.writeKeys(1+random.IntN(3))...)
		if random.IntN(3) == 0 {
			s.runTask(wire.TaskCheckpoint)
		}
		if random.IntN(2) == 0 {
			require.NoError(s.t, s.SyncArchive())
		}
		if s.Run(quietPeriod); isCorrect {
			history.probes = append(history.probes, restoreProbe{s.GetTrueWallTime(), len(history.writes)})
		}
		s.Run(quietPeriod)
	}
}

// isExact reports whether position has every write before probe, and no later one.
func (h *clockHistory) isExact(probe restoreProbe, position model.Position) bool {
	return position.Decree >= h.writes[probe.writeCount-1].Response.Decree &&
		(probe.writeCount == len(h.writes) || position.Decree < h.writes[probe.writeCount].Response.Decree)
}

// A restore to a time has exactly the earlier writes, or is refused. After a refusal, one side of the step gives those writes.
func TestRestoreToATimeIsExactOrRefusedAfterJumpsOfTheClocks(t *testing.T) {
	offsets := map[string]time.Duration{
		"minute ahead": time.Minute, "minute behind": -time.Minute, "hours ahead": 2 * time.Hour, "hours behind": -2 * time.Hour, "year ahead": year,
	}
	runVariants(t, sim.Options{Configure: configureArchive}, offsets, func(s *scenario, offset time.Duration) {
		random, history := rand.New(rand.NewPCG(s.seed, uint64(offset))), &clockHistory{}
		s.appendClockPeriod(history, random, true)
		jumpTime := s.GetTrueWallTime()
		s.restartWithShiftedClocks(offset)
		s.appendClockPeriod(history, random, false)
		s.restartWithShiftedClocks(-offset)
		s.appendClockPeriod(history, random, true)
		require.NoError(s.t, s.SyncArchive())

		for _, probe := range history.probes {
			isExact := func(side archive.StepSide) (bool, error) {
				request, gaps, err := s.openArchive().PlanRestoreWithClocks(probe.time, archives.Clocks{StepSide: side})
				if errors.As(err, new(*archives.ClockError)) && side == "" {
					return false, err
				}
				require.NoError(s.t, err)
				return len(gaps) == 0 && history.isExact(probe, request.Partitions[0].Position), nil
			}
			if isExactWithoutSide, refusal := isExact(""); refusal == nil {
				require.True(s.t, isExactWithoutSide, "the restore to the time after %d writes", probe.writeCount)
				continue
			}
			side := archive.AfterStep
			if probe.time < jumpTime {
				side = archive.BeforeStep
			}
			isExactWithSide, _ := isExact(side)
			require.True(s.t, isExactWithSide, "the restore to the time after %d writes, %s the step", probe.writeCount, side)
		}
		survey, err := s.openArchive().ReadSurvey()
		require.NoError(s.t, err)
		require.InDelta(s.t, s.GetTrueWallTime(), survey.CompleteUntil.UnixNano(), float64(15*time.Second))
	})
}

func TestRestoreBeforeAJumpAheadKeepsTheKeysThatTheJumpHasExpired(t *testing.T) {
	runScript(t, sim.Options{Configure: configureArchive}, func(s *scenario) {
		write := s.writeExpiringKey(time.Hour)
		s.Run(quietPeriod)
		restoreTime := s.GetTrueWallTime()
		s.restartWithShiftedClocks(year)
		s.requireAbsent(write)
		s.restartWithShiftedClocks(-year)
		require.NoError(s.t, s.SyncArchive())

		clocks := archives.Clocks{StepSide: archive.BeforeStep, Present: s.GetTrueWallTime()}
		_, _, err := s.openArchive().PlanRestoreWithClocks(restoreTime, clocks)
		require.ErrorContains(s.t, err, "cluster time")
		for origin, isPresent := range map[archives.TimeOrigin]bool{archives.OriginPresent: true, archives.OriginArchive: false} {
			clocks.TimeOrigin = origin
			request, gaps, err := s.openArchive().PlanRestoreWithClocks(restoreTime, clocks)
			require.NoError(s.t, err)
			require.Empty(s.t, gaps)
			target := s.newEmptyCluster()
			require.NoError(s.t, target.RestoreArchive(s.Cluster, request))
			target.waitUntilHealthy()
			require.Equal(s.t, isPresent, target.Get(write.Key).Response.Found, origin)
			require.NoError(s.t, target.RestoreArchive(s.Cluster, request))

			clocks.TimeOrigin = map[bool]archives.TimeOrigin{true: archives.OriginArchive, false: archives.OriginPresent}[isPresent]
			other, _, err := s.openArchive().PlanRestoreWithClocks(restoreTime, clocks)
			require.NoError(s.t, err)
			require.ErrorContains(s.t, target.RestoreArchive(s.Cluster, other), "--cluster-time")
		}
	})
}

func TestBatchUnderClocksThatWereAheadCompletesNoLaterTime(t *testing.T) {
	runScript(t, sim.Options{Configure: configureArchive}, func(s *scenario) {
		s.restartWithShiftedClocks(year)
		s.restartWithShiftedClocks(-year)
		s.Run(observationPeriod)
		_, gaps, err := s.openArchive().PlanRestore(s.GetTrueWallTime() + int64(time.Hour))
		require.NoError(s.t, err)
		require.Len(s.t, gaps, 1)
	})
}
