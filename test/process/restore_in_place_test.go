package process

import (
	"bufio"
	"crypto/tls"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/client"
	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/network/credentials"
	"github.com/pinecrest-freight/salvor/internal/operator/admin"
	"github.com/pinecrest-freight/salvor/internal/tools/local"
)

func startRestorableCluster(t *testing.T, usesTLS bool) *cluster {
	c := createCluster(t, local.Options{
		Nodes: 3, Metas: 1, Partitions: 1, Foreground: true, TLS: usesTLS,
		Settings: config.Settings{LogSize: 16 << 20, MemoryTableSize: 4 << 20, Archive: model.ArchiveURL("file://" + t.TempDir())},
	})
	require.NoError(t, c.Up(c.newContext()))
	c.writeAllKeys("archived")
	return c
}

// restoreInPlace replaces every disk, and restores the archive under the same cluster file and credentials.
func (c *cluster) restoreInPlace() {
	c.waitForStatus(func(status *api.Status) bool { return status.Partitions.Healthy == 1 })
	c.requireExitCode(0, "archive", "sync")
	require.NoError(c.t, c.Kill(local.TargetAll))
	require.NoError(c.t, c.Wipe(local.TargetAll))
	require.NoError(c.t, c.Start(local.TargetAll))
	for ctx := c.newContext(); ; {
		output, err := exec.CommandContext(ctx, os.Args[0], "restore", "--archive", string(c.Config.Settings.Archive), "--cluster", c.GetClusterFile()).CombinedOutput()
		if err == nil {
			return
		}
		require.True(c.t, admin.IsRepeatableBootstrapFailure(string(output)), "salvor restore: %v: %s", err, output)
	}
}

func TestRestoreKeepsRevocations(t *testing.T) {
	t.Parallel()
	c := startRestorableCluster(t, true)
	c.requireExitCode(0, "issue", "operator", "ada")
	c.requireExitCode(0, "revoke", "ada")
	c.requireExitCode(0, "revoke", "client.password")
	c.restoreInPlace()

	output := c.requireExitCode(1, "settings", "set", "archive=none", "--credential", credentials.GetFile(c.Config, "ada"))
	require.Regexp(t, "revoked|bad certificate", output)
	tlsConfig, password, err := credentials.LoadRESPClient(c.Config)
	require.NoError(t, err)
	for _, node := range c.Config.Nodes {
		socket, err := tls.Dial("tcp", node.ClientAddress, tlsConfig)
		require.NoError(t, err)
		defer func() { _ = socket.Close() }()
		require.Regexp(t, "^-WRONGPASS", (&lineConn{socket, t, bufio.NewReader(socket)}).sendLine("AUTH %s", password).readLine())
	}
}

// The consumer may have received a write that the archive lacks, and crashed before it saved its cursor.
func TestFeedReportsARestoreToACursorAtTheRestorePoint(t *testing.T) {
	t.Parallel()
	c := startRestorableCluster(t, false)
	exportCursor := func() client.FeedCursor {
		directory := filepath.Join(t.TempDir(), "export")
		c.requireExitCode(0, "export", "--output", directory)
		cursor, err := client.LoadExportCursor(directory)
		require.NoError(t, err)
		return cursor
	}
	before := exportCursor()
	c.restoreInPlace()
	after := exportCursor()
	c.writeAllKeys("later")

	readFirstOperation := func(cursor client.FeedCursor) client.FeedOperation {
		feed, err := c.openClient().OpenFeed(cursor)
		require.NoError(t, err)
		defer feed.Close()
		for ctx := c.newContext(); ; {
			events, err := feed.Read(ctx)
			if require.NoError(t, err); len(events) > 0 {
				return events[0].Operation
			}
		}
	}
	require.Equal(t, client.FeedLoss, readFirstOperation(before))
	require.Equal(t, client.FeedSet, readFirstOperation(after))
}
