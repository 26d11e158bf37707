package damage

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// startBusyCluster returns a cluster under open-loop writes, whose small log and memory table make it preallocate,
// reclaim, flush and compact every few writes. With a write set of two, the third node is down.
func startBusyCluster(t *testing.T, seed, writeSetSize int) *lossRun {
	r := &lossRun{writeRate: 100, testCluster: startCluster(t, sim.Options{Seed: uint64(seed), Configure: func(settings *config.Settings) {
		settings.LogSize, settings.MemoryTableSize = 256<<10, 16<<10
	}})}
	if writeSetSize < model.ReplicaCount {
		r.listBackups(0)[1].Kill()
		r.waitUntil("the node is dropped", func() bool { return len(r.GetRecord(0).WriteSet) == writeSetSize })
	}
	r.sendWrites()
	r.Run(time.Duration(200+r.random.IntN(200)) * time.Millisecond)
	return r
}

func (r *lossRun) pickMember(role string) *sim.Node {
	if role == "primary" {
		return r.getPrimary(0)
	}
	return r.listBackups(0)[0]
}

// waitUntilExcluded waits until the record is sealed, or its write set lacks victim.
func (r *lossRun) waitUntilExcluded(victim *sim.Node) {
	r.waitUntil("the node has left the write set", func() bool {
		record := r.GetRecord(0)
		return record.Sealed || !slices.ContainsFunc(record.WriteSet, func(member model.Member) bool { return member.Node == victim.ID })
	})
}

// requireSavedWrites cuts victim's power once it is excluded, and requires that its disk holds every write that
// was acknowledged until then.
func (r *lossRun) requireSavedWrites(victim *sim.Node) {
	r.waitUntilExcluded(victim)
	victim.CutPower(fault.PowerCut{})
	saved := r.inspectNode(victim).Replicas[0]
	require.Empty(r.t, saved.BadTables)
	require.False(r.t, hasDamagedEntries(saved))
	for _, write := range r.listAcknowledged() {
		require.LessOrEqual(r.t, write.Response.Decree, saved.Evidence.GetPrepared().Decree)
	}
}

// requireEveryWrite ends the load, restarts the cluster after a power cut, and reads the acknowledged writes back.
func (r *lossRun) requireEveryWrite() {
	r.isStopped = true
	r.cutPowerOfAll()
	r.startAll()
	for _, write := range r.listAcknowledged() {
		r.latest[write.Key] = write
	}
	r.waitUntilHealthy()
	r.requireValidHistory()
	r.requireRecovery()
}

var roles = []string{"primary", "backup"}

func TestFailedWriteOrSyncTakesTheNodeOutOfService(t *testing.T) {
	const countdownCount = 60
	faults := []struct {
		name   string
		inject func(*fault.Disk, int)
	}{{"write error", (*fault.Disk).FailWrite}, {"fsync error", (*fault.Disk).FailSync}, {"disk failure", (*fault.Disk).FailFromMutation}}
	runSweep(t, 2*2*len(faults)*countdownCount, 24, func(t *testing.T, index int) string {
		role, writeSetSize, injected, countdown := roles[index&1], 2+index>>1&1, faults[index/4%len(faults)], 1+index/4/len(faults)
		r := startBusyCluster(t, index, writeSetSize)
		victim := r.pickMember(role)
		injected.inject(victim.Disk, countdown)
		r.waitUntil("the node exits", func() bool { return !victim.IsRunning() })
		require.ErrorIs(t, victim.ExitErr, syscall.EIO)
		r.requireSavedWrites(victim)
		if writeSetSize == model.ReplicaCount {
			r.runWrites(1100 * time.Millisecond)
		} else {
			r.waitUntil("a lone reader serves", func() bool { return r.GetPartitionState(0) == wire.StateReadOnly })
		}
		r.requireEveryWrite()
		return fmt.Sprintf("%s on the %s", injected.name, role)
	})
}

// The partition may refuse values before the disk is full, so the node need not leave the write set.
func TestSuddenlyFullDiskInAWriteSetOfTwoLosesNoWrite(t *testing.T) {
	runSweep(t, 100, 4, func(t *testing.T, index int) string {
		role, cutsPower := roles[index&1], index>>1&1 == 0
		r := startBusyCluster(t, index, 2)
		victim := r.pickMember(role)
		victim.Disk.SetFreeBytes(new(r.random.Int64N(128 << 10)))
		r.Run(time.Second)
		require.NoError(t, victim.ExitErr)
		if cutsPower {
			victim.CutPower(fault.PowerCut{})
		}
		r.Run(time.Second)
		victim.Disk.SetFreeBytes(nil)
		r.startAll()
		r.waitUntilHealthy()
		r.runWrites(1100 * time.Millisecond)
		r.requireEveryWrite()
		return "full disk on the " + role
	})
}

func TestFullDiskLeavesTheWriteSetAndRejoins(t *testing.T) {
	runSweep(t, 200, 6, func(t *testing.T, index int) string {
		role, writeSetSize, cutsPower := roles[index&1], 2+index>>1&1, index>>2&1 == 0
		r := startBusyCluster(t, index, writeSetSize)
		victim := r.pickMember(role)
		victim.Disk.SetFreeBytes(new(r.random.Int64N(128 << 10)))
		if writeSetSize < model.ReplicaCount {
			victim.Disk.OverstateFreeBytes(1 << 20) // The partition would otherwise refuse values before the disk is full.
		}
		if cutsPower {
			r.requireSavedWrites(victim)
		} else {
			r.waitUntilExcluded(victim)
		}
		r.Run(time.Second)
		if writeSetSize == model.ReplicaCount {
			r.runWrites(1100 * time.Millisecond)
		}
		require.NoError(t, victim.ExitErr)
		victim.Disk.SetFreeBytes(nil)
		r.startAll()
		r.waitUntilHealthy()
		r.runWrites(1100 * time.Millisecond)
		r.requireEveryWrite()
		return "full disk on the " + role
	})
}

func TestUnreadableDiskRefusesToStartAndKeepsItsGeneration(t *testing.T) {
	c, _ := startLayeredCluster(t, 0)
	victim := c.getPrimary(0)
	victim.Kill()
	victim.Disk.Fail()
	victim.Start()
	require.ErrorIs(t, victim.ExitErr, syscall.EIO)
	c.requireLatestValues()
	c.startAll()
	c.requireRecovery()
	require.EqualValues(t, 1, c.GetState().GetNode(victim.ID).Generation)
}
