package transfer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/engine/enginetest"
	"github.com/pinecrest-freight/salvor/internal/storage/transfer"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestFileFoundAfterProcessCrashSurvivesPowerCut(t *testing.T) {
	for step, succeeded := 1, false; !succeeded; step++ {
		disk := enginetest.NewDisk()
		c := enginetest.NewCluster(t, 0, vfs.NewMemory(), disk.FS())
		manifest := c.Nodes[0].BuildManifest(nil, enginetest.GenerateEntries(100, 200, 1))
		disk.FailFromMutation(step)
		succeeded = c.Nodes[1].FetchManifest(manifest, 0, transfer.Checkpoint) == nil
		disk.Crash()
		n := c.StartNode(1, disk.FS())
		hadFiles := n.HasFiles(enginetest.Partition, manifest)
		require.Equal(t, hadFiles, n.CutPower(disk, fault.PowerCut{}).HasFiles(enginetest.Partition, manifest), "step %d", step)
		c.Close()
	}
}

// Pull identifiers repeat after a restart, so a reply to an earlier run can name a pull of another file.
func TestReplyAboutAnotherFileIsIgnored(t *testing.T) {
	c := enginetest.NewMemoryCluster(t, enginetest.BlockSize, 2)
	defer c.Close()
	manifest := c.Nodes[0].BuildManifest(nil, enginetest.GenerateEntries(50, 100, 1))
	c.Filter = func(_, _ model.NodeID, message wire.Message) bool {
		if reply, isReply := message.(*wire.BlockReply); isReply {
			reply.Digest[0]++
		}
		return true
	}
	finished, _ := startFetch(c.Nodes[1], manifest, transfer.Recovery)
	c.RunFor(time.Second)
	require.False(t, *finished)
	c.Filter = func(model.NodeID, model.NodeID, wire.Message) bool { return true }
	c.RunUntil(func() bool { return *finished })
}
