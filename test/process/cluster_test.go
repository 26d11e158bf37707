package process

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"os"
	"os/signal"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/operator/admin"
	"github.com/pinecrest-freight/salvor/internal/operator/cli"
	"github.com/pinecrest-freight/salvor/internal/tools/local"
	"github.com/pinecrest-freight/salvor/internal/tools/local/localtest"
)

const (
	// limitVariable makes the test binary run as salvor, with its value as RLIMIT_NOFILE.
	limitVariable   = "SALVOR_TEST_DESCRIPTOR_LIMIT"
	descriptorLimit = 1024
	testTimeout     = 60 * time.Second
	maxClusterCount = 8
)

var allocation []byte

func TestMain(m *testing.M) {
	limit, err := strconv.ParseUint(os.Getenv(limitVariable), 10, 64)
	if err != nil {
		_ = os.Setenv(limitVariable, strconv.Itoa(descriptorLimit))
		localtest.LimitParallelTests(maxClusterCount)
		os.Exit(m.Run())
	}
	if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: limit, Max: limit}); err != nil {
		panic(err)
	}
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGUSR1, syscall.SIGUSR2)
	go func() {
		if <-signals == syscall.SIGUSR1 {
			panic("the test sent SIGUSR1")
		}
		allocation = make([]byte, 1<<47) // The address space cannot hold it.
		panic(len(allocation))
	}()
	os.Exit(cli.Main())
}

type cluster struct {
	*local.Cluster
	t *testing.T
	// lastOutputs maps each command line of runCommand to its last result, which a failed test prints.
	lastOutputs sync.Map
}

// newCluster creates one member and three nodes, and starts none of them.
func newCluster(t *testing.T) *cluster {
	return createCluster(t, local.Options{
		Nodes: 3, Metas: 1, Partitions: 256, Foreground: true, Settings: config.Settings{LogSize: 32 << 20, MemoryTableSize: 4 << 20},
	})
}

func createCluster(t *testing.T, options local.Options) *cluster {
	c := &cluster{Cluster: localtest.CreateCluster(t, options), t: t}
	t.Cleanup(func() {
		if t.Failed() {
			for commandLine, output := range c.lastOutputs.Range {
				t.Logf("last result of salvor %s at %s", commandLine, output)
			}
		}
	})
	return c
}

func startCluster(t *testing.T) *cluster {
	c := newCluster(t)
	require.NoError(t, c.Up(c.newContext()))
	return c
}

func (c *cluster) newContext() context.Context {
	ctx, cancel := context.WithTimeout(c.t.Context(), testTimeout)
	c.t.Cleanup(cancel)
	return ctx
}

func (c *cluster) waitUntilHealthy() {
	client := admin.NewClient(c.Config)
	if err := client.WaitUntilHealthy(c.newContext()); err != nil {
		require.NoError(c.t, err, c.printReport("status"))
	}
}

// lineConn is a connection of a text protocol.
type lineConn struct {
	net.Conn
	t      *testing.T
	reader *bufio.Reader
}

func (c *cluster) dialAddress(address string) *lineConn {
	conn, err := net.DialTimeout("tcp", address, testTimeout)
	require.NoError(c.t, err)
	require.NoError(c.t, conn.SetDeadline(time.Now().Add(testTimeout)))
	c.t.Cleanup(func() { _ = conn.Close() })
	return &lineConn{conn, c.t, bufio.NewReader(conn)}
}

func (c *lineConn) sendLine(format string, arguments ...any) *lineConn {
	require.NoError(c.t, c.SetDeadline(time.Now().Add(testTimeout)))
	_, err := fmt.Fprintf(c, format+"\r\n", arguments...)
	require.NoError(c.t, err)
	return c
}

func (c *lineConn) readLine() string {
	line, err := c.reader.ReadString('\n')
	require.NoError(c.t, err)
	return strings.TrimSpace(line)
}
