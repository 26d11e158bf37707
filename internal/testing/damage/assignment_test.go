package damage

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	itemCount       = 4
	assignmentCount = 1 << (itemCount * model.ReplicaCount)
	// recoverableCount is the number of assignments that leave an intact copy of each item.
	recoverableCount = 7 * 7 * 7 * 7
	outcomeRecovered = "recovered without approval"
)

// applyAssignment cuts the power, damages item on node if bit 3*item+node of assignment is set, and restarts
// the nodes. It returns the items that are damaged on every node.
func (c *testCluster) applyAssignment(assignment int, findSectors func(target *sim.Node, item int) []fault.Sector) (lostItems []int) {
	c.cutPowerOfAll()
	for _, target := range c.Nodes {
		var sectors []fault.Sector
		for item := range itemCount {
			if assignment>>(3*item+int(target.ID))&1 == 1 {
				sectors = append(sectors, findSectors(target, item)...)
			}
		}
		c.damageSectors(target, sectors)
	}
	c.startAll()
	for item := range itemCount {
		if assignment>>(3*item)&7 == 7 {
			lostItems = append(lostItems, item)
		}
	}
	return lostItems
}

// requireRecovery requires that the cluster becomes intact with no approval.
func (c *testCluster) requireRecovery() {
	c.t.Helper()
	c.waitUntilHealthy()
	if c.random.IntN(2) == 0 {
		c.requireLatestValues() // The reads repair the primary's blocks before the scrub does.
	}
	c.requireRepair()
	c.requireLatestValues()
	require.Nil(c.t, c.diagnose(0).Loss)
	c.requireIntactDisks()
}

func sweepAssignments(t *testing.T, runCase func(t *testing.T, assignment int) string) {
	counts := runSweep(t, assignmentCount, 50, runCase)
	if *isFullSweep && len(counts) > 1 { // With one outcome, -run has selected one case.
		require.Equal(t, recoverableCount, counts[outcomeRecovered])
	}
}

func TestLogEntryAssignments(t *testing.T) {
	sweepAssignments(t, func(t *testing.T, assignment int) string {
		c := startCluster(t, sim.Options{Seed: uint64(assignment)})
		older := c.putKeys(0, itemCount+1)
		if c.random.IntN(2) == 0 {
			c.runTask(wire.TaskCheckpoint)
		}
		// In half of the cases the last item is in the last frame of each log.
		writes := c.putKeys(0, itemCount+c.random.IntN(2))
		lostItems := c.applyAssignment(assignment, func(target *sim.Node, item int) []fault.Sector {
			return c.findLogSectors(target, writes[item], valueSize)
		})
		if len(lostItems) == 0 {
			c.requireRecovery()
			return outcomeRecovered
		}

		c.Run(2 * time.Second)
		var lost []*sim.Call
		for _, item := range lostItems {
			lost = append(lost, writes[item])
		}
		diagnosis := c.diagnose(0)
		require.Equal(t, []string{"dead", "damaged"}, []string{diagnosis.State, diagnosis.Verdict})
		loss := diagnosis.Loss
		require.Equal(t, "witness", loss.LastDecreeSource)
		require.Equal(t, lost[0].Response.Decree, loss.FirstDecree)
		require.Equal(t, lost[len(lost)-1].Response.Decree, loss.LastDecree)
		require.Len(t, loss.Keys, len(lost))
		require.EqualValues(t, len(lost), loss.CountDecrees(loss.LastDecree))
		for index, write := range lost {
			require.Equal(t, write.Key, loss.Keys[index].String())
			c.latest[write.Key] = older[lostItems[index]]
		}
		for _, target := range c.Nodes {
			require.False(t, c.Request(target.ID, wire.OperationGet, lost[0].Key).IsOK())
		}
		c.approveLoss(loss)
		c.requireValidHistory()
		c.requireRecovery()
		return "reported exactly the lost entries"
	})
}

// startLayeredCluster returns a cluster with two tables, and the newer of them. Each of its keys has an older
// value in the other table.
func startLayeredCluster(t *testing.T, seed int) (*testCluster, *model.TableFile) {
	c := startCluster(t, sim.Options{Seed: uint64(seed)})
	c.putKeys(0, 48)
	c.runTask(wire.TaskCheckpoint)
	c.putKeys(4, 40)
	c.runTask(wire.TaskCheckpoint)
	c.Run(100 * time.Millisecond) // Until the switch to a checkpoint is durable, the log can restore its tables.
	files := c.getPrimary(0).GetReplica(0).GetManifest().Files
	require.Len(t, files, 2)
	return c, &files[0]
}

// listBlockKeys returns the keys whose latest values of size bytes have a part in block.
func (c *testCluster) listBlockKeys(file *model.TableFile, block int64, size int) []string {
	content := c.readSector(c.Nodes[0], c.listBlockSectors(file, block)[0], 0)
	return slices.DeleteFunc(c.listKeys(), func(key string) bool { return !containsValue(content, c.latest[key], size) })
}

