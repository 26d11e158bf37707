package damage

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// donation is one message with entries or blocks for a damaged copy.
type donation struct {
	donor, receiver *sim.Node
	// blocks is empty in a donation of entries.
	blocks []int64
}

// recordDonations appends each later donation to donations.
func (c *testCluster) recordDonations(blockSize int64, donations *[]donation) {
	c.Filter = func(from, to sim.Address, message wire.Message) sim.Fate {
		var blocks []int64
		entryCount := 0
		switch message := message.(type) {
		case *wire.Replication:
			for _, reply := range message.EntryReplies {
				entryCount += len(reply.Entries)
			}
		case *wire.BlockReply:
			for _, extent := range message.Extents {
				for index := range int64(len(extent.Data)) / blockSize {
					blocks = append(blocks, extent.First+index)
				}
			}
		}
		if entryCount+len(blocks) > 0 {
			*donations = append(*donations, donation{c.Nodes[from], c.Nodes[to], blocks})
		}
		return sim.Deliver
	}
}

// startMerge leaves each of entryCount entries and each data block of one table intact on exactly one copy, and
// restarts the cluster.
func (c *testCluster) startMerge(entryCount int, donations *[]donation) {
	c.putKeys(0, 48)
	c.runTask(wire.TaskCheckpoint)
	writes := c.putKeys(0, entryCount)
	file := &c.getPrimary(0).GetReplica(0).GetManifest().Files[0]
	c.cutPowerOfAll()
	for index, target := range c.Nodes {
		var sectors []fault.Sector
		for item, write := range writes {
			if item%model.ReplicaCount != index {
				sectors = append(sectors, c.findLogSectors(target, write, valueSize)...)
			}
		}
		for block := range file.DataSize / file.BlockSize {
			if int(block)%model.ReplicaCount != index {
				sectors = append(sectors, c.listBlockSectors(file, block)...)
			}
		}
		c.damageSectors(target, sectors)
	}
	c.recordDonations(file.BlockSize, donations)
	for _, target := range c.Nodes {
		c.startNode(target)
	}
}

// listReceivedBlocks returns the distinct blocks that donations brought to receiver, in ascending order.
func listReceivedBlocks(donations []donation, receiver *sim.Node) (blocks []int64) {
	for _, donated := range donations {
		if donated.receiver == receiver {
			blocks = append(blocks, donated.blocks...)
		}
	}
	slices.Sort(blocks)
	return slices.Compact(blocks)
}

func TestMergeResumesAfterACrashOfEitherSide(t *testing.T) {
	const crashPointCount, variantCount = 18, 4
	runSweep(t, crashPointCount*variantCount*5, 24, func(t *testing.T, index int) string {
		crashPoint, crashesDonor, restart := 1+index/variantCount%crashPointCount, index&1 == 0, []string{"kill", "power cut"}[index>>1&1]
		c := startCluster(t, sim.Options{Seed: uint64(index)})
		var donations []donation
		c.startMerge(6, &donations)
		isScrubStarted := false
		c.waitUntil("the crash point is reached", func() bool {
			if !isScrubStarted && c.IsHealthy() {
				isScrubStarted = true
				sim.StartCommand(c.Cluster, func(leader *meta.Leader, done func(api.TaskState, error)) {
					leader.PollTask(wire.TaskScrub, 1, done)
				}, func(api.TaskState, error) {})
			}
			return len(donations) >= crashPoint
		})
		c.Run(time.Duration(c.random.IntN(1000)) * time.Microsecond)
		interrupted := donations[crashPoint-1]
		victim, side := interrupted.receiver, "receiver"
		if crashesDonor {
			victim, side = interrupted.donor, "donor"
		}
		c.stopNode(victim, restart)
		var badBlocks []int64
		for _, bad := range c.inspectNode(victim).Replicas[0].BadTables {
			badBlocks = append(badBlocks, bad.BadBlocks...)
		}
		// Each outage outlasts the replies to the old run. In the longest, the other copies record blocks as lost.
		c.Run([]time.Duration{200 * time.Millisecond, time.Second, 5 * time.Second}[c.random.IntN(3)])
		donations = nil
		c.startAll()
		c.waitUntilHealthy()
		c.requireRepair()
		require.Equal(t, badBlocks, listReceivedBlocks(donations, victim), "the merge fetches exactly the blocks that are still bad")
		c.requireRecovery()
		if len(interrupted.blocks) == 0 {
			return fmt.Sprintf("%s of the %s of entries", restart, side)
		}
		return fmt.Sprintf("%s of the %s of blocks", restart, side)
	})
}

func TestStaleCopyDonatesWhatEveryMemberHasLost(t *testing.T) {
	runSweep(t, 60, 6, func(t *testing.T, index int) string {
		c, file := startLayeredCluster(t, index)
		write, stale := c.putKeys(0, 2)[0], c.Nodes[index%model.ReplicaCount]
		stale.Kill()
		c.waitUntil("the other two are the write set", func() bool { return !c.GetRecord(0).Sealed && len(c.GetRecord(0).WriteSet) == 2 })
		c.putKeys(2, 6)
		c.cutPowerOfAll()
		for _, member := range c.GetRecord(0).WriteSet {
			target := c.Nodes[member.Node]
			c.damageSectors(target, append(c.findLogSectors(target, write, valueSize), c.listBlockSectors(file, 3)...))
			c.startNode(target)
		}
		c.Run(3 * time.Second)
		diagnosis := c.diagnose(0)
		require.Equal(t, "damaged", diagnosis.Verdict)
		require.Equal(t, []string{c.Config.Nodes[stale.ID].Name}, diagnosis.WaitingFor)
		c.startAll()
		c.requireRecovery()
		return outcomeRecovered
	})
}
