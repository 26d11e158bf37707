// Package mutation removes each guard of the product in turn, and requires that a named test then fails.
//
// The table is testdata/*.yaml. Without flags the tests only check that the table matches the source.
//
//	go test ./test/mutation -apply -run 'Guard/^(ROW|ROW)$' -v
//	go test ./test/mutation -apply -timeout 0
//	go test ./test/mutation -run Simulation -schedules 3000 -parallel 4 -timeout 0 -v
package mutation

import (
	"flag"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model/config"
)

// sourceRoot is the directory to which the table's files and packages are relative.
const sourceRoot = "../../internal"

var (
	appliesMutations = flag.Bool("apply", false, "build each mutant and run its test")
	filePattern      = flag.String("files", "", "select the rows whose source file or table file matches this regular expression")
	packagePattern   = flag.String("packages", "", "select the rows whose test is in a package whose import path matches this regular expression")
	skippedPattern   = flag.String("skip-packages", "^$", "the opposite of -packages")
	scheduleCount    = flag.Int("schedules", 0, "run this many random schedules on each mutant that has a simulation field")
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

	tableFile string
	location  span
}

func readTable(t *testing.T) []mutation {
	paths, err := filepath.Glob("testdata/*.yaml")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	var table []mutation
	tableFiles := map[string]string{}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		var rows []mutation
		require.NoError(t, config.DecodeYAML(path, content, &rows))
		for _, row := range rows {
			require.Regexp(t, `^\w+$`, row.Name, path)
			require.Empty(t, tableFiles[row.Name], "%s repeats the name %s", path, row.Name)
			row.tableFile, tableFiles[row.Name] = path, path
			table = append(table, row)
		}
	}
	return table
}

// runMutations runs check as a parallel subtest for each row that selects, -files and -run accept. Only these are built.
func runMutations(t *testing.T, selects func(mutation) bool, check func(*testing.T, mutation, *builder)) {
	source, err := readSourceTree()
	require.NoError(t, err)
	files, packages, skippedPackages := regexp.MustCompile(*filePattern), regexp.MustCompile(*packagePattern), regexp.MustCompile(*skippedPattern)
	binaries := newBuilder(source, sourceRoot, t.TempDir())
	for _, row := range readTable(t) {
		var err error
		row.location, err = source.findText(row.Text, row.File)
		isInFiles := files.MatchString(row.location.file) || files.MatchString(row.File) || files.MatchString(row.tableFile)
		if !selects(row) || !isInFiles {
			continue
		}
		t.Run(row.Name, func(t *testing.T) {
			require.NoError(t, err, row.tableFile)
			if row.Redundant == "" {
				row.Package, err = source.findTestPackage(row.Test, row.Package)
				require.NoError(t, err, row.tableFile)
			}
			if importPath := path.Join("/internal", row.Package); !packages.MatchString(importPath) || skippedPackages.MatchString(importPath) {
				t.SkipNow()
			}
			require.NoError(t, binaries.addRow(row), row.tableFile)
			t.Parallel() // Returns after all rows have been added.
			check(t, row, binaries)
		})
	}
}

func TestTableMatchesSource(t *testing.T) {
	runMutations(t, func(mutation) bool { return true }, func(t *testing.T, row mutation, _ *builder) {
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
	var baselines onceMap[struct{}] // Each test runs once with all guards, however many rows name it.
	runMutations(t, func(row mutation) bool { return row.Redundant == "" }, func(t *testing.T, row mutation, binaries *builder) {
		mutant, err := binaries.buildMutant(row, row.Package)
		require.NoError(t, err)
		failure, _, err := mutant.runTest(t.Context(), row.Test, mutantTimeout)
		require.NoError(t, err)
		require.NotEmpty(t, failure, "%s passes without the guard", row.Test)
		t.Log(failure)

		_, err = baselines.getOrCompute(row.Package+" "+row.Test, func() (struct{}, error) {
			baseline, err := binaries.buildBaseline(row.Package)
			if err != nil {
				return struct{}{}, err
			}
			failure, output, err := baseline.runTest(t.Context(), row.Test, 0)
			if failure != "" {
				err = fmt.Errorf("%s fails with the guard:\n%s", row.Test, output)
			}
			return struct{}{}, err
		})
		require.NoError(t, err)
	})
}

func TestSimulationFindsMissingGuard(t *testing.T) {
	if *scheduleCount == 0 {
		t.Skip("needs -schedules")
	}
	runMutations(t, func(row mutation) bool { return row.Simulation != "" }, func(t *testing.T, row mutation, binaries *builder) {
		mutant, err := binaries.buildMutant(row, "testing/sim")
		require.NoError(t, err)
		violation, err := mutant.findViolation(t.Context(), *scheduleCount)
		require.NoError(t, err)
		if violation != "" {
			t.Logf("caught: %s", violation)
		} else {
			t.Log("missed")
			require.Equal(t, "missed", row.Simulation, "%d schedules no longer catch this mutation", *scheduleCount)
		}
	})
}
