package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/operator/admin"
)

func TestPurgeKeepsDamagedOrDeadPartitionWithoutLossReport(t *testing.T) {
	for _, partition := range []admin.Partition{{State: "healthy", Damaged: true}, {State: "dead"}} {
		leader := startFakeLeader(t, map[string]any{
			admin.PathStatus: admin.Status{ClusterVersion: model.MaxClusterVersion}, admin.PathDiagnose: admin.Diagnosis{},
			admin.PathPartitions:       admin.PartitionList{Partitions: []admin.Partition{partition}},
			admin.PathHistory:          admin.History{},
			admin.PathQuarantineList:   admin.QuarantineList{Items: []admin.QuarantineItem{{Node: "n0"}}},
			admin.PathQuarantineExport: admin.QuarantinePage{},
			admin.PathQuarantinePurge:  admin.TaskState{Done: true},
		})
		result := runCommandLine(t, "quarantine", "purge")
		require.Empty(t, leader.getRequests(admin.PathQuarantinePurge))
		requireOutput(t, result, exitFailed)
		require.Contains(t, result.stderr, "kept the items")
	}
}

// The partition was dead in the diagnosis, and has opened before its new primary has reported a lost block.
func TestPurgeKeepsPartitionThatHasJustOpened(t *testing.T) {
	leader := startFakeLeader(t, map[string]any{
		admin.PathStatus:           admin.Status{ClusterVersion: model.MaxClusterVersion},
		admin.PathDiagnose:         admin.Diagnosis{Partitions: []admin.PartitionDiagnosis{{State: "dead"}}},
		admin.PathPartitions:       admin.PartitionList{Partitions: []admin.Partition{{State: "healthy"}}},
		admin.PathHistory:          admin.History{},
		admin.PathQuarantineList:   admin.QuarantineList{Items: []admin.QuarantineItem{{Node: "n0"}}},
		admin.PathQuarantineExport: admin.QuarantinePage{},
		admin.PathQuarantinePurge:  admin.TaskState{Done: true},
	})
	requireOutput(t, runCommandLine(t, "quarantine", "purge"), exitFailed)
	require.Empty(t, leader.getRequests(admin.PathQuarantinePurge))
}

func TestPurgeKeepsPartitionThatDiesDuringTheComparison(t *testing.T) {
	state := "healthy"
	leader := startFakeLeader(t, map[string]any{
		admin.PathStatus: admin.Status{ClusterVersion: model.MaxClusterVersion}, admin.PathDiagnose: admin.Diagnosis{},
		admin.PathPartitions:     func(admin.Request) any { return admin.PartitionList{Partitions: []admin.Partition{{State: state}}} },
		admin.PathHistory:        admin.History{},
		admin.PathQuarantineList: admin.QuarantineList{Items: []admin.QuarantineItem{{Node: "n0"}}},
		admin.PathQuarantineExport: func(admin.Request) any {
			state = "dead"
			return admin.QuarantinePage{}
		},
		admin.PathQuarantinePurge: admin.TaskState{Done: true},
	})
	result := runCommandLine(t, "quarantine", "purge")
	require.Empty(t, leader.getRequests(admin.PathQuarantinePurge))
	requireOutput(t, result, exitFailed)
	require.Contains(t, result.stderr, "kept the items")
}
