package incident

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// requireLocalError requires that messages has one element, which names node and the denial of path.
func (s *scenario) requireLocalError(messages []string, node *sim.Node, path string) {
	s.t.Helper()
	require.Len(s.t, messages, 1)
	require.True(s.t, strings.HasPrefix(messages[0], getName(node)+": "), messages[0])
	require.Contains(s.t, messages[0], "permission denied")
	require.Contains(s.t, messages[0], path)
}

func (s *scenario) diagnoseCluster() api.Diagnosis {
	s.t.Helper()
	diagnosis, err := sim.RunCommand(s.Cluster, func(leader *meta.Leader, done func(api.Diagnosis, error)) { leader.Diagnose(nil, done) })
	require.NoError(s.t, err)
	return diagnosis
}

func TestIncident51LocalErrorEndsRolesAndIsNamed(t *testing.T) {
	paths := map[string]func(*scenario) string{
		"one table":  func(s *scenario) string { return "tables/" + s.listFiles(s.a, "tables")[0] },
		"tables":     func(*scenario) string { return "tables" },
		"log":        func(*scenario) string { return "log" },
		"quarantine": func(*scenario) string { return "quarantine" },
		"identity":   func(*scenario) string { return "identity" },
	}
	runVariants(t, sim.Options{}, paths, func(s *scenario, getPath func(*scenario) string) {
		writes, path := s.writeTable(8), getPath(s)
		s.a.Disk.SetDenial(fault.Denial{Paths: []string{path}})
		s.waitForWriteSet(s.b, s.c)
		s.requireValues(writes...)
		s.requireLocalError(s.listAlarms(), s.a, path)
		s.requireLocalError(s.diagnoseCluster().LocalErrors, s.a, path)
		check := s.checkStop(s.b)
		require.False(s.t, check.OK)
		s.requireLocalError(check.LocalErrors, s.a, path)
		for _, kind := range []wire.TaskKind{wire.TaskScrub, wire.TaskCheckpoint} {
			state, err := s.RunTask(kind)
			require.NoError(s.t, err)
			s.requireLocalError(state.Errors, s.a, path)
			require.Empty(s.t, state.Unreachable)
			require.Zero(s.t, state.BlocksUnrepairable+state.BlocksRepaired)
		}
		s.requireNever(5*time.Second, "a role despite the local error", func() bool { return getRole(s.a) != model.RoleNone })

		s.a.Disk.SetDenial(fault.Denial{})
		require.True(s.t, s.a.IsRunning())
		s.verifyLosslessRecovery()
	})
}

func TestIncident51LocalErrorOnEveryCopyIsNoDamage(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		writes := s.writeTable(8)
		s.stopNodes(s.Nodes...)
		for _, node := range s.Nodes {
			node.Disk.SetDenial(fault.Denial{Paths: []string{"tables/" + s.listFiles(node, "tables")[0]}})
		}
		s.startNodes(s.Nodes...)
		s.Run(5 * time.Second)
		require.NotEqual(s.t, wire.StatusDamaged, s.Get(writes[0].Key).Response.Status)
		diagnosis := s.diagnosePartition(0)
		require.Equal(s.t, wire.StateDead.String(), diagnosis.State)
		require.Nil(s.t, diagnosis.Loss)
		require.Contains(s.t, diagnosis.Reason, "permission denied")

		s.c.Disk.SetDenial(fault.Denial{})
		s.waitForReader(s.c)
		s.requireValues(writes...)
		s.a.Disk.SetDenial(fault.Denial{})
		s.b.Disk.SetDenial(fault.Denial{})
		s.verifyLosslessRecovery()
	})
}

func TestIncident51UnreadableQuarantineItemIsAnError(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.fillQuarantine(s.a)
		path := "quarantine/" + s.listFiles(s.a, "quarantine")[0]
		s.a.Disk.SetDenial(fault.Denial{Paths: []string{path}})
		list, err := sim.RunCommand(s.Cluster, (*meta.Leader).ListQuarantine)
		require.NoError(s.t, err)
		require.Empty(s.t, list.Unreachable)
		s.requireLocalError(list.Errors, s.a, path)
		state, err := s.RunTask(wire.TaskScrub)
		require.NoError(s.t, err)
		s.requireLocalError(state.Errors, s.a, path)
		require.Zero(s.t, state.BlocksUnrepairable)
	})
}

func TestIncident43ExhaustionIsNoLocalErrorAndNoDamage(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.writeTable(8)
		s.killNodes(s.b)
		s.b.Start()
		for _, node := range s.Nodes {
			node.Disk.SetDenial(fault.Denial{Descriptors: true}) // b has yet to store its identity.
		}
		s.requireNever(5*time.Second, "an exit", func() bool {
			return slices.ContainsFunc(s.Nodes, func(node *sim.Node) bool { return !node.IsRunning() })
		})
		require.Empty(s.t, s.diagnoseCluster().LocalErrors)
		state, err := s.RunTask(wire.TaskScrub)
		require.NoError(s.t, err)
		require.NotEmpty(s.t, state.Errors)
		require.Zero(s.t, state.BlocksUnrepairable+state.BlocksRepaired)

		for _, node := range s.Nodes {
			node.Disk.SetDenial(fault.Denial{})
		}
		s.verifyLosslessRecovery()
	})
}

func TestIncident43ExhaustionThatStopsTheLogIsNamed(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.b.Disk.SetDenial(fault.Denial{Descriptors: true})
		for range 40 {
			s.Put(s.newKey(0)) // The log of b needs another segment.
		}
		s.waitForWriteSet(s.a, s.c)
		alarms := s.listAlarms()
		require.Len(s.t, alarms, 1)
		require.Contains(s.t, alarms[0], "too many open files")
		require.Empty(s.t, s.diagnoseCluster().LocalErrors)
		s.b.Disk.SetDenial(fault.Denial{})
		s.verifyLosslessRecovery()
	})
}

// Each position is that of one sync of the node's own work: of a spare segment, a side file, the catalog or a table.
func TestFailedSyncInTheBackgroundEndsTheRun(t *testing.T) {
	positions := map[string]int{}
	for position := 1; position <= 30; position++ {
		positions[fmt.Sprint("sync ", position)] = position
	}
	runVariants(t, sim.Options{}, positions, func(s *scenario, position int) {
		s.b.Disk.FailSync(position)
		s.SetValueSize(8 << 10)
		for index := 0; index < 40 && s.b.IsRunning(); index++ {
			s.Put(s.newKey(0))
		}
		s.waitUntil("b has exited", func() bool { return !s.b.IsRunning() })
		require.ErrorIs(s.t, s.b.ExitErr, syscall.EIO)
	})
}

// fillQuarantine makes primary discard a write that it had logged, and returns once the partition is healthy again.
func (s *scenario) fillQuarantine(primary *sim.Node) {
	s.t.Helper()
	s.discardWrite(primary, (*scenario).killNodes)
	require.Len(s.t, s.listFiles(primary, "quarantine"), 1)
}
