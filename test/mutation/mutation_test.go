// Package mutation removes each guard of the product in turn, and requires that a named test then fails.
//
// The table is testdata/*.yaml. Without flags the tests only check that the table matches the source.
//
//	go test ./test/mutation -timeout 0 -parallel 4 -apply
//	go test ./test/mutation -timeout 0 -parallel 4 -run Simulation -schedules 3000 -v
package mutation

import (
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model/config"
)

// sourceRoot is the directory to which the table's files and packages are relative.
const sourceRoot = "../../internal"

const (
	// timeoutFlag ends a mutant that hangs. Its test then counts as failed.
	timeoutFlag = "-test.timeout=4m"
	// parallelFlag makes the memory of a test independent of the core count.
	parallelFlag = "-test.parallel=4"
)

var (
	appliesMutations = flag.Bool("apply", false, "build each mutant and run its test")
	scheduleCount    = flag.Int("schedules", 0, "run this many random schedules on each mutant that has a simulation field")

	failedTest = regexp.MustCompile(`(?m)^--- FAIL: \w+|^panic: .*`)
)

// mutation is one row of the table.
type mutation struct {
	Name string `yaml:"name"`
	// Text is the guard, and Replacement is the same code without it. File tells where the search for Text starts.
	File        string `yaml:"file"`
	Text        string `yaml:"text"`
	Replacement string `yaml:"replacement"`
	// Test fails without the guard. Package matters only if several packages declare Test.
	Package string `yaml:"package"`
	Test    string `yaml:"test"`
	// Redundant replaces Package and Test. It tells which other guard has the same effect.
	Redundant string `yaml:"redundant"`
	// Simulation is "caught" or "missed": the last measured result of the first 3,000 random schedules.
	Simulation string `yaml:"simulation"`

	location span
}

// runMutations runs check as a parallel subtest for each row that selects accepts.
func runMutations(t *testing.T, selects func(mutation) bool, check func(*testing.T, mutation)) {
	paths, err := filepath.Glob("testdata/*.yaml")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	source, err := loadSource()
	require.NoError(t, err)
	for _, path := range paths {
		var rows []mutation
		require.NoError(t, config.DecodeYAML(path, []byte(readFile(t, path)), &rows))
		for _, row := range rows {
			if selects(row) {
				t.Run(row.Name, func(t *testing.T) {
					t.Parallel()
					var err error
					row.location, err = source.findText(row.Text, row.File)
					require.NoError(t, err, path)
					if row.Redundant == "" {
						row.Package, err = source.findTestPackage(row.Test, row.Package)
						require.NoError(t, err, path)
					}
					check(t, row)
				})
			}
		}
	}
}

func readFile(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}

func TestTableMatchesSource(t *testing.T) {
	runMutations(t, func(mutation) bool { return true }, func(t *testing.T, row mutation) {
		require.NotEqual(t, row.Text, row.Replacement)
		require.Contains(t, []string{"", "caught", "missed"}, row.Simulation)
		if row.Redundant != "" {
			require.Empty(t, row.Test, "a redundant guard has no test")
		}
	})
}

func TestNamedTestFailsWithoutGuard(t *testing.T) {
	if !*appliesMutations {
		t.Skip("needs -apply")
	}
	var originalRuns sync.Map // Each test runs once with all guards, however many rows name it.
	runMutations(t, func(row mutation) bool { return row.Redundant == "" }, func(t *testing.T, row mutation) {
		selection := "-test.run=^" + row.Test + "$"
		runOriginal, _ := originalRuns.LoadOrStore(row.Package+" "+row.Test, sync.OnceValues(
			exec.Command("go", "test", filepath.Join(sourceRoot, row.Package), "-vet=off", "-ldflags=-s -w", selection).CombinedOutput))
		output, err := runOriginal.(func() ([]byte, error))()
		require.NoError(t, err, "%s fails with the guard: %s", row.Test, output)
		built := buildMutant(t, row, row.Package)
		output, err = built.newCommand(t.Context(), selection, "-test.failfast", timeoutFlag, parallelFlag).CombinedOutput()
		if err != nil {
			require.Regexp(t, failedTest, string(output), "the test binary failed, and no test did: %v", err)
			t.Log(failedTest.FindString(string(output)))
			return
		}
		output, _ = built.newCommand(t.Context(), "-test.failfast", timeoutFlag, parallelFlag).CombinedOutput()
		t.Errorf("%s passes without the guard; failures in package %s: %q",
			row.Test, row.Package, failedTest.FindAllString(string(output), -1))
	})
}

func TestSimulationFindsMissingGuard(t *testing.T) {
	if *scheduleCount == 0 {
		t.Skip("needs -schedules")
	}
	runMutations(t, func(row mutation) bool { return row.Simulation != "" }, func(t *testing.T, row mutation) {
		if violation := buildMutant(t, row, "testing/sim").findViolation(t, *scheduleCount); violation != "" {
			t.Logf("caught: %s", violation)
		} else {
			t.Log("missed")
			require.Equal(t, "missed", row.Simulation, "%d schedules no longer catch this mutation", *scheduleCount)
		}
	})
}
