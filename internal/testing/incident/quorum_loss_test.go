package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta"
	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/operator/triage"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

var provisionalSources = map[string]bool{"with a member": true, "from the nodes alone": false}

func (s *scenario) observeWithoutQuorum(hasMember bool) *meta.Provisional {
	s.t.Helper()
	provisional, err := s.ObserveWithoutQuorum(hasMember)
	require.NoError(s.t, err)
	return provisional
}

func TestProvisionalDiagnosisPredictsTheLeadersAndHasNoToken(t *testing.T) {
	runVariants(t, sim.Options{Nodes: 8, Partitions: 32, Manual: true}, provisionalSources, func(s *scenario, hasMember bool) {
		s.waitForHolderCount(4)
		if !hasMember { // Only the members know the mark holders.
			require.NoError(s.t, s.SetSettings("mark_holders=0"))
			s.waitForHolderCount(0)
		}
		s.waitForIdleDisks()
		s.DeposeLeader(0)
		s.cutPower(s.Nodes...)
		for _, node := range s.listNodesExcept(s.a, s.b, s.c)[1:] {
			node.Start()
		}
		s.Run(time.Second)
		provisional := s.observeWithoutQuorum(hasMember).Diagnose(nil).Partitions
		require.Len(s.t, provisional, s.Config.Partitions)
		var predictedMembers [][]model.Member
		for _, predicted := range provisional {
			predictedMembers = append(predictedMembers, s.GetRecord(predicted.ID).WriteSet)
		}

		s.ElectLeader()
		s.Run(3 * time.Second)
		for _, predicted := range provisional {
			actual := s.diagnosePartition(predicted.ID)
			var down []string // Only a leader shows that these have not continued alone.
			for _, member := range predictedMembers[predicted.ID] {
				if node := s.Nodes[member.Node]; !node.IsRunning() && actual.Verdict == recovery.VerdictProven {
					down = append(down, getName(node))
				}
			}
			if require.ElementsMatch(s.t, down, predicted.MayHaveContinued); len(down) > 0 {
				actual.Verdict = recovery.VerdictUnproven
			}
			require.Equal(s.t, []any{actual.Verdict, actual.RecoveryPoint, actual.Survivors},
				[]any{predicted.Verdict, predicted.RecoveryPoint, predicted.Survivors})
			require.ElementsMatch(s.t, actual.WaitingFor, predicted.WaitingFor)
			require.True(s.t, predicted.Loss == nil || predicted.Loss.Token == "")
		}
	})
}

func TestProvisionalDiagnosisKnowsFromAMemberThatACopyIsStale(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.dropReplica(s.c)
		s.writeKey()
		s.DeposeLeader(0)
		s.cutPower(s.a, s.b)
		s.c.Start()
		diagnosis := s.observeWithoutQuorum(true).Diagnose(nil).Partitions[0]
		require.Equal(s.t, recovery.VerdictUnproven, diagnosis.Verdict)
		require.ElementsMatch(s.t, getNames(s.a, s.b), diagnosis.WaitingFor)
	})
}

func TestProvisionalDiagnosisDoesNotProveACopyThatMayBeStale(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.stopNodes(s.c)
		s.waitForWriteSet(s.a, s.b)
		write := s.writeKey()
		s.DeposeLeader(0)
		s.cutPower(s.a, s.b)
		s.c.Start()
		s.Run(time.Second)
		diagnosis := s.observeWithoutQuorum(false).Diagnose(nil)
		diagnosis.Provisional = true
		require.Equal(s.t, recovery.VerdictUnproven, diagnosis.Partitions[0].Verdict)
		summary := triage.Summarize(&diagnosis, nil, false)
		require.Zero(s.t, summary.ProvenCount)
		require.ElementsMatch(s.t, getNames(s.a, s.b), summary.KeptDisks)
		index := triage.NewLossIndex(&diagnosis, nil)
		index.AddUnexaminedPartitions(&diagnosis, nil)
		require.True(s.t, index.AssessKey(triage.KeyQuery{Key: api.Text(write.Key)}).AtRisk)
	})
}

func TestProvisionalStatusFollowsWhatClientsGet(t *testing.T) {
	runVariants(t, sim.Options{}, provisionalSources, func(s *scenario, hasMember bool) {
		s.DeposeLeader(0)
		s.Run(s.Config.Settings.IsolationTimeout / 2)
		write := s.writeKey()
		require.Equal(s.t, api.PartitionCounts{Healthy: 1}, s.observeWithoutQuorum(hasMember).GetStatus().Partitions)

		s.Run(s.Config.Settings.IsolationTimeout)
		s.requireRefusal(s.a, write.Key)
		require.Equal(s.t, api.PartitionCounts{Dead: 1}, s.observeWithoutQuorum(hasMember).GetStatus().Partitions)
	})
}

func TestPrimaryWithoutALeaderRefusesWritesThatCannotCommit(t *testing.T) {
	configure := func(settings *config.Settings) { settings.IsolationTimeout = time.Minute }
	runScript(t, sim.Options{Configure: configure}, func(s *scenario) {
		s.DeposeLeader(0)
		s.b.Pause()
		s.sendWrite(s.a)
		s.Run(5 * time.Second)
		require.Equal(s.t, api.PartitionCounts{Dead: 1}, s.observeWithoutQuorum(true).GetStatus().Partitions)
		lastDecree := s.a.GetReplica(0).GetLastDecree()
		refused := s.sendWrite(s.a)
		s.Run(quietPeriod)
		require.Equal(s.t, wire.StatusTryAgain, refused.Response.Status)
		require.Equal(s.t, lastDecree, s.a.GetReplica(0).GetLastDecree())

		s.b.Resume()
		s.Run(time.Second)
		s.requireValues(s.writeKey())
	})
}

// Only a leader knows which nodes store the log, so the advice would name running nodes, and ask for empty ones.
func TestProvisionalStatusAsksForNoHoldersOfTheLog(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		for _, condition := range s.observeWithoutQuorum(true).GetStatus().Conditions {
			require.NotEqual(s.t, api.ConditionMetadataUnconfirmed, condition.Kind)
		}
	})
}
