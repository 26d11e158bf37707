package mutation

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"time"
)

const (
	maxMutantMemory = 6 << 30
	// mutantTimeout fails a mutant that hangs. A test with all guards has no timeout, so a busy machine cannot fail it.
	mutantTimeout = 4 * time.Minute
)

var (
	failedTest    = regexp.MustCompile(`--- FAIL: .*|^panic: .*`)
	violationLine = regexp.MustCompile(`seed \d+: .*|^panic: .*`)
)

// testBinary is a package's tests, with one guard removed or with none.
type testBinary struct {
	path, packageDirectory string
	// selectedRow is the value of selectorVariable.
	selectedRow string
}

// runTest runs testName until its first failure, and returns that failure or "", and the output.
func (b testBinary) runTest(ctx context.Context, testName string, timeout time.Duration) (failure, output string, err error) {
	// Only the test2json format reports a subtest as soon as it ends.
	return b.runUntilMatch(ctx, failedTest, "-test.run=^"+testName+"$", "-test.v=test2json", "-test.failfast", fmt.Sprint("-test.timeout=", timeout))
}

// findViolation runs up to scheduleCount random schedules, and returns the first violation, or "".
func (b testBinary) findViolation(ctx context.Context, scheduleCount int) (string, error) {
	violation, _, err := b.runUntilMatch(ctx, violationLine, "-test.run=^TestRandomSchedules$", "-test.v", fmt.Sprint("-schedules=", scheduleCount))
	return violation, err
}

// runUntilMatch kills the process at the first line that matches pattern. A failed exit without a match is an error.
func (b testBinary) runUntilMatch(ctx context.Context, pattern *regexp.Regexp, arguments ...string) (match, output string, err error) {
	// A killed test does not remove its files.
	temporaryDirectory, err := os.MkdirTemp("", "mutant")
	if err != nil {
		return "", "", err
	}
	defer os.RemoveAll(temporaryDirectory)
	ctx, kill := context.WithCancel(ctx)
	defer kill()
	// A mutant may allocate without end.
	script := fmt.Sprintf(`ulimit -d %d && exec "$0" "$@" 2>&1`, maxMutantMemory>>10)
	command := exec.CommandContext(ctx, "sh", append([]string{"-c", script, b.path}, arguments...)...)
	command.Dir = b.packageDirectory
	// A fixed GOMAXPROCS makes the memory and the parallelism of a test independent of the core count.
	// GOMEMLIMIT keeps garbage from exceeding maxMutantMemory.
	// rapid would otherwise draw a random seed, minimize each counterexample, and store it in the source tree.
	command.Env = append(os.Environ(), selectorVariable+"="+b.selectedRow, "TMPDIR="+temporaryDirectory,
		"GOMAXPROCS=4", fmt.Sprint("GOMEMLIMIT=", maxMutantMemory/2), "RAPID_NOFAILFILE=true", "RAPID_SHRINKTIME=0s", "RAPID_SEED=1")
	pipe, err := command.StdoutPipe()
	if err != nil {
		return "", "", err
	}
	if err := command.Start(); err != nil {
		return "", "", err
	}
	var lines strings.Builder
	for reader := bufio.NewReader(pipe); err == nil && match == ""; {
		var line string
		line, err = reader.ReadString('\n')
		lines.WriteString(strings.TrimPrefix(line, "\x16")) // test2json's marker
		match = pattern.FindString(line)
	}
	if match != "" {
		kill()
	}
	if err := command.Wait(); err != nil && match == "" {
		return "", "", fmt.Errorf("the test binary failed, and no test did: %w\n%s", err, lines.String())
	}
	return match, lines.String(), nil
}
