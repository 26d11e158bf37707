package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/operator/replay"
)

func TestPurgeKeepsDamagedOrDeadPartitionWithoutLossReport(t *testing.T) {
	for _, partition := range []api.Partition{{State: "healthy", Damaged: true}, {State: "dead"}} {
		leader := startFakeLeader(t, map[string]any{
			api.PathStatus: api.Status{ClusterVersion: model.MaxClusterVersion}, api.PathDiagnose: api.Diagnosis{},
			api.PathPartitions:       api.PartitionList{Partitions: []api.Partition{partition}},
			api.PathHistory:          api.History{},
			api.PathQuarantineList:   api.QuarantineList{Items: []api.QuarantineItem{{Node: "n0"}}},
			api.PathQuarantineExport: api.QuarantinePage{},
			api.PathQuarantinePurge:  api.TaskState{Done: true},
		})
		result := runCommandLine(t, "quarantine", "purge")
		require.Empty(t, leader.getRequests(api.PathQuarantinePurge))
		requireOutput(t, result, exitFailed)
		require.Contains(t, result.stderr, "kept the items")
	}
}

// The partition was dead in the diagnosis, and has opened before its new primary has reported a lost block.
func TestPurgeKeepsPartitionThatHasJustOpened(t *testing.T) {
	leader := startFakeLeader(t, map[string]any{
		api.PathStatus:           api.Status{ClusterVersion: model.MaxClusterVersion},
		api.PathDiagnose:         api.Diagnosis{Partitions: []api.PartitionDiagnosis{{State: "dead"}}},
		api.PathPartitions:       api.PartitionList{Partitions: []api.Partition{{State: "healthy"}}},
		api.PathHistory:          api.History{},
		api.PathQuarantineList:   api.QuarantineList{Items: []api.QuarantineItem{{Node: "n0"}}},
		api.PathQuarantineExport: api.QuarantinePage{},
		api.PathQuarantinePurge:  api.TaskState{Done: true},
	})
	requireOutput(t, runCommandLine(t, "quarantine", "purge"), exitFailed)
	require.Empty(t, leader.getRequests(api.PathQuarantinePurge))
}

func TestPurgeKeepsPartitionThatDiesDuringTheComparison(t *testing.T) {
	state := "healthy"
	leader := startFakeLeader(t, map[string]any{
		api.PathStatus: api.Status{ClusterVersion: model.MaxClusterVersion}, api.PathDiagnose: api.Diagnosis{},
		api.PathPartitions:     func(api.Request) any { return api.PartitionList{Partitions: []api.Partition{{State: state}}} },
		api.PathHistory:        api.History{},
		api.PathQuarantineList: api.QuarantineList{Items: []api.QuarantineItem{{Node: "n0"}}},
		api.PathQuarantineExport: func(api.Request) any {
			state = "dead"
			return api.QuarantinePage{}
		},
		api.PathQuarantinePurge: api.TaskState{Done: true},
	})
	result := runCommandLine(t, "quarantine", "purge")
	require.Empty(t, leader.getRequests(api.PathQuarantinePurge))
	requireOutput(t, result, exitFailed)
	require.Contains(t, result.stderr, "kept the items")
}

func TestPurgeKeepsItemWhoseLossIsNotStoredYet(t *testing.T) {
	leader := startFakeLeader(t, map[string]any{
		api.PathStatus: api.Status{ClusterVersion: model.MaxClusterVersion}, api.PathDiagnose: api.Diagnosis{},
		api.PathPartitions:       api.PartitionList{Partitions: []api.Partition{{State: "healthy"}}},
		api.PathHistory:          api.History{},
		api.PathQuarantineList:   api.QuarantineList{Items: []api.QuarantineItem{{Node: "n0", IsUnreported: true}}},
		api.PathQuarantineExport: api.QuarantinePage{},
		api.PathQuarantinePurge:  api.TaskState{Done: true},
	})
	requireOutput(t, runCommandLine(t, "quarantine", "purge"), exitFailed)
	require.Empty(t, leader.getRequests(api.PathQuarantinePurge))
}

func TestReplayAndPurgeAreRefusedWithoutTheReportOfAnApproval(t *testing.T) {
	leader := startFakeLeader(t, map[string]any{
		api.PathStatus: api.Status{ClusterVersion: model.MaxClusterVersion}, api.PathDiagnose: api.Diagnosis{},
		api.PathPartitions:       api.PartitionList{Partitions: []api.Partition{{State: "healthy"}}},
		api.PathHistory:          api.History{MissingReports: &api.MissingReports{LastDecree: 100}},
		api.PathQuarantineList:   api.QuarantineList{Items: []api.QuarantineItem{{Node: "n0", FirstDecree: 50, LastDecree: 60}}},
		api.PathQuarantineExport: api.QuarantinePage{},
		api.PathQuarantinePurge:  api.TaskState{Done: true},
	})
	for command, expected := range map[string]string{"replay": replay.ErrMissingReport.Error(), "purge": "kept the items"} {
		result := runCommandLine(t, "quarantine", command, "--partition", "0")
		requireOutput(t, result, exitFailed)
		require.Contains(t, result.stderr, expected)
	}
	require.Empty(t, leader.getRequests(api.PathQuarantinePurge))
}
