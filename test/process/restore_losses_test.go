package process

import (
	"bytes"
	"crypto/rand"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/tools/local"
)

func TestRestoreReportsRestoredDataThatAnApprovalHasDropped(t *testing.T) {
	t.Parallel()
	startOnePartition := func() *cluster {
		c := createCluster(t, local.Options{
			Nodes: 3, Metas: 1, Partitions: 1, Foreground: true, Settings: config.Settings{LogSize: 16 << 20, MemoryTableSize: 4 << 20},
		})
		require.NoError(t, c.Up(c.newContext()))
		return c
	}
	directory, source := t.TempDir(), startOnePartition()
	url, value := "file://"+directory, make([]byte, 8<<10)
	rand.Read(value)
	source.writeAllKeys(string(value))
	source.requireExitCode(0, "checkpoint")
	// After a restart the archive gets only the table, and no entries that could replace a block.
	require.NoError(t, source.Kill("nodes"))
	require.NoError(t, source.Start("nodes"))
	source.waitUntilHealthy()
	source.requireExitCode(0, "settings", "set", "archive="+url)
	source.requireExitCode(0, "archive", "sync")
	require.NoError(t, source.Kill(local.TargetAll))
	paths, err := filepath.Glob(filepath.Join(directory, "*/partitions/0/*.table"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		copy(content, bytes.Repeat([]byte{0xa5}, 512))
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}

	c := startOnePartition()
	var result struct {
		Source         string              `json:"source"`
		CompleteUntil  *time.Time          `json:"complete_until"`
		ApprovedLosses []model.PartitionID `json:"approved_losses"`
	}
	var exitCode int
	require.EventuallyWithT(t, func(attempt *assert.CollectT) {
		if exitCode = c.runCommand(&result, "restore", "--archive", url, "--wait", "1s"); result.Source != "" {
			return
		}
		var diagnosis api.Diagnosis
		if c.runCommand(&diagnosis, "diagnose"); len(diagnosis.Partitions) > 0 && diagnosis.Partitions[0].Verdict == "damaged" && diagnosis.Partitions[0].Loss != nil {
			c.runCommand(new(any), "recover", "--partition", "0", "--accept-loss", diagnosis.Partitions[0].Loss.Token)
		}
		attempt.Errorf("the restore has not finished")
	}, 3*testTimeout, 100*time.Millisecond)
	require.Equal(t, 3, exitCode)
	require.Equal(t, []model.PartitionID{0}, result.ApprovedLosses)
	require.Nil(t, result.CompleteUntil)
}
