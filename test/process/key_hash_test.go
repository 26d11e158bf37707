package process

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/tools/local"
)

// The clusters after the first have files with the other hash, which each tool must ignore.
func TestChainOfRestoresKeepsTheKeyHash(t *testing.T) {
	t.Parallel()
	for _, hashes := range [][2]model.KeyHash{{model.KeyHashCRC32, model.KeyHashSlot}, {model.KeyHashSlot, model.KeyHashCRC32}} {
		t.Run(hashes[0].String(), func(t *testing.T) {
			startWithHash := func(hash model.KeyHash) *cluster {
				settings := config.Settings{LogSize: 16 << 20, MemoryTableSize: 4 << 20, Archive: model.ArchiveURL("file://" + t.TempDir())}
				c := createCluster(t, local.Options{Nodes: 3, Metas: 1, Partitions: 8, KeyHash: &hash, Foreground: true, Settings: settings})
				require.NoError(t, c.Up(c.newContext()))
				return c
			}
			c := startWithHash(hashes[0])
			c.writeAllKeys("original")
			for range 2 {
				c.waitUntilHealthy()
				c.requireExitCode(0, "archive", "sync")
				require.NoError(t, c.Kill("all"))
				url := string(c.Config.Settings.Archive)
				c = startWithHash(hashes[1])
				connection := c.dialAddress(c.Config.Nodes[0].ClientAddress)
				connection.sendLine("EXISTS parcel0").readLine()
				c.requireExitCode(0, "restore", "--archive", url)
				c.requireAllKeys("original")
				require.Equal(t, ":4", connection.sendLine("EXISTS parcel0 parcel1 parcel2 parcel3").readLine())
			}
			c.requireToolsUse(model.KeyMap{Hash: hashes[0], PartitionCount: 8})
		})
	}
}

func (c *cluster) requireToolsUse(keyMap model.KeyMap) {
	require.Contains(c.t, c.requireExitCode(0, "status", "--json"), fmt.Sprintf(`"key_hash":%q`, keyMap.Hash))
	for _, protocol := range []string{"go", "resp"} {
		path := filepath.Join(c.t.TempDir(), "history")
		c.requireExitCode(0, "load", "--protocol", protocol, "--duration", "10ms", "--history", path)
		content, err := os.ReadFile(path)
		require.NoError(c.t, err)
		require.Equal(c.t, keyMap.Hash == model.KeyHashSlot, bytes.Contains(content, []byte(`"key_hash":"slot"`)), protocol)
	}
	partition := keyMap.FindPartition([]byte("parcel0"))
	require.NotEqual(c.t, partition, c.Config.GetKeyMap().FindPartition([]byte("parcel0")))
	expected := fmt.Sprintf("is in partition %d.", partition)
	require.Contains(c.t, c.requireExitCode(0, "diagnose", "--key", "parcel0"), expected)
	require.NoError(c.t, c.Kill("metas"))
	require.Contains(c.t, c.requireExitCode(3, "diagnose", "--key", "parcel0"), expected)
}

func TestKeyLookupNeedsTheStoredKeyHash(t *testing.T) {
	t.Parallel()
	c := createCluster(t, local.Options{Nodes: 3, Metas: 3, Partitions: 8, Foreground: true, Settings: config.Settings{LogSize: 16 << 20}})
	require.NoError(t, c.Up(c.newContext()))
	expected := fmt.Sprintf("is in partition %d.", c.Config.GetKeyMap().FindPartition([]byte("parcel0")))
	requireRefusal := func() {
		output := c.requireExitCode(1, "diagnose", "--key", "parcel0")
		require.Contains(t, output, "the partition of a key is unknown")
		require.NotContains(t, output, "is in partition")
	}
	require.NoError(t, c.Kill("all"))
	require.NoError(t, c.Wipe("metas"))
	require.NoError(t, c.Start("m0"))
	requireRefusal()

	require.NoError(t, c.Start("nodes"))
	c.waitForStatus(func(status *api.Status) bool { return status.KeyHash != api.KeyHashUnknown })
	require.Contains(t, c.requireExitCode(3, "diagnose", "--key", "parcel0"), expected, "a provisional status has the hash of the nodes")

	require.NoError(t, c.Start("m1", "m2"))
	c.waitForStatus(func(status *api.Status) bool { return !status.Provisional })
	requireRefusal()
}
