package upgrade

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/tools/local/localtest"
)

func TestMembersChangeFromTheFinalizationOn(t *testing.T) {
	archive, err := os.ReadFile(goldenDirectory{name: "stopped"}.getArchivePath(lastRelease))
	require.NoError(t, err)
	c := &cluster{t: t, binary: buildBinary(t, "../.."), directory: extractArchive(t, archive)}
	c.assignFreePorts()
	localtest.PrintLogsOnFailure(t, c.directory)
	t.Cleanup(c.killProcesses)
	c.startProcesses(createSharedMemoryDirectory(t))
	c.waitForHealthyCount(partitionCount)
	exitCode, output := c.runCommand(nil, "meta add m0")
	require.Equal(t, 1, exitCode)
	require.Contains(t, output, "run `salvor upgrade finalize` first")

	c.waitForSuccess("upgrade finalize")
	c.requireSuccess(nil, "meta add m0")
	c.requireReplies(c.readExpectation().Replies)
}
