package upgrade

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	firstRelease  = "96aa0f9"
	secondRelease = "877d2b1"
	thirdRelease  = "56ceeca"
	fourthRelease = "3dd9de4"
	lastRelease   = "e2314da2"
	// lastVersion is the cluster version of lastRelease, and currentVersion the highest of this source, as JSON numbers.
	lastVersion, currentVersion = 5.0, 6.0
)

var releases = []string{firstRelease, secondRelease, thirdRelease, fourthRelease, lastRelease}

// extractRelease returns a temporary directory with the source of commit.
func extractRelease(t *testing.T, commit string) (sourceDirectory string) {
	sourceDirectory = t.TempDir()
	const script = `git -C ../.. archive "$0" | tar -x -C "$1"`
	output, err := exec.Command("sh", "-c", script, commit, sourceDirectory).CombinedOutput()
	require.NoError(t, err, "extract commit %s from the repository's history: %s", commit, output)
	return sourceDirectory
}

// buildBinary builds the salvor command of the module in sourceDirectory.
func buildBinary(t *testing.T, sourceDirectory string) string {
	binary := filepath.Join(t.TempDir(), "salvor")
	output, err := exec.Command("go", "build", "-C", sourceDirectory, "-o", binary, "./cmd/salvor").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return binary
}

// makeDecoderStrict changes the source of a release to panic on a message that it cannot decode. The released binary
// only closes the connection, which a retry can hide.
func makeDecoderStrict(t *testing.T, sourceDirectory string) {
	const signature = "func DecodeMessage(data []byte) (Message, error) {"
	const replacement = `func DecodeMessage(data []byte) (_ Message, failure error) {
		defer func() {
			if failure != nil {
				panic(fmt.Sprintf("the released program cannot decode the message %.200x: %v", data, failure))
			}
		}()`
	path := filepath.Join(sourceDirectory, "internal/wire/message.go")
	source, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Contains(t, string(source), signature)
	require.NoError(t, os.WriteFile(path, []byte(strings.Replace(string(source), signature, replacement, 1)), 0o600))
}
