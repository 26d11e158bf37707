package upgrade

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/tools/local/localtest"
)

func TestMembersChangeFromTheFinalizationOn(t *testing.T) {
	binary := buildBinary(t, "../..")
	for _, commit := range []string{thirdRelease, lastRelease} {
		t.Run(commit, func(t *testing.T) { verifyMemberChange(t, binary, commit) })
	}
}

func verifyMemberChange(t *testing.T, binary, commit string) {
	archive, err := os.ReadFile(goldenDirectory{name: "stopped"}.getArchivePath(commit))
	require.NoError(t, err)
	c := &cluster{t: t, binary: binary, directory: extractArchive(t, archive)}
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
