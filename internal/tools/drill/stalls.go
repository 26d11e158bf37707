package drill

import (
	"bytes"
	"context"
	"os"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/tools/history"
	"github.com/pinecrest-freight/salvor/internal/tools/local"
)

// Stalls is the longest time, in seconds, between two acknowledged writes of one partition after the watch
// step, by what the partition had on the watched nodes. Other shows the gaps that the load itself leaves.
type Stalls struct {
	Primary float64 `json:"primary_seconds"`
	Backup  float64 `json:"backup_seconds"`
	Other   float64 `json:"other_seconds"`
}

// Verdicts counts the times that a metadata leader declared a node down or impaired. Any beyond the injected faults is a
// false failover.
type Verdicts struct {
	Down     int `json:"down"`
	Impaired int `json:"impaired"`
}

// countVerdicts reads the members' logs, which outlast elections.
func (d *drill) countVerdicts() error {
	for _, member := range d.cluster.Config.Metas {
		log, err := os.ReadFile(d.cluster.GetLogFile(member.Name))
		if err != nil {
			return err
		}
		d.report.Verdicts.Down += bytes.Count(log, []byte("node is down"))
		d.report.Verdicts.Impaired += bytes.Count(log, []byte("node is impaired"))
	}
	return nil
}

// stallWatch is the state at a watch step.
type stallWatch struct {
	nodes      []string
	partitions []api.Partition
	// beginTime is on the clock of the history.
	beginTime int64
}

func (d *drill) beginWatch(ctx context.Context, watched targets) error {
	nodes, err := d.resolveTargets(ctx, watched)
	if err != nil {
		return err
	}
	list, err := d.admin.GetPartitions(ctx)
	if err == nil {
		d.watch = &stallWatch{nodes, list.Partitions, history.GetTime()}
	}
	return err
}

func (w *stallWatch) findLongestStalls(operations []history.Operation) *Stalls {
	times := make([][]int64, len(w.partitions))
	for index := range operations {
		if write := &operations[index]; write.Receipt.Decree != 0 && !write.IsDuplicate() && write.Return > w.beginTime {
			times[write.Receipt.Partition] = append(times[write.Receipt.Partition], write.Return)
		}
	}
	stalls := &Stalls{}
	for index, partition := range w.partitions {
		longest := &stalls.Other
		if partition.Primary != nil && slices.Contains(w.nodes, *partition.Primary) {
			longest = &stalls.Primary
		} else if len(local.ExcludeNames(partition.Replicas, w.nodes)) < len(partition.Replicas) {
			longest = &stalls.Backup
		}
		slices.Sort(times[index])
		previous := w.beginTime
		for _, current := range times[index] {
			*longest, previous = max(*longest, time.Duration(current-previous).Seconds()), current
		}
	}
	return stalls
}
