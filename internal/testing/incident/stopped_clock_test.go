package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/testing/knownbug"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// readAfterStoppedClocks overwrites a key while its primary is paused, and reports whether that one then serves the former value.
func (s *scenario) readAfterStoppedClocks(stopsWallClock bool) (isStale bool) {
	s.LeaveFaultModel()
	former, pausedAt := s.writeKey(), s.Now()
	s.a.Pause()
	s.Isolate(s.a.Address())
	s.waitForWriteSet(s.b, s.c)
	s.putKey(former.Key)
	return s.resumeAndRead(former, pausedAt, stopsWallClock)
}

// resumeAndRead resumes node a with the clocks that it had at pausedAt, and reports whether it serves the value of former.
func (s *scenario) resumeAndRead(former *sim.Call, pausedAt time.Duration, stopsWallClock bool) bool {
	if s.a.StopMonotonicClock(s.Now() - pausedAt); stopsWallClock {
		s.a.ShiftWallClock(pausedAt - s.Now())
	}
	s.a.Resume()
	read := s.Send(s.a.ID, wire.OperationGet, former.Key)
	s.Run(quietPeriod)
	return read.IsOK() && read.Value == former.Value
}

func TestLeaseEndsByTheWallClockIfTheMonotonicOneHasStopped(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) { require.False(s.t, s.readAfterStoppedClocks(false)) })
}

func TestLeaseEndsByTheMonotonicClockIfTheWallClockHasGoneBack(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.Isolate(s.a.Address())
		s.Run(quietPeriod)
		s.a.ShiftWallClock(-year)
		s.waitForWriteSet(s.b, s.c)
		require.False(s.t, s.a.HasLease())
	})
}

func TestPrimaryWhoseClocksHaveAllStopped(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		knownbug.ExpectSymptom(s.t, 2109, s.readAfterStoppedClocks(true), "the former primary has served an overwritten value")
	})
}

func TestLoneReaderWhoseClocksHaveAllStopped(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.LeaveFaultModel()
		former := s.writeKey()
		s.stopNodes(s.b, s.c)
		s.waitForReader(s.a)
		pausedAt := s.Now()
		s.a.Pause()
		s.Isolate(s.a.Address())
		s.startNodes(s.b, s.c)
		s.waitForWriteSet(s.b, s.c)
		s.putKey(former.Key)
		knownbug.ExpectSymptom(s.t, 2109, s.resumeAndRead(former, pausedAt, true), "the former lone reader has served an overwritten value")
	})
}

func TestJumpOfThePrimarysWallClockFailsNoRequest(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		write := s.writeKey()
		s.a.ShiftWallClock(year)
		require.Equal(s.t, write.Value, s.Request(s.a.ID, wire.OperationGet, write.Key).Value)
		require.True(s.t, s.Request(s.a.ID, wire.OperationSet, write.Key).IsOK())
		s.waitUntil("the lease is renewed", s.a.HasLease)
	})
}

// The machine that had the name before may be running, and the service can't tell.
func TestProvenRebuildOutlastsTheLeaseOfAReplacedMachine(t *testing.T) {
	const lease = 10 * time.Second
	options := sim.Options{Nodes: 9, Configure: func(settings *config.Settings) { settings.Lease, settings.IsolationTimeout = lease, 2*lease }}
	runVariants(t, options, map[string]bool{"empty disk": true, "same disk": false}, func(s *scenario, isReplaced bool) {
		s.DeposeLeader(0)
		if s.stopNodes(s.Nodes...); isReplaced {
			s.c.Wipe()
		}
		s.haltMetadata(restoreVariant{isWiped: true})
		startedAt := s.Now()
		s.requireProvenRebuild()
		require.Equal(s.t, isReplaced, s.Now()-startedAt >= lease)
	})
}
