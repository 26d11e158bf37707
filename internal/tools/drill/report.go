package drill

import (
	"context"
	"fmt"
	"os"
	"regexp"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/platform/sleep"
	"github.com/pinecrest-freight/salvor/internal/tools/history"
	"github.com/pinecrest-freight/salvor/internal/tools/load"
	"github.com/pinecrest-freight/salvor/internal/tools/local"
)

// minReadBackTimeout is how long a failed final read is retried even if a partition is dead.
const minReadBackTimeout = 10 * time.Second

// Report is the result of a drill.
type Report struct {
	Scenario string `json:"scenario"`
	Passed   bool   `json:"passed"`
	// Failures lists the failed step, the violations and the processes that crashed.
	Failures   []string `json:"failures"`
	Seed       uint64   `json:"seed"`
	Nodes      int      `json:"nodes"`
	Racks      int      `json:"racks"`
	Partitions int      `json:"partitions"`
	Rate       int      `json:"rate"`
	// Directory is set if it was kept.
	Directory string `json:"directory,omitempty"`
	// Recovery is nil if no probe step ran.
	Recovery *Recovery `json:"recovery"`
	// Outage is nil if no outage step finished.
	Outage *Outage `json:"outage,omitempty"`
	// Losses is nil if the drill approved nothing.
	Losses *LossComparison `json:"losses,omitempty"`
	// Stalls is nil if no watch step ran.
	Stalls   *Stalls  `json:"write_stalls"`
	Verdicts Verdicts `json:"node_verdicts"`
	// Rebuild is nil if no rebuild step finished.
	Rebuild *Rebuild `json:"rebuild,omitempty"`
	// BytesMoved counts assembly, catch-up and repair since the probe step, or since the start without one.
	BytesMoved   int64 `json:"bytes_moved"`
	BytesDamaged int64 `json:"bytes_damaged"`
	// TableBytes is the size of all nodes' tables at the end.
	TableBytes int64           `json:"table_bytes"`
	Scrubs     []api.TaskState `json:"scrubs"`
	Alarms     []string        `json:"alarms"`
	Load       *load.Report    `json:"load"`
	Check      *history.Result `json:"check"`
}

// Recovery describes the partitions that were not writable at the probe step. Times are in seconds from it.
type Recovery struct {
	DeadCount     int `json:"dead_partitions"`
	ReadOnlyCount int `json:"read_only_partitions"`
	// MetadataBehindCount counts the dead partitions with acknowledged writes beyond their lazy committed point.
	MetadataBehindCount int `json:"metadata_behind_partitions"`
	// RecoveredCount counts the dead partitions that acknowledged a write, and had no approval.
	RecoveredCount int     `json:"recovered_without_approval"`
	RecoveredShare float64 `json:"share_recovered_without_approval"`
	// Writable is nil unless every partition with two usable copies acknowledged a write.
	*Writable
	// PowerReturn is nil without a power_return step.
	*PowerReturn
	// ProbeResolution is the longest interval between two probes of one partition.
	ProbeResolution float64 `json:"probe_resolution_seconds"`
	// TimeToThreeCopies is nil if not every partition became healthy.
	TimeToThreeCopies *float64 `json:"time_to_three_copies_seconds"`
	// Floor is when the last restarted node had read its log.
	Floor  float64 `json:"floor_seconds"`
	Stages []Stage `json:"stages"`
}

// Writable holds the times to writable, in seconds.
type Writable struct {
	Time float64 `json:"time_to_writable_seconds"`
	// TimeFromLastWave counts from the last start that gave a partition its second usable copy.
	TimeFromLastWave float64 `json:"time_from_last_wave_seconds"`
	// PartitionP50, PartitionP99 and PartitionMax count from the start of each partition's second usable copy.
	PartitionP50 float64 `json:"partition_p50_seconds"`
	PartitionP99 float64 `json:"partition_p99_seconds"`
	PartitionMax float64 `json:"partition_max_seconds"`
}

func (d *drill) newReport() *Report {
	cluster := d.cluster.Config
	report := &Report{
		Scenario: d.scenario.Name, Seed: d.options.Seed, Rate: d.scenario.Load.Rate,
		Nodes: len(cluster.Nodes), Racks: len(cluster.ListRacks()), Partitions: cluster.Partitions,
	}
	if d.options.Keep {
		report.Directory = d.directory
	}
	return report
}

