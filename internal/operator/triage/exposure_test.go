package triage

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	"github.com/pinecrest-freight/salvor/internal/model"
)

func newLoneWitnessReport(lead model.Decree, waitingFor ...string) api.PartitionDiagnosis {
	partition := newBlockedPartition([]api.Survivor{{Witness: true}}, waitingFor...)
	partition.Loss = &api.Loss{
		BestCopy: api.Point{Decree: 10}, FirstDecree: 11, LikelyLastDecree: 10, LastDecree: 10 + lead, Ballot: 1,
		LastDecreeSource: recovery.SourceDecreeLimit,
	}
	return partition
}

func newNoCopyReport(waitingFor ...string) api.PartitionDiagnosis {
	partition := newBlockedPartition(nil, waitingFor...)
	partition.Loss = &api.Loss{FirstDecree: 1, LikelyLastDecree: 500, LastDecree: 564, Ballot: 1, LastDecreeSource: recovery.SourceDecreeLimit}
	return partition
}

func TestPlanRanksByDataSavedAndThenByTraffic(t *testing.T) {
	partitions := slices.Concat(
		slices.Repeat([]api.PartitionDiagnosis{newLoneWitnessReport(64, "n1")}, 90),
		slices.Repeat([]api.PartitionDiagnosis{newNoCopyReport("n8", "n9")}, 30),
		[]api.PartitionDiagnosis{newLoneWitnessReport(10_000, "n5")},
	)
	summary := Summarize(&api.Diagnosis{Partitions: partitions}, nil, false)
	require.Equal(t, []Step{
		{"n8", 0, 0, Exposure{OnlyCopyCount: 30, WriteCount: 15_000}}, {"n5", 1, 1, Exposure{}}, {"n1", 90, 91, Exposure{}}, {"n9", 30, 121, Exposure{}},
	}, summary.Nodes)
	require.Equal(t, "Wait for n8 n9, and keep the disks. Approvals that likely lose nothing: 91.", summary.AdviseOnWaiting())
	require.Equal(t, Step{"4 more", 121, 121, Exposure{OnlyCopyCount: 30, WriteCount: 15_000}}, SumSteps(summary.Nodes))
}

func TestAdviceNamesOnlyDisksThatHoldData(t *testing.T) {
	damaged := newLoneWitnessReport(64, "n1", "n7")
	damaged.MarkProofs, damaged.Loss.KeyRanges = [][]string{{"n7"}}, make([]api.KeyRange, 1)
	unverified := newLoneWitnessReport(64, "n1")
	unverified.Loss.Tables = &api.TableVerification{State: string(recovery.TablesVerifying)}
	replaced := newNoCopyReport("n2")
	replaced.ReplacedDisks = replaced.WaitingFor
	for _, test := range []struct {
		partition api.PartitionDiagnosis
		expected  string
	}{
		{damaged, "wait for n1"},
		{unverified, "wait for n1"},
		{newNoCopyReport("n2", "n3"), "wait for n2 or n3"},
		{replaced, "look for the former disk of n2"},
		{newLoneWitnessReport(64, "n1"), "approve if you cannot wait"},
		{newNoCopyReport(), "approve unless a decommissioned disk or the archive can return"},
	} {
		require.Equal(t, test.expected, AdviseOnApproval(&test.partition))
	}
}

func TestRangeFromMarksIsRankedByItsExactSize(t *testing.T) {
	loss := &api.Loss{FirstDecree: 1, Ballot: 1, LastDecreeSource: recovery.SourceRemoteMark, HasAllKeys: true, DecreeLimit: 500}
	require.Equal(t, ImpactLikelyNone, ClassifyLoss(loss, nil), "the partition has never had a write")
	require.EqualValues(t, 500, estimateTraffic(loss))

	loss.BestCopy.Decree, loss.FirstDecree, loss.LastDecree, loss.LikelyLastDecree = 9, 10, 9, 9
	loss.Tables = &api.TableVerification{State: string(recovery.TablesUnverified)}
	partition := &api.PartitionDiagnosis{Loss: loss, WaitingFor: []string{"n1"}, Survivors: []api.Survivor{{Node: "archive"}}}
	require.Contains(t, AdviseOnApproval(partition), "archive verify` counts 0 damaged")
	loss.LastDecree, loss.LikelyLastDecree = 10, 10
	require.Equal(t, "wait for n1", AdviseOnApproval(partition))
}
