package process

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/client"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/tools/history"
	"github.com/pinecrest-freight/salvor/internal/tools/load"
)

// runParcelLoad returns the path of the history.
func (c *cluster) runParcelLoad(protocol string) string {
	path := filepath.Join(c.t.TempDir(), "history.jsonl")
	c.requireExitCode(0, "load", "--parcel-share", "1", "--keyspace", "test", "--keys", "20", "--rate", "500", "--duration", "1s",
		"--timeout", "30s", "--protocol", protocol, "--history", path)
	return path
}

// saveDocument returns the path of a file with the JSON of a command that succeeds.
func (c *cluster) saveDocument(arguments ...string) string {
	document, err := exec.CommandContext(c.newContext(), os.Args[0], append(arguments, "--json", "--cluster", c.GetClusterFile())...).Output()
	require.NoError(c.t, err, "%s", document)
	path := filepath.Join(c.t.TempDir(), "document.json")
	require.NoError(c.t, os.WriteFile(path, document, 0o600))
	return path
}

func TestParcelHistoryPassesOnlyWithItsLossReportAndReplay(t *testing.T) {
	t.Parallel()
	s := newLossScript(t)
	check := []string{"check", s.runParcelLoad(load.ProtocolGo)}
	s.killStaleCopy()
	check = append(check, s.runParcelLoad(load.ProtocolRESP))
	s.approveLoss()
	check = append(check, s.runParcelLoad(load.ProtocolGo))
	require.Regexp(t, `\n[1-9]\d* lost writes`, s.requireExitCode(1, check...))
	check = append(check, "--loss-report", s.saveDocument("history", "--partition", "0"))
	require.Contains(t, s.requireExitCode(0, check...), "and tolerated")
	check = append(check, "--replay", s.saveDocument("quarantine", "replay", "--all"))
	require.NotContains(t, s.requireExitCode(0, check...), "and tolerated")
}

func TestParcelHistoryHoldsOnARestoredCluster(t *testing.T) {
	t.Parallel()
	url := "file://" + t.TempDir()
	source := startArchivedCluster(t, 3, model.ArchiveURL(url))
	check := []string{"check", "--restored", source.runParcelLoad(load.ProtocolGo)}
	source.requireExitCode(0, "checkpoint")
	check = append(check, source.runParcelLoad(load.ProtocolRESP))
	source.requireExitCode(0, "archive", "sync")
	require.NoError(t, source.Kill("all"))
	restored := startArchivedCluster(t, 3, "")
	restored.requireExitCode(0, "restore", "--archive", url)
	restored.requireExitCode(0, check...)

	store, err := client.Open(t.Context(), restored.GetClusterFile(), client.WithTimeout(testTimeout))
	require.NoError(t, err)
	defer store.Close()
	_, _, err = store.Do(t.Context(), "LPOP", "parcel:{test:0.0}"+history.EventsSuffix)
	require.NoError(t, err)
	require.Equal(t, 2, strings.Count(restored.requireExitCode(1, check...), history.HalfTransaction+" on key parcel:{test:0.0}"))
}
