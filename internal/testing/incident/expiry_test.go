package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/history"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const year = 365 * 24 * time.Hour

func (s *scenario) writeExpiringKey(ttl time.Duration) *sim.Call {
	s.t.Helper()
	return s.requireApplied(s.requestWith(history.Arguments{TTL: ttl}, wire.OperationSet, s.newKey(0)))
}

// restartCluster cuts the power of all nodes, changes the metadata leader, and starts nodes without waiting for them.
func (s *scenario) restartCluster(nodes ...*sim.Node) {
	s.cutPower(s.Nodes...)
	s.DeposeLeader(0)
	s.ElectLeader()
	for _, node := range nodes {
		node.Start()
	}
}

func TestKeyExpiresOnTime(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.writeExpiringKey(time.Hour) // The first relative expiry awaits the agreement of the wall clocks.
		sentAt, write, answeredAt := s.Now(), s.writeExpiringKey(time.Second), s.Now()
		s.Run(sentAt + 980*time.Millisecond - s.Now())
		require.Zero(s.t, s.GetState().Time, "the time was committed before any key was due")
		// The read may wait for the commit of the expiry, which is rounded down to a millisecond.
		read := s.Get(write.Key)
		require.True(s.t, read.IsOK() && (read.Value == write.Value || s.Now() >= sentAt+999*time.Millisecond), "%+v", read.Response)
		s.Run(answeredAt + 1100*time.Millisecond - s.Now())
		s.requireAbsent(write)
		require.False(s.t, s.RouteRequest(wire.OperationDelete, write.Key).Response.Found)
	})
}

// A forced rebuild may hear none of the holders of the entry with the time.
func TestKeyExpiresOnlyByATimeOnTheDiskOfItsServer(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		write := s.writeExpiringKey(time.Second)
		s.waitForIdleDisks()
		s.a.StallDisk(3 * time.Second)
		s.Run(1500 * time.Millisecond)
		read := s.Send(s.a.ID, wire.OperationGet, write.Key)
		s.requireNever(time.Second, "the read shows the expiry", read.IsOK)
		require.NotZero(s.t, s.GetState().Time)
		s.Run(time.Second)
		s.requireAbsent(write)
	})
}

func TestExpiredKeyNeverReturnsWhenAllClocksGoBack(t *testing.T) {
	variants := map[string]func(*scenario){
		"same primary": func(s *scenario) { s.Run(2 * observationPeriod) },
		"successor":    func(s *scenario) { s.dropReplica(s.a) },
		"no lease": func(s *scenario) {
			s.cutFromMeta(s.a)
			s.DeposeLeader(0)
			s.waitUntil("the lease has ended", func() bool { return !s.a.HasLease() })
		},
		"lone reader": func(s *scenario) {
			s.killNodes(s.a, s.b)
			s.waitForReader(s.c)
		},
		"power cut": func(s *scenario) {
			s.restartCluster(s.b, s.c)
			s.waitForWriteSet(s.b, s.c)
		},
		"metadata rebuild": func(s *scenario) {
			s.cutPower(s.Nodes...)
			s.loseMetadata()
			s.rebuildMetadata()
			s.waitUntilHealthy()
		},
		"forced metadata rebuild": func(s *scenario) {
			s.cutPower(s.Nodes...)
			s.approveLoss(0, s.rebuildWithout(s.c))
			s.waitForWriteSet(s.a, s.b)
		},
	}
	runVariants(t, sim.Options{}, variants, func(s *scenario, disturb func(*scenario)) {
		write := s.writeExpiringKey(time.Second)
		s.Run(observationPeriod)
		s.requireAbsent(write)
		s.ShiftAllWallClocks(-year)
		disturb(s)
		s.requireAbsent(write)
	})
}

func TestRelativeExpiryWorksAfterAllClocksHaveGoneBack(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		first := s.writeExpiringKey(time.Millisecond)
		s.Run(quietPeriod)
		s.requireAbsent(first)
		s.ShiftAllWallClocks(-year)
		s.restartCluster(s.Nodes...)
		s.waitUntilHealthy()
		s.Run(observationPeriod)
		require.Equal(s.t, wire.StatusTryAgain, s.requestTimeToLive(time.Second).Response.Status, "no clock bounds the outage")
		s.confirmClockJump(-year)
		write := s.writeExpiringKey(time.Second)
		s.requireValues(write)
		s.Run(observationPeriod)
		s.requireAbsent(write)
	})
}

func TestKeyExpiresOnALoneReader(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		write := s.writeExpiringKey(5 * time.Second)
		s.killNodes(s.a, s.b)
		s.DeposeLeader(0)
		s.ElectLeader()
		s.waitForReader(s.c)
		s.requireValues(write)
		s.Run(5 * time.Second)
		s.requireAbsent(write)
	})
}

