package drill

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/platform/sleep"
	"github.com/pinecrest-freight/salvor/internal/tools/load"
)

// Throttles of a rebuild step.
const (
	ThrottleController = "controller"
	ThrottleFixed      = "fixed"
	ThrottleNone       = "none"
)

const (
	// A rebuild step is a scale model of these.
	fullBandwidth, fullPartitionSize, fullFixedRate, fullDeadline = 1.25e9, 10e9, 40e6, time.Hour

	// writeOverhead approximates the bytes of a replicated write besides its value.
	writeOverhead = 100

	phasePaused, phaseRebuild, phaseRebuilt = "paused", "rebuild", "rebuilt"
)

// rebuildStep limits the running nodes to Bandwidth, and measures the load for Baseline with the rebuild paused.
// It then resumes the rebuild, and measures until every partition is healthy.
type rebuildStep struct {
	Bandwidth config.ByteSize `yaml:"bandwidth"`
	Deadline  time.Duration   `yaml:"deadline"`
	Baseline  time.Duration   `yaml:"baseline"`
}

func (s *rebuildStep) validate() error {
	return cmp.Or(checkAtLeast("bandwidth", s.Bandwidth, 1<<20),
		checkAtLeast("deadline", s.Deadline, time.Second), checkAtLeast("baseline", s.Baseline, time.Second))
}

// Rebuild is the result of a rebuild step.
type Rebuild struct {
	Throttle string `json:"throttle"`
	// The factors scale 10 Gbit/s, 10 GB and one hour down to the drill.
	BandwidthFactor float64 `json:"bandwidth_factor"`
	SizeFactor      float64 `json:"partition_size_factor"`
	DeadlineFactor  float64 `json:"deadline_factor"`
	Seconds         float64 `json:"seconds"`
	WritableSeconds float64 `json:"writable_seconds"`
	BytesMissing    int64   `json:"bytes_missing"`
	BytesMoved      int64   `json:"bytes_moved"`
	// LimitingNode sent or received the most rebuild bytes: LimitingBytes. Utilization is their share of its
	// bandwidth, less an average node's live writes.
	LimitingNode  string  `json:"limiting_node"`
	LimitingBytes int64   `json:"limiting_node_bytes"`
	Utilization   float64 `json:"limiting_node_utilization"`
	// The ratios compare the rebuild phase with the paused phase.
	P99Ratio     float64 `json:"write_p99_ratio"`
	GoodputRatio float64 `json:"goodput_ratio"`
	// Rates has the cluster's bytes per second, by seconds since the resume.
	Rates []Point `json:"rates"`

	liveNodeCount int
}

func (d *drill) decommissionNodes(ctx context.Context, unresolved targets) error {
	names, err := d.resolveTargets(ctx, unresolved)
	if err != nil {
		return err
	}
	return d.admin.Decommission(ctx, names)
}

func (d *drill) pauseRebuild(ctx context.Context) error {
	_, err := d.admin.SetRebuild(ctx, api.RebuildChange{Paused: new(true)})
	return err
}

func (d *drill) measureRebuild(ctx context.Context, s *rebuildStep) error {
	limit := step{Limit: &limitStep{Targets: targets{targetRunning}, Bandwidth: &s.Bandwidth}}
	if err := cmp.Or(d.pauseRebuild(ctx), d.applyFault(ctx, limit)); err != nil {
		return err
	}
	d.session.StartPhase(phasePaused)
	if err := sleep.ForDuration(ctx, s.Baseline); err != nil {
		return err
	}
	before, err := d.admin.GetStatus(ctx)
	if err != nil {
		return err
	}
	result := &Rebuild{
		Throttle: cmp.Or(d.options.Throttle, ThrottleController), BytesMissing: before.Rebuild.BytesRemaining,
		BandwidthFactor: float64(s.Bandwidth) / fullBandwidth, SizeFactor: float64(d.partitionSize) / fullPartitionSize,
		DeadlineFactor: s.Deadline.Seconds() / fullDeadline.Seconds(),
	}
	fixedRates := map[string]int64{ThrottleFixed: int64(fullFixedRate * result.BandwidthFactor), ThrottleNone: api.MaxFixedRate}
	rate := fixedRates[result.Throttle]
	d.session.StartPhase(phaseRebuild)
	start := time.Now()
	if _, err := d.admin.SetRebuild(ctx, api.RebuildChange{Paused: new(false), Deadline: &s.Deadline, FixedRate: &rate}); err != nil {
		return err
	}
	err = d.runWithTimeout(ctx, func(ctx context.Context) error {
		return d.admin.WaitForStatus(ctx, func(status *api.Status) bool {
			result.Seconds = time.Since(start).Seconds()
			if result.WritableSeconds == 0 && status.Partitions.ReadOnly == 0 {
				result.WritableSeconds = result.Seconds
			}
			if result.Seconds >= float64(len(result.Rates))*seriesInterval.Seconds() {
				result.Rates = append(result.Rates, Point{result.Seconds, float64(status.Rebuild.BytesPerSecond)})
			}
			return status.Partitions.Healthy == d.cluster.Config.Partitions
		})
	})
	d.session.StartPhase(phaseRebuilt)
	// Nodes report their counters in heartbeats.
	if err = cmp.Or(err, sleep.ForDuration(ctx, d.cluster.Config.Settings.Lease)); err != nil {
		return err
	}
	after, err := d.admin.GetStatus(ctx)
	if err == nil {
		result.countBytes(before, after)
		d.report.Rebuild = result
	}
	return err
}

func (r *Rebuild) countBytes(before, after *api.Status) {
	r.BytesMoved = after.Rebuild.BytesCopied - before.Rebuild.BytesCopied
	for index, node := range after.Nodes {
		old := before.Nodes[index]
		moved := max(node.RebuildBytesReceived-old.RebuildBytesReceived, node.RebuildBytesSent-old.RebuildBytesSent)
		if moved > r.LimitingBytes {
			r.LimitingNode, r.LimitingBytes = node.Name, moved
		}
		if node.Alive {
			r.liveNodeCount++
		}
	}
}

// findPhase returns the last phase with the given name, which must exist.
func findPhase(report *load.Report, name string) load.Summary {
	phases := slices.DeleteFunc(slices.Clone(report.Phases), func(phase load.Summary) bool { return phase.Name != name })
	return phases[len(phases)-1]
}

func (r *Rebuild) compareLoad(report *load.Report, valueSize int) {
	paused, running := findPhase(report, phasePaused), findPhase(report, phaseRebuild)
	if paused.Writes.P99 > 0 {
		r.P99Ratio, r.GoodputRatio = running.Writes.P99/paused.Writes.P99, running.Goodput/paused.Goodput
	}
	liveBytes := float64(running.Writes.Count) * float64(valueSize+writeOverhead) * model.ReplicaCount / float64(r.liveNodeCount)
	r.Utilization = float64(r.LimitingBytes) / (r.BandwidthFactor*fullBandwidth*r.Seconds - liveBytes)
}
