package upgrade

import (
	"maps"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/tools/local/localtest"
)

// objectStoreDirectory holds the cluster's archive in archivedDirectory.
const objectStoreDirectory = "object_store"

var archivedDirectory = goldenDirectory{
	name: "archived", flags: "--nodes 3", generate: generateArchived, requiredFiles: []string{objectStoreDirectory + "/*"},
}

func (c *cluster) getObjectStoreURL() string {
	return "file://" + filepath.Join(c.directory, objectStoreDirectory)
}

// generateArchived archives tables and later entries.
func generateArchived(g *generator) { g.archiveWrites(func() { generateTables(g) }) }

// archiveWrites runs write with an archive. It then clears the setting, since a copy has another path, and stops the cluster.
func (g *generator) archiveWrites(write func()) {
	directory := createSharedMemoryDirectory(g.t) // The metadata log keeps this path.
	g.requireSuccess(nil, "settings set archive=file://%s archive_retention=876000h", directory)
	g.waitForSuccess("archive sync")
	write()
	g.waitForSuccess("archive sync")
	g.requireSuccess(nil, "settings set archive=none")
	g.requireSuccess(nil, "local down")
	require.NoError(g.t, os.CopyFS(filepath.Join(g.directory, objectStoreDirectory), os.DirFS(directory)))
}

func TestArchiveOfEachReleaseIsRestoredAndContinued(t *testing.T) {
	t.Parallel()
	binary := buildBinary(t, "../..")
	for _, commit := range []string{thirdRelease, fourthRelease, lastRelease} {
		t.Run(commit, func(t *testing.T) { verifyArchiveOfRelease(t, binary, commit, archivedDirectory) })
	}
	t.Run("collections", func(t *testing.T) { verifyArchiveOfRelease(t, binary, lastRelease, collectionsDirectory) })
}

func verifyArchiveOfRelease(t *testing.T, binary, commit string, golden goldenDirectory) {
	packed, err := os.ReadFile(golden.getArchivePath(commit))
	require.NoError(t, err)
	c, _ := startGoldenDirectory(t, binary, golden, packed)
	expected := c.readExpectation()
	c.requireRestoredReplies(expected)

	c.waitForSuccess("settings set archive=" + c.getObjectStoreURL())
	c.waitForSuccess("upgrade finalize")
	written := generateValues(keyPrefix, keyCount, 7, "upgraded")
	c.writeKeys(written)
	maps.Copy(expected.Replies, written)
	c.waitForSuccess("archive sync")
	c.requireRestoredReplies(expected)
}

// requireRestoredReplies verifies the archive of c, and restores it into a new cluster.
func (c *cluster) requireRestoredReplies(expected expectation) {
	c.requireSuccess(nil, "archive verify --archive %s", c.getObjectStoreURL())
	restored := &cluster{t: c.t, binary: c.binary, directory: c.t.TempDir()}
	restored.requireSuccess(nil, "local up --nodes 3 --racks 3 --meta 1 --partitions %d", partitionCount)
	localtest.PrintLogsOnFailure(restored.t, restored.directory)
	defer restored.runCommand(nil, "local down")
	restored.requireSuccess(nil, "restore --archive %s", c.getObjectStoreURL())
	restored.requireReplies(expected.Replies)
	restored.requireCommandReplies(expected.CommandReplies)
}