func TestPrimaryWithoutALeaseRefusesOnlyTheKeysThatAreDue(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		due, later := s.writeExpiringKey(time.Second), s.writeExpiringKey(time.Hour)
		s.DeposeLeader(0)
		s.Run(observationPeriod)
		require.Equal(s.t, wire.StatusTryAgain, s.Request(s.a.ID, wire.OperationGet, due.Key).Response.Status)
		s.requireValues(later, s.writeExpiringKey(time.Hour))
		s.ElectLeader()
		s.requireAbsent(due)
	})
}

func TestOneWallClockThatJumpsAheadDeletesNothing(t *testing.T) {
	variants := map[string]func(*scenario){
		"primary": func(s *scenario) { s.a.ShiftWallClock(year) },
		"leader":  func(s *scenario) { s.ShiftLeaderWallClock(year) },
		"one of two nodes": func(s *scenario) {
			s.dropReplica(s.c)
			s.a.ShiftWallClock(year)
		},
		"machine of a node and the leader, after an outage": func(s *scenario) {
			s.restartCluster(s.a, s.b)
			s.a.ShiftWallClock(year)
			s.ShiftLeaderWallClock(year)
			s.Run(2 * observationPeriod)
			s.startNodes(s.c)
		},
		"first node after an outage": func(s *scenario) {
			s.stopNodes(s.a, s.b, s.c)
			s.restartCluster(s.c)
			s.c.ShiftWallClock(year)
			s.Run(2 * observationPeriod)
			s.startNodes(s.a, s.b)
		},
	}
	runVariants(t, sim.Options{}, variants, func(s *scenario, shift func(*scenario)) {
		before := s.writeExpiringKey(time.Hour)
		s.flushAllEntries()
		shift(s)
		s.Run(2 * observationPeriod)
		after := s.writeExpiringKey(time.Hour)
		s.flushAllEntries()
		s.requireValues(before, after)
		require.InDelta(s.t, time.Hour, s.RouteRequest(wire.OperationTimeToLive, after.Key).Extension.Reply.TTL, float64(5*time.Second))
	})
}

// The outage is a jump of every wall clock while nothing runs.
func TestTimeOfAPowerOutageCountsTowardExpiry(t *testing.T) {
	variants := map[string]time.Duration{"correct clocks": 0, "one clock was reset": -year}
	runVariants(t, sim.Options{}, variants, func(s *scenario, clockError time.Duration) {
		short, long := s.writeExpiringKey(time.Hour), s.writeExpiringKey(4*time.Hour)
		s.restartCluster(s.a, s.b)
		s.ShiftAllWallClocks(3 * time.Hour)
		s.a.ShiftWallClock(clockError)
		s.waitForWriteSet(s.a, s.b)
		s.After(observationPeriod, s.c.Start)
		later := s.writeExpiringKey(time.Hour)
		s.Run(2 * observationPeriod)
		s.requireAbsent(short)
		s.requireValues(long, later)
	})
}

func TestKeyDoesNotReadAsExpiredWhileItsPersistIsUncommitted(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		write := s.writeExpiringKey(50 * time.Millisecond)
		s.b.StallDisk(quietPeriod)
		var persist *sim.Call
		s.WithArguments(history.Arguments{}, func() { persist = s.Send(s.a.ID, wire.OperationExpire, write.Key) })
		s.Run(100 * time.Millisecond)
		require.False(s.t, persist.Answered)
		s.requireValues(write)
		s.requireApplied(persist)
	})
}

func TestMergesReclaimExpiredKeysWithoutFurtherRequests(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		const keyCount, valueSize = 96, 8 << 10
		s.SetValueSize(valueSize)
		var expiring, kept []*sim.Call
		for index := range keyCount {
			expiring = append(expiring, s.writeExpiringKey(10*time.Second))
			if index%32 == 0 {
				kept = append(kept, s.writeKey(), s.writeExpiringKey(time.Hour))
			}
		}
		s.flushAllEntries()
		require.Greater(s.t, s.measureTables(s.b), int64(keyCount*valueSize))
		s.dropReplica(s.a)
		s.startNodes(s.a)
		s.pollUntil(2*waitTimeout, "the space is free", func() bool {
			return s.measureTables(s.a)+s.measureTables(s.b)+s.measureTables(s.c) < model.ReplicaCount*keyCount*valueSize/4
		})
		s.requireValues(kept...)
		s.requireAbsent(expiring...)
		s.verifyLosslessRecovery()
	})
}

func TestStatusNamesAWrongWallClock(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.b.ShiftWallClock(time.Hour)
		require.Contains(s.t, s.waitForCondition(api.ConditionClockWrong, getName(s.b)).Cause, "1h0m0s")
		s.b.ShiftWallClock(-time.Hour)
		s.waitForNoCondition()
	})
}
