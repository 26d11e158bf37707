package process

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/client"
	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/operator/admin"
	"github.com/pinecrest-freight/salvor/internal/operator/cli"
	"github.com/pinecrest-freight/salvor/internal/storage/archive/objectstore/s3test"
	"github.com/pinecrest-freight/salvor/internal/tools/local"
)

const archivedKeyCount = 20

func startArchivedCluster(t *testing.T, nodeCount int, url model.ArchiveURL) *cluster {
	c := createCluster(t, local.Options{
		Nodes: nodeCount, Metas: 1, Partitions: 4, Foreground: true, Settings: config.Settings{LogSize: 16 << 20, MemoryTableSize: 4 << 20, Archive: url},
	})
	require.NoError(t, c.Up(c.newContext()))
	return c
}

// requireExitCode returns both outputs of a command, which must end with expectedCode.
func (c *cluster) requireExitCode(expectedCode int, arguments ...string) string {
	c.t.Helper()
	var output bytes.Buffer
	require.Equal(c.t, expectedCode, cli.Run(c.newContext(), append(arguments, "--cluster", c.GetClusterFile()), &output, &output), &output)
	return output.String()
}

// visitKeys repeats visit for each key until it succeeds, since a failover may interrupt it.
func (c *cluster) visitKeys(visit func(attempt *assert.CollectT, store *client.Client, key []byte)) {
	store, err := client.Open(c.newContext(), c.GetClusterFile())
	require.NoError(c.t, err)
	defer store.Close()
	require.EventuallyWithT(c.t, func(attempt *assert.CollectT) {
		for index := range archivedKeyCount {
			visit(attempt, store, fmt.Append(nil, "parcel", index))
		}
	}, testTimeout, 10*time.Millisecond)
}

func (c *cluster) writeAllKeys(value string) {
	c.visitKeys(func(attempt *assert.CollectT, store *client.Client, key []byte) {
		_, err := store.Put(c.t.Context(), key, []byte(value))
		require.NoError(attempt, err)
	})
}

func (c *cluster) requireAllKeys(expected string) {
	c.visitKeys(func(attempt *assert.CollectT, store *client.Client, key []byte) {
		value, _, err := store.Get(c.t.Context(), key)
		require.NoError(attempt, err)
		assert.Equal(c.t, expected, string(value), "%s", key)
	})
}

func TestRestoreToATimeBeforeEveryWriteWarns(t *testing.T) {
	t.Parallel()
	url := "file://" + t.TempDir()
	source := startArchivedCluster(t, 3, model.ArchiveURL(url))
	source.writeAllKeys("latest")
	source.waitUntilHealthy()
	source.requireExitCode(0, "archive", "sync")
	require.NoError(t, source.Kill("all"))
	output := startArchivedCluster(t, 3, model.ArchiveURL(url)).requireExitCode(0, "restore", "--archive", url, "--time", "2020-01-01T00:00:00Z")
	require.Contains(t, output, "every partition is empty")
}

func TestArchiveInS3OutlastsAnOutageAndRestoresANewCluster(t *testing.T) {
	server := s3test.StartServer(t)
	url, source := string(server.URL), startArchivedCluster(t, 3, server.URL)
	source.writeAllKeys("in a table")
	source.waitUntilHealthy()
	source.requireExitCode(0, "checkpoint")
	source.requireExitCode(0, "archive", "sync")
	target := startArchivedCluster(t, 4, server.URL)

	require.NoError(t, server.Process.Signal(syscall.SIGSTOP))
	source.writeAllKeys("during the outage")
	restoreTime := time.Now().Format(time.RFC3339Nano)
	source.writeAllKeys("latest")
	require.NoError(t, admin.NewClient(source.Config).WaitForStatus(source.newContext(), func(status *api.Status) bool {
		return slices.ContainsFunc(status.Alarms, func(alarm string) bool { return strings.Contains(alarm, "archive") })
	}))
	reports := source.requireExitCode(0, "status", "--json") + source.requireExitCode(0, "settings")
	require.NoError(t, server.Process.Signal(syscall.SIGCONT))
	source.waitUntilHealthy()
	source.requireExitCode(0, "archive", "sync")
	reports += source.requireExitCode(0, "archive", "status", "--json")
	require.Contains(t, reports, `"gaps":[]`)
	require.Contains(t, source.requireExitCode(0, "archive", "verify"), " 0 damaged")
	require.NoError(t, source.Kill("all"))

	require.NotContains(t, target.requireExitCode(0, "restore", "--archive", url, "--time", restoreTime), "every partition is empty")
	target.requireAllKeys("during the outage")
	require.Contains(t, target.requireExitCode(1, "restore", "--archive", url), "already restored")
	require.NotContains(t, target.requireExitCode(2, "restore", "--archive", "s3://key:private@bucket"), "private")
	require.NotContains(t, target.requireExitCode(1, "settings", "set", "archive=s3://key:private@bucket"), "private")

	directory := os.DirFS(filepath.Dir(source.GetClusterFile()))
	logs, err := fs.Glob(directory, "*/log")
	require.NoError(t, err)
	require.NotEmpty(t, logs)
	for _, name := range logs {
		content, err := fs.ReadFile(directory, name)
		require.NoError(t, err)
		reports += string(content)
	}
	require.NotContains(t, reports, server.AccessKey)
	require.NotContains(t, reports, server.SecretKey)
}