func (r *Report) addFailure(err error) {
	if err != nil {
		r.Failures = append(r.Failures, err.Error())
	}
}

// completeReport makes the final reads, and checks the history and the processes' logs.
func (d *drill) completeReport(ctx context.Context, historyPath string) error {
	keys := d.session.ListWrittenKeys()
	d.printProgress("reading back %d keys", len(keys))
	unreadCounts, err := d.session.ReadBack(ctx, keys, d.getReadBackTimeout(ctx))
	if err != nil {
		return err
	}
	file, err := history.LoadFile(historyPath)
	if err != nil {
		return err
	}
	d.printProgress("checking %d operations", len(file.Operations))
	report := d.report
	report.Check = history.Check(file.Operations, history.Options{
		Clocks: d.worstClocks, Losses: d.listApprovedLosses(), KeyMap: file.KeyMap,
	})
	report.addFailure(report.Check.GetError())
	if unreadCounts[load.PrefixDamaged] == report.Check.IncompleteParcelCount {
		delete(unreadCounts, load.PrefixDamaged)
	}
	if len(unreadCounts) > 0 {
		report.addFailure(fmt.Errorf("final reads failed, so their keys are unverified: %v", unreadCounts))
	}
	if d.measurement != nil {
		report.Recovery = d.summarizeRecovery(file.Operations)
		report.Recovery.Stages, report.Recovery.Floor = d.summarizeStages()
	}
	if len(d.approvals) > 0 {
		d.compareLosses(file.Operations)
	}
	if d.outage != nil {
		report.Outage = d.outage.countWrites(file.Operations, file.KeyMap, d.preloadedSizes)
	}
	if d.watch != nil {
		report.Stalls = d.watch.findLongestStalls(file.Operations)
	}
	if report.Rebuild != nil {
		report.Rebuild.compareLoad(report.Load, d.scenario.Load.GetMeanValueSize())
	}
	report.addFailure(d.addFinalStatus(ctx))
	report.addFailure(d.findCrash())
	report.addFailure(d.countVerdicts())
	report.Passed = len(report.Failures) == 0
	if !report.Passed {
		report.addFailure(d.describeDeadPartitions(ctx))
	}
	return nil
}

// getReadBackTimeout returns the scenario's timeout if no partition is dead, since a read then fails only on a slow machine.
func (d *drill) getReadBackTimeout(ctx context.Context) time.Duration {
	if status, err := d.admin.GetStatus(ctx); err == nil && status.Partitions.Dead == 0 {
		return max(minReadBackTimeout, d.scenario.Timeout)
	}
	return minReadBackTimeout
}

func (d *drill) addFinalStatus(ctx context.Context) error {
	// Nodes report their counters in heartbeats.
	if err := sleep.ForDuration(ctx, d.cluster.Config.Settings.Lease/2); err != nil {
		return err
	}
	status, err := d.admin.GetStatus(ctx)
	if err != nil {
		return fmt.Errorf("final status: %w", err)
	}
	d.report.Alarms, d.report.BytesMoved = status.Alarms, status.Rebuild.BytesCopied
	// A new metadata leader counts from a lower total.
	if m := d.measurement; m != nil && m.bytesCopied <= status.Rebuild.BytesCopied {
		d.report.BytesMoved -= m.bytesCopied
	}
	for _, node := range status.Nodes {
		d.report.TableBytes += node.TableBytes
	}
	return nil
}

var crashPattern = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE).*(\n.*){0,12}`)

// findCrash returns the first panic in any log. A later step may have restarted the process and hidden it.
func (d *drill) findCrash() error {
	names, err := d.cluster.ResolveTargets(local.TargetAll)
	if err != nil {
		return err
	}
	for _, name := range names {
		log, err := os.ReadFile(d.cluster.GetLogFile(name))
		if err != nil {
			return err
		}
		if crash := crashPattern.Find(log); crash != nil {
			return fmt.Errorf("%s crashed: %s", name, crash)
		}
	}
	return nil
}

func (d *drill) describeDeadPartitions(ctx context.Context) error {
	diagnosis, err := d.admin.Diagnose(ctx, nil)
	if err != nil || len(diagnosis.Partitions) == 0 {
		return err
	}
	first := diagnosis.Partitions[0]
	return fmt.Errorf("%d partitions are dead or damaged; partition %d is %s: %s",
		len(diagnosis.Partitions), first.ID, first.Verdict, first.Reason)
}
