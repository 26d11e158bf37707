package damage

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// restartKinds lists what happens to a node between the damage and the scrub.
var restartKinds = []string{"running", "clean stop", "kill", "power cut"}

type sectorCase struct {
	node          model.NodeID
	sector        fault.Sector
	mode, restart string
	// isCached leaves the sector's former content in the page cache.
	isCached bool
}

// startFilledCluster returns the same cluster each time. Each node has every kind of file, and each of the two
// partitions has two tables and entries in a side file and in segments.
func startFilledCluster(t *testing.T) *testCluster {
	c := startCluster(t, sim.Options{Partitions: 2, Configure: func(settings *config.Settings) {
		settings.LogSize, settings.MemoryTableSize = 256<<10, 1<<20
	}})
	skipped := c.listBackups(0)[0]
	c.quarantineWrite(skipped)
	c.quarantineWrite(slices.DeleteFunc(c.listBackups(0), func(node *sim.Node) bool { return node == skipped })[0])
	c.putKeys(0, 48)
	c.runTask(wire.TaskCheckpoint)
	c.putKeys(0, 12)
	c.runTask(wire.TaskCheckpoint)
	c.putKeys(8, 72)
	c.Run(time.Second)
	return c
}

// quarantineWrite makes a write to partition 0 reach every node except skipped, and has a recovery from disks discard it.
func (c *testCluster) quarantineWrite(skipped *sim.Node) {
	key := "discarded"
	for c.Config.GetKeyMap().FindPartition([]byte(key)) != 0 {
		key += "x"
	}
	primary := c.getPrimary(0)
	c.Block(primary.Address(), skipped.Address())
	c.Send(primary.ID, wire.OperationSet, key)
	c.Run(200 * time.Millisecond)
	// Only skipped answers the fence, so its shorter log sets the seal.
	for _, node := range c.Nodes {
		node.Kill()
	}
	c.Heal()
	c.startNode(skipped)
	c.waitUntil("the partition is sealed", func() bool { return c.GetRecord(0).Sealed })
	c.startAll()
	c.waitUntilHealthy()
}

func (c *testCluster) exportQuarantine() (writes []api.QuarantinedWrite) {
	list, err := sim.RunCommand(c.Cluster, (*meta.Leader).ListQuarantine)
	require.NoError(c.t, err)
	require.Empty(c.t, list.Unreachable)
	for _, item := range list.Items {
		page, err := sim.RunCommand(c.Cluster, func(leader *meta.Leader, done func(api.QuarantinePage, error)) {
			leader.ExportQuarantine(item.Node, item.Name, nil, done)
		})
		require.NoError(c.t, err)
		writes = append(writes, page.Writes...)
	}
	return writes
}

func TestEverySectorIsRepaired(t *testing.T) {
	c := startFilledCluster(t)
	var cases []sectorCase
	for _, target := range c.Nodes {
		sectorCounts := make(map[string]int)
		for _, sector := range c.listSectors(target) {
			if kind := getFileKind(sector.File); kind == "side" && slices.Contains(c.listOwners(target, sector), true) {
				sectorCounts["side with values"]++
			}
			sectorCounts[getFileKind(sector.File)]++
			for _, mode := range fault.Modes {
				for _, restart := range restartKinds {
					cases = append(cases, sectorCase{target.ID, sector, mode, restart, false})
					if restart == "running" || restart == "kill" {
						cases = append(cases, sectorCase{target.ID, sector, mode, restart, true})
					}
				}
			}
		}
		t.Logf("n%d has the roles %d and %d, and the sectors %v",
			target.ID, target.GetReplica(0).GetRole(), target.GetReplica(1).GetRole(), sectorCounts)
		for _, kind := range []string{"identity", "log", "segment", "side with values", "table", "quarantine"} {
			require.Positive(t, sectorCounts[kind], "%s of n%d", kind, target.ID)
		}
	}
	quarantined := c.exportQuarantine()
	runSweep(t, len(cases), 40, func(t *testing.T, index int) string {
		t.Logf("%+v", cases[index])
		c := startFilledCluster(t)
		outcome := c.runSectorCase(cases[index])
		require.Equal(t, quarantined, c.exportQuarantine())
		c.requireIntactDisks()
		return outcome
	})
}

func (c *testCluster) runSectorCase(test sectorCase) (outcome string) {
	target, t := c.Nodes[test.node], c.t
	owners, epochs := c.listOwners(target, test.sector), c.listEpochs()
	damageSector := fault.DamageSector
	if test.isCached {
		damageSector = fault.DamageCachedSector
	}
	require.NoError(t, damageSector(target.Disk.FS(), test.sector, test.mode, uint64(test.sector.Offset)))
	if test.restart != "running" {
		c.stopNode(target, test.restart)
		inspection := c.inspectNode(target)
		require.False(t, inspection.Log.UnidentifiedLoss)
		require.Len(t, inspection.Replicas, c.Config.Partitions)
		for partition, replica := range inspection.Replicas {
			require.True(t, owners[partition] || !hasDamagedEntries(replica) && len(replica.BadTables) == 0,
				"partition %d is affected", partition)
			require.Equal(t, c.Nodes[(target.ID+1)%3].GetReplica(model.PartitionID(partition)).GetCommitted(),
				replica.Evidence.GetPrepared())
			require.Equal(t, test.restart != "power cut", replica.Evidence.Tail == model.TailVerified)
		}
		c.startAll()
		c.waitUntilHealthy()
	}
	c.requireLatestValues()
	c.requireRepair()
	c.putKeys(0, 4)
	c.requireLatestValues()
	if test.restart == "running" {
		require.Equal(t, epochs, c.listEpochs(), "a partition was reconfigured")
	}
	status := c.GetLeader().GetStatus()
	require.Empty(t, status.Alarms)
	require.EqualValues(t, 1, status.Nodes[target.ID].Generation)
	return fmt.Sprintf("%s, %s, cached=%t", getFileKind(test.sector.File), test.restart, test.isCached)
}

func (c *testCluster) stopNode(target *sim.Node, kind string) {
	switch kind {
	case "clean stop":
		target.Stop()
		c.waitUntil("the node has stopped", func() bool { return !target.IsRunning() })
		require.NoError(c.t, target.ExitErr)
		target.Reboot()
	case "kill":
		target.Kill()
	default:
		target.CutPower(fault.PowerCut{})
	}
}

// listOwners tells for each partition whether sector holds its data.
func (c *testCluster) listOwners(target *sim.Node, sector fault.Sector) []bool {
	const margin = 128 // A value that ends in the sector has a whole word within this distance.
	content, owners := c.readSector(target, sector, margin), make([]bool, c.Config.Partitions)
	for partition := range owners {
		owners[partition] = strings.HasPrefix(sector.File, fmt.Sprintf("tables/%d-", partition)) ||
			slices.ContainsFunc(c.listKeys(), func(key string) bool {
				return int(c.latest[key].Partition) == partition && containsValue(content, c.latest[key], valueSize)
			})
	}
	return owners
}

func (c *testCluster) listEpochs() (epochs []model.Epoch) {
	for partition := range model.PartitionID(c.Config.Partitions) {
		epochs = append(epochs, c.GetRecord(partition).Epoch)
	}
	return epochs
}
