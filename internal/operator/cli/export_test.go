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

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
)

func TestQuarantineExportWaitsForASlowNode(t *testing.T) {
	pollCount := 0
	leader := startFakeLeader(t, map[string]any{
		api.PathQuarantineList: func(request api.Request) any {
			if len(request.Nodes) == 0 {
				return api.QuarantineList{Items: []api.QuarantineItem{{Node: "n0"}}, Unreachable: []string{"n1"}, Pending: []string{"n1"}}
			}
			return api.QuarantineList{Items: []api.QuarantineItem{{Node: request.Nodes[0]}}}
		},
		api.PathQuarantineExport: func(api.Request) any {
			if pollCount++; pollCount%2 == 1 {
				return api.QuarantinePage{IsPending: true}
			}
			return api.QuarantinePage{Writes: []api.QuarantinedWrite{{Key: api.Text("k")}}}
		},
	})
	requireOutput(t, runCommandLine(t, "quarantine", "export", "--partition", "0"), exitDone, `"node":"n0"`, `"node":"n1"`)
	require.NotNil(t, leader.getRequests(api.PathQuarantineList)[0].Partition)
	for _, path := range []string{api.PathQuarantineList, api.PathQuarantineExport} {
		require.Equal(t, leader.getRequests(path)[0].TaskID, leader.getRequests(path)[1].TaskID)
	}
}

func TestQuarantineExportFailsIfAnItemLacksWrites(t *testing.T) {
	history := api.History{Approvals: []api.Event{{Loss: &api.Loss{BestCopy: api.Point{Decree: 10}, FirstDecree: 11, LastDecree: 100}}}}
	for expected, item := range map[string]struct {
		page        api.QuarantinePage
		erasedBelow model.Decree
		exitCode    int
	}{
		"1 item in quarantine":                    {api.QuarantinePage{}, 11, exitDone},
		"may lack lost deletes through decree 11": {api.QuarantinePage{}, 12, exitFailed},
		"lacks the keys from":                     {api.QuarantinePage{Omitted: []api.KeyRange{{Start: api.Text("a")}}}, 1, exitFailed},
		"lacks the values of decrees 31": {
			api.QuarantinePage{Writes: []api.QuarantinedWrite{{Operation: api.OperationDamaged, Decree: 31}}}, 1, exitFailed,
		},
	} {
		list := api.QuarantineList{Items: []api.QuarantineItem{{Name: "p0-1-1-tables", CheckpointDecree: 30, ErasedBelow: item.erasedBelow}}}
		startFakeLeader(t, map[string]any{api.PathQuarantineList: list, api.PathQuarantineExport: item.page, api.PathHistory: history})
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
		api.PathStatus: api.Status{ClusterVersion: model.MaxClusterVersion}, api.PathDiagnose: api.Diagnosis{Unresponsive: []string{"n1"}},
		api.PathQuarantineList:  api.QuarantineList{Items: []api.QuarantineItem{{Node: "n0"}}},
		api.PathQuarantinePurge: api.TaskState{Done: true},
	})
	result := runCommandLine(t, "quarantine", "purge")
	requireOutput(t, result, exitFailed)
	require.Contains(t, result.stderr, "no complete evidence: n1")
	require.Empty(t, leader.getRequests(api.PathQuarantinePurge))
}
