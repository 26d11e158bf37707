package incident

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/meta"
	"github.com/pinecrest-freight/salvor/internal/operator/admin"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// askLeader runs a command that needs no node.
func askLeader[Result any](s *scenario, getResult func(*meta.Leader) Result) Result {
	result, err := sim.RunCommand(s.Cluster, func(leader *meta.Leader, done func(Result, error)) { done(getResult(leader), nil) })
	require.NoError(s.t, err)
	return result
}

// operatorCommands return their answers without the times. token is that of partition 0's loss report.
var operatorCommands = map[string]func(s *scenario, token string) any{
	"status": func(s *scenario, _ string) any {
		status := askLeader(s, (*meta.Leader).GetStatus)
		return []any{status.Partitions, status.Alarms}
	},
	"partitions": func(s *scenario, _ string) any { return askLeader(s, (*meta.Leader).ListPartitions) },
	"settings":   func(s *scenario, _ string) any { return askLeader(s, (*meta.Leader).GetSettings) },
	"history": func(s *scenario, _ string) any {
		return askLeader(s, func(leader *meta.Leader) admin.History { return leader.GetHistory(0) })
	},
	"diagnose": func(s *scenario, _ string) any {
		diagnosis := s.diagnosePartition(0)
		return []any{diagnosis.State, diagnosis.Verdict, diagnosis.WaitingFor, diagnosis.Survivors, diagnosis.Loss.Token}
	},
	"recover":    func(s *scenario, _ string) any { return fmt.Sprint(s.Recover()) },
	"approve":    func(s *scenario, token string) any { return fmt.Sprint(s.Approve(0, token)) },
	"ok-to-stop": func(s *scenario, _ string) any { return s.checkStop(s.c) },
	"drain":      func(s *scenario, _ string) any { return s.pollDrain(s.c) },
	"checkpoint": func(s *scenario, _ string) any { return fmt.Sprint(s.RunTask(wire.TaskCheckpoint)) },
	"scrub":      func(s *scenario, _ string) any { return s.runTask(wire.TaskScrub).Unreachable },
	"quarantine list": func(s *scenario, _ string) any {
		return fmt.Sprint(sim.RunCommand(s.Cluster, (*meta.Leader).ListQuarantine))
	},
	"upgrade finalize": func(s *scenario, _ string) any {
		return fmt.Sprint(sim.RunCommand(s.Cluster, (*meta.Leader).FinalizeUpgrade))
	},
	"rebuild estimate": func(s *scenario, _ string) any {
		return askLeader(s, func(leader *meta.Leader) any {
			estimate, err := leader.EstimateRebuild(getNames(s.c))
			return []any{estimate, err}
		})
	},
	"decommission": func(s *scenario, _ string) any {
		s.decommissionNode(s.b)
		return s.GetState().GetNode(s.b.ID).Decommissioned
	},
}

// Only the stale c is alive. A new leader presumes that a and b still serve the partition.
func TestLeaderCrashChangesNoAnswerAndNoRecord(t *testing.T) {
	t.Parallel()
	crashes := map[string]func(*scenario){
		"long before": func(s *scenario) { s.ElectLeader(); s.Run(observationPeriod) },
		"just before": func(s *scenario) { s.ElectLeader() },
	}
	for _, delay := range []time.Duration{time.Microsecond, 500 * time.Microsecond, 2 * time.Millisecond, 10 * time.Millisecond, quietPeriod} {
		crashes[fmt.Sprint("after ", delay)] = func(s *scenario) { s.After(delay, s.ElectLeader) }
	}
	for name, command := range operatorCommands {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range *seedCount {
				getOutcome := func(crash func(*scenario)) (outcome []any) {
					runScenario(t, sim.Options{Seed: seed, Nodes: 4, Configure: disableMarks}, func(s *scenario) {
						s.dropReplica(s.c)
						s.writeKey()
						s.cutPower(s.a, s.b)
						s.Run(observationPeriod)
						s.startNodes(s.c)
						token := s.diagnosePartition(0).Loss.Token
						crash(s)
						answer := command(s, token)
						s.Run(observationPeriod)
						outcome = []any{answer, s.GetRecord(0).Epoch, s.GetRecord(0).Copies}
					})
					return outcome
				}
				expected := getOutcome(func(*scenario) {})
				for moment, crash := range crashes {
					require.Equal(t, expected, getOutcome(crash), "seed %d, crash %s", seed, moment)
				}
			}
		})
	}
}

func TestNewLeaderKeepsADecommissionedWitnessBesideUnheardMembers(t *testing.T) {
	runScript(t, sim.Options{Nodes: 4}, func(s *scenario) {
		write := s.writeKey()
		s.decommissionNode(s.c)
		s.waitUntil("the replacement has joined", func() bool { return len(s.getWriteSet()) == 4 })
		s.HoldCommits(true)
		s.cutPower(s.listNodesExcept(s.c)...)
		s.ElectLeader()
		s.HoldCommits(false)
		s.requireNever(observationPeriod, "c has left the write set", func() bool { return !slices.Contains(s.getWriteSet(), s.c) })
		s.waitForReader(s.c)
		s.requireValues(write)
	})
}

// Each node's first request arrives while the leader still presumes its earlier run alive. Its later requests are lost.
func TestNewLeaderRegistersRestartedNodesWithoutARepeatedRequest(t *testing.T) {
	runScript(t, withLease(longLease), func(s *scenario) {
		s.DeposeLeader(0)
		s.killNodes(s.Nodes...)
		s.ElectLeader()
		hasRequested := map[string]bool{}
		interceptMessages(s, anyAddress, sim.Meta, sim.Drop, func(request *wire.Register) bool {
			isRepeated := hasRequested[request.Address.Name]
			hasRequested[request.Address.Name] = !request.Stored
			return isRepeated
		})
		s.startNodes(s.Nodes...)
		s.verifyLosslessRecovery()
	})
}
