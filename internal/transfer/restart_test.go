package transfer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/fault"
	"github.com/pinecrest-freight/salvor/internal/proto"
	"github.com/pinecrest-freight/salvor/internal/vfs"
)

func TestFileFoundAfterProcessCrashSurvivesPowerCut(t *testing.T) {
	for step, succeeded := 1, false; !succeeded; step++ {
		disk := newDisk()
		c := newCluster(t, 0, vfs.NewMemory(), disk.FS())
		manifest := c.nodes[0].buildManifest(nil, generateEntries(100, 200, 1))
		disk.FailFromMutation(step)
		succeeded = c.nodes[1].fetchManifest(manifest, 0, Checkpoint) == nil
		disk.Crash()
		n := c.startNode(1, disk.FS())
		hadFiles := n.HasFiles(testPartition, manifest)
		require.Equal(t, hadFiles, n.cutPower(disk, fault.PowerCut{}).HasFiles(testPartition, manifest), "step %d", step)
		c.close()
	}
}

// Pull identifiers repeat after a restart, so a reply to an earlier run can name a pull of another file.
func TestReplyAboutAnotherFileIsIgnored(t *testing.T) {
	c := newMemoryCluster(t, testBlockSize, 2)
	defer c.close()
	manifest := c.nodes[0].buildManifest(nil, generateEntries(50, 100, 1))
	c.filter = func(_, _ proto.NodeID, message proto.Message) bool {
		if reply, isReply := message.(*proto.BlockReply); isReply {
			reply.Digest[0]++
		}
		return true
	}
	finished, _ := c.nodes[1].startFetch(manifest, Recovery)
	c.runFor(time.Second)
	require.False(t, *finished)
	c.filter = func(proto.NodeID, proto.NodeID, proto.Message) bool { return true }
	c.runUntil(func() bool { return *finished })
}
