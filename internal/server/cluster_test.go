package server

import (
	"context"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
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

// testCluster runs members and nodes inside this process, in simulated time.
type testCluster struct {
	*config.Cluster
	t         *testing.T
	file      string
	listeners map[string]net.Listener
	// logFile receives the log of every process.
	logFile *os.File
	// fault applies to the connections between all processes, and from Go clients.
	fault atomic.Pointer[linkFault]
	// blockedAddress, if not nil, is a listening address that receives nothing from other processes, as behind a firewall.
	blockedAddress atomic.Pointer[string]
	processes      map[string]*testProcess
}

// testProcess has the directories that outlast a run.
type testProcess struct {
	dataDirectory, sharedMemoryDirectory string
	address                              string
	// stop ends the last run as SIGTERM does, and waits for it.
	stop func()
}

// newTestCluster returns one member and three nodes, and starts none.
func newTestCluster(t *testing.T, usesTLS bool) *testCluster {
	return newClusterOfSize(t, usesTLS, 1, 3, 4)
}

func newClusterOfSize(t *testing.T, usesTLS bool, memberCount, nodeCount, partitionCount int) *testCluster {
	c := &testCluster{Cluster: config.NewCluster(partitionCount), t: t, listeners: map[string]net.Listener{}, processes: map[string]*testProcess{}}
	c.setFault(noFault)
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
	c.AddLoopbackProcesses(memberCount, nodeCount, nodeCount, func(int) int {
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

// startProcess runs a process until its stop or the end of the test. wrapFS may be nil.
func (c *testCluster) startProcess(name string, wrapFS func(vfs.FS) vfs.FS) {
	started, isRestart := c.processes[name]
	if !isRestart {
		started = &testProcess{dataDirectory: c.t.TempDir(), sharedMemoryDirectory: localtest.CreateDirectory(c.t)}
		c.processes[name] = started
	}
	getListener := func(address string) net.Listener {
		if isRestart {
			_ = c.listeners[address].Close() // The last run may have left it open.
			c.listeners[address] = porttest.OpenListenerAt(c.t, address)
		}
		return c.listeners[address]
	}
	fileSystem, err := vfs.NewOS(started.dataDirectory)
	require.NoError(c.t, err)
	process := Process{Cluster: c.Cluster, Name: name, FS: fileSystem, Logger: slog.New(slog.NewTextHandler(c.logFile, nil)).With("process", name)}
	if wrapFS != nil {
		process.FS = wrapFS(fileSystem)
	}
	exited, noteExit := context.WithCancel(context.Background())
	process.WrapConn = func(conn net.Conn, peer string) net.Conn {
		getState := func() (isBlocked bool, err error) {
			if address := c.blockedAddress.Load(); address != nil && *address == conn.RemoteAddr().String() {
				return true, nil
			}
			return (*c.fault.Load())(name, peer)
		}
		wrapped := faultyConn{conn, getState, new(atomic.Bool)}
		context.AfterFunc(exited, func() { _ = wrapped.Close() }) // The kernel closes the sockets of a process that exits.
		return wrapped
	}
	if c.Credentials != "" {
		process.Credential = credentialstest.Load(c.t, c.Cluster, name)
	}
	ctx, cancel := context.WithCancel(c.t.Context())
	var running sync.WaitGroup
	started.stop = func() { cancel(); running.Wait(); noteExit() }
	c.t.Cleanup(started.stop)
	if id, isNode := c.FindNode(name); isNode {
		node := &c.Nodes[id]
		started.address, process.Listener = node.Address, getListener(node.Address)
		options := NodeOptions{
			Process: process, ClientListener: getListener(node.ClientAddress), ClusterClientListener: getListener(node.GetClusterClientAddress()),
			SharedMemoryDirectory: started.sharedMemoryDirectory, Simulation: sockettest.FindNetwork(c.t),
		}
		running.Go(func() { _ = RunNode(ctx, options) })
	} else {
		member := c.Metas[slices.IndexFunc(c.Metas, func(member config.Meta) bool { return member.Name == name })]
		started.address, process.Listener = member.Address, getListener(member.Address)
		options := MetaOptions{Process: process, AdminListener: getListener(member.AdminAddress)}
		running.Go(func() { _ = RunMeta(ctx, options) })
	}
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
