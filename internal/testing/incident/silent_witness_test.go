package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestIncident76TwoWitnessesDecideWithoutASilentThird(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		write := s.writeKey()
		s.killNodes(s.a, s.b, s.c)
		interceptMessages(s, s.c.Address(), sim.Meta, sim.Drop, isRecoveryEvidence)
		s.startNodes(s.c)
		s.startNodes(s.a, s.b)
		start := s.Now()
		s.waitUntil("the partition has a primary", func() bool { return s.GetPartitionState(0) >= wire.StateDegraded })
		require.Less(s.t, s.Now()-start, time.Second)
		s.requireSealAt(recovery.RuleTwoWitnesses, write)
		s.restoreNetwork()
		s.verifyLosslessRecovery()
	})
}

func TestIncident76LoneRestartedWitnessWaitsWithAnAlarm(t *testing.T) {
	runScript(t, withoutRemoteMarks, func(s *scenario) {
		s.killNodes(s.a, s.b, s.c)
		interceptMessages(s, s.c.Address(), sim.Meta, sim.Drop, isRecoveryEvidence)
		s.startNodes(s.a, s.c)
		s.requireNever(5*time.Second, "service without the live member", func() bool { return s.GetPartitionState(0) != wire.StateDead })
		alarms := s.listAlarms()
		require.Len(s.t, alarms, 1)
		require.Contains(s.t, alarms[0], getName(s.c)+": the node sends heartbeats but no evidence")
		s.restoreNetwork()
		s.startNodes(s.b)
		s.verifyLosslessRecovery()
	})
}
