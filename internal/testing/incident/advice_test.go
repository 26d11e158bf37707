package incident

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/operator/triage"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

func TestAdviceAwaitsNoRunningNodeWithAWipedDisk(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.writeTable(20)
		s.b.Wipe()
		s.startNodes(s.b)
		s.waitUntilHealthy()
		s.loseBlock(1)
		partition := s.diagnosePartition(0)
		require.Equal(s.t, "put back the former disk, if it still exists, of "+getName(s.b), triage.ExplainRemedy(&partition))
		summary := triage.Summarize(&api.Diagnosis{Partitions: []api.PartitionDiagnosis{partition}}, s.GetLeader().GetStatus().Nodes, false)
		require.Empty(s.t, summary.Nodes)
		require.Equal(s.t, summary.BlockedCount, summary.UnprovableCount)
	})
}

func TestAdviceNamesTheFormerDiskOfTheServer(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.writeTable(20)
		for _, node := range s.Nodes {
			node.Wipe()
			s.startNodes(node)
			s.waitUntilHealthy()
		}
		s.loseBlock(1)
		require.ElementsMatch(s.t, getNames(s.a, s.b, s.c), s.diagnosePartition(0).ReplacedDisks)
	})
}

func TestStatusShowsTheErrorThatEndedANode(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.b.Disk.Fail()
		s.writeKey()
		s.waitUntil("b has exited", func() bool { return !s.b.IsRunning() })
		condition := s.waitForCondition(api.ConditionNodeDown, getName(s.b))
		require.Contains(s.t, condition.Cause, s.b.ExitErr.Error())
		require.NotContains(s.t, condition.Next, "systemctl start")

		s.b.Disk.Crash()
		s.startNodes(s.b)
		s.b.Kill()
		require.Equal(s.t, "the node is down", s.waitForCondition(api.ConditionNodeDown, getName(s.b)).Cause)
	})
}

func TestAdviceAwaitsAFormerCopyIfTheWriteSetIsWiped(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.writeTable(20)
		s.dropReplica(s.c)
		s.writeKey()
		s.cutPower(s.a, s.b)
		s.a.Wipe()
		s.b.Wipe()
		s.startNodes(s.a, s.b)
		s.Run(observationPeriod)
		partition := s.diagnosePartition(0)
		require.Equal(s.t, "wait for "+getName(s.c), triage.AdviseOnApproval(&partition))
		summary := triage.Summarize(&api.Diagnosis{Partitions: []api.PartitionDiagnosis{partition}}, nil, false)
		require.Equal(s.t, []string{getName(s.c)}, summary.KeptDisks)
		require.Len(s.t, summary.Nodes, 1)
		require.Equal(s.t, 1, summary.Nodes[0].OnlyCopyCount)
		require.Zero(s.t, summary.Nodes[0].ProvenCount)
	})
}
