package mutation

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

const maxMutantMemory = 4 << 30

var violationLine = regexp.MustCompile(`seed \d+: .*|^panic: .*`)

// mutant is a package's test binary, built without one guard.
type mutant struct {
	binaryPath, packageDirectory string
}

// buildMutant compiles the tests of packageName with row applied. It does not change the source tree.
func buildMutant(t *testing.T, row mutation, packageName string) mutant {
	sourcePath, err := filepath.Abs(filepath.Join(sourceRoot, row.location.file))
	require.NoError(t, err)
	directory := t.TempDir()
	mutatedPath, overlayPath := filepath.Join(directory, "mutated.go"), filepath.Join(directory, "overlay.json")
	original := readFile(t, sourcePath)
	require.NoError(t, os.WriteFile(mutatedPath, []byte(original[:row.location.start]+row.Replacement+original[row.location.end:]), 0o600))
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{sourcePath: mutatedPath}})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))

	built := mutant{filepath.Join(directory, "mutant.test"), filepath.Join(sourceRoot, packageName)}
	// Without inlining, debug information and most of its garbage collection, the compiler needs half the CPU time.
	command := exec.CommandContext(t.Context(), "go", "test", "-overlay", overlayPath, "-vet=off", "-ldflags=-s -w",
		"-gcflags=github.com/pinecrest-freight/salvor/...=-l -dwarf=false", "-c", "-o", built.binaryPath)
	command.Dir, command.Env = built.packageDirectory, append(os.Environ(), "GOGC=400")
	output, err := command.CombinedOutput()
	require.NoError(t, err, "the mutant does not compile: %s", output)
	return built
}

func (m mutant) newCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	// A mutant may allocate without end.
	script := fmt.Sprintf(`ulimit -d %d && exec "$0" "$@"`, maxMutantMemory>>10)
	command := exec.CommandContext(ctx, "sh", append([]string{"-c", script, m.binaryPath}, arguments...)...)
	// rapid would otherwise store each counterexample in the source tree.
	command.Dir, command.Env = m.packageDirectory, append(os.Environ(), "RAPID_NOFAILFILE=true")
	return command
}

// findViolation runs up to scheduleCount random schedules, and returns the first violation, or "".
func (m mutant) findViolation(t *testing.T, scheduleCount int) string {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	command := m.newCommand(ctx, "-test.v", "-test.run=^TestRandomSchedules$", fmt.Sprint("-schedules=", scheduleCount))
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	command.Stderr = command.Stdout
	require.NoError(t, command.Start())
	for lines := bufio.NewScanner(output); lines.Scan(); {
		if violation := violationLine.FindString(lines.Text()); violation != "" {
			cancel()
			_ = command.Wait() // The process was killed.
			return violation
		}
	}
	require.NoError(t, command.Wait())
	return ""
}
