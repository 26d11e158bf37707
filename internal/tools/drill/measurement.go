package drill

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/operator/triage"
	"github.com/pinecrest-freight/salvor/internal/platform/sleep"
	"github.com/pinecrest-freight/salvor/internal/tools/history"
	"github.com/pinecrest-freight/salvor/internal/tools/load"
	"github.com/pinecrest-freight/salvor/internal/tools/local"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	pollInterval = 50 * time.Millisecond
	// settleInterval is how long the partition states must not change before a measurement begins.
	settleInterval = 250 * time.Millisecond
)

var stateDead, stateReadOnly = wire.StateDead.String(), wire.StateReadOnly.String()

// measurement follows the partitions that were not writable at the probe step.
type measurement struct {
	beginTime time.Time
	// partitions is the state at beginTime, indexed by ID.
	partitions  []api.Partition
	bytesCopied int64
	memberNames []string
	// savedDecrees holds the lazily saved committed point of each dead partition without a live copy.
	savedDecrees map[model.PartitionID]model.Decree
	prober       *prober
	// powerReturn is nil if a probe step began the measurement.
	powerReturn *powerReturnStep

	// background runs the prober, and sets healthyTime. Both end with the script's context.
	background  sync.WaitGroup
	healthyTime time.Time
	// timings is taken when every partition is healthy.
	timings *api.Timings
	// healthObserved is closed once healthyTime and timings have their final values.
	healthObserved chan struct{}
}

// waitUntilSettled returns the partitions once the metadata service has acted on every stopped node.
func (d *drill) waitUntilSettled(ctx context.Context) (partitions []api.Partition, err error) {
	// Until a stopped primary's lease has expired, its partitions are dead even if a backup survives.
	if err := sleep.ForDuration(ctx, time.Until(d.lastStopTime.Add(d.cluster.Config.Settings.Lease*5/4))); err != nil {
		return nil, err
	}
	err = d.waitUntil(ctx, settleInterval, func(ctx context.Context) error {
		list, err := d.admin.GetPartitions(ctx)
		if err != nil {
			return err
		}
		previous := partitions
		partitions = list.Partitions
		for _, partition := range partitions {
			if partition.State != stateDead && len(local.ExcludeNames(partition.Replicas, d.stopped)) < len(partition.Replicas) {
				return fmt.Errorf("partition %d is %s with a stopped node among its replicas %v",
					partition.ID, partition.State, partition.Replicas)
			}
		}
		if !slices.EqualFunc(previous, partitions, func(a, b api.Partition) bool { return a.State == b.State }) {
			return errors.New("the partition states keep changing")
		}
		return nil
	})
	return partitions, err
}

func (d *drill) beginMeasurement(ctx context.Context) error {
	partitions, err := d.waitUntilSettled(ctx)
	if err != nil {
		return err
	}
	state, err := triage.Run(ctx, d.admin, d.cluster.Config)
	if err != nil {
		return err
	}
	m := &measurement{
		partitions: partitions, bytesCopied: state.Status.Rebuild.BytesCopied,
		savedDecrees: map[model.PartitionID]model.Decree{},
	}
	for _, partition := range state.Diagnosis.Partitions {
		if partition.Loss != nil && len(partition.Survivors) == 0 {
			m.savedDecrees[partition.ID] = partition.Loss.CommittedThrough
		}
	}
	d.printProgress("partitions: %s", state.Status.Partitions)
	d.startProbes(ctx, m)
	return nil
}

// startProbes starts the clock of m, and follows its partitions until they are writable and healthy.
func (d *drill) startProbes(ctx context.Context, m *measurement) {
	for _, member := range d.cluster.Config.Metas {
		m.memberNames = append(m.memberNames, member.Name)
	}
	var unwritable []model.PartitionID
	for _, partition := range m.partitions {
		if partition.State == stateDead || partition.State == stateReadOnly {
			unwritable = append(unwritable, partition.ID)
		}
	}
	m.prober = newProber(d.probeClient, d.cluster.Config.GetKeyMap(), unwritable)
	if d.options.Protocol == load.ProtocolRESP {
		m.prober.client = d.session
	}
	m.beginTime, m.healthObserved, d.measurement = time.Now(), make(chan struct{}), m
	m.background.Go(func() { m.prober.probeUntilWritable(ctx) })
	m.background.Go(func() {
		defer close(m.healthObserved)
		if d.admin.WaitUntilHealthy(ctx) == nil {
			m.healthyTime = time.Now()
			m.timings, _ = d.admin.GetTimings(ctx) // Without them the report has no stages.
		}
	})
}

// findQuorumTime returns when a majority of the members had started, and at least the beginning of the measurement.
func (d *drill) findQuorumTime() time.Time {
	var times []time.Time
	for _, name := range local.ExcludeNames(d.measurement.memberNames, d.stopped) {
		times = append(times, d.startTimes[name])
	}
	slices.SortFunc(times, time.Time.Compare)
	if index := len(d.measurement.memberNames) / 2; index < len(times) {
		return getLaterTime(times[index], d.measurement.beginTime)
	}
	return d.measurement.beginTime
}

