// Package imports tests that imports point one way.
package imports

import (
	"go/build"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	modulePrefix = "github.com/pinecrest-freight/salvor/"
	moduleRoot   = "../.."
)

// layers lists the packages from the bottom up. A package imports only from earlier layers. Test files are exempt.
var layers = [][]string{
	{"proto", "vfs", "sleep", "bufferpool", "clock"},
	{"config", "recovery", "placement", "wal", "table", "quarantine", "consensus"},
	{"transfer", "credentials", "rebuild"},
	{"replica", "transport", "admin"},
	{"node", "meta", "router", "metrics", "triage"},
	{"client", "resp", "inspect", "web"},
	{"server"},
	// No package above this line can use the tools that test it.
	{"fault", "history"},
	{"local", "load", "sim"},
	{"drill"},
	{"cli"},
	{"cmd/salvor"},
}

// protocolPackages run under the simulator, so they open no socket and no file of the operating system.
var protocolPackages = []string{"proto", "recovery", "placement", "rebuild", "replica", "node", "meta"}

var ioPackages = []string{"net", "net/http", "os", "transport", "consensus", "router", "sleep", "clock"}

func findLayer(name string) int {
	return slices.IndexFunc(layers, func(layer []string) bool { return slices.Contains(layer, name) })
}

func shortenPath(path string) string {
	return strings.TrimPrefix(strings.TrimPrefix(path, modulePrefix), "internal/")
}

// listImports returns the imports of each package that has any, except for the fixtures that only tests import.
func listImports(t *testing.T) map[string][]string {
	imports := map[string][]string{}
	for _, root := range []string{"client", "cmd", "internal"} {
		require.NoError(t, fs.WalkDir(os.DirFS(moduleRoot), root, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || !entry.IsDir() {
				return err
			}
			if strings.HasSuffix(path, "test") || entry.Name() == "testdata" {
				return fs.SkipDir
			}
			found, err := build.ImportDir(filepath.Join(moduleRoot, path), 0)
			if len(found.GoFiles) == 0 {
				return nil
			}
			if len(found.Imports) > 0 {
				imports[shortenPath(path)] = found.Imports
			}
			return err
		}))
	}
	return imports
}

func TestImportsPointDownward(t *testing.T) {
	imports := listImports(t)
	require.ElementsMatch(t, slices.Concat(layers...), slices.Collect(maps.Keys(imports)), "layers must list each package once")
	for name, paths := range imports {
		for _, path := range paths {
			if layer := findLayer(shortenPath(path)); strings.HasPrefix(path, modulePrefix) {
				require.True(t, 0 <= layer && layer < findLayer(name), "package %s imports %s, which is in no earlier layer", name, path)
			}
			if slices.Contains(protocolPackages, name) {
				require.NotContains(t, ioPackages, shortenPath(path), "protocol package %s", name)
			}
		}
	}
}
