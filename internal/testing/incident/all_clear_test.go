package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestEmptyMetadataServiceIsACriticalAlarm(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.writeKey()
		for _, node := range s.Nodes {
			node.Unmount()
		}
		s.RollBack(0)
		s.ElectLeader()
		for _, node := range s.Nodes {
			node.Start()
		}
		found := s.waitForCondition(api.ConditionMetadataLost, api.SubjectCluster)
		require.True(s.t, found.IsAlarm() && found.Severity == api.SeverityCritical)
	})
}

func TestEvenSplitOfTheNodesIsACriticalAlarm(t *testing.T) {
	runScript(t, sim.Options{Nodes: 6, Partitions: 16}, func(s *scenario) {
		s.waitForNoCondition()
		for _, first := range s.Nodes[:3] {
			for _, second := range s.Nodes[3:] {
				s.Block(first.Address(), second.Address())
				s.Block(second.Address(), first.Address())
			}
		}
		s.Run(10 * time.Second)
		diagnosis, err := sim.RunCommand(s.Cluster, func(leader *meta.Leader, done func(api.Diagnosis, error)) { leader.Diagnose(nil, done) })
		require.NoError(s.t, err)
		require.True(s.t, diagnosis.HasNetworkSplit(), diagnosis.Conditions)
		require.False(s.t, diagnosis.IsAllWell())
		s.Heal()
		s.waitForNoCondition()
	})
}

func TestNodeWithAnExpiredCertificateIsNotSafeToStop(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.waitForIdleDisks()
		require.True(s.t, s.checkStop(s.c).OK)
		s.GetLeader().SetCertificateExpiry(getName(s.c), time.Unix(1, 0))
		s.waitForCondition(api.ConditionCertificateExpired, getName(s.c))
		check := s.checkStop(s.c)
		require.False(s.t, check.OK)
		require.Equal(s.t, getNames(s.c), check.ExpiredCertificates)
	})
}

func TestCheckpointFailsOnFullDisks(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.writeKeys(3)
		for _, node := range s.Nodes {
			defer s.keepDiskFull(node)()
		}
		state, err := s.RunTask(wire.TaskCheckpoint)
		require.NoError(s.t, err)
		require.NotEmpty(s.t, state.Errors)
	})
}