// listCopyStartTimes returns when each usable copy of a partition had started beside a metadata quorum, in order. The usable
// copies of a dead partition are its witnesses.
func (d *drill) listCopyStartTimes(id model.PartitionID) (times []time.Time) {
	partition := d.measurement.partitions[id]
	usable := partition.Copies
	if partition.State == stateDead {
		usable = partition.Replicas
	}
	quorumTime := d.findQuorumTime()
	for _, name := range local.ExcludeNames(usable, d.stopped) {
		times = append(times, getLaterTime(d.startTimes[name], quorumTime))
	}
	slices.SortFunc(times, time.Time.Compare)
	return times
}

// findReadyTime returns when the second usable copy of a partition started. One that is late after a return of the power does not count.
func (d *drill) findReadyTime(id model.PartitionID) (readyTime time.Time, hasTwoCopies bool) {
	times, powerReturn := d.listCopyStartTimes(id), d.measurement.powerReturn
	if len(times) < 2 || powerReturn != nil && times[1].Sub(times[0]) > powerReturn.LateAfter/2 {
		return time.Time{}, false
	}
	return times[1], true
}

func getLaterTime(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

func (d *drill) listProbesWithTwoCopies() []*probe {
	return slices.DeleteFunc(slices.Clone(d.measurement.prober.probes), func(current *probe) bool {
		_, hasTwoCopies := d.findReadyTime(current.partition)
		return !hasTwoCopies
	})
}

func (d *drill) waitUntilWritable(ctx context.Context) error {
	probes := d.listProbesWithTwoCopies()
	return d.waitUntil(ctx, 10*time.Millisecond, func(context.Context) error { return describeUnwritable(probes) })
}

func (m *measurement) findLastWriteTime() time.Time {
	last := m.beginTime
	for _, current := range m.prober.probes {
		if current.isWritable() {
			last = getLaterTime(last, *current.writeTime.Load())
		}
	}
	return last
}

// countMetadataBehind counts the dead partitions with a write acknowledged beyond their saved committed point.
func (m *measurement) countMetadataBehind(operations []history.Operation) int {
	beginTime, behind := history.GetTime()-int64(time.Since(m.beginTime)), map[model.PartitionID]bool{}
	for index := range operations {
		write := &operations[index]
		if saved, exists := m.savedDecrees[write.Receipt.Partition]; exists && write.Receipt.Decree > saved && write.Return < beginTime {
			behind[write.Receipt.Partition] = true
		}
	}
	return len(behind)
}

// summarizeRecovery requires that the measurement's background work has ended.
func (d *drill) summarizeRecovery(operations []history.Operation) *Recovery {
	m := d.measurement
	summary := &Recovery{
		MetadataBehindCount: m.countMetadataBehind(operations), ProbeResolution: m.prober.longestSweep.Seconds(), RecoveredShare: 1,
	}
	var delays []time.Duration
	lastReadyTime, lastWriteTime := m.beginTime, m.beginTime
	isApproved := map[model.PartitionID]bool{}
	for _, approval := range d.approvals {
		isApproved[approval.Partition] = true
	}
	for _, current := range m.prober.probes {
		isDead := m.partitions[current.partition].State == stateDead
		if isDead {
			summary.DeadCount++
		} else {
			summary.ReadOnlyCount++
		}
		if isDead && current.isWritable() && !isApproved[current.partition] {
			summary.RecoveredCount++
		}
		if readyTime, hasTwoCopies := d.findReadyTime(current.partition); hasTwoCopies && current.isWritable() {
			delays = append(delays, max(0, current.writeTime.Load().Sub(readyTime)))
			lastReadyTime, lastWriteTime = getLaterTime(lastReadyTime, readyTime), getLaterTime(lastWriteTime, *current.writeTime.Load())
		}
	}
	if summary.DeadCount > 0 {
		summary.RecoveredShare = float64(summary.RecoveredCount) / float64(summary.DeadCount)
	}
	if len(delays) > 0 && describeUnwritable(d.listProbesWithTwoCopies()) == nil {
		summary.Writable = &Writable{
			Time: lastWriteTime.Sub(m.beginTime).Seconds(), TimeFromLastWave: max(0, lastWriteTime.Sub(lastReadyTime).Seconds()),
		}
		summary.PartitionP50, summary.PartitionP99 = computePercentiles(delays)
		summary.PartitionMax = slices.Max(delays).Seconds()
	}
	if m.powerReturn != nil {
		summary.PowerReturn = d.summarizePowerReturn(operations)
	}
	if !m.healthyTime.IsZero() {
		summary.TimeToThreeCopies = new(m.healthyTime.Sub(m.beginTime).Seconds())
	}
	return summary
}

// computePercentiles returns seconds, and sorts durations, which is not empty.
func computePercentiles(durations []time.Duration) (p50, p99 float64) {
	slices.Sort(durations)
	return durations[len(durations)/2].Seconds(), durations[len(durations)*99/100].Seconds()
}
