// Package imports tests that imports point one way.
package imports

import (
	"go/build"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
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
	{"model", "storage/vfs", "platform/sleep", "platform/zstandard", "platform/memory", "network/resolver", "platform/bufferpool", "platform/poller", "platform/clock"},
	{"wire", "kv/transaction"},
	{"network/routepack", "kv/command", "model/config", "meta/confirmation", "node/holder", "meta/detector", "meta/recovery", "meta/placement", "storage/wal", "storage/table", "storage/quarantine", "meta/consensus"},
	{"storage/archive", "storage/ioscheduler", "api"},
	{"storage/transfer", "storage/archive/objectstore", "network/credentials", "meta/state"},
	{"storage/scrub", "storage/mergequeue", "network/discovery"},
	{"storage/engine"},
	{"kv", "node/snapshots"},
	{"node/component", "node/admission", "node/outbox", "node/responder", "node/traffic"},
	{"node/commit", "node/install", "node/lostblocks", "node/receipts"},
	{"node/deletion"},
	{"node/checkpoint"},
	{"node/salvage"},
	{"node/approval"},
	{"node/replica", "network/transport", "operator/admin"},
	{"node/backlog", "node/feedsource", "feed"},
	{"node/archiver", "node/lineagelog", "node/marks", "meta/markholders", "operator/archives", "meta/planner", "meta/reconstruction", "meta/report"},
	// The components of the metadata leader, in the order of their construction.
	{"meta/leadership"},
	{"meta/members", "meta/routing", "meta/proposal"},
	{"meta/liveness"},
	{"meta/assignment", "meta/partitions", "meta/operation"},
	{"meta/clustertime", "meta/definition", "meta/rereplication"},
	{"meta/commit", "meta/archiveread"},
	{"meta/reconfiguration"},
	{"meta/bootstrap"},
	{"meta/registration"},
	{"meta/status"},
	{"meta/diagnosis"},
	{"meta/lossapproval", "meta/markproof", "meta/tasks", "meta/maintenance", "meta/restore"},
	{"meta/planning"},
	{"node", "meta", "network/router", "platform/metrics", "operator/triage"},
	{"operator/observer", "operator/replay", "operator/bulk"},
	{"client", "network/resp", "operator/inspect", "operator/web"},
	{"server"},
	// No package above this line can use the tools that test it.
	{"tools/fault", "tools/history", "testing/knownbug", "testing/releaseformat"},
	{"tools/local", "tools/load", "testing/sim"},
	{"tools/drill"},
	{"operator/cli"},
	{"cmd/salvor"},
}

// protocolPackages run under the simulator, so neither they nor the packages that they import, directly or not, open a
// socket or a file of the operating system.
var protocolPackages = []string{"node", "meta"}

// ioFunctions names the packages that have both types that the protocol needs and functions that start I/O. The protocol may
// import them, and must not refer to those functions.
var ioFunctions = map[string]string{
	"storage/vfs":  `vfs\.(NewOS|OpenOSReadOnly|LockDirectory|CheckDeviceReads)\b`,
	"model/config": `config\.(Load|ReadFile|GetSharedMemoryDirectory)\b`,
}

var ioPackages = []string{
	"net", "net/http", "os", "network/transport", "meta/consensus", "network/router", "platform/sleep", "platform/clock", "operator/admin",
}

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
		}
	}
}

func TestProtocolReachesNoIO(t *testing.T) {
	reached := slices.Clone(protocolPackages)
	for index := 0; index < len(reached); index++ {
		name := reached[index]
		found, err := build.ImportDir(filepath.Join(moduleRoot, "internal", name), 0)
		require.NoError(t, err)
		for _, path := range found.Imports {
			imported := shortenPath(path)
			require.NotContains(t, ioPackages, imported, "protocol package %s", name)
			if pattern, hasIO := ioFunctions[imported]; hasIO {
				for _, file := range found.GoFiles {
					source, err := os.ReadFile(filepath.Join(found.Dir, file))
					require.NoError(t, err)
					require.Empty(t, regexp.MustCompile(pattern).FindString(string(source)), "protocol file %s/%s", name, file)
				}
			} else if strings.HasPrefix(path, modulePrefix) && !slices.Contains(reached, imported) {
				reached = append(reached, imported)
			}
		}
	}
	require.Subset(t, reached, []string{
		"model", "wire", "node/replica", "meta/planner", "meta/reconstruction", "meta/state", "meta/recovery", "meta/placement", "meta/rereplication", "storage/ioscheduler", "meta/detector", "meta/clustertime",
	})
}
