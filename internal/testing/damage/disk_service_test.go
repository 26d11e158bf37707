package damage

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestFullDisksOnAllNodesRefuseWritesAndServeReads(t *testing.T) {
	runSweep(t, 100, 3, func(t *testing.T, index int) string {
		r := startBusyCluster(t, index, model.ReplicaCount)
		for _, node := range r.Nodes {
			node.Disk.SetFreeBytes(new(r.random.Int64N(128 << 10)))
		}
		r.Run(20 * time.Second)
		require.False(t, slices.ContainsFunc(r.writes[len(r.writes)-10:], (*sim.Call).IsOK))
		for _, write := range r.listAcknowledged() {
			require.Equal(t, write.Value, r.getValue(write.Key))
		}
		for _, node := range r.Nodes {
			require.True(t, node.IsRunning(), node.ExitErr)
			node.Disk.SetFreeBytes(nil)
		}
		r.waitUntilHealthy()
		r.runWrites(1100 * time.Millisecond)
		r.requireEveryWrite()
		return "writable once space is free"
	})
}

func TestPrimaryWithAFailedDiskFailsOverUnderReadsAlone(t *testing.T) {
	c, _ := startLayeredCluster(t, 0)
	victim := c.getPrimary(0)
	victim.Disk.Fail()
	require.False(t, c.Request(victim.ID, wire.OperationGet, formatKey(0)).IsOK())
	require.ErrorIs(t, victim.ExitErr, syscall.EIO)
	c.requireLatestValues()
	c.startAll()
	c.requireRecovery()
}

func TestNodesWithFullDisksStartAndServeReads(t *testing.T) {
	c, _ := startLayeredCluster(t, 0)
	c.cutPowerOfAll()
	for _, node := range c.Nodes {
		node.Disk.SetFreeBytes(new(int64(0)))
	}
	c.startAll()
	c.Run(time.Second)
	c.requireLatestValues()
}

func TestScrubCoversTheTablesOfAPendingInstall(t *testing.T) {
	c, file := startLayeredCluster(t, 0)
	victim := c.listBackups(0)[0]
	c.putKeys(0, 8)
	// The victim fetches the next table and prepares its install entry, and does not learn of the commit.
	c.Filter = func(_, to sim.Address, message wire.Message) sim.Fate {
		if batch, isReplication := message.(*wire.Replication); isReplication && to == victim.Address() &&
			!slices.ContainsFunc(batch.Prepares, func(prepare wire.Prepare) bool { return len(prepare.Entries)+len(prepare.Offers) > 0 }) {
			return sim.Drop
		}
		return sim.Deliver
	}
	primary := c.getPrimary(0).GetReplica(0)
	primary.RequestCheckpoint()
	c.waitUntil("the primary has installed the table", func() bool { return primary.GetManifest().Files[0] != *file })
	c.damageSectors(victim, c.listBlockSectors(&primary.GetManifest().Files[0], 0))
	require.Positive(t, c.runTask(wire.TaskScrub).BlocksRepaired)
}

// A value larger than the log's reserve leaves no room even for the promise of a fence.
func TestLogsWithoutAnySpaceStillServeReads(t *testing.T) {
	c := startCluster(t, sim.Options{})
	written := c.Put("small")
	for _, node := range c.Nodes {
		node.Disk.SetFreeBytes(new(int64(0)))
	}
	c.SetValueSize(model.MaxValueSize)
	require.False(t, c.Put("large").IsOK())
	c.waitUntil("a lone reader serves", func() bool { return c.GetPartitionState(0) == wire.StateReadOnly })
	require.Equal(t, written.Value, c.getValue("small"))

	for _, node := range c.Nodes {
		node.Disk.SetFreeBytes(nil)
	}
	c.waitUntilHealthy()
	require.True(t, c.Put("large").IsOK())
}
