package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/operator/admin"
	"github.com/pinecrest-freight/salvor/internal/testing/knownbug"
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

// The responses are those of a leader whose restarted nodes have yet to read their damaged files.
func TestDiagnoseOfDamagedPartitionWithoutLossReport(t *testing.T) {
	startFakeLeader(t, map[string]any{
		admin.PathStatus:   admin.Status{Partitions: admin.PartitionCounts{Healthy: 64, Damaged: 1}},
		admin.PathDiagnose: admin.Diagnosis{Partitions: []admin.PartitionDiagnosis{}},
	})
	knownbug.ExpectSymptom(t, 301, runCommandLine(t, "diagnose", "--json").exitCode == exitDone, "diagnose exits with 0 for a damaged partition")
}
