package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// diagnoseUntilLossReport diagnoses the cluster repeatedly, and requires that no diagnosis before the loss report is all well.
func (s *scenario) diagnoseUntilLossReport() {
	s.t.Helper()
	var diagnoses []api.Diagnosis
	for range 500 {
		sim.StartCommand(s.Cluster, func(leader *meta.Leader, done func(api.Diagnosis, error)) { leader.Diagnose(nil, done) },
			func(diagnosis api.Diagnosis, err error) {
				if err == nil {
					diagnoses = append(diagnoses, diagnosis)
				}
			})
		s.Run(10 * time.Millisecond)
	}
	for index, diagnosis := range diagnoses {
		require.False(s.t, diagnosis.IsAllWell(), "diagnosis %d", index)
	}
	last := diagnoses[len(diagnoses)-1]
	require.True(s.t, last.IsComplete())
	require.Len(s.t, last.Partitions, 1)
	require.NotEmpty(s.t, last.Partitions[0].Loss.KeyRanges)
}

func TestDiagnosisAfterARestartHidesNoLostBlock(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.writeTable(20)
		s.loseBlock(1)
		s.Run(observationPeriod)
		for _, node := range s.Nodes {
			node.Kill()
		}
		s.Run(observationPeriod)
		for _, node := range s.Nodes {
			node.Start()
		}
		s.diagnoseUntilLossReport()
	})
}

func TestDiagnosisOfANewLeaderHidesNoLostBlock(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.writeTable(20)
		s.loseBlock(1)
		s.Run(observationPeriod)
		s.ElectLeader()
		s.diagnoseUntilLossReport()
	})
}

func TestServingPartitionWithASilentPrimaryHasNoReportOfDecrees(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.writeTable(20)
		s.loseBlock(1)
		s.Run(observationPeriod)
		servingCount := 0
		checkDiagnosis := func(diagnosis api.Diagnosis, err error) {
			for _, found := range diagnosis.Partitions {
				if err == nil && found.State != "dead" {
					servingCount++
					require.False(s.t, found.Loss != nil && found.Loss.LastDecree != 0, "%s partition: %s", found.State, found.Reason)
				}
			}
		}
		s.killNodes(s.Nodes...)
		s.Run(observationPeriod)
		s.a.Start()
		s.b.Start()
		for range 500 {
			for _, partition := range []*model.PartitionID{nil, new(model.PartitionID)} {
				sim.StartCommand(s.Cluster, func(leader *meta.Leader, done func(api.Diagnosis, error)) { leader.Diagnose(partition, done) }, checkDiagnosis)
			}
			s.Run(10 * time.Millisecond)
		}
		require.Positive(s.t, servingCount)

		s.Filter = func(_, _ sim.Address, message wire.Message) sim.Fate {
			if reply, isEvidence := message.(*wire.FenceReply); isEvidence && reply.Survey != 0 {
				return sim.Drop
			}
			return sim.Deliver
		}
		diagnosis := s.diagnosePartition(0)
		require.Nil(s.t, diagnosis.Loss)
		require.Contains(s.t, diagnosis.Reason, "sent no evidence in time")
	})
}

func TestProvisionalDiagnosisNamesTheNodesWithUnreadFiles(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.writeTable(20)
		s.loseBlock(1)
		s.Run(observationPeriod)
		require.Empty(s.t, s.observeWithoutQuorum(true).Diagnose(nil).Unresponsive)
		s.killNodes(s.Nodes...)
		s.Filter = func(sim.Address, sim.Address, wire.Message) sim.Fate { return sim.Drop }
		for _, node := range s.Nodes {
			node.Start()
		}
		s.Run(observationPeriod)
		require.NotEmpty(s.t, s.observeWithoutQuorum(true).Diagnose(nil).Unresponsive)
	})
}

func TestServingPartitionWithoutAnyEvidenceHasNoLossReport(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		interceptMessages[*wire.FenceReply](s, anyAddress, sim.Meta, sim.Drop, nil)
		diagnosis := s.diagnosePartition(0)
		require.Nil(s.t, diagnosis.Loss)
		require.Contains(s.t, diagnosis.Reason, "sent no evidence in time")
	})
}

func TestSurveyWithoutAnAnswerOfTheServerHasNoLossReport(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		interceptMessages[*wire.FenceReply](s, anyAddress, sim.Meta, sim.Drop, nil)
		found := s.diagnosePartition(0)
		require.Nil(s.t, found.Loss)
		require.Equal(s.t, getNames(s.a), found.WaitingFor)
	})
}
