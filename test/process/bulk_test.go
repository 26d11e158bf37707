package process

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/tools/local"
)

func TestExportAndImportMoveAClusterToAnotherKeyMap(t *testing.T) {
	t.Parallel()
	startWithKeyMap := func(hash model.KeyHash, partitionCount int) *cluster {
		settings := config.Settings{LogSize: 16 << 20, MemoryTableSize: 4 << 20}
		c := createCluster(t, local.Options{Nodes: 3, Metas: 1, Partitions: partitionCount, KeyHash: &hash, Foreground: true, Settings: settings})
		require.NoError(t, c.Up(c.newContext()))
		return c
	}
	input, directory := filepath.Join(t.TempDir(), "input.jsonl"), filepath.Join(t.TempDir(), "export")
	lines := `{"key":"events","type":"list","value":[` + strings.Repeat(`"event",`, 5000) + `"last"],"expires_at_ms":4000000000000}` + "\n"
	for index := range 100 {
		lines += fmt.Sprintf(`{"key":"parcel%d","value":%d}`+"\n", index, index)
	}
	require.NoError(t, os.WriteFile(input, []byte(lines), 0o600))

	source := startWithKeyMap(model.KeyHashCRC32, 4)
	require.Contains(t, source.requireExitCode(0, "import", input), "Imported 101 of 101 keys")
	source.waitUntilHealthy()
	source.requireExitCode(0, "checkpoint")
	require.NoError(t, source.Kill("nodes"))
	require.NoError(t, source.Start("nodes"))
	require.Contains(t, source.requireExitCode(0, "import", input), "Nothing has changed")
	require.Contains(t, source.requireExitCode(0, "export", "--output", directory), "4 of 4 partitions: 101 keys")
	require.NoError(t, source.Kill("all"))

	target := startWithKeyMap(model.KeyHashSlot, 6)
	require.Contains(t, target.requireExitCode(0, "import", "--json", directory), `"imported":101`)
	store := target.openClient()
	value, _, err := store.Get(target.newContext(), []byte("parcel17"))
	require.NoError(t, err)
	require.Equal(t, "17", string(value))
	copied := filepath.Join(t.TempDir(), "copy")
	target.requireExitCode(0, "export", "--output", copied, "--format", "jsonl")
	partition := target.Config.GetKeyMap().FindPartition([]byte("events"))
	content, err := os.ReadFile(filepath.Join(copied, fmt.Sprintf("partition-%05d.jsonl", partition)))
	require.NoError(t, err)
	require.Contains(t, string(content), lines[:strings.IndexByte(lines, '\n')])
}
