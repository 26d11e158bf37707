package cli

import (
	"bytes"
	"encoding/json"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// commandResult is what one command line did.
type commandResult struct {
	exitCode       int
	stdout, stderr string
}

func runCommandLine(t *testing.T, arguments ...string) commandResult {
	var stdout, stderr bytes.Buffer
	exitCode := Run(t.Context(), arguments, &stdout, &stderr)
	return commandResult{exitCode, stdout.String(), stderr.String()}
}

// decodeDocument requires standard output to be exactly one JSON object.
func (r commandResult) decodeDocument(t *testing.T) (document map[string]any) {
	require.NoError(t, json.Unmarshal([]byte(r.stdout), &document), r.stdout)
	return document
}

func TestWrongUsageExitsWithTwoAndOneDocument(t *testing.T) {
	t.Setenv(clusterVariable, "")
	for commandLine, expected := range map[string]string{
		"":                              "expected a command",
		"completion Bash":               "did you mean bash",
		"issue reader x --valid-for 0s": "--valid-for is 0",
		"init --partitions 8 --nodes 3 --set lease=0s": "expected NAME=VALUE with a positive value",
		"init --partitions 8 --nodes 3 --set lease":    "expected NAME=VALUE with a positive value",
		"statsu":                        "did you mean status",
		"quarantine":                    "expected a command",
		"quarantine erase":              `unknown command "erase"`,
		"status":                        "pass --cluster FILE or set SALVOR_CLUSTER",
		"status --verbose":              "unknown flag: --verbose",
		"status n0":                     `unknown command "n0"`,
		"history":                       `"partition" not set`,
		"diagnose --partition -1":       "expected the number of one partition",
		"recover --wait 5":              "expected a duration",
		"decommission":                  "requires at least 1 arg",
		"init --partitions 8":           "[node nodes] is required",
		"init --partitions 8 --nodes 2": "expected 3 to 4096 nodes",
		"init --partitions 0 --nodes 3": "expected a positive integer",
		"init --partitions 8 --nodes 3 --set lese=1s":     `unknown field "lese"`,
		"init --partitions 8 --meta m0=a:1 --node n0=b:1": "expected NAME=RACK=HOST:PORT",
	} {
		result := runCommandLine(t, append(strings.Fields(commandLine), "--json")...)
		require.Equal(t, exitUsage, result.exitCode, commandLine)
		require.Contains(t, result.stderr, expected)
		require.Contains(t, result.decodeDocument(t)["error"], expected)
	}
}

func TestFailureExitsWithOne(t *testing.T) {
	t.Setenv(clusterVariable, filepath.Join(t.TempDir(), "missing.yaml"))
	result := runCommandLine(t, "status")
	require.Equal(t, exitFailed, result.exitCode)
	require.Empty(t, result.stdout)
	require.Contains(t, result.stderr, "missing.yaml: no such file")
}

func TestEmptyListsAreNeverNull(t *testing.T) {
	type inner struct{ List []int }
	var output bytes.Buffer
	require.NoError(t, writeJSON(&output, map[string]any{
		"value": inner{}, "pointer": &inner{}, "slice": []inner{{}}, "list": []string(nil), "absent": (*inner)(nil),
	}))
	require.JSONEq(t, `{"value": {"List": []}, "pointer": {"List": []}, "slice": [{"List": []}], "list": [], "absent": null}`,
		output.String())
}

func TestSuggestedCommandIsQuoted(t *testing.T) {
	require.Equal(t, `salvor status --cluster 'my dir/it'\''s.yaml'`, suggester{clusterFile: "my dir/it's.yaml"}.formatCommand("status"))
}

func TestVersionAndCompletion(t *testing.T) {
	requireOutput(t, runCommandLine(t, "--version"), exitDone, "salvor version ", " go1.")
	for _, shell := range []string{"bash", "zsh", "fish"} {
		result := runCommandLine(t, "completion", shell)
		require.Equal(t, exitDone, result.exitCode)
		require.Contains(t, result.stdout, "__complete")
	}
	requireOutput(t, runCommandLine(t, "__complete", "recover", "--dry"), exitDone, "--dry-run")
	requireOutput(t, runCommandLine(t, "__complete", "drill", ""), exitDone, "power-event")
	requireOutput(t, runCommandLine(t, "__complete", "init", "--recovery", ""), exitDone, "auto manual")
	startFakeLeader(t, nil)
	requireOutput(t, runCommandLine(t, "__complete", "drain", ""), exitDone, "n0 n1 n2")
}
