// Package localtest creates local clusters for tests, and prints their logs if a test fails.
package localtest

import (
	"errors"
	"flag"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/tools/local"
)

const (
	maxLineCount  = 40
	maxLineLength = 400
)

// CreateDirectory is t.TempDir on tmpfs, for the files of real processes. The tests run over a hundred of them at once, each of which
// expects a disk of its own. On a shared one, a sync takes seconds, and the nodes rightly refuse writes.
func CreateDirectory(t testing.TB) string {
	parent := "/dev/shm"
	if strings.HasPrefix(os.TempDir(), parent+"/") {
		parent = os.TempDir()
	}
	directory, err := os.MkdirTemp(parent, "salvor-test-")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	return directory
}

// CreateCluster creates a cluster in a CreateDirectory, and starts no process. The end of the test kills all processes.
func CreateCluster(t *testing.T, options local.Options) *local.Cluster {
	directory := CreateDirectory(t)
	cluster, err := local.Create(directory, options)
	require.NoError(t, err)
	PrintLogsOnFailure(t, directory)
	t.Cleanup(func() { require.NoError(t, errors.Join(cluster.Kill(local.TargetAll), cluster.Down())) })
	return cluster
}

// PrintLogsOnFailure prints an excerpt of each file directory/*/log at the end of the test, if that has failed.
func PrintLogsOnFailure(t *testing.T, directory string) {
	t.Cleanup(func() {
		if !t.Failed() {
			return
		}
		paths, err := filepath.Glob(filepath.Join(directory, "*", "log"))
		require.NoError(t, err)
		for _, path := range paths {
			log, err := os.ReadFile(path)
			require.NoError(t, err)
			t.Logf("log of %s:\n%s", filepath.Base(filepath.Dir(path)), FormatExcerpt(log))
		}
	})
}

// FormatExcerpt returns maxLineCount lines of log: those from the first crash or data race on, or else the last ones.
func FormatExcerpt(log []byte) string {
	lines := strings.Split(strings.TrimSpace(string(log)), "\n")
	start := slices.IndexFunc(lines, func(line string) bool {
		return strings.HasPrefix(line, "panic: ") || strings.HasPrefix(line, "fatal error: ") || strings.HasPrefix(line, "WARNING: DATA RACE")
	})
	if start < 0 {
		start = max(0, len(lines)-maxLineCount)
	}
	lines = lines[start:min(len(lines), start+maxLineCount)]
	for index, line := range lines {
		lines[index] = line[:min(len(line), maxLineLength)]
	}
	return strings.Join(lines, "\n")
}

// LimitParallelTests lowers the flag -test.parallel to testCount, because each test runs many processes. TestMain calls it.
func LimitParallelTests(testCount int) {
	flag.Parse()
	parallel := flag.Lookup("test.parallel").Value
	_ = parallel.Set(strconv.Itoa(min(testCount, parallel.(flag.Getter).Get().(int)))) // The value is an integer.
}
