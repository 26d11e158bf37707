package drill

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/tools/history"
	"github.com/pinecrest-freight/salvor/internal/tools/load"
	"github.com/pinecrest-freight/salvor/internal/tools/local"
)

// outageStep limits every node's link to Bandwidth, and takes the targets' network and power for Duration. Their peers
// see no connection reset. The targets are still stopped at its end.
type outageStep struct {
	Targets   targets         `yaml:"targets"`
	Duration  time.Duration   `yaml:"duration"`
	Bandwidth config.ByteSize `yaml:"bandwidth"`
}

func (s *outageStep) validate() error {
	return cmp.Or(s.Targets.validate(), checkAtLeast("duration", s.Duration, time.Second), checkAtLeast("bandwidth", s.Bandwidth, 1<<20))
}

// Outage counts the writes that began during an outage step.
type Outage struct {
	Seconds    float64 `json:"seconds"`
	WriteCount int     `json:"writes"`
	// LoneCount partitions were left with one live copy. LoneBytes is their preloaded size.
	LoneCount int   `json:"partitions_with_one_copy"`
	LoneBytes int64 `json:"bytes_with_one_copy"`
	// The counts of writes that were not acknowledged, whatever the error.
	RefusedWithoutCopy int `json:"refused_writes_without_live_copy"`
	RefusedWithCopy    int `json:"refused_writes_with_live_copy"`
	// MinRefusedWithCopy is modelled by computeMinRefusedWrites.
	MinRefusedWithCopy int `json:"min_refused_writes_with_live_copy"`
}

// outagePeriod is the record of an outage step. Its times are on the clock of the history.
type outagePeriod struct {
	beginTime, endTime int64
	bandwidth          float64
	// survivors holds the replicas of each partition that kept their power.
	survivors [][]string
	// partitions and nodes are the state before the outage.
	partitions []api.Partition
	nodes      []api.NodeStatus
	// backlog is nil unless the scenario has a power_return step.
	backlog *load.Backlog
}

func (d *drill) runOutage(ctx context.Context, s *outageStep) error {
	names, err := d.resolveTargets(ctx, s.Targets)
	if err != nil {
		return err
	}
	list, err := d.admin.GetPartitions(ctx)
	if err != nil {
		return err
	}
	status, err := d.admin.GetStatus(ctx)
	if err != nil {
		return err
	}
	period := &outagePeriod{beginTime: history.GetTime(), bandwidth: float64(s.Bandwidth), partitions: list.Partitions, nodes: status.Nodes}
	if slices.ContainsFunc(d.scenario.Steps, func(other step) bool { return other.PowerReturn != nil }) {
		period.backlog = d.session.RetainFailedWrites(d.cluster.Config.GetKeyMap())
	}
	for _, partition := range list.Partitions {
		period.survivors = append(period.survivors, local.ExcludeNames(partition.Replicas, names))
	}
	steps := []step{{Limit: &limitStep{Targets: targets{local.TargetNodes}, Bandwidth: &s.Bandwidth}}}
	if len(names) < d.countProcesses() {
		steps = append(steps, step{Isolate: &isolateStep{Targets: names}})
	}
	for _, current := range append(steps, step{PowerCut: &powerCutStep{Targets: names, Torn: true}}, step{Sleep: s.Duration}, step{Heal: names}) {
		if err := d.runStep(ctx, current); err != nil {
			return err
		}
	}
	period.endTime, d.outage = history.GetTime(), period
	return nil
}

// countWrites takes the size of each partition.
func (p *outagePeriod) countWrites(operations []history.Operation, keyMap model.KeyMap, sizes []int64) *Outage {
	result := &Outage{Seconds: time.Duration(p.endTime - p.beginTime).Seconds()}
	writeCounts := make([]int, len(p.survivors))
	for index := range operations {
		write := &operations[index]
		if !write.Kind.IsWrite() || write.Call < p.beginTime || write.Call >= p.endTime {
			continue
		}
		partition := keyMap.FindPartition([]byte(write.Key))
		writeCounts[partition]++
		result.WriteCount++
		switch {
		case write.Outcome == history.OK:
		case len(p.survivors[partition]) == 0:
			result.RefusedWithoutCopy++
		default:
			result.RefusedWithCopy++
		}
	}
	copiesBySource := map[string][]secondCopy{}
	for partition, survivors := range p.survivors {
		if len(survivors) == 1 {
			result.LoneCount++
			result.LoneBytes += sizes[partition]
			copiesBySource[survivors[0]] = append(copiesBySource[survivors[0]],
				secondCopy{seconds: float64(sizes[partition]) / p.bandwidth, writeRate: float64(writeCounts[partition]) / result.Seconds})
		}
	}
	for _, copies := range copiesBySource {
		result.MinRefusedWithCopy += int(computeMinRefusedWrites(copies, result.Seconds))
	}
	return result
}

// secondCopy occupies its source's link for seconds. Until it ends, its partition refuses writeRate writes per second.
type secondCopy struct{ seconds, writeRate float64 }

// computeMinRefusedWrites models a source that uses its whole link from the first instant, in descending order of
// writeRate / seconds. That order is optimal (Smith's rule) if all copies end within outageSeconds. It sorts copies.
func computeMinRefusedWrites(copies []secondCopy, outageSeconds float64) (count float64) {
	slices.SortFunc(copies, func(a, b secondCopy) int { return cmp.Compare(b.writeRate/b.seconds, a.writeRate/a.seconds) })
	elapsedSeconds := 0.0
	for _, current := range copies {
		elapsedSeconds += current.seconds
		count += current.writeRate * min(elapsedSeconds, outageSeconds)
	}
	return count
}
