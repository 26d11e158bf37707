package node

import (
	"bytes"
	"cmp"
	"encoding/json"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	// A pass over the whole node starts once in each scrubInterval, which is also its deadline.
	scrubInterval = 7 * 24 * time.Hour
	// recoveredScrubDeadline is the time for the scrub of the partitions that have recovered or caught up.
	recoveredScrubDeadline = 24 * time.Hour
	// A late scrub reads at most maxLateRateFactor times as fast as one of the whole node that is on time.
	maxLateRateFactor = 2

	scrubPlanFile, scrubPlanVersion = "scrub", 1
)

// scrubPlan is the progress of the background scrub. Losing it only postpones a scrub.
type scrubPlan struct {
	Version int `json:"version"`
	// Recovered lists the partitions that go first, and RecoveredAt is the wall time from which their deadline counts.
	Recovered   []model.PartitionID `json:"recovered"`
	RecoveredAt int64               `json:"recovered_at"`
	// The pass that began at the wall time PassStartedAt has yet to cover the partitions from NextPartition on. That
	// is nil once the pass has ended.
	PassStartedAt int64              `json:"pass_started_at"`
	NextPartition *model.PartitionID `json:"next_partition"`
	// Current is the partition that is being read, or nil.
	Current *model.PartitionID `json:"current"`
	// recoveredSet is nil, or has the elements of Recovered.
	recoveredSet map[model.PartitionID]bool
}

func (p *scrubPlan) isRecovered(partition model.PartitionID) bool {
	if p.recoveredSet == nil {
		p.recoveredSet = make(map[model.PartitionID]bool)
		for _, recovered := range p.Recovered {
			p.recoveredSet[recovered] = true
		}
	}
	return p.recoveredSet[partition]
}

func (p *scrubPlan) isFinished() bool { return len(p.Recovered) == 0 && p.NextPartition == nil }

func (p *scrubPlan) addRecovered(wallTime int64, partitions ...model.PartitionID) {
	for _, partition := range partitions {
		if len(p.Recovered) == 0 {
			p.RecoveredAt = wallTime
		}
		if !p.isRecovered(partition) {
			p.Recovered, p.recoveredSet[partition] = append(p.Recovered, partition), true
		}
	}
}

// startPassIfDue also starts one if the wall clock has jumped back by a whole interval.
func (p *scrubPlan) startPassIfDue(wallTime int64) bool {
	if p.NextPartition != nil || time.Duration(wallTime-p.PassStartedAt).Abs() < scrubInterval {
		return false
	}
	p.PassStartedAt, p.NextPartition = wallTime, new(model.PartitionID)
	return true
}

// computeRate returns the bytes per second that meet both deadlines. sizes lists the node's partitions.
func (p *scrubPlan) computeRate(wallTime int64, sizes []wire.PartitionBytes) int64 {
	var totalBytes, recoveredBytes, passBytes float64
	for _, size := range sizes {
		totalBytes += float64(size.Bytes)
		if p.isRecovered(size.Partition) {
			recoveredBytes += float64(size.Bytes)
		}
		if p.NextPartition != nil && size.Partition >= *p.NextPartition {
			passBytes += float64(size.Bytes)
		}
	}
	getRate := func(remainingBytes float64, startedAt int64, deadline time.Duration) float64 {
		timeLeft := min(max(deadline-time.Duration(wallTime-startedAt), time.Second), deadline)
		return min(remainingBytes/timeLeft.Seconds(), maxLateRateFactor*totalBytes/deadline.Seconds())
	}
	return int64(getRate(recoveredBytes, p.RecoveredAt, recoveredScrubDeadline) + getRate(passBytes, p.PassStartedAt, scrubInterval))
}

// startPartition takes the next of the partitions in sizes, which is in ascending order.
func (p *scrubPlan) startPartition(sizes []wire.PartitionBytes) (partition model.PartitionID, found bool) {
	comparePartition := func(size wire.PartitionBytes, target model.PartitionID) int {
		return cmp.Compare(size.Partition, target)
	}
	for len(p.Recovered) > 0 && !found {
		partition, p.Recovered = p.Recovered[0], p.Recovered[1:]
		delete(p.recoveredSet, partition)
		_, found = slices.BinarySearchFunc(sizes, partition, comparePartition)
	}
	if next := p.NextPartition; !found && next != nil {
		p.NextPartition = nil
		if index, _ := slices.BinarySearchFunc(sizes, *next, comparePartition); index < len(sizes) {
			partition, found, p.NextPartition = sizes[index].Partition, true, new(sizes[index].Partition+1)
		}
	}
	if found {
		p.Current = &partition
	}
	return partition, found
}

// sizesPerScrubStep bounds the average number of partitions that the scrub of one partition examines.
const sizesPerScrubStep = 512

// scrubSurvey holds the sizes of a node's partitions, and the rate that follows from them, for several steps of the scrub.
type scrubSurvey struct {
	sizes              []wire.PartitionBytes
	rate               int64
	remainingStepCount int
}

// prepareStep precedes each call of startPartition.
func (s *scrubSurvey) prepareStep(plan *scrubPlan, wallTime int64, listSizes func() []wire.PartitionBytes) {
	if s.remainingStepCount--; s.remainingStepCount < 0 {
		s.sizes = listSizes()
		s.rate, s.remainingStepCount = plan.computeRate(wallTime, s.sizes), len(s.sizes)/sizesPerScrubStep
	}
}

func (p *scrubPlan) finishPartition() { p.Current = nil }

// resume adds the plan that an earlier run stored. Without a valid one, the first pass is due after scrubInterval.
func (p *scrubPlan) resume(encoded []byte, wallTime int64) {
	var stored scrubPlan
	if json.Unmarshal(encoded, &stored) != nil || stored.Version != scrubPlanVersion {
		stored = scrubPlan{Version: scrubPlanVersion, PassStartedAt: wallTime}
	}
	if stored.Current != nil {
		stored.addRecovered(wallTime, *stored.Current)
		stored.finishPartition()
	}
	stored.addRecovered(wallTime, p.Recovered...)
	*p = stored
}

// scrubPlanState is the I/O on the file of the scrubPlan. It takes these values in order, and then repeats the last two.
type scrubPlanState uint8

const (
	planUnloaded scrubPlanState = iota
	planLoading
	planIdle
	planSaving
)

func (n *Node) loadOrSaveScrubPlan(now time.Duration) {
	state := &n.tasks.scrub
	var encoded []byte
	var err error
	switch {
	case state.planState == planUnloaded:
		state.planState, state.startAt, state.saveAt = planLoading, now+scrubDelay, now+scrubSaveInterval
		n.driver.Go(func() { encoded, _, _ = vfs.ReadMirrored(n.options.FS, scrubPlanFile) }, func() {
			state.planState = planIdle
			state.plan.resume(encoded, n.driver.GetWallTime())
		})
	case state.planState == planIdle && now >= state.saveAt && n.HasSpace():
		state.saveAt = now + scrubSaveInterval
		if encoded, err = json.Marshal(state.plan); err != nil || bytes.Equal(encoded, state.savedPlan) {
			return
		}
		state.planState = planSaving
		n.driver.Go(func() { err = vfs.WriteMirrored(n.options.FS, scrubPlanFile, encoded) }, func() {
			if state.planState = planIdle; err == nil {
				state.savedPlan = encoded
			} else {
				n.options.Logger.Warn("failed to store the progress of the scrub", "error", err)
			}
		})
	}
}
