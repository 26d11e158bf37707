package runbook

import (
	"context"
	"debug/elf"
	"encoding/json"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	// The tests build the binary. This import makes a change of its code invalidate their cached result.
	_ "github.com/pinecrest-freight/salvor/internal/operator/cli"
	"github.com/pinecrest-freight/salvor/internal/tools/local/localtest"
)

const (
	// scriptTimeout only ends a hang.
	scriptTimeout = 4 * time.Minute
	// longTimeoutFlag keeps a slow machine from failing a load. TestEveryWriteOutlastsARollingRestart in internal/server has the time limit.
	longTimeoutFlag = "--timeout 1m "
	checkHistory    = `salvor check history.jsonl --cluster "$SALVOR_CLUSTER"` + "\n"
	reportFailure   = `trap 'echo "exit code $? from: $BASH_COMMAND" >&2' ERR` + "\n"
	// printFirstOpening prints the epoch, ballot and time. The epoch is above 2 if one node was ready long before the others.
	printFirstOpening = `salvor history --partition 0 | awk '$4 == "open" && !count++ {print $1, $2, $3}' | grep .`
	saveFirstOpening  = printFirstOpening + " >first-opening\n"
	// printLoadDiagnostics prints the load's intervals with errors, its end time, and the processes' logs in the order of time.
	printLoadDiagnostics = `grep -C 6 -P 'errors: (?!none)' load.log || true; date -u -r load.json; sort rehearsal/*/log | cut -c -300`
	// failureContextSize is the number of final output bytes that a failure prints first.
	failureContextSize = 600
)

// expectation is what must hold after a section's commands.
type expectation struct {
	// preparation is commands that precede the first load.
	preparation string
	// verification is further commands that must succeed.
	verification string
	// patterns must match the output, in which each run of white space is one space.
	patterns []string
	// hasLoad is set if load.json must count no error.
	hasLoad bool
	// loadFlags is added to the first load.
	loadFlags string
}

var expectations = map[string]expectation{
	"Power event": {verification: checkHistory, patterns: []string{
		`24 unproven 0 no copy is reachable`, `r0 0 0 24 \d+ \| n\d 0 0 \d+ \d+ r1 24 24`, `Recovered 24 partitions`, "`two_witnesses` [^#]* \\| 24 \\|",
	}},
	"Bad rolling restart": {verification: checkHistory, patterns: []string{
		`6 unproven 0 only stale`, `> n2 \d+ committed .*without n2`,
	}},
	"Safe rolling restart": {verification: checkHistory, patterns: []string{`n3 holds no role`}, hasLoad: true, loadFlags: longTimeoutFlag},
	"Bad sectors":          {verification: checkHistory, patterns: []string{`[1-9]\d* repaired, 0 unrepairable\.`}},
	"Lost metadata":        {verification: checkHistory, patterns: []string{`6 partitions can be proven, 0 need an approval`}},
	"No metadata quorum": {verification: checkHistory, patterns: []string{
		`would lose its quorum`, `FIRST: no metadata quorum: power on at least 1 of m0 \(zone z0, [^)]*\), m1 \(zone z1, `, `RACK PROVES`,
	}},
	"Restored metadata members": {verification: checkHistory, patterns: []string{`Rebuilt the metadata: 6 partitions can be proven, 0 need`}},
	"Approve a loss": {patterns: []string{
		`Dry run: nothing was changed`, `[1-9]\d* writes to send again`, `### Partition 0 .{8}Approved by operator at`,
	}},
	"Review many losses":        {patterns: []string{`partition,impact,certainly_lost.* \d+,loses seconds,`, `At risk: 20 of 20 keys`}},
	"Put lost writes back":      {verification: checkHistory, patterns: []string{`Dry run: nothing was written`, `applied [1-9]`, `Purged [1-9]`}},
	"Replace a metadata member": {preparation: saveFirstOpening, verification: verifyHistoryWithout("m0") + checkHistory},
	"Add, move or remove metadata members": {
		preparation: saveFirstOpening, verification: verifyHistoryWithout("m1 m2") + checkHistory, hasLoad: true,
		patterns: []string{`Voters: m0 m1 m2 m3 m4; the quorum is 3`, `Voters: m1 m2 m3 m4 m5; the quorum is 3`},
	},
	"Keep a metadata standby": {preparation: saveFirstOpening, verification: verifyHistoryWithout("m1") + checkHistory},
}

