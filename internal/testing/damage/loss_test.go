package damage

import (
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/testing/sim"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	// meanWriteRate is that of one partition of the target cluster, per second: 900,000 / 48,000.
	meanWriteRate = 18.75
	// hotRateFactor multiplies the rate of one case in ten.
	hotRateFactor   = 10
	parcelValueSize = 256
)

// lossRun is one partition under open-loop writes. Each write has a key of its own, so reads tell exactly which
// writes a recovery has lost.
type lossRun struct {
	*testCluster
	writeRate float64
	writes    []*sim.Call
	isStopped bool
}

// lossScenarios lists, for each last_decree_source, the faults that lead to it.
var lossScenarios = []struct {
	source string
	inject func(*lossRun)
}{
	{"decree_limit", (*lossRun).leaveOneMember},
	{"witness", (*lossRun).damageEntryOnAllCopies},
	{"seal", (*lossRun).loseSealedCopies},
	{"block", (*lossRun).damageBlocksOnAllCopies},
}

func (r *lossRun) sendWrites() {
	if r.isStopped {
		return
	}
	if server := r.GetRecord(0).FindServer(); server != nil {
		// 7919 is coprime to the modulus, so the keys are distinct and not in write order.
		r.writes = append(r.writes, r.Send(server.Node, wire.OperationSet, formatKey(len(r.writes)*7919%100_000)))
	}
	r.After(time.Duration(r.random.ExpFloat64()/r.writeRate*float64(time.Second)), r.sendWrites)
}

// runWrites runs the load for one second to maxDuration, and until one more write is acknowledged.
func (r *lossRun) runWrites(maxDuration time.Duration) {
	r.Run(time.Second + time.Duration(r.random.Int64N(int64(maxDuration-time.Second))))
	sentCount := len(r.writes)
	r.waitUntil("a write is acknowledged", func() bool { return slices.ContainsFunc(r.writes[sentCount:], (*sim.Call).IsOK) })
}

func (r *lossRun) listAcknowledged() []*sim.Call {
	return slices.DeleteFunc(slices.Clone(r.writes), func(write *sim.Call) bool { return !write.IsOK() })
}

// dropNode stops a random node, and returns it once the other two have taken more writes.
func (r *lossRun) dropNode() *sim.Node {
	stale := r.Nodes[r.random.IntN(len(r.Nodes))]
	stale.Kill()
	r.runWrites(20 * time.Second)
	return stale
}

func (r *lossRun) wipeAllExcept(survivor *sim.Node) {
	for _, node := range r.Nodes {
		if node != survivor {
			node.Wipe()
		}
	}
}

// leaveOneMember leaves a stale copy, a witness whose disk has lied, or an honest witness after a power cut.
func (r *lossRun) leaveOneMember() {
	survivor := r.Nodes[r.random.IntN(len(r.Nodes))]
	switch r.random.IntN(3) {
	case 0:
		survivor = r.dropNode()
	case 1:
		survivor.CutPower(fault.PowerCut{LoseSynced: time.Duration(1+r.random.IntN(1000)) * time.Millisecond})
	}
	r.cutPowerOfAll()
	r.wipeAllExcept(survivor)
}

func (r *lossRun) damageEntryOnAllCopies() {
	base := r.getPrimary(0).GetReplica(0).GetManifest().Position.Decree
	logged := slices.DeleteFunc(r.listAcknowledged(), func(write *sim.Call) bool { return write.Response.Decree <= base })
	write := logged[r.random.IntN(len(logged))]
	r.cutPowerOfAll()
	for _, node := range r.Nodes {
		r.damageSectors(node, r.findLogSectors(node, write, parcelValueSize))
	}
}

// loseSealedCopies leaves a stale copy of a partition that was sealed for a lone reader.
func (r *lossRun) loseSealedCopies() {
	stale := r.dropNode()
	r.Nodes[r.GetRecord(0).WriteSet[r.random.IntN(2)].Node].Kill()
	r.waitUntil("a lone reader serves", func() bool { return r.GetPartitionState(0) == wire.StateReadOnly })
	r.cutPowerOfAll()
	r.wipeAllExcept(stale)
}

func (r *lossRun) damageBlocksOnAllCopies() {
	r.runTask(wire.TaskCheckpoint)
	r.runWrites(5 * time.Second)
	files := r.getPrimary(0).GetReplica(0).GetManifest().Files
	file := &files[r.random.IntN(len(files))]
	r.cutPowerOfAll()
	blocks := r.random.Perm(int(file.DataSize/file.BlockSize) + 1)
	for _, block := range blocks[:min(len(blocks), 1+r.random.IntN(3))] {
		for _, node := range r.Nodes {
			r.damageSectors(node, r.listBlockSectors(file, int64(block)))
		}
	}
}

// lossMeasurement counts the writes that one report covers and the acknowledged writes that were lost.
type lossMeasurement struct{ reportedCount, likelyCount, lostCount int }

