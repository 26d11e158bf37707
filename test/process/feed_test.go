package process

import (
	"bufio"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/tools/local"
)

// readFeedUntil runs `salvor feed` until each key of writeAllKeys has the value last, and returns the values that it has printed.
func (c *cluster) readFeedUntil(last string, arguments ...string) map[string]bool {
	command := exec.CommandContext(c.newContext(), os.Args[0], append([]string{"feed", "--cluster", c.GetClusterFile()}, arguments...)...)
	command.Stderr = c.t.Output()
	output, err := command.StdoutPipe()
	require.NoError(c.t, err)
	require.NoError(c.t, command.Start())
	values, finishedKeys := map[string]bool{}, map[string]bool{}
	for lines := bufio.NewScanner(output); lines.Scan(); {
		var event struct{ Operation, Key, Value string }
		require.NoError(c.t, json.Unmarshal(lines.Bytes(), &event))
		require.Equal(c.t, "set", event.Operation, lines.Text())
		require.False(c.t, finishedKeys[event.Key] && event.Value != last, "out of order: %s", lines.Text())
		if values[event.Value] = true; event.Value == last && !finishedKeys[event.Key] {
			if finishedKeys[event.Key] = true; len(finishedKeys) == archivedKeyCount {
				require.NoError(c.t, command.Process.Signal(syscall.SIGTERM))
			}
		}
	}
	require.NoError(c.t, command.Wait())
	require.Len(c.t, finishedKeys, archivedKeyCount)
	return values
}

func TestFeedContinuesAnExportAndItsCursor(t *testing.T) {
	t.Parallel()
	c := createCluster(t, local.Options{Nodes: 3, Metas: 1, Partitions: 8, Foreground: true, Settings: config.Settings{LogSize: 16 << 20, MemoryTableSize: 4 << 20}})
	require.NoError(t, c.Up(c.newContext()))
	export, cursor := filepath.Join(t.TempDir(), "export"), filepath.Join(t.TempDir(), "cursor")
	c.writeAllKeys("exported")
	c.requireExitCode(0, "export", "--output", export)
	c.writeAllKeys("first")
	require.Equal(t, map[string]bool{"first": true}, c.readFeedUntil("first", "--cursor", cursor, "--from", export))

	// An entry that the cursor has not passed may repeat "first", if writeAllKeys has retried.
	c.writeAllKeys("second")
	require.NoError(t, c.Kill("n0"))
	c.writeAllKeys("third")
	values := c.readFeedUntil("third", "--cursor", cursor, "--from", "now")
	require.True(t, values["second"] && !values["exported"], "%v", values)

	require.NoError(t, os.Truncate(cursor, 40))
	require.Contains(t, c.requireExitCode(1, "feed", "--cursor", cursor), fmt.Sprint(cursor, ": the cursor is damaged"))
}