// verifyHistoryWithout returns commands that need the new members for a quorum, and for the partition's first event.
func verifyHistoryWithout(members string) string {
	return "stop_processes " + members + "\n" + printFirstOpening + " | cmp - first-opening\n"
}

// runScript returns the output of a Bash script that must succeed. It ends the script's background jobs.
func runScript(t *testing.T, directory, script string) string {
	ctx, cancel := context.WithTimeout(context.Background(), scriptTimeout)
	defer cancel()
	output, err := os.CreateTemp(directory, "output")
	require.NoError(t, err)
	defer output.Close()
	command := exec.CommandContext(ctx, "bash", "-Eeu", "-c", reportFailure+script)
	command.Dir, command.Stdout, command.Stderr, command.SysProcAttr = directory, output, output, &syscall.SysProcAttr{Setpgid: true}
	require.NoError(t, command.Start())
	runErr := command.Wait()
	_ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL) // The group is empty unless the script failed.
	text, err := os.ReadFile(output.Name())
	require.NoError(t, err)
	if runErr != nil {
		t.Fatalf("the script failed (%v, context error %v), and its output ends with:\n%s\nWhole output:\n%s",
			runErr, ctx.Err(), text[max(0, len(text)-failureContextSize):], text)
	}
	t.Log(string(text))
	return strings.Join(strings.Fields(string(text)), " ")
}

// createRehearsalDirectory returns the working directory of a script. The end of the test stops the script's cluster.
func createRehearsalDirectory(t *testing.T) string {
	directory := localtest.CreateDirectory(t)
	t.Cleanup(func() { runScript(t, directory, "salvor local down --dir rehearsal") })
	localtest.PrintLogsOnFailure(t, filepath.Join(directory, "rehearsal"))
	return directory
}

// installBinary puts a static salvor first on PATH.
func installBinary(t *testing.T) {
	directory := t.TempDir()
	command := exec.Command("go", "install", "../../cmd/salvor")
	command.Env = append(os.Environ(), "GOBIN="+directory, "CGO_ENABLED=0")
	output, err := command.CombinedOutput()
	require.NoError(t, err, string(output))
	binary, err := elf.Open(filepath.Join(directory, "salvor"))
	require.NoError(t, err)
	defer binary.Close()
	require.Nil(t, binary.Section(".interp"))
	t.Setenv("PATH", directory+":"+os.Getenv("PATH"))
}

func TestInstalledBinary(t *testing.T) {
	installBinary(t)
	sections := readSections(t, "rehearsals.md")
	setup := convertToScript(t, sections["Setup"])
	delete(sections, "Setup")
	require.Equal(t, slices.Sorted(maps.Keys(expectations)), slices.Sorted(maps.Keys(sections)))
	for title, expected := range expectations {
		t.Run(title, func(t *testing.T) {
			t.Parallel()
			directory := createRehearsalDirectory(t)
			script := strings.Replace(convertToScript(t, sections[title]), "salvor load ", expected.preparation+"salvor load "+expected.loadFlags, 1)
			output := runScript(t, directory, setup+script+expected.verification)
			for _, pattern := range expected.patterns {
				require.Regexp(t, pattern, output)
			}
			if expected.hasLoad {
				requireNoLoadError(t, filepath.Join(directory, "load.json"))
			}
		})
	}
	t.Run("rolling upgrade", func(t *testing.T) {
		t.Parallel()
		verifyRollingUpgrade(t, setup)
	})
	t.Run("demo", func(t *testing.T) {
		t.Parallel()
		require.Contains(t, runScript(t, localtest.CreateDirectory(t), "TMPDIR=$PWD salvor demo --pause 0s"), "recovered with proof and without an approval")
	})
}

func requireNoLoadError(t *testing.T, path string) {
	document, err := os.ReadFile(path)
	require.NoError(t, err)
	var report struct {
		Total struct {
			Errors map[string]int
			Writes struct{ Count int }
		}
	}
	require.NoError(t, json.Unmarshal(document, &report))
	require.Positive(t, report.Total.Writes.Count)
	if len(report.Total.Errors) > 0 {
		runScript(t, filepath.Dir(path), printLoadDiagnostics)
	}
	require.Empty(t, report.Total.Errors)
}
