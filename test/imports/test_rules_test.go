package imports

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	listenCallPattern   = regexp.MustCompile(`\b(net|tls)\.Listen(TCP)?\("tcp.*`)
	propertyCallPattern = regexp.MustCompile(`\brapid\.(Make)?Check\(`)
)

// readTestSources returns the text of each test file and fixture by its path, except for those in the package exemptPackage.
func readTestSources(t *testing.T, exemptPackage string) map[string]string {
	module, sources := os.DirFS(moduleRoot), map[string]string{}
	for _, root := range []string{"bench", "client", "cmd", "internal", "test"} {
		require.NoError(t, fs.WalkDir(module, root, func(file string, entry fs.DirEntry, err error) error {
			if err != nil {
				return err
			}
			if entry.Name() == "testdata" || entry.Name() == exemptPackage {
				return fs.SkipDir
			}
			isFixture := strings.HasSuffix(path.Dir(file), "test") && strings.HasSuffix(file, ".go")
			if !isFixture && !strings.HasSuffix(file, "_test.go") {
				return nil
			}
			source, err := fs.ReadFile(module, file)
			sources[file] = string(source)
			return err
		}))
	}
	return sources
}

// A port that a test releases can go to a parallel test, while the first still dials it or binds it again.
func TestTestsListenOnlyOnReservedAddresses(t *testing.T) {
	for file, source := range readTestSources(t, "porttest") {
		for _, call := range listenCallPattern.FindAllString(source, -1) {
			assert.Contains(t, call, "porttest.ReserveAddress(", "%s must use porttest.ReserveAddress or porttest.OpenListener", file)
		}
	}
}

func TestPropertyTestsHaveAFixedSeed(t *testing.T) {
	for file, source := range readTestSources(t, "propertytest") {
		assert.Empty(t, propertyCallPattern.FindString(source), "%s must call Check of internal/testing/propertytest, which fixes the seed", file)
	}
}
