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

func TestIncident27RolledBackMetadataDecidesNothing(t *testing.T) {
	// Each variant changes how the fourth node, which is the only one that saw the drop, reaches the new leader.
	variants := map[string]func(*scenario, *sim.Node){
		"running":   func(*scenario, *sim.Node) {},
		"restarted": func(s *scenario, observer *sim.Node) { s.cutPower(observer); observer.Start() },
		"answering last": func(s *scenario, observer *sim.Node) {
			s.Block(observer.Address(), sim.Meta)
			s.After(quietPeriod, s.Heal)
		},
	}
	runVariants(t, sim.Options{Nodes: 4, Partitions: 8}, variants, func(s *scenario, disturb func(*scenario, *sim.Node)) {
		observer := s.Nodes[slices.IndexFunc(s.Nodes, func(node *sim.Node) bool { return !slices.Contains(s.getWriteSet(), node) })]
		s.waitForIdleDisks()
		lengthBeforeDrop := s.GetLogLength()
		s.dropReplica(s.c)
		write := s.writeKey()
		s.waitForIdleDisks()
		s.cutPower(s.a, s.b)

		s.RollBack(lengthBeforeDrop)
		require.Contains(s.t, s.getWriteSet(), s.c)
		epoch := s.GetRecord(0).Epoch
		s.c.Start()
		disturb(s, observer)
		s.ElectLeader()
		s.requireNever(2*s.Config.Settings.IsolationTimeout, "the rolled-back service changed the record", func() bool {
			return s.GetRecord(0).Epoch != epoch
		})

		alarms := s.listAlarms()
		require.Len(s.t, alarms, 1)
		require.Regexp(s.t, "rolled back.*node "+getName(observer)+" has seen.*salvor meta rebuild", alarms[0])
		s.requireRefusal(s.c, write.Key)

		// The finding is stored: it outlasts its leader and the node that supplied it.
		observer.Kill()
		s.ElectLeader()
		_, err := s.Recover()
		require.ErrorContains(s.t, err, "rolled back")
		_, err = s.Diagnose(0)
		require.ErrorContains(s.t, err, "rolled back")
		s.requireNever(2*observationPeriod, "the next leader changed the record", func() bool {
			return s.GetRecord(0).Epoch != epoch
		})
		s.requireRefusal(s.c, write.Key)
	})
}

func TestPartitionsServeWithoutMetadataUntilIsolationTimeout(t *testing.T) {
	runScript(t, sim.Options{Partitions: 3}, func(s *scenario) {
		settings := s.Config.Settings
		s.DeposeLeader(0)
		// The last renewal was requested less than half a lease before the outage.
		servesUntil, refusesFrom := s.Now()+settings.IsolationTimeout-settings.Lease/2, s.Now()+settings.IsolationTimeout*102/100
		countWithoutLease := 0
		for ; s.Now() < servesUntil; s.Run(100 * time.Millisecond) {
			for partition := range model.PartitionID(s.Config.Partitions) {
				s.requireValues(s.putKey(s.newKey(partition)))
			}
			if !slices.ContainsFunc(s.Nodes, (*sim.Node).HasLease) {
				countWithoutLease++
			}
		}
		require.Positive(s.t, countWithoutLease)

		s.Run(refusesFrom - s.Now())
		for partition := range model.PartitionID(s.Config.Partitions) {
			primary, key := s.Nodes[s.GetRecord(partition).FindServer().Node], s.newKey(partition)
			s.requireRefusal(primary, key)
			require.Contains(s.t, s.Request(primary.ID, wire.OperationGet, key).Response.Detail, "isolated from the metadata service")
		}

		s.ElectLeader()
		s.verifyLosslessRecovery()
		require.Empty(s.t, s.GetLeader().GetHistory(0).Seals)
	})
}

func TestLoneReaderRefusesWithoutMetadataAfterItsLease(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		write := s.writeKey()
		s.killNodes(s.a, s.b)
		s.waitForReader(s.c)
		s.DeposeLeader(0)
		s.requireValues(write)
		s.Run(s.Config.Settings.Lease * 102 / 100)
		s.requireRefusal(s.c, write.Key)

		s.ElectLeader()
		s.requireValues(write)
		s.startNodes(s.a, s.b)
		s.verifyLosslessRecovery()
	})
}
