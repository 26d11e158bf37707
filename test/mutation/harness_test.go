package mutation

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

var exampleModule = sourceTree{
	"go.mod": "module example\ngo 1.26\n",
	"example.go": `package example
const limit = 2
type list[T any] struct{ items []T }
func (l *list[T]) add(_ string, items ...T) { if len(items) <= limit { l.items = items } }
func double[T any](value int) (result int) { factor, result := 2, value; result *= factor; return }
func ignorePanic(count *int) { _ = recover(); *count += 1 }
`,
	"example_test.go": `package example
import "testing"
func TestExample(t *testing.T) {
	defer ignorePanic(new(int))
	var l list[int]
	if l.add("", 1, 2, 3); len(l.items) != 0 || double[bool](3) != 6 { t.Fail() }
	panic("ignored")
}
`,
}

func TestMutantFailsOnlyIfItsOwnRowChangesTheResult(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	for file, content := range exampleModule {
		require.NoError(t, os.WriteFile(filepath.Join(directory, file), []byte(content), 0o600))
	}
	binaries := newBuilder(exampleModule, directory, t.TempDir())
	for name, example := range map[string]struct {
		text, replacement, compileError string
		isShared, isKilled              bool
	}{
		"generic_method": {text: "len(items) <= limit", replacement: "true", isShared: true, isKilled: true},
		"same_method":    {text: "<= limit", replacement: "< limit", isShared: true},
		"named_result":   {text: "result *= factor", replacement: "result = factor * value", isShared: true},
		"constant":       {text: "limit = 2", replacement: "limit = 3", isKilled: true},
		"recover":        {text: "+= 1", replacement: "+= 2"},
		"undefined":      {text: "2, value", replacement: "2, missing", compileError: "row undefined does not compile"},
	} {
		t.Run(name, func(t *testing.T) {
			location, err := exampleModule.findText(example.text, "example.go")
			require.NoError(t, err)
			row := mutation{Name: name, Replacement: example.replacement, location: location}
			require.NoError(t, binaries.addRow(row))
			t.Parallel()
			mutant, err := binaries.buildMutant(row, ".")
			if example.compileError != "" {
				require.ErrorContains(t, err, example.compileError)
				return
			}
			require.NoError(t, err)
			require.Equal(t, example.isShared, mutant.selectedRow != "")
			failure, output, err := mutant.runTest(t.Context(), "TestExample", mutantTimeout)
			require.NoError(t, err)
			require.Equal(t, example.isKilled, failure != "", output)
		})
	}
}
