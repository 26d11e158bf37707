package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/operator/inspect"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
)

func TestShorterIsolationTimeoutDoesNotEndTheTimeWindowEarlier(t *testing.T) {
	runInBothVersions(t, func(s *scenario) {
		timeout := s.Config.Settings.IsolationTimeout
		for _, node := range s.Nodes {
			s.cutFromMeta(node)
		}
		s.Run(timeout - time.Second)
		write := s.sendWrite(s.a)
		s.waitUntil("the write is acknowledged", write.IsOK)
		require.NoError(s.t, s.SetSettings("isolation_timeout="+(timeout/2).String()))
		s.waitUntil("the former timeout has expired", func() bool { return s.GetState().Definition.FormerIsolationTimeout == 0 })
		s.Run(quietPeriod)
		_, answeredAt := write.GetWallTimes()
		require.WithinRange(s.t, s.diagnosePartition(0).Loss.ToTime, answeredAt, answeredAt.Add(2*time.Second))
	})
}

func TestReportFromABackupsRecordCoversDecreesAboveItsLimit(t *testing.T) {
	runScript(t, sim.Options{Configure: disableMarks}, func(s *scenario) {
		writes := s.writeKeys(2 * model.MinDecreeLead)
		last := writes[len(writes)-1].Response.Decree
		require.Less(s.t, s.b.GetReplica(0).GetRecord().DecreeLimit, last)
		s.DeposeLeader(0)
		s.cutPower(s.Nodes...)
		inspection, err := s.b.Inspect()
		require.NoError(s.t, err)
		report, err := inspect.BuildReport([]inspect.Input{{Inspection: inspection}}, s.Config)
		require.NoError(s.t, err)
		require.Greater(s.t, report.Partitions[0].Loss.LastDecree, last)

		s.b.Start()
		loss := s.observeWithoutQuorum(false).Diagnose(nil).Partitions[0].Loss
		require.Greater(s.t, loss.LastDecree, last)
		require.False(s.t, loss.HasAllKeys)
	})
}

func TestDiagnosisWaitsForEveryWitnessThatMayReturn(t *testing.T) {
	variants := map[string]func(*scenario){
		"decommissioned": func(s *scenario) { s.decommissionNode(s.a); s.decommissionNode(s.b) },
		"empty mount point": func(s *scenario) {
			image := s.a.Unmount()
			s.startNodes(s.a)
			s.a.Restore(image)
		},
	}
	runVariants(t, sim.Options{Nodes: 6, Configure: disableMarks}, variants, func(s *scenario, disturb func(*scenario)) {
		s.waitForIdleDisks()
		s.cutPower(s.a, s.b, s.c)
		disturb(s)
		s.requireUnproven(s.a, s.b, s.c)
		s.startNodes(s.a, s.b, s.c)
		s.verifyRecovery(0)
	})
}
