package cli

import (
	"context"
	"io"
	"net"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/tools/local"
)

func TestNonLoopbackListenerNeedsCredentials(t *testing.T) {
	_, err := openListener("db0.invalid:0", "", false)
	require.ErrorContains(t, err, "db0.invalid is not a loopback address")
	_, err = openListener("127.0.0.1:0", "0.0.0.0", false)
	require.ErrorContains(t, err, "0.0.0.0 is not a loopback address")

	listener, err := openListener("db0.invalid:0", "127.0.0.1", true)
	require.NoError(t, err)
	defer listener.Close()
	require.True(t, listener.Addr().(*net.TCPAddr).IP.IsLoopback())
}

func TestServerRefusesAnUnknownNameAndALockedDirectory(t *testing.T) {
	cluster, err := local.Create(t.TempDir(), local.Options{})
	require.NoError(t, err)
	t.Setenv(clusterVariable, cluster.GetClusterFile())
	directory := t.TempDir()
	require.Equal(t, exitUsage, runCommandLine(t, "node", "--name", "m0", "--data-dir", directory).exitCode)
	require.Equal(t, exitUsage, runCommandLine(t, "meta", "--name", "n0", "--data-dir", directory).exitCode)

	lock, err := vfs.LockDirectory(directory)
	require.NoError(t, err)
	defer lock.Close()
	result := runCommandLine(t, "node", "--name", "n0", "--data-dir", directory)
	require.Equal(t, exitFailed, result.exitCode)
	require.Contains(t, result.stderr, filepath.Base(directory))
}

func TestNodeRefusesAnIPv6ClientAddressUnlessAllowed(t *testing.T) {
	cluster, directory := config.NewCluster(1), t.TempDir()
	cluster.AddLoopbackProcesses(1, 3, 3, func(index int) int { return defaultBasePort + index })
	cluster.Nodes[0].ClientAddress = "[::1]:6379"
	path := filepath.Join(t.TempDir(), defaultClusterFile)
	require.NoError(t, cluster.Save(path))
	lock, err := vfs.LockDirectory(directory) // It ends a start that passes the check.
	require.NoError(t, err)
	defer lock.Close()

	arguments := []string{"node", "--cluster", path, "--name", "n0", "--data-dir", directory}
	result := runCommandLine(t, arguments...)
	require.Equal(t, exitUsage, result.exitCode)
	require.Contains(t, result.stderr, "client_address [::1]:6379 is an IPv6 literal")
	result = runCommandLine(t, append(arguments, "--allow-ipv6-client-address")...)
	require.Equal(t, exitFailed, result.exitCode)
	require.Contains(t, result.stderr, directory)
}

func TestServerRefusesTheDirectoryOfTheOtherRole(t *testing.T) {
	cluster, err := local.Create(t.TempDir(), local.Options{Metas: 1})
	require.NoError(t, err)
	t.Setenv(clusterVariable, cluster.GetClusterFile())
	_, nodeDirectories := exportDisks(t)
	require.Contains(t, runCommandLine(t, "meta", "--name", "m0", "--data-dir", nodeDirectories[0]).stderr,
		"holds the data of 'salvor node'")

	metaDirectory := t.TempDir()
	stopped, stop := context.WithCancel(t.Context())
	stop()
	var log strings.Builder
	require.Equal(t, exitDone, Run(stopped, []string{"meta", "--name", "m0", "--data-dir", metaDirectory}, io.Discard, &log))
	require.Regexp(t, `(?s)msg=started process=m0 version=.*msg=stopped`, log.String())
	require.Contains(t, runCommandLine(t, "node", "--name", "n0", "--data-dir", metaDirectory).stderr,
		"holds the data of 'salvor meta'")
}

func TestNodeAcceptsTheFlagsOfTheLastRelease(t *testing.T) {
	require.NoError(t, newNodeCommand().ParseFlags([]string{"--prefer-latency"}))
}
