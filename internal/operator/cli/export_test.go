package cli

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/operator/admin"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
)

func TestQuarantineExportWaitsForASlowNode(t *testing.T) {
	pollCount := 0
	leader := startFakeLeader(t, map[string]any{
		admin.PathQuarantineList: func(request admin.Request) any {
			if len(request.Nodes) == 0 {
				return admin.QuarantineList{Items: []admin.QuarantineItem{{Node: "n0"}}, Unreachable: []string{"n1"}, Pending: []string{"n1"}}
			}
			return admin.QuarantineList{Items: []admin.QuarantineItem{{Node: request.Nodes[0]}}}
		},
		admin.PathQuarantineExport: func(admin.Request) any {
			if pollCount++; pollCount%2 == 1 {
				return admin.QuarantinePage{IsPending: true}
			}
			return admin.QuarantinePage{Writes: []admin.QuarantinedWrite{{Key: admin.Text("k")}}}
		},
	})
	requireOutput(t, runCommandLine(t, "quarantine", "export", "--partition", "0"), exitDone, `"node":"n0"`, `"node":"n1"`)
	require.NotNil(t, leader.getRequests(admin.PathQuarantineList)[0].Partition)
	for _, path := range []string{admin.PathQuarantineList, admin.PathQuarantineExport} {
		require.Equal(t, leader.getRequests(path)[0].TaskID, leader.getRequests(path)[1].TaskID)
	}
}

func TestQuarantineExportFailsIfAnItemLacksWrites(t *testing.T) {
	history := admin.History{Approvals: []admin.Event{{Loss: &admin.Loss{BestCopy: admin.Point{Decree: 10}, FirstDecree: 11, LastDecree: 100}}}}
	for expected, item := range map[string]struct {
		page        admin.QuarantinePage
		erasedBelow model.Decree
		exitCode    int
	}{
		"1 item in quarantine":                    {admin.QuarantinePage{}, 11, exitDone},
		"may lack lost deletes through decree 11": {admin.QuarantinePage{}, 12, exitFailed},
		"lacks the keys from":                     {admin.QuarantinePage{Omitted: []admin.KeyRange{{Start: admin.Text("a")}}}, 1, exitFailed},
		"lacks the values of decrees 31": {
			admin.QuarantinePage{Writes: []admin.QuarantinedWrite{{Operation: admin.OperationDamaged, Decree: 31}}}, 1, exitFailed,
		},
	} {
		list := admin.QuarantineList{Items: []admin.QuarantineItem{{Name: "p0-1-1-tables", CheckpointDecree: 30, ErasedBelow: item.erasedBelow}}}
		startFakeLeader(t, map[string]any{admin.PathQuarantineList: list, admin.PathQuarantineExport: item.page, admin.PathHistory: history})
		result := runCommandLine(t, "quarantine", "export")
		requireOutput(t, result, item.exitCode)
		require.Contains(t, result.stderr, expected)
	}
}

// copyLogOfNewCluster returns the data directory of a node with keyCount writes.
func copyLogOfNewCluster(t *testing.T, clusterID string, keyCount int) string {
	cluster := sim.NewCluster(sim.Options{ClusterID: clusterID})
	defer cluster.Close()
	cluster.SetValueSize(2000)
	require.True(t, cluster.RunUntil(time.Minute, cluster.IsHealthy))
	for index := range keyCount {
		require.True(t, cluster.Put(fmt.Sprint("key", index)).IsOK())
	}
	node, directory := cluster.Nodes[0], t.TempDir()
	node.CutPower(fault.PowerCut{})
	require.NoError(t, os.Mkdir(filepath.Join(directory, "log"), 0o700))
	names, err := node.Disk.FS().List("log")
	require.NoError(t, err)
	for _, name := range append(names, "../identity") {
		content, err := vfs.ReadFile(node.Disk.FS(), filepath.Join("log", name))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(directory, "log", name), content, 0o600))
	}
	return directory
}

func TestInspectExportRefusesDirectoriesOfTwoClusters(t *testing.T) {
	result := runInspect(t, t.TempDir(), "--export", copyLogOfNewCluster(t, "a", 1), copyLogOfNewCluster(t, "b", 1))
	requireOutput(t, result, exitFailed)
	require.Contains(t, result.stderr, "belongs to cluster")
	require.Empty(t, result.stdout)
}

func TestInspectExportFailsOnAnUnreadableValue(t *testing.T) {
	directory := copyLogOfNewCluster(t, "a", 10)
	var write exportedWrite
	require.NoError(t, json.Unmarshal([]byte(strings.Split(runInspect(t, t.TempDir(), "--export", directory).stdout, "\n")[4]), &write))
	paths, err := filepath.Glob(filepath.Join(directory, "log", "*"))
	require.NoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		if index := bytes.Index(content, write.Value[:32]); index >= 0 {
			content[index+len(write.Value)/2] ^= 1
			require.NoError(t, os.WriteFile(path, content, 0o600))
		}
	}
	result := runInspect(t, t.TempDir(), "--export", directory)
	requireOutput(t, result, exitFailed, `"operation":"damaged"`)
	require.Contains(t, result.stderr, "9 writes exported")
	require.Contains(t, result.stderr, "partition 0 lacks the values of 1 entries in its log")
}

func TestPurgeNeedsACompleteDiagnosis(t *testing.T) {
	leader := startFakeLeader(t, map[string]any{
		admin.PathStatus: admin.Status{ClusterVersion: model.MaxClusterVersion}, admin.PathDiagnose: admin.Diagnosis{Unresponsive: []string{"n1"}},
		admin.PathQuarantineList:  admin.QuarantineList{Items: []admin.QuarantineItem{{Node: "n0"}}},
		admin.PathQuarantinePurge: admin.TaskState{Done: true},
	})
	result := runCommandLine(t, "quarantine", "purge")
	requireOutput(t, result, exitFailed)
	require.Contains(t, result.stderr, "no complete evidence: n1")
	require.Empty(t, leader.getRequests(admin.PathQuarantinePurge))
}
