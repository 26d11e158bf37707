package incident

import (
	"testing"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// A heartbeat that arrives late looks like a wall clock that is behind. The heartbeats lack the trusted time, which would correct that.
func TestLateHeartbeatsAtANewLeaderShortenNoTTL(t *testing.T) {
	options := sim.Options{Configure: func(settings *config.Settings) {
		settings.Lease, settings.IsolationTimeout = 20*time.Second, time.Minute
	}}
	runScript(t, options, func(s *scenario) {
		const delay, ttl = 3 * time.Second, 20 * time.Second
		s.Run(s.Config.Settings.Lease)
		s.DeposeLeader(0)
		isHeld, isReleased := map[sim.Address]bool{}, false
		s.Filter = func(from, _ sim.Address, message wire.Message) sim.Fate {
			heartbeat, isHeartbeat := message.(*wire.Heartbeat)
			if isHeartbeat {
				heartbeat.Time.Trusted = nil
			}
			if isHeartbeat && (from != s.a.Address() || !isReleased) {
				if isHeld[from] {
					return sim.Drop
				}
				isHeld[from] = true
				return sim.Hold
			}
			return sim.Deliver
		}
		s.ElectLeader()
		s.waitUntil("the heartbeats are held", func() bool { return len(isHeld) == len(s.Nodes) })
		s.Run(delay)
		isReleased = true
		s.Release()
		s.Run(s.Config.Settings.Lease / 4)
		sentAt, write := s.Now(), s.writeExpiringKey(ttl)
		s.Filter = nil
		s.Release()
		s.Run(sentAt + ttl - time.Second - s.Now())
		s.requireValues(write)
		s.Run(4 * time.Second)
		s.requireAbsent(write)
	})
}

func TestElectionDoesNotRewindAClusterTimeThatIsAhead(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		first := s.writeExpiringKey(time.Minute)
		s.ShiftAllWallClocks(time.Hour)
		s.Run(observationPeriod)
		s.confirmClockJump(time.Hour)
		s.requireAbsent(first)
		s.ShiftAllWallClocks(-time.Hour)
		s.Run(20 * time.Second)
		const ttl, maxLateness = 5 * time.Second, 3 * time.Second
		write := s.writeExpiringKey(ttl)
		s.DeposeLeader(0)
		s.ElectLeader()
		s.Run(ttl + maxLateness)
		s.requireAbsent(write)
	})
}

func TestReturningNodeDoesNotVoteWithItsFormerClock(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		write := s.writeExpiringKey(time.Hour)
		s.b.ShiftWallClock(24 * time.Hour)
		s.Run(observationPeriod)
		s.dropReplica(s.b)
		s.b.ShiftWallClock(-24 * time.Hour)
		s.Run(observationPeriod)
		s.c.ShiftWallClock(3 * time.Hour)
		s.Run(observationPeriod)
		// Without a renewal, no reading of the new run is known to be recent.
		interceptMessages(s, s.b.Address(), sim.Meta, sim.Deliver, func(heartbeat *wire.Heartbeat) bool {
			heartbeat.Renewed = 0
			return true
		})
		s.b.Start()
		s.Run(observationPeriod)
		s.requireValues(write)
	})
}
