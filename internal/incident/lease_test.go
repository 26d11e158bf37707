package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/proto"
	"github.com/pinecrest-freight/salvor/internal/sim"
)

func TestIncident17RenewalCountsOnlyWithItsRevision(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		oldWrite := s.writeKey()
		s.killNodes(s.a, s.b)
		s.waitForReader(s.c)
		s.requireValues(oldWrite)

		// The leader replaces the reader while it misses its heartbeats. No later record reaches the reader.
		heartbeats := interceptMessages[*proto.Heartbeat](s, s.c.Address(), sim.Meta, sim.Drop, nil)
		records := interceptMessages(s, sim.Meta, s.c.Address(), sim.Drop, func(assignment *proto.Assignment) bool {
			return len(assignment.Records) > 0
		})
		s.waitUntil("the reader counts as down", func() bool { return s.GetPartitionState(0) == proto.StateDead })
		s.startNodes(s.a, s.b)
		s.waitForWriteSet(s.a, s.b)
		newWrite := s.putKey(oldWrite.Key)

		heartbeats.fate = sim.Deliver
		renewals := interceptMessages(s, sim.Meta, s.c.Address(), sim.Deliver, func(assignment *proto.Assignment) bool {
			return assignment.Renewal != 0 && len(assignment.Records) == 0
		})
		s.requireNever(s.Config.Settings.Lease, "the former reader has a lease", s.c.HasLease)
		require.True(s.t, records.hasMatched())
		require.True(s.t, renewals.hasMatched())
		require.Equal(s.t, proto.RoleReader, getRole(s.c))
		s.requireRefusal(s.c, oldWrite.Key)

		s.restoreNetwork()
		s.requireValues(newWrite)
		s.verifyLosslessRecovery()
	})
}

func TestIncident33EveryEarlierLeaseIsWaitedOut(t *testing.T) {
	// Each variant runs after the seal, while the former primary's lease is valid.
	variants := map[string]func(*scenario){
		"lone reader first":          func(*scenario) {},
		"second replica at once":     func(s *scenario) { s.c.Start() },
		"new metadata leader":        func(s *scenario) { s.c.Start(); s.ElectLeader() },
		"restart of the new replica": func(s *scenario) { s.b.Kill(); s.b.Start(); s.c.Start() },
	}
	runVariants(t, sim.Options{}, variants, func(s *scenario, afterSeal func(*scenario)) {
		s.dropReplica(s.c)
		oldWrite := s.writeKey()
		s.Isolate(s.a.Address())
		s.a.DisconnectFromLeader()
		s.waitForSeal()
		afterSeal(s)

		readCount := 0
		for ; s.a.HasLease(); s.RunUntil(50*time.Millisecond, func() bool { return !s.a.HasLease() }) {
			require.Nil(s.t, s.getServer(), "a successor serves during the former primary's lease")
			if read := s.Request(s.a.ID, proto.OperationGet, oldWrite.Key); read.IsOK() {
				readCount++
			}
			require.NoError(s.t, s.Err())
		}
		require.Greater(s.t, readCount, 10)

		if !s.c.IsRunning() {
			s.waitForReader(s.b)
			s.startNodes(s.c)
		}
		s.waitForWriteSet(s.b, s.c)
		newWrite := s.putKey(oldWrite.Key)
		require.Equal(s.t, proto.RolePrimary, getRole(s.a))
		require.False(s.t, s.Request(s.a.ID, proto.OperationGet, oldWrite.Key).IsOK())

		s.Heal()
		s.requireValues(newWrite)
		s.verifyLosslessRecovery()
	})
}
