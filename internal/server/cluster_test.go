package server

import (
	"context"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/network/credentials"
	"github.com/pinecrest-freight/salvor/internal/network/credentials/credentialstest"
	"github.com/pinecrest-freight/salvor/internal/network/porttest"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
	"github.com/pinecrest-freight/salvor/internal/network/transport"
	"github.com/pinecrest-freight/salvor/internal/operator/admin"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/tools/local/localtest"
)

// testTimeout bounds a wait in simulated time.
const testTimeout = 20 * time.Second

// testCluster is one member and three nodes inside this process, in simulated time.
type testCluster struct {
	*config.Cluster
	t         *testing.T
	file      string
	listeners map[string]net.Listener
	// logFile receives the log of every process.
	logFile *os.File
}

func newTestCluster(t *testing.T, usesTLS bool) *testCluster {
	c := &testCluster{Cluster: config.NewCluster(4), t: t, listeners: map[string]net.Listener{}}
	var err error
	c.logFile, err = os.Create(filepath.Join(t.TempDir(), "log"))
	require.NoError(t, err)
	t.Cleanup(func() {
		_ = c.logFile.Close()
		if log, _ := os.ReadFile(c.logFile.Name()); t.Failed() {
			t.Logf("log of all processes:\n%s", localtest.FormatExcerpt(log))
		}
	})
	c.Settings.LogSize, c.Settings.MemoryTableSize = 16<<20, 4<<20
	c.AddLoopbackProcesses(1, 3, 3, func(int) int {
		listener := porttest.OpenListener(t)
		c.listeners[listener.Addr().String()] = listener
		return listener.Addr().(*net.TCPAddr).Port
	})
	if usesTLS {
		c.file = credentialstest.Create(t, c.Cluster)
		require.NoError(t, c.Save(c.file))
	}
	return c
}

// startProcess runs a process until the test ends. wrapFS may be nil.
func (c *testCluster) startProcess(name string, wrapFS func(vfs.FS) vfs.FS) {
	fileSystem, err := vfs.NewOS(c.t.TempDir())
	require.NoError(c.t, err)
	process := Process{Cluster: c.Cluster, Name: name, FS: fileSystem, Logger: slog.New(slog.NewTextHandler(c.logFile, nil))}
	if wrapFS != nil {
		process.FS = wrapFS(fileSystem)
	}
	if c.Credentials != "" {
		process.Credential = credentialstest.Load(c.t, c.Cluster, name)
	}
	sharedMemoryDirectory, err := os.MkdirTemp("/dev/shm", "salvor-test-")
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = os.RemoveAll(sharedMemoryDirectory) })
	var running sync.WaitGroup
	c.t.Cleanup(running.Wait)
	running.Go(func() {
		if id, isNode := c.FindNode(name); isNode {
			process.Listener = c.listeners[c.Nodes[id].Address]
			_ = RunNode(c.t.Context(), NodeOptions{
				Process: process, ClientListener: c.listeners[c.Nodes[id].ClientAddress], SharedMemoryDirectory: sharedMemoryDirectory,
				ClusterClientListener: c.listeners[c.Nodes[id].GetClusterClientAddress()],
				Simulation:            sockettest.FindNetwork(c.t),
			})
		} else {
			process.Listener = c.listeners[c.Metas[0].Address]
			_ = RunMeta(c.t.Context(), MetaOptions{Process: process, AdminListener: c.listeners[c.Metas[0].AdminAddress]})
		}
	})
}

func startTestCluster(t *testing.T, usesTLS bool) *testCluster {
	c := newTestCluster(t, usesTLS)
	for _, name := range []string{"m0", "n0", "n1", "n2"} {
		c.startProcess(name, nil)
	}
	c.waitUntilHealthy()
	return c
}

func (c *testCluster) waitUntilHealthy() {
	ctx, cancel := context.WithTimeout(c.t.Context(), testTimeout)
	defer cancel()
	_, err := c.openAdminClient("operator").Bootstrap(ctx)
	require.NoError(c.t, err)
	require.NoError(c.t, c.openAdminClient("operator").WaitUntilHealthy(ctx))
}

func (c *testCluster) openAdminClient(credentialName string) *admin.Client {
	client := admin.NewClient(c.Cluster)
	if c.Credentials != "" {
		var err error
		client, err = admin.OpenClient(c.Cluster, credentials.GetFile(c.Cluster, credentialName))
		require.NoError(c.t, err)
	}
	return client
}

func (c *testCluster) dialProcess(endpoint *transport.Endpoint, name, address string, channel transport.Channel) net.Conn {
	socket, err := endpoint.Dial(c.t.Context(), name, address, channel)
	require.NoError(c.t, err)
	return socket
}
