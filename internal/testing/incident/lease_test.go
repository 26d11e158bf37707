package incident

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestIncident17RenewalCountsOnlyWithItsRevision(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		oldWrite := s.writeKey()
		s.killNodes(s.a, s.b)
		s.waitForReader(s.c)
		s.requireValues(oldWrite)

		// The leader replaces the reader while it misses its heartbeats. No later record reaches the reader.
		heartbeats := interceptMessages[*wire.Heartbeat](s, s.c.Address(), sim.Meta, sim.Drop, nil)
		records := interceptMessages(s, sim.Meta, s.c.Address(), sim.Drop, func(assignment *wire.Assignment) bool {
			return len(assignment.Records) > 0
		})
		s.waitUntil("the reader counts as down", func() bool { return s.GetPartitionState(0) == wire.StateDead })
		s.startNodes(s.a, s.b)
		s.waitForWriteSet(s.a, s.b)
		newWrite := s.putKey(oldWrite.Key)

		heartbeats.fate = sim.Deliver
		renewals := interceptMessages(s, sim.Meta, s.c.Address(), sim.Deliver, func(assignment *wire.Assignment) bool {
			return assignment.Renewal != 0 && len(assignment.Records) == 0
		})
		s.requireNever(observationPeriod, "the former reader has a lease", s.c.HasLease)
		require.True(s.t, records.hasMatched())
		require.True(s.t, renewals.hasMatched())
		require.Equal(s.t, model.RoleReader, getRole(s.c))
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
	runVariantsWithLeases(t, longLease, variants, func(s *scenario, afterSeal func(*scenario)) {
		s.dropReplica(s.c)
		oldWrite := s.writeKey()
		s.Isolate(s.a.Address())
		s.a.DisconnectFromLeader()
		s.waitForSeal()
		afterSeal(s)

		readCount := 0
		for ; s.a.HasLease(); s.RunUntil(s.Config.Settings.Lease/30, func() bool { return !s.a.HasLease() }) {
			require.Nil(s.t, s.getServer(), "a successor serves during the former primary's lease")
			if read := s.Request(s.a.ID, wire.OperationGet, oldWrite.Key); read.IsOK() {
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
		require.Equal(s.t, model.RolePrimary, getRole(s.a))
		require.False(s.t, s.Request(s.a.ID, wire.OperationGet, oldWrite.Key).IsOK())

		s.Heal()
		s.requireValues(newWrite)
		s.verifyLosslessRecovery()
	})
}

// A read that awaits a commit stays queued after a read with a higher check number is answered. The backups' echoes of that
// number must not confirm any later read.
func TestDeposedPrimaryDoesNotReuseReadCheck(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		oldWrite := s.writeKey()
		blockMetadata := func(nodes ...*sim.Node) {
			for _, node := range nodes {
				s.Block(sim.Meta, node.Address())
			}
		}
		blockMetadata(s.Nodes...)
		s.waitUntil("the primary has no lease", func() bool { return !s.a.HasLease() })

		entries := interceptMessages(s, s.a.Address(), s.b.Address(), sim.Drop, func(message *wire.Replication) bool {
			return slices.ContainsFunc(message.Prepares, func(prepare wire.Prepare) bool { return len(prepare.Entries) > 0 })
		})
		const pendingKey, deliveryTime = "pending", 20 * time.Millisecond
		s.Send(s.a.ID, wire.OperationSet, pendingKey)
		s.Run(deliveryTime)
		blockedRead := s.Send(s.a.ID, wire.OperationGet, pendingKey)
		s.Run(deliveryTime)
		require.True(s.t, s.Request(s.a.ID, wire.OperationGet, oldWrite.Key).IsOK())
		s.Send(s.a.ID, wire.OperationSet, pendingKey) // The primary flushes while only blockedRead is queued.
		s.Run(deliveryTime)
		require.False(s.t, blockedRead.Answered)
		entries.fate = sim.Deliver
		s.waitUntil("the blocked read succeeds", blockedRead.IsOK)

		s.BreakStalledLinks()
		s.Heal()
		blockMetadata(s.a)
		s.Block(s.a.Address(), sim.Meta)
		s.waitForWriteSet(s.b, s.c)
		newWrite := s.putKey(oldWrite.Key)

		require.Equal(s.t, model.RolePrimary, getRole(s.a))
		staleRead := s.Send(s.a.ID, wire.OperationGet, oldWrite.Key)
		s.Run(deliveryTime)
		require.False(s.t, staleRead.Answered, "the read must be queued: %+v", staleRead.Response)
		s.Send(s.a.ID, wire.OperationSet, pendingKey) // Its log sync makes the former primary evaluate the queued reads.
		s.requireNever(observationPeriod, "the former primary serves a read", staleRead.IsOK)

		s.Heal()
		s.requireValues(newWrite)
		s.verifyLosslessRecovery()
	})
}

// The leader sends the lists of down and full nodes only when they change, and no revision shows the loss of that assignment.
func TestNodeThatHasMissedTheNodeListsGetsThemBeforeItsNextRenewal(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.HoldCommits(true)
		hasLists, isLost := func(assignment *wire.Assignment) bool { return len(assignment.ListDownNodes()) > 0 }, false
		interceptMessages(s, sim.Meta, s.a.Address(), sim.Drop, func(assignment *wire.Assignment) bool {
			isFirst := hasLists(assignment) && !isLost
			isLost = isLost || isFirst
			return isFirst
		})
		s.c.Kill()
		s.waitUntil("the list is lost", func() bool { return isLost })
		repeated := interceptMessages(s, sim.Meta, s.a.Address(), sim.Deliver, hasLists)
		require.True(s.t, s.RunUntil(s.Config.Settings.Lease, repeated.hasMatched))
		require.Equal(s.t, []model.NodeID{s.c.ID}, repeated.matches[0].ListDownNodes())
	})
}
