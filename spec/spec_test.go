// Package spec holds the Spin models of the protocol. Its tests check every row of the tables in README.md.
package spec

import (
	"embed"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// maxVerifierCount bounds the compilers and verifiers that run at once. Each takes less than 500 MB.
const maxVerifierCount = 12

// progressProperty is the property whose violation is an invalid end state, and not an assertion.
const progressProperty = "progress"

var (
	//go:embed *.pml
	models embed.FS
	//go:embed README.md
	readme string

	boundRow    = regexp.MustCompile("(?m)^\\| `([a-z_]+)` \\| `([a-z]+\\.pml)` \\| `([A-Z0-9_= ]+)` \\|")
	mutationRow = regexp.MustCompile("(?m)^\\| `([A-Z_]+)` \\|[^|]+\\| `([a-z_]+)` \\| `([a-z0-9_]+)` \\|$")
	goalRow     = regexp.MustCompile("(?m)^\\| `([A-Z_]+)` \\|[^|]+\\| `([a-z_]+)` \\|$")
	largeRow    = regexp.MustCompile("(?m)^\\| `([a-z]+\\.pml)` \\| `([A-Z0-9_= ]+)` \\|")
	guardUse    = regexp.MustCompile(`has_guard\(([A-Z_]+)\)`)
	goalUse     = regexp.MustCompile(`reach_goal\(([A-Z_]+),`)

	// The large bounds combine faults that the small ones separate. They are off because they take minutes and gigabytes.
	// Check them after a change of their models (journal/log-witnesses.md).
	checksLargeBounds = flag.Bool("large", false, "check the large bounds of README.md, one at a time")

	verifierSlots = make(chan struct{}, maxVerifierCount)
)

// bound is a model and the values of its macros.
type bound struct {
	model   string
	defines []string
	isLarge bool
}

// addDefine returns b with the further macro definition define.
func (b bound) addDefine(define string) bound {
	b.defines = append([]string{define}, b.defines...)
	return b
}

func listBounds(t *testing.T) map[string]bound {
	bounds := make(map[string]bound)
	for _, row := range boundRow.FindAllStringSubmatch(readme, -1) {
		bounds[row[1]] = bound{model: row[2], defines: strings.Fields(row[3])}
	}
	require.NotEmpty(t, bounds, "README.md has no table of bounds")
	return bounds
}

func requireTools(t *testing.T) {
	for _, tool := range []string{"spin", "gcc"} {
		_, err := exec.LookPath(tool)
		if err != nil && os.Getenv("CI") != "true" {
			t.Skipf("the Spin models need %s on PATH: %v", tool, err)
		}
		require.NoError(t, err, "CI=true requires %s for the Spin models", tool)
	}
}

// runVerifier builds the verifier of checked with the compiler flag optimization, and returns its output.
func runVerifier(t *testing.T, checked bound, optimization string, verifierFlags ...string) string {
	verifierSlots <- struct{}{}
	defer func() { <-verifierSlots }()
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, models))
	runCommand := func(name string, arguments ...string) string {
		command := exec.CommandContext(t.Context(), name, arguments...)
		command.Dir = directory
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s: %s", command, output)
		return string(output)
	}
	var spinArguments []string
	for _, define := range checked.defines {
		spinArguments = append(spinArguments, "-D"+define)
	}
	runCommand("spin", append(spinArguments, "-a", checked.model)...)
	memoryLimit, hashTableSize := "-DMEMLIM=500", "-w21"
	if checked.isLarge {
		memoryLimit, hashTableSize = "-DMEMLIM=3000", "-w25"
	}
	runCommand("gcc", optimization, "-w", "-DSAFETY", "-DNOREDUCE", memoryLimit, "-o", "pan", "pan.c")
	// -b makes a search that exceeds the depth limit an error.
	return runCommand("./pan", append(verifierFlags, "-b", "-n", hashTableSize)...)
}

func requireExhaustivePass(t *testing.T, checked bound) {
	output := runVerifier(t, checked, "-O1")
	require.Contains(t, output, "errors: 0")
	require.NotContains(t, output, "Search not completed")
	t.Log(regexp.MustCompile(`\d+ states, stored`).FindString(output))
}

func TestPropertiesHoldWithinBounds(t *testing.T) {
	requireTools(t)
	t.Parallel()
	for name, checked := range listBounds(t) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requireExhaustivePass(t, checked)
		})
	}
}

func TestPropertiesHoldWithinLargeBounds(t *testing.T) {
	if !*checksLargeBounds {
		t.Skip("the large bounds need the flag -large")
	}
	requireTools(t)
	rows := largeRow.FindAllStringSubmatch(readme, -1)
	require.NotEmpty(t, rows, "README.md has no table of large bounds")
	for _, row := range rows {
		t.Run(row[1]+" "+row[2], func(t *testing.T) {
			requireExhaustivePass(t, bound{model: row[1], defines: strings.Fields(row[2]), isLarge: true})
		})
	}
}

func TestRemovedGuardViolatesProperty(t *testing.T) {
	requireTools(t)
	t.Parallel()
	bounds := listBounds(t)
	for _, row := range mutationRow.FindAllStringSubmatch(readme, -1) {
		guard, boundName, property := row[1], row[2], row[3]
		t.Run(guard, func(t *testing.T) {
			t.Parallel()
			require.Contains(t, bounds, boundName)
			mutant := bounds[boundName].addDefine("REMOVED_GUARD=" + guard)
			if property == progressProperty {
				require.Contains(t, runVerifier(t, mutant, "-O0"), "pan:1: invalid end state")
			} else {
				// -E ignores invalid end states.
				require.Contains(t, runVerifier(t, mutant, "-O0", "-E"), fmt.Sprintf("pan:1: assertion violated %s (", property))
			}
		})
	}
}

func TestGoalsAreReachable(t *testing.T) {
	requireTools(t)
	t.Parallel()
	bounds := listBounds(t)
	for _, row := range goalRow.FindAllStringSubmatch(readme, -1) {
		goal, boundName := row[1], row[2]
		t.Run(goal, func(t *testing.T) {
			t.Parallel()
			require.Contains(t, bounds, boundName)
			output := runVerifier(t, bounds[boundName].addDefine("SOUGHT_GOAL="+goal), "-O0")
			require.Contains(t, output, "pan:1: assertion violated goal_unreached (")
		})
	}
}

// requireRowForEachUse requires that the names in the rows of README.md that match row are those that match use in the models.
func requireRowForEachUse(t *testing.T, row, use *regexp.Regexp) {
	listedNames, usedNames := make(map[string]bool), make(map[string]bool)
	for _, match := range row.FindAllStringSubmatch(readme, -1) {
		listedNames[match[1]] = true
	}
	files, err := models.ReadDir(".")
	require.NoError(t, err)
	for _, file := range files {
		source, err := models.ReadFile(file.Name())
		require.NoError(t, err)
		for _, match := range use.FindAllSubmatch(source, -1) {
			usedNames[string(match[1])] = true
		}
	}
	require.NotEmpty(t, usedNames)
	require.Equal(t, usedNames, listedNames)
}

func TestEveryGuardHasMutation(t *testing.T) { requireRowForEachUse(t, mutationRow, guardUse) }

func TestEveryGoalHasRow(t *testing.T) { requireRowForEachUse(t, goalRow, goalUse) }
