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

var listenCallPattern = regexp.MustCompile(`\b(net|tls)\.Listen(TCP)?\("tcp.*`)

// A port that a test releases can go to a parallel test, while the first still dials it or binds it again.
func TestTestsListenOnlyOnReservedAddresses(t *testing.T) {
	module := os.DirFS(moduleRoot)
	for _, root := range []string{"client", "cmd", "internal", "test"} {
		require.NoError(t, fs.WalkDir(module, root, func(file string, entry fs.DirEntry, err error) error {
			if err != nil {
				return err
			}
			if entry.Name() == "testdata" || entry.Name() == "porttest" {
				return fs.SkipDir
			}
			isFixture := strings.HasSuffix(path.Dir(file), "test") && strings.HasSuffix(file, ".go")
			if !isFixture && !strings.HasSuffix(file, "_test.go") {
				return nil
			}
			source, err := fs.ReadFile(module, file)
			for _, call := range listenCallPattern.FindAllString(string(source), -1) {
				assert.Contains(t, call, "porttest.ReserveAddress(", "%s must use porttest.ReserveAddress or porttest.OpenListener", file)
			}
			return err
		}))
	}
}
