package process

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/client"
	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/tools/local"
)

// waitForCommand repeats a command until it has exitCode, and isExpected accepts its document.
func waitForCommand[Document any](c *cluster, exitCode int, isExpected func(*Document) bool, arguments ...string) (document *Document) {
	c.t.Helper()
	require.Eventually(c.t, func() bool {
		document = new(Document)
		return c.runCommand(document, arguments...) == exitCode && (isExpected == nil || isExpected(document))
	}, testTimeout, 50*time.Millisecond, "salvor %v", arguments)
	return document
}

func (c *cluster) executeRequest(store *client.Client, request client.Request) (result client.Result) {
	c.t.Helper()
	require.Eventually(c.t, func() bool {
		result = store.Execute(c.t.Context(), request)
		return result.Err == nil
	}, testTimeout, 10*time.Millisecond)
	return result
}

func TestLostWritesAreNamedReplayedAndPurged(t *testing.T) {
	t.Parallel()
	c := createCluster(t, local.Options{
		Nodes: 3, Metas: 1, Partitions: 1, Foreground: true, TLS: true, Settings: config.Settings{IsolationTimeout: 3 * time.Second},
	})
	require.NoError(t, c.Up(c.newContext()))
	store, err := client.Open(t.Context(), c.GetClusterFile())
	require.NoError(t, err)
	defer store.Close()
	// writeKeys deletes keys if value is empty. It returns the line of a key file for the last write.
	writeKeys := func(value string, keys ...string) (line string) {
		for _, key := range keys {
			request := client.Request{Operation: client.OperationSet, Key: []byte(key), Value: []byte(value)}
			if value == "" {
				request.Operation = client.OperationDelete
			}
			receipt := c.executeRequest(store, request).Receipt
			line = fmt.Sprintf("%s\t%d\t%d\t%d\r\n", key, receipt.Partition, receipt.Ballot, receipt.Decree)
		}
		return line
	}
	writeKeys("old", "kept", "replaced", "deleted in a table", "deleted in the log")
	require.NoError(t, c.Kill("n2"))
	writeKeys("lost", "replaced", "in a table", "written since", "deleted since")
	writeKeys("", "deleted in a table")
	waitForCommand[api.TaskState](c, 0, nil, "checkpoint")
	writeKeys("", "deleted in the log")
	keyFile := writeKeys("lost", "in the log")
	require.NoError(t, c.CutPower(fault.PowerCut{}, "n0", "n1"))
	require.NoError(t, c.Start("n2"))

	diagnosis := waitForCommand(c, 3, func(diagnosis *api.Diagnosis) bool {
		return len(diagnosis.Partitions) == 1 && len(diagnosis.Partitions[0].Survivors) == 1 && diagnosis.IsComplete()
	}, "diagnose")
	c.runCommand(new(any), "recover", "--partition", "0", "--accept-loss", diagnosis.Partitions[0].Loss.Token)
	require.NoError(t, c.Start("n0", "n1"))
	c.waitForStatus(func(status *api.Status) bool { return status.Partitions.Healthy == 1 })
	keyFile += writeKeys("new", "written since") + "kept\r\n"
	writeKeys("", "deleted since")
	waitForCommand[api.TaskState](c, 0, nil, "checkpoint")

	keyPath := filepath.Join(t.TempDir(), "keys.txt")
	require.NoError(t, os.WriteFile(keyPath, []byte(keyFile), 0o600))
	lookup := waitForCommand[struct{ Keys []struct{ Match string } }](c, 3, nil, "diagnose", "--keys", keyPath)
	require.Equal(t, "[{receipt} {} {partition}]", fmt.Sprint(lookup.Keys))

	type replayCounts struct{ Committed map[string]int }
	require.Positive(t, waitForCommand[replayCounts](c, 0, nil, "quarantine", "replay", "--partition", "0", "--dry-run").Committed["applied"])
	require.Equal(t, 1, c.runCommand(new(any), "quarantine", "purge"), "the dry run has put nothing back")
	waitForCommand[replayCounts](c, 0, nil, "quarantine", "replay", "--partition", "0")
	writeKeys("", "in a table")
	require.Zero(t, waitForCommand[replayCounts](c, 0, nil, "quarantine", "replay", "--partition", "0").Committed["applied"])
	for key, expected := range map[string]string{
		"kept": "old", "replaced": "lost", "in the log": "lost", "written since": "new",
		"in a table": "", "deleted since": "", "deleted in a table": "", "deleted in the log": "",
	} {
		require.Equal(t, expected, string(c.executeRequest(store, client.Request{Operation: client.OperationGet, Key: []byte(key)}).Value), key)
	}
	waitForCommand[any](c, 0, nil, "quarantine", "purge")
	require.Empty(t, waitForCommand[api.QuarantineList](c, 0, nil, "quarantine", "list").Items)
}

func TestOneReplayCoversEveryApprovedPartition(t *testing.T) {
	t.Parallel()
	const partitionCount, keyCount = 12, 200
	c := createCluster(t, local.Options{
		Nodes: 3, Metas: 1, Partitions: partitionCount, Foreground: true, Settings: config.Settings{IsolationTimeout: 3 * time.Second},
	})
	require.NoError(t, c.Up(c.newContext()))
	store, err := client.Open(t.Context(), c.GetClusterFile())
	require.NoError(t, err)
	defer store.Close()
	require.NoError(t, c.Kill("n2"))
	for index := range keyCount {
		c.executeRequest(store, client.Request{Operation: client.OperationSet, Key: fmt.Appendf(nil, "=%d", index), Value: []byte("lost")})
	}
	require.NoError(t, c.CutPower(fault.PowerCut{}, "n0", "n1"))
	require.NoError(t, c.Start("n2"))
	diagnosis := waitForCommand(c, 3, func(diagnosis *api.Diagnosis) bool {
		return len(diagnosis.Partitions) == partitionCount && diagnosis.IsComplete() &&
			!slices.ContainsFunc(diagnosis.Partitions, func(partition api.PartitionDiagnosis) bool { return len(partition.Survivors) != 1 })
	}, "diagnose")
	var approvals sync.WaitGroup
	for _, partition := range diagnosis.Partitions {
		approvals.Go(func() {
			c.runCommand(new(any), "recover", "--partition", fmt.Sprint(partition.ID), "--accept-loss", partition.Loss.Token)
		})
	}
	approvals.Wait()
	require.NoError(t, c.Start("n0", "n1"))
	c.waitForStatus(func(status *api.Status) bool { return status.Partitions.Healthy == partitionCount })

	type replayedWrites struct{ Writes []struct{ Outcome string } }
	waitForCommand(c, 0, func(result *replayedWrites) bool { return len(result.Writes) == keyCount }, "quarantine", "replay", "--all", "--dry-run")
	table, err := exec.CommandContext(c.newContext(), os.Args[0], "quarantine", "replay", "--all", "--csv", "--cluster", c.GetClusterFile()).Output()
	require.NoError(t, err)
	for index := range keyCount {
		key := fmt.Appendf(nil, "=%d", index)
		require.Regexp(t, fmt.Sprintf(`\n%d,\\x3d%d,set,\d+,\w+,applied,\n`, store.PartitionForKey(key), index), string(table))
		require.Equal(t, "lost", string(c.executeRequest(store, client.Request{Operation: client.OperationGet, Key: key}).Value))
	}
}
