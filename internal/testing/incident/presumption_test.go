package incident

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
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
		return askLeader(s, func(leader *meta.Leader) api.History { return leader.GetHistory(0) })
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
	"recommission": func(s *scenario, _ string) any {
		err := s.runChange(func(leader *meta.Leader, done func(error)) { leader.Recommission(getNames(s.b), done) })
		return []any{err, s.GetState().GetNode(s.b.ID).Decommissioned}
	},
	"drain --cancel": func(s *scenario, _ string) any {
		return s.runChange(func(leader *meta.Leader, done func(error)) { leader.CancelDrain(getName(s.c), done) })
	},
	"settings set": func(s *scenario, _ string) any {
		return []any{s.SetSettings("replace_after=20m"), s.GetState().Definition.Settings}
	},
	"rebuild pause": func(s *scenario, _ string) any {
		status, err := s.SetRebuild(api.RebuildChange{Paused: new(true)})
		return []any{status.Paused, err, s.GetState().Policy.Paused}
	},
	"bootstrap": func(s *scenario, _ string) any { return fmt.Sprint(s.Bootstrap()) },
	"quarantine export": func(s *scenario, _ string) any {
		return fmt.Sprint(sim.RunCommand(s.Cluster, func(leader *meta.Leader, done func(api.QuarantinePage, error)) {
			leader.ExportQuarantine(getName(s.c), "missing", nil, done)
		}))
	},
	"quarantine purge": func(s *scenario, _ string) any {
		_, err := sim.RunCommand(s.Cluster, func(leader *meta.Leader, done func(api.TaskState, error)) {
			leader.PollPurge(1, getName(s.c), nil, done)
		})
		return err
	},
	"archive sync": func(s *scenario, _ string) any { return fmt.Sprint(s.SyncArchive()) },
	"restore": func(s *scenario, _ string) any {
		return fmt.Sprint(s.RestoreArchive(s.Cluster, s.planRestore(archive.Latest)))
	},
	"meta rebuild --dry-run": func(s *scenario, _ string) any {
		return fmt.Sprint(s.RunMetaRebuild(api.MetaRebuildRequest{Gone: getNames(s.a, s.b), Force: true, DryRun: true}))
	},
	"meta rebuild": func(s *scenario, _ string) any {
		result, err := s.RunMetaRebuild(api.MetaRebuildRequest{Gone: getNames(s.a, s.b), Force: true, WasHalted: true})
		require.NoError(s.t, err)
		result.Problem, result.Causes, result.Contradicting = "", nil, nil // The log does not store why there was no proof.
		return result
	},
}

// commandPreparations gives a command of operatorCommands something to do.
var commandPreparations = map[string]func(*scenario){
	"recommission":           func(s *scenario) { s.decommissionNode(s.b) },
	"drain --cancel":         func(s *scenario) { s.pollDrain(s.c) },
	"meta rebuild --dry-run": func(s *scenario) { s.haltMetadata(restoreVariant{isWiped: true}, s.a, s.b) },
	"meta rebuild":           func(s *scenario) { s.haltMetadata(restoreVariant{isWiped: true}, s.a, s.b) },
}

// runChange runs a command that has no result.
func (s *scenario) runChange(start func(*meta.Leader, func(error))) error {
	_, err := sim.RunCommand(s.Cluster, func(leader *meta.Leader, done func(struct{}, error)) {
		start(leader, func(err error) { done(struct{}{}, err) })
	})
	return err
}

// Only the stale c is alive. A new leader presumes that a and b still serve the partition.
func TestLeaderCrashChangesNoAnswerAndNoRecord(t *testing.T) {
	t.Parallel()
	crashes := map[string]func(*scenario){
		"long before":        func(s *scenario) { s.ElectLeader(); s.Run(observationPeriod) },
		"just before":        func(s *scenario) { s.ElectLeader() },
		"at the next commit": func(s *scenario) { s.AfterNextCommit(s.ElectLeader) },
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
						if name == "archive sync" || name == "restore" {
							require.NoError(t, s.SetSettings("archive="+string(sim.ArchiveURL)))
							require.NoError(t, s.SyncArchive())
						}
						s.dropReplica(s.c)
						s.writeKey()
						s.cutPower(s.a, s.b)
						s.Run(observationPeriod)
						s.startNodes(s.c)
						token := s.diagnosePartition(0).Loss.Token
						if prepare := commandPreparations[name]; prepare != nil {
							prepare(s)
						}
						crash(s)
						answer := command(s, token)
						s.Run(observationPeriod)
						record := cmp.Or(s.GetRecord(0), &model.Record{})
						outcome = []any{answer, record.Epoch, record.Copies}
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
