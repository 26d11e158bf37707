package kernel

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/tools/local"
)

// damageTables damages a different sector of one table on each node, about 40 KiB apart.
func (c *cluster) damageTables() {
	c.writeKeys(2000)
	c.runCommand(nil, "checkpoint")
	for index, node := range nodeNames {
		c.damageValue(node, "tables", 1200+40*index)
	}
}

func TestIncident37BadSectorsInOneFolioOfATableLoseNothing(t *testing.T) {
	runOnClusters(t, func(t *testing.T, c *cluster) {
		c.damageTables()
		c.rebootMachines()
		c.startProcesses()
		c.countRepairedBlocks()
		c.requireAllKeys()
		require.Zero(t, c.countRepairedBlocks(), "the sectors were rewritten")
	})
}

func TestIncident39ScrubFindsBadSectorsUnderCachedTables(t *testing.T) {
	runOnClusters(t, func(t *testing.T, c *cluster) {
		c.damageTables()
		require.Equal(t, len(nodeNames), c.countRepairedBlocks())
		require.Zero(t, c.countRepairedBlocks(), "the sectors were rewritten")
		c.requireAllKeys()
	})
}

// damageLogs damages a different record in the log of each node.
func (c *cluster) damageLogs() {
	for range 20 {
		c.writeKeys(10)
	}
	for index, node := range nodeNames {
		c.damageValue(node, "log", 105+30*index)
	}
}

func TestIncident37BadSectorsInOneFolioOfTheLogLoseNothing(t *testing.T) {
	runOnClusters(t, func(_ *testing.T, c *cluster) {
		c.damageLogs()
		c.rebootMachines()
		c.startProcesses()
		c.requireAllKeys()
	})
}

func TestIncident39ScrubFindsBadSectorsUnderCachedLogs(t *testing.T) {
	runOnClusters(t, func(t *testing.T, c *cluster) {
		c.damageLogs()
		require.GreaterOrEqual(t, c.countRepairedBlocks(), len(nodeNames))
		require.Zero(t, c.countRepairedBlocks())
		c.requireAllKeys()
	})
}

const raftLogName = "data/raft/log"

// damageRaftLog damages one copy of a frame in the middle of the member's log.
func (c *cluster) damageRaftLog() {
	c.writeKeys(10)
	info, err := os.Stat(filepath.Join(c.devices["m0"].mountPoint, raftLogName))
	require.NoError(c.t, err)
	c.devices["m0"].damageSector(raftLogName, info.Size()/2/vfs.SectorSize*vfs.SectorSize)
}

func TestIncident37BadSectorInTheRaftLogCostsOneCopyOfAFrame(t *testing.T) {
	runOnClusters(t, func(_ *testing.T, c *cluster) {
		c.damageRaftLog()
		c.rebootMachines()
		c.startProcesses()
		c.requireAllKeys()
	})
}

// A member's first scrub comes 30 s after its start.
func TestIncident39MemberRewritesABadSectorUnderItsCachedRaftLog(t *testing.T) {
	runOnClusters(t, func(t *testing.T, c *cluster) {
		c.damageRaftLog()
		fileSystem, err := vfs.OpenOSReadOnly(c.devices["m0"].mountPoint)
		require.NoError(t, err)
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			file, err := fileSystem.Open(raftLogName)
			require.NoError(t, err)
			defer file.Close()
			size, err := file.Size()
			require.NoError(t, err)
			_, err = file.ReadDeviceAt(make([]byte, size), 0)
			require.NoError(t, err)
		}, conditionTimeout, time.Second)
		c.requireAllKeys()
	})
}

// failTableFetch returns once n0, which has an empty disk, has failed to write the value of key 1200 to a table.
func (c *cluster) failTableFetch(errno syscall.Errno) {
	c.writeKeys(2000)
	c.runCommand(nil, "checkpoint")
	require.NoError(c.t, c.Kill("n0"))
	require.NoError(c.t, c.Wipe("n0"))
	c.devices["n0"].failWrites(getFingerprint(1200), errno)
	require.NoError(c.t, c.Start("n0"))
	c.devices["n0"].waitForFailedWrite()
}

func TestIncident38TableFetchDoesNotTrustThePageCache(t *testing.T) {
	runOnClusters(t, func(t *testing.T, c *cluster) {
		c.failTableFetch(syscall.EIO)
		require.NoError(t, c.Kill("n0"))
		c.devices["n0"].acceptWrites()
		c.startProcesses()
		c.rebootMachines()
		c.requireIntactCopy("n0", "tables", 1200)
	})
}

func TestIncident38LogReplayDoesNotTrustThePageCache(t *testing.T) {
	runOnClusters(t, func(t *testing.T, c *cluster) {
		c.writeKeys(10)
		c.devices["n0"].failWrites(getFingerprint(10), syscall.EIO)
		c.writeKeys(1)
		c.devices["n0"].waitForFailedWrite()
		require.NoError(t, c.Kill("n0"))
		c.devices["n0"].acceptWrites()
		c.startProcesses()
		c.writeKeys(10)
		c.rebootMachines()
		c.requireIntactCopy("n0", "*", 10)
	})
}

// requireIntactCopy requires that the device of a stopped node holds the value of a key, and that a scrub after the
// next start repairs nothing.
func (c *cluster) requireIntactCopy(node, subdirectory string, index int) {
	c.t.Helper()
	c.findContent(node, subdirectory, getFingerprint(index))
	c.startProcesses()
	require.Zero(c.t, c.countRepairedBlocks())
	c.requireAllKeys()
}

// failRaftLogSync kills every process once the member has failed to write a frame.
func (c *cluster) failRaftLogSync() {
	c.writeKeys(10)
	// A registration stores the node's address.
	c.devices["m0"].failWrites([]byte(c.Config.Nodes[0].ClientAddress), syscall.EIO)
	require.NoError(c.t, c.Kill("n0"))
	require.NoError(c.t, c.Start("n0"))
	c.devices["m0"].waitForFailedWrite()
	require.NoError(c.t, c.Kill(local.TargetAll))
	c.devices["m0"].acceptWrites()
}

func TestIncident38RaftLogDoesNotTrustThePageCache(t *testing.T) {
	runOnClusters(t, func(_ *testing.T, c *cluster) {
		c.failRaftLogSync()
		c.startProcesses()
		c.writeKeys(10)
		c.rebootMachines()
		c.startProcesses() // A sole member that has lost entries never serves.
		c.requireAllKeys()
	})
}

func TestIncident64MappedRaftLogIsReadFromTheDevice(t *testing.T) {
	runOnClusters(t, func(_ *testing.T, c *cluster) {
		c.failRaftLogSync()
		unmap := c.devices["m0"].mapFile(raftLogName)
		c.startProcesses()
		c.writeKeys(10)
		unmap()
		c.rebootMachines()
		c.startProcesses()
		c.requireAllKeys()
	})
}

func TestIncident41NodeRejoinsAfterFsyncReportsNoSpace(t *testing.T) {
	runOnClusters(t, func(t *testing.T, c *cluster) {
		c.failTableFetch(syscall.ENOSPC)
		c.devices["n0"].acceptWrites()
		c.startProcesses() // It fails if n0 exits.
		c.rebootMachines()
		c.requireIntactCopy("n0", "tables", 1200)
	})
}
