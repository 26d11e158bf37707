package kernel

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pinecrest-freight/salvor/client"
	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/storage/wal"
	"github.com/pinecrest-freight/salvor/internal/tools/local"
	"github.com/pinecrest-freight/salvor/internal/tools/local/localtest"
)

var nodeNames = []string{"n0", "n1", "n2"}

// cluster is one member and three nodes with one partition, as real processes. Each has its own device, and the
// fault layer between them injects nothing.
type cluster struct {
	*local.Cluster
	t          *testing.T
	executable string
	devices    map[string]*device
	keyCount   int
}

// runOnClusters runs test on a new cluster for each file system type.
func runOnClusters(t *testing.T, test func(*testing.T, *cluster)) {
	t.Parallel()
	runOnFileSystems(t, func(t *testing.T, fileSystemType string) { test(t, startCluster(t, fileSystemType)) })
}

func startCluster(t *testing.T, fileSystemType string) *cluster {
	directory := t.TempDir()
	executable, err := buildExecutable()
	require.NoError(t, err)
	c := &cluster{t: t, executable: executable, devices: map[string]*device{}}
	c.Cluster, err = local.Create(directory, local.Options{Nodes: 3, Racks: 3, Partitions: 1, Metas: 1, Executable: executable, Foreground: true})
	require.NoError(t, err)
	for _, name := range append([]string{"m0"}, nodeNames...) {
		c.devices[name] = mountDevice(t, fileSystemType, filepath.Join(directory, name))
	}
	localtest.PrintLogsOnFailure(t, directory)
	t.Cleanup(func() { assert.NoError(t, c.Down()) })
	c.startProcesses()
	return c
}

func (c *cluster) newContext() context.Context {
	ctx, cancel := context.WithTimeout(c.t.Context(), conditionTimeout)
	c.t.Cleanup(cancel)
	return ctx
}

// startProcesses starts those that do not run, and waits until the partition is healthy. It approves nothing.
func (c *cluster) startProcesses() {
	c.t.Helper()
	require.NoError(c.t, c.Up(c.newContext()))
}

// rebootMachines kills every process, and empties every page cache.
func (c *cluster) rebootMachines() {
	require.NoError(c.t, c.Kill(local.TargetAll))
	for _, device := range c.devices {
		device.remountFileSystem()
	}
}

// runCommand requires that a salvor command succeeds, and decodes its output into result, unless that is nil.
func (c *cluster) runCommand(result any, arguments ...string) {
	c.t.Helper()
	output, err := exec.CommandContext(c.newContext(), c.executable, append(arguments, "--json", "--cluster", c.GetClusterFile())...).Output()
	require.NoError(c.t, err, "salvor %v: %s", arguments, output)
	if result != nil {
		require.NoError(c.t, json.Unmarshal(output, result))
	}
}

// countRepairedBlocks scrubs the cluster, which must leave nothing unrepaired.
func (c *cluster) countRepairedBlocks() int {
	c.t.Helper()
	var state api.TaskState
	c.runCommand(&state, "scrub")
	require.Zero(c.t, state.BlocksUnrepairable)
	return int(state.BlocksRepaired)
}

// generateValue returns bytes that do not compress, so that a test can find them in a file.
func generateValue(index int) []byte {
	value := make([]byte, 1000)
	_, _ = rand.NewChaCha8([32]byte{byte(index), byte(index >> 8)}).Read(value) // It never fails.
	return value
}

// visitKeys calls action concurrently for each index in [first, c.keyCount).
func (c *cluster) visitKeys(first int, action func(ctx context.Context, store *client.Client, key []byte, index int) error) {
	c.t.Helper()
	ctx := c.newContext()
	store, err := client.Open(ctx, c.GetClusterFile(), client.WithTimeout(conditionTimeout))
	require.NoError(c.t, err)
	defer store.Close()
	var group errgroup.Group
	group.SetLimit(32)
	for index := first; index < c.keyCount; index++ {
		group.Go(func() error { return action(ctx, store, fmt.Appendf(nil, "key%05d", index), index) })
	}
	require.NoError(c.t, group.Wait())
}

func (c *cluster) writeKeys(count int) {
	c.t.Helper()
	c.keyCount += count
	c.visitKeys(c.keyCount-count, func(ctx context.Context, store *client.Client, key []byte, index int) error {
		_, err := store.Put(ctx, key, generateValue(index))
		return err
	})
}

func (c *cluster) requireAllKeys() {
	c.t.Helper()
	c.visitKeys(0, func(ctx context.Context, store *client.Client, key []byte, index int) error {
		value, _, err := store.Get(ctx, key)
		if err == nil && !bytes.Equal(value, generateValue(index)) {
			err = fmt.Errorf("%s has %d bytes other than those written", key, len(value))
		}
		return err
	})
}

// findContent returns the first file in a subdirectory of a process's data that holds content, and the offset of each
// occurrence in it. The name is relative to the device.
func (c *cluster) findContent(process, subdirectory string, content []byte) (name string, offsets []int64) {
	c.t.Helper()
	paths, err := filepath.Glob(filepath.Join(c.GetDataDirectory(process), subdirectory, "*"))
	require.NoError(c.t, err)
	for _, path := range paths {
		data, _ := os.ReadFile(path) // A running process may have removed it.
		wal.RemoveStamps(data)
		for start := 0; bytes.Contains(data[start:], content); {
			start += bytes.Index(data[start:], content)
			offsets, start = append(offsets, int64(start)), start+len(content)
		}
		if len(offsets) > 0 {
			return strings.TrimPrefix(path, c.devices[process].mountPoint), offsets
		}
	}
	require.FailNow(c.t, "content not found", "no file in %s of %s holds %x", subdirectory, process, content)
	return "", nil
}

// getFingerprint returns a part of a value that is short enough to lie in one sector, mostly.
func getFingerprint(index int) []byte { return generateValue(index)[500:508] }

// damageValue makes a sector that holds a part of the value of a key unreadable.
func (c *cluster) damageValue(node, subdirectory string, index int) {
	c.t.Helper()
	name, offsets := c.findContent(node, subdirectory, getFingerprint(index))
	c.devices[node].damageSector(name, offsets[0])
}
