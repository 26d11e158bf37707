package damage

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestIncident37BadSectorsInOneFolioOfEachCopyAreRepaired(t *testing.T) {
	const blockCount = 4
	runSweep(t, blockCount*blockCount*blockCount, 6, func(t *testing.T, index int) string {
		c, file := startLayeredCluster(t, index)
		c.Run(time.Second)
		c.cutPowerOfAll()
		blocks := []int64{int64(index % blockCount), int64(index / blockCount % blockCount), int64(index / blockCount / blockCount)}
		for nodeIndex, target := range c.Nodes {
			require.NoError(t, fault.DamageSector(target.Disk.FS(), c.listBlockSectors(file, blocks[nodeIndex])[0], fault.ModeEIO, 0))
		}
		c.startAll()
		c.waitUntilHealthy()
		scrub := c.runTask(wire.TaskScrub)
		if len(slices.Compact(blocks)) == 1 {
			require.EqualValues(t, len(c.Nodes), scrub.BlocksUnrepairable)
			return "one block lost"
		}
		require.Zero(t, scrub.BlocksUnrepairable)
		c.requireLatestValues()
		c.requireIntactDisks()
		return "repaired"
	})
}

// requireDurableWrites ends the load, and requires without any scrub that the devices hold every write.
func (r *lossRun) requireDurableWrites() {
	r.waitUntilHealthy()
	r.runWrites(1100 * time.Millisecond)
	r.isStopped = true
	r.requireIntactDisks()
	r.requireEveryWrite()
}

// A node exits after EIO and restarts with its page cache. After ENOSPC it rejoins without a restart.
func TestIncident38And41FailedSyncOnTwoCopiesLosesNothing(t *testing.T) {
	const variantCount, countdownCount = 32, 40
	runSweep(t, variantCount*countdownCount, 32, func(t *testing.T, index int) string {
		failure := fault.SyncFailure{
			Files: []string{"table", "log"}[index&1], NoSpace: index&2 != 0, Partial: index&4 != 0, Unreadable: index&8 != 0, Seed: uint64(index),
		}
		r := startBusyCluster(t, index, model.ReplicaCount)
		victims := []*sim.Node{r.pickMember(roles[index>>4&1]), r.listBackups(0)[1]}
		countdown := 1 + index/variantCount
		if failure.Files == "table" {
			countdown = 1 + countdown%8
		}
		for _, victim := range victims {
			victim.Disk.FailFileSync(countdown, failure)
		}
		exitCount := 0
		for range 60 {
			r.Run(50 * time.Millisecond)
			for _, victim := range victims {
				if !victim.IsRunning() {
					require.ErrorIs(t, victim.ExitErr, syscall.EIO)
					exitCount++
					r.startNode(victim)
				}
			}
		}
		require.Equal(t, failure.NoSpace, exitCount == 0)
		for _, victim := range victims {
			victim.Disk.FailFileSync(0, failure)
		}
		r.requireDurableWrites()
		return fmt.Sprintf("%s, ENOSPC=%t", failure.Files, failure.NoSpace)
	})
}

func TestIncident43NodesOutlastALackOfDescriptors(t *testing.T) {
	runSweep(t, 120, 6, func(t *testing.T, index int) string {
		r := startBusyCluster(t, index, model.ReplicaCount)
		victims := r.Nodes[:1+index%len(r.Nodes)]
		for _, victim := range victims {
			victim.Disk.SetDenial(fault.Denial{Descriptors: true})
		}
		r.Run(time.Duration(r.random.Int64N(int64(8 * time.Second))))
		for _, victim := range victims {
			require.True(t, victim.IsRunning(), victim.ExitErr)
			victim.Disk.SetDenial(fault.Denial{})
		}
		r.requireDurableWrites()
		return fmt.Sprint(len(victims), " nodes")
	})
}