// compareWithReceipts reads every acknowledged write back after the approval of loss.
func (r *lossRun) compareWithReceipts(loss *api.Loss) (measured lossMeasurement) {
	isBlockLoss := loss.LastDecreeSource == "block"
	if !isBlockLoss {
		measured.reportedCount = int(loss.CountDecrees(loss.LastDecree))
		measured.likelyCount = int(loss.CountDecrees(loss.LikelyLastDecree))
	}
	for _, write := range r.listAcknowledged() {
		decree := write.Response.Decree
		isReported := loss.HasReceipt(write.Response.Ballot, decree) || isInKeyRanges(loss, write.Key)
		if isReported && isBlockLoss {
			measured.reportedCount++
		}
		value := r.getValue(write.Key)
		if value == write.Value {
			require.True(r.t, isBlockLoss || !isReported, "decree %d survives although it is reported as lost", decree)
			require.True(r.t, isBlockLoss || decree <= loss.BestCopy.Decree, "decree %d survives beyond the best copy", decree)
			continue
		}
		measured.lostCount++
		require.Zero(r.t, value)
		require.True(r.t, isReported, "%s at decree %d is lost outside %+v", write.Key, decree, loss)
		if sentAt, answeredAt := write.GetWallTimes(); !isBlockLoss {
			require.False(r.t, answeredAt.Before(loss.FromTime) || sentAt.After(loss.ToTime),
				"the write at %v is outside the time window of %+v", sentAt, loss)
		}
	}
	return measured
}

// getMaxExcessCount returns by how much a report of a failure at this moment may exceed the lost writes: by the
// unacknowledged ones, and the writes of two isolation timeouts, their projection or model.MinDecreeLead.
func (r *lossRun) getMaxExcessCount() int {
	acknowledged := r.listAcknowledged()
	_, end := acknowledged[len(acknowledged)-1].GetWallTimes()
	firstRecent := slices.IndexFunc(acknowledged, func(write *sim.Call) bool {
		sentAt, _ := write.GetWallTimes()
		return end.Sub(sentAt) <= 2*r.Config.Settings.IsolationTimeout
	})
	return len(r.writes) - len(acknowledged) + max(model.MinDecreeLead, len(acknowledged)-firstRecent, r.projectPeakRate(acknowledged[firstRecent:]))
}

// projectPeakRate returns the decrees of two isolation timeouts at the highest rate that a primary can have measured
// over writes, up to model.MaxProjectedDecreeLead.
func (r *lossRun) projectPeakRate(writes []*sim.Call) int {
	var peakRate float64
	for index := model.MinRateDecreeCount; index < len(writes); index++ {
		start, _ := writes[index-model.MinRateDecreeCount].GetWallTimes()
		end, _ := writes[index].GetWallTimes()
		peakRate = max(peakRate, model.MinRateDecreeCount/end.Sub(start).Seconds())
	}
	return int(min(model.MaxProjectedDecreeLead, peakRate*2*r.Config.Settings.IsolationTimeout.Seconds()))
}

func TestLossReportsCoverEveryLostWrite(t *testing.T) {
	var mutex sync.Mutex
	measurements := make(map[string][]lossMeasurement)
	runSweep(t, 1000, 12, func(t *testing.T, index int) string {
		scenario := lossScenarios[index%len(lossScenarios)]
		r := &lossRun{writeRate: meanWriteRate,
			testCluster: startCluster(t, sim.Options{Seed: uint64(index), Configure: func(settings *config.Settings) {
				// The product's timeouts set the lead of the decree limit.
				settings.IsolationTimeout, settings.MemoryTableSize = config.DefaultSettings().IsolationTimeout, 16<<20
				settings.LogSize = 2 << 20
			}})}
		if r.random.IntN(10) == 0 {
			r.writeRate *= hotRateFactor
		}
		r.SetValueSize(parcelValueSize)
		r.sendWrites()
		r.runWrites(time.Minute)
		r.runTask(wire.TaskCheckpoint)
		r.runWrites(20 * time.Second)
		scenario.inject(r)
		r.isStopped = true
		maxExcessCount := r.getMaxExcessCount()
		r.startAll()
		r.Run(2 * time.Second)
		if scenario.source == "block" {
			r.runTask(wire.TaskScrub)
		}
		loss := r.diagnose(0).Loss
		require.NotNil(t, loss)
		require.Equal(t, scenario.source, loss.LastDecreeSource)
		r.approveLoss(loss)
		measured := r.compareWithReceipts(loss)
		if scenario.source != "block" {
			require.LessOrEqual(t, measured.reportedCount-measured.lostCount, maxExcessCount)
		}
		require.Greater(t, r.putKeys(100_000, 100_001)[0].Response.Decree, loss.LastDecree)

		mutex.Lock()
		defer mutex.Unlock()
		measurements[scenario.source] = append(measurements[scenario.source], measured)
		return scenario.source
	})
	for _, source := range slices.Sorted(maps.Keys(measurements)) {
		var lostCounts, excessCounts, estimateErrors []int
		for _, measured := range measurements[source] {
			lostCounts = append(lostCounts, measured.lostCount)
			excessCounts = append(excessCounts, measured.reportedCount-measured.lostCount)
			estimateErrors = append(estimateErrors, measured.likelyCount-measured.lostCount)
		}
		t.Logf("%s, as min/median/p99/max: lost %v, reported and not lost %v, likely less lost %v",
			source, computeQuantiles(lostCounts), computeQuantiles(excessCounts), computeQuantiles(estimateErrors))
	}
}

func computeQuantiles(values []int) []int {
	slices.Sort(values)
	return []int{values[0], values[len(values)/2], values[len(values)*99/100], values[len(values)-1]}
}
