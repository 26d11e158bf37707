package upgrade

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/tools/local/localtest"
)

func TestIncident67NodesWithFullDisksStartAsWitnessesAfterTheUpgrade(t *testing.T) {
	golden := goldenDirectories[slices.IndexFunc(goldenDirectories, func(g goldenDirectory) bool { return g.isLocalCluster })]
	archive, err := os.ReadFile(golden.getArchivePath(firstRelease))
	require.NoError(t, err)
	c := &cluster{t: t, binary: buildBinary(t, "../.."), directory: extractArchive(t, archive)}
	c.assignFreePorts()
	localtest.PrintLogsOnFailure(t, c.directory)
	lockSharedMemory(t, golden)
	t.Cleanup(func() { c.requireSuccess(nil, "local down") })
	expected := c.readExpectation()

	c.requireSuccess(nil, "local limit nodes --disk-free 0")
	c.requireSuccess(nil, "local start all")
	c.requireReplies(expected.Replies)
	c.requireSuccess(nil, "local power-cut --torn nodes")
	c.requireSuccess(nil, "local start nodes")
	c.requireReplies(expected.Replies)
	require.NoFileExists(t, filepath.Join(c.directory, "n0/data/log/catalog"))

	c.requireSuccess(nil, "local limit nodes --disk-free 1GB")
	written := generateValues("upgraded", keyCount, 1, "a")
	c.writeKeys(written)
	c.requireSuccess(nil, "local power-cut --torn nodes")
	c.requireSuccess(nil, "local start nodes")
	c.requireReplies(expected.Replies)
	c.requireReplies(written)
	require.FileExists(t, filepath.Join(c.directory, "n0/data/log/catalog"))
}
