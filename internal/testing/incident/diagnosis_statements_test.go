package incident

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta"
	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/operator/triage"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func (s *scenario) summarizeCluster() *triage.Summary {
	s.t.Helper()
	return triage.Summarize(new(s.diagnoseCluster()), s.GetLeader().GetStatus().Nodes, false)
}

func (s *scenario) requireOnlyCause(name string) *triage.Summary {
	s.t.Helper()
	summary := s.summarizeCluster()
	require.Len(s.t, summary.Causes, 1)
	require.Equal(s.t, name, summary.Causes[0].Name)
	return summary
}

func TestKeyLookupFindsABlockThatNoReadHasMet(t *testing.T) {
	runVariants(t, sim.Options{Configure: keepEntriesInLog}, map[string]bool{"bad block": true, "intact": false}, func(s *scenario, isDamaged bool) {
		writes := s.writeTable(120)
		if isDamaged {
			s.damageBlock(s.getManifest().Files[0], 1+int64(s.seed%3))
		}
		atRiskCount := s.lookUpAndReadKeys(writes)
		require.Equal(s.t, isDamaged, atRiskCount > 0)
		require.Less(s.t, atRiskCount, len(writes))
	})
}

func TestKeyLookupClearsARepairedBlockAndKeepsADeletedOne(t *testing.T) {
	runVariants(t, loneSurvivorOptions, map[string]bool{"repaired": true, "deleted": false}, func(s *scenario, isRepaired bool) {
		writes := s.cutPowerWithBadBlock()
		s.startNodes(s.b)
		s.approveLoss(0, s.waitForVerifiedReport())
		s.waitForReader(s.b)
		require.Positive(s.t, s.lookUpAndReadKeys(writes))
		if !isRepaired {
			s.a.Wipe()
			s.c.Wipe()
		}
		s.startNodes(s.a, s.c)
		s.waitUntilHealthy()
		s.Run(4 * observationPeriod)
		require.Empty(s.t, s.diagnoseCluster().Partitions)
		if atRiskCount := s.lookUpAndReadKeys(writes); isRepaired {
			s.requireValues(writes...)
			require.Zero(s.t, atRiskCount)
		} else {
			require.Positive(s.t, atRiskCount)
		}
	})
}

// lookUpAndReadKeys follows `diagnose --keys`, and requires that each of writes that it calls safe is readable.
func (s *scenario) lookUpAndReadKeys(writes []*sim.Call) (atRiskCount int) {
	s.t.Helper()
	checked, lookupID := []model.PartitionID{0}, uint64(s.Now())
	var diagnosis api.Diagnosis
	for deadline := s.Now() + waitTimeout; len(diagnosis.ListUnreadPartitions(checked)) > 0 || hasUnverifiedReport(&diagnosis); s.Run(quietPeriod) {
		require.Less(s.t, s.Now(), deadline, "the tables are not read")
		var err error
		diagnosis, err = sim.RunCommand(s.Cluster, func(leader *meta.Leader, done func(api.Diagnosis, error)) {
			leader.DiagnoseWithTables(checked, lookupID, done)
		})
		require.NoError(s.t, err)
	}
	index := triage.NewLossIndex(&diagnosis, s.GetLeader().ListEvents(api.EventQuery{}).Approvals)
	for _, write := range writes {
		if index.AssessKey(triage.KeyQuery{Key: api.Text(write.Key), Receipt: &api.Point{Ballot: write.Response.Ballot, Decree: write.Response.Decree}}).AtRisk {
			atRiskCount++
		} else {
			s.requireValues(write)
		}
	}
	return atRiskCount
}

func hasUnverifiedReport(diagnosis *api.Diagnosis) bool {
	return len(diagnosis.Partitions) > 0 && diagnosis.Partitions[0].Loss != nil && diagnosis.Partitions[0].Loss.HasUnverifiedTables()
}

func TestDiagnosisListsAnApprovalThatIsNotInEffect(t *testing.T) {
	runScript(t, loneSurvivorOptions, func(s *scenario) {
		writes := s.cutPowerWithBadBlock()
		s.startNodes(s.b)
		s.approveLoss(0, s.waitForVerifiedReport())
		s.waitForReader(s.b)
		s.Run(observationPeriod)

		diagnosis := s.diagnosePartition(0)
		require.Equal(s.t, recovery.VerdictDamaged, diagnosis.Verdict)
		require.Len(s.t, diagnosis.PendingBlocks, 1)
		require.ElementsMatch(s.t, getNames(s.a, s.c), diagnosis.WaitingFor)
		summary := s.requireOnlyCause("approval_pending")
		require.Equal(s.t, getNames(s.a, s.c), summary.KeptDisks)
		require.Zero(s.t, summary.UnprovableCount)

		s.startNodes(s.a, s.c)
		s.waitUntilHealthy()
		s.Run(2 * observationPeriod)
		require.Empty(s.t, s.diagnoseCluster().Partitions)
		s.requireValues(writes...)
	})
}

func TestDiagnosisNamesTheRepeatedRebuild(t *testing.T) {
	runScript(t, sim.Options{}, func(s *scenario) {
		s.forceRebuildWithout(s.b, s.c)
		s.startNodes(s.b, s.c)
		require.True(s.t, s.requireOnlyCause("forced_rebuild").MayNeedRebuild())
		require.Contains(s.t, triage.AdviseOnApproval(new(s.diagnosePartition(0))), "salvor meta rebuild")
		s.rebuildMetadata()
		s.waitUntilHealthy()
	})
}