func isInKeyRanges(loss *api.Loss, key string) bool {
	return slices.ContainsFunc(loss.KeyRanges, func(keys api.KeyRange) bool {
		return key >= string(keys.Start) && (len(keys.End) == 0 || key <= string(keys.End))
	})
}

// requireBlockReport scrubs, and requires a report of exactly the ascending blocks of file.
func (c *testCluster) requireBlockReport(file *model.TableFile, blocks []int64) *api.Loss {
	c.waitUntilHealthy()
	require.Positive(c.t, c.runTask(wire.TaskScrub).BlocksUnrepairable)
	diagnosis := c.diagnose(0)
	require.Equal(c.t, []string{"healthy", "damaged"}, []string{diagnosis.State, diagnosis.Verdict})
	require.Equal(c.t, "block", diagnosis.Loss.LastDecreeSource)
	var reported []int64
	for _, keys := range diagnosis.Loss.KeyRanges {
		require.Equal(c.t, fmt.Sprintf("%d-%d-%d", file.ID.Ballot, file.ID.Sequence, file.ID.Part), keys.File)
		reported = append(reported, keys.Block)
	}
	require.Equal(c.t, blocks, reported)
	return diagnosis.Loss
}

// requireBlockLoss requires that lostKeys answer DAMAGED until loss is approved and are absent afterwards, and
// that only keys in the reported ranges ever differ from their latest values.
func (c *testCluster) requireBlockLoss(loss *api.Loss, lostKeys []string) {
	for _, key := range c.listKeys() {
		if call := c.Get(key); call.IsOK() && !slices.Contains(lostKeys, key) {
			require.Equal(c.t, c.latest[key].Value, call.Value, key)
		} else {
			require.Equal(c.t, wire.StatusDamaged, call.Response.Status, key)
			require.True(c.t, isInKeyRanges(loss, key), key)
		}
	}
	c.putKeys(100, 101)
	c.approveLoss(loss)
	for _, key := range c.listKeys() {
		if isInKeyRanges(loss, key) {
			c.latest[key] = &sim.Call{}
		}
	}
	c.requireValidHistory()
	c.requireRecovery()
}

func TestTableBlockAssignments(t *testing.T) {
	sweepAssignments(t, func(t *testing.T, assignment int) string {
		c, file := startLayeredCluster(t, assignment)
		blocks := c.random.Perm(int(file.DataSize / file.BlockSize))[:itemCount]
		slices.Sort(blocks)
		var blockKeys [itemCount][]string
		for item, block := range blocks {
			blockKeys[item] = c.listBlockKeys(file, int64(block), valueSize)
			require.NotEmpty(t, blockKeys[item])
		}
		lostItems := c.applyAssignment(assignment, func(_ *sim.Node, item int) []fault.Sector {
			return c.listBlockSectors(file, int64(blocks[item]))
		})
		if len(lostItems) == 0 {
			c.requireRecovery()
			return outcomeRecovered
		}
		var lostBlocks []int64
		var lostKeys []string
		for _, item := range lostItems {
			lostBlocks, lostKeys = append(lostBlocks, int64(blocks[item])), append(lostKeys, blockKeys[item]...)
		}
		c.requireBlockLoss(c.requireBlockReport(file, lostBlocks), lostKeys)
		return "reported exactly the lost blocks"
	})
}

func TestLostMetadataBlockNeverExposesAnOlderValue(t *testing.T) {
	_, sample := startLayeredCluster(t, 0)
	layout, err := table.NewLayout(sample)
	require.NoError(t, err)
	firstMirrored := sample.DataSize / sample.BlockSize
	runSweep(t, int(layout.BlockCount-firstMirrored), 2, func(t *testing.T, index int) string {
		c, file := startLayeredCluster(t, 0)
		block := firstMirrored + int64(index)
		c.applyAssignment(7, func(*sim.Node, int) []fault.Sector { return c.listBlockSectors(file, block) })
		if layout.IsPage(block) { // The blocks below a page determine it.
			c.requireRecovery()
			return outcomeRecovered
		}
		c.requireBlockLoss(c.requireBlockReport(file, []int64{block}), c.listKeys()[4:40])
		return "reported exactly the lost block"
	})
}

func TestLostPageOverALostBlockNeverExposesAnOlderValue(t *testing.T) {
	c, file := startLayeredCluster(t, 0)
	layout, err := table.NewLayout(file)
	require.NoError(t, err)
	root := layout.BlockCount - 1
	c.applyAssignment(7, func(*sim.Node, int) []fault.Sector {
		return slices.Concat(c.listBlockSectors(file, 0), c.listBlockSectors(file, root))
	})
	c.requireBlockLoss(c.requireBlockReport(file, []int64{root}), c.listKeys()[4:40])
}