func TestDiagnosisNamesThePauseThatKeepsAPartitionDead(t *testing.T) {
	runScript(t, donorOptions, func(s *scenario) {
		writes := s.writeTable(40)
		_, err := s.SetRebuild(api.RebuildChange{Paused: new(true)})
		require.NoError(s.t, err)
		s.killNodes(s.b, s.c)
		s.waitForReader(s.a)
		require.NoError(s.t, s.SyncArchive())
		s.a.Wipe()
		s.startNodes(s.a)
		s.Run(4 * observationPeriod)
		require.Equal(s.t, wire.StateDead, s.GetPartitionState(0))
		require.True(s.t, s.requireOnlyCause("awaits_resume").NeedsResume())

		_, err = s.SetRebuild(api.RebuildChange{Paused: new(false)})
		require.NoError(s.t, err)
		s.waitForReader(s.a)
		s.requireValues(writes...)
	})
}

func TestEmptyRestartNamesTheNodesThatAreStarting(t *testing.T) {
	runScript(t, sim.Options{Nodes: 6}, func(s *scenario) {
		s.cutPower(s.a, s.b, s.c)
		s.Run(2 * observationPeriod)
		require.Empty(s.t, s.requireUnproven(s.a, s.b, s.c).Starting)

		for _, name := range getNames(s.a, s.b) {
			s.GetLeader().NoteStartReport(name, s.GetLeader().Driver.Now()) // It reads its log.
		}
		diagnosis := s.diagnosePartition(0)
		require.ElementsMatch(s.t, getNames(s.a, s.b), diagnosis.Starting)
		require.Regexp(s.t, "^wait for the start of .*, or power on or repair "+getName(s.c)+"$", triage.ExplainRemedy(&diagnosis))
		require.Equal(s.t, getNames(s.a, s.b), s.summarizeCluster().Starting)

		s.Run(2 * observationPeriod) // Both have frozen.
		require.Empty(s.t, s.diagnosePartition(0).Starting)
	})
}

func TestEmptyRestartNamesAQuarantinedCopy(t *testing.T) {
	runScript(t, sim.Options{Nodes: 6}, func(s *scenario) {
		s.cutPower(s.a, s.b, s.c)
		for _, node := range []*sim.Node{s.a, s.b, s.c} {
			s.decommissionNode(node)
		}
		first := s.requireUnproven(s.a, s.b, s.c)
		require.Empty(s.t, first.Quarantined)
		s.approveLoss(0, first.Loss)
		s.waitUntilHealthy()
		s.writeKey()
		s.startNodes(s.a)
		s.Run(2 * observationPeriod)
		require.NotEmpty(s.t, s.listQuarantine())

		s.cutPower(s.getWriteSet()...)
		s.Run(2 * observationPeriod)
		for _, diagnosis := range []api.PartitionDiagnosis{s.diagnosePartition(0), s.diagnoseCluster().Partitions[0]} {
			require.True(s.t, diagnosis.Loss.RestartsEmpty())
			require.Equal(s.t, getNames(s.a), diagnosis.Quarantined)
			require.Contains(s.t, diagnosis.Reason, "salvor quarantine export")
		}
	})
}

// quarantineSharedTable returns the writes of the partition's oldest table, which the former copy a has in quarantine.
func (s *scenario) quarantineSharedTable() []*sim.Call {
	writes := s.writeTable(100)
	s.dropReplica(s.c)
	s.writeTable(1)
	s.cutPower(s.a, s.b)
	s.startNodes(s.c)
	s.decommissionNode(s.a)
	s.decommissionNode(s.b)
	s.approveLoss(0, s.requireUnproven(s.a, s.b).Loss)
	s.waitUntilHealthy()
	s.startNodes(s.a)
	s.Run(2 * observationPeriod)
	s.pollUntil(time.Minute, "only the quarantine of a has data", func() bool {
		return s.GetRecord(0).FindCopy(s.a.ID) == nil && len(s.listQuarantine()) > 0
	})
	return writes
}

func TestQuarantinedTableOfAFormerCopyRepairsALostBlock(t *testing.T) {
	runScript(t, sim.Options{Nodes: 6, Configure: keepEntriesInLog}, func(s *scenario) {
		writes := s.quarantineSharedTable()
		s.loseBlock(0)
		s.Run(observationPeriod)
		require.Equal(s.t, getNames(s.a), s.diagnosePartition(0).Quarantined)
		s.pollUntil(time.Minute, "the block is repaired", func() bool { return countLostBlocks(s.getServer()) == 0 })
		s.requireValues(writes...)
		s.pollUntil(time.Minute, "the record lacks a again", func() bool { return s.GetRecord(0).FindCopy(s.a.ID) == nil })
		require.NotEmpty(s.t, s.listQuarantine())
	})
}

func TestSecondKeyLookupReadsTheTablesAgain(t *testing.T) {
	runScript(t, sim.Options{Configure: keepEntriesInLog}, func(s *scenario) {
		writes := s.writeTable(120)
		s.lookUpAndReadKeys(nil)
		s.damageBlock(s.getManifest().Files[0], 1)
		s.lookUpAndReadKeys(nil)
		require.Len(s.t, s.diagnosePartition(0).Loss.KeyRanges, 1)
		// The leader now renews the verification of that report.
		s.damageBlock(s.getManifest().Files[0], 3)
		s.lookUpAndReadKeys(nil)
		require.Len(s.t, s.diagnosePartition(0).Loss.KeyRanges, 2)
		require.Positive(s.t, s.lookUpAndReadKeys(writes))
	})
}
