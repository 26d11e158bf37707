package drill

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/operator/triage"
	"github.com/pinecrest-freight/salvor/internal/platform/sleep"
	"github.com/pinecrest-freight/salvor/internal/tools/local"
)

// DemoOptions configures RunDemo.
type DemoOptions struct {
	// Output receives the narration.
	Output io.Writer
	// Pause is the reading time before each stage. The load continues during it.
	Pause time.Duration
	// Executable is the salvor binary. The default is the running one.
	Executable string
	// PrintTriage and PrintPartition print as `salvor diagnose` does.
	PrintTriage    func(*triage.Summary)
	PrintPartition func(api.PartitionDiagnosis)
}

// demo follows one partition through a power event.
type demo struct {
	*drill
	DemoOptions
	partition model.PartitionID
	// keys are the load's keys in the partition.
	keys []string
	// staleNode misses writes that currentNodes acknowledge.
	staleNode    string
	currentNodes []string
}

// RunDemo runs the guided power event, and returns as Run does. The report's times count from the recover command.
func RunDemo(ctx context.Context, options DemoOptions) (*Report, error) {
	scenario := newScenario("demo")
	scenario.Cluster = ClusterSpec{Nodes: 10, Racks: 5, Partitions: 120, Recovery: config.RecoveryManual, Settings: scenario.Cluster.Settings}
	scenario.Load.Rate, scenario.Load.KeyCount = 2000, 12_000
	fmt.Fprintf(options.Output,
		"== 1. Start a cluster\n\n%d storage nodes in %d racks hold %d partitions, three copies each. Every node is a process.\n"+
			"Recovery is manual, so that each stage can be inspected; by default it is automatic.\n",
		scenario.Cluster.Nodes, scenario.Cluster.Racks, scenario.Cluster.Partitions)
	runOptions := Options{Seed: 1, Executable: options.Executable, Progress: io.Discard}
	return runOnFreshCluster(ctx, scenario, runOptions, func(ctx context.Context, d *drill) error {
		return (&demo{drill: d, DemoOptions: options}).runStages(ctx)
	})
}

func (d *demo) runStages(ctx context.Context) error {
	d.printLine("All partitions are healthy after %.1f s.", time.Since(d.beginTime).Seconds())
	for index, stage := range []struct {
		title string
		run   func(context.Context) error
	}{
		{"Load it", d.loadCluster},
		{"Make one copy stale", d.makeCopyStale},
		{"Cut the power", d.cutPower},
		{"Only the stale copy returns", d.returnStaleCopy},
		{"The other nodes return", d.returnWitnesses},
		{"Recover", d.recoverPartitions},
		{"Give the cluster an archive", d.addArchive},
		{"Verify every acknowledged write", d.announceVerification},
	} {
		if err := sleep.ForDuration(ctx, d.Pause); err != nil {
			return err
		}
		d.printLine("\n== %d. %s\n", index+2, stage.title)
		if err := stage.run(ctx); err != nil {
			return fmt.Errorf("stage %q: %w", stage.title, err)
		}
	}
	return nil
}

func (d *demo) printLine(format string, arguments ...any) {
	fmt.Fprintf(d.Output, format+"\n", arguments...)
}

func (d *demo) loadCluster(ctx context.Context) error {
	start := time.Now()
	if err := d.runSteps(ctx, []step{{Fill: &struct{}{}}, {Phase: "before"}}); err != nil {
		return err
	}
	d.printLine(
		"Wrote %d parcels in %.1f s. From now on %d operations a second arrive, whatever fails.\nEach one is recorded with its result.",
		d.scenario.Load.KeyCount, time.Since(start).Seconds(), d.scenario.Load.Rate)
	for _, key := range d.session.ListWrittenKeys() {
		if d.cluster.Config.GetKeyMap().FindPartition([]byte(key)) == d.partition {
			d.keys = append(d.keys, key)
		}
	}
	return nil
}

func (d *demo) makeCopyStale(ctx context.Context) error {
	if err := d.runStep(ctx, step{Wait: waitHealthy}); err != nil {
		return err
	}
	list, err := d.admin.GetPartitions(ctx)
	if err != nil {
		return err
	}
	replicas := list.Partitions[d.partition].Replicas
	d.staleNode, d.currentNodes = replicas[len(replicas)-1], replicas[:len(replicas)-1]
	d.printLine("Partition %d is on %s.\n$ salvor local kill %s", d.partition, strings.Join(replicas, ", "), d.staleNode)
	start := time.Now()
	if err := d.runSteps(ctx, []step{{Phase: "outage"}, {Kill: targets{d.staleNode}}}); err != nil {
		return err
	}
	if err := d.session.WriteKeys(ctx, d.keys, d.scenario.Timeout); err != nil {
		return err
	}
	d.printLine("%.2f s later, %s have acknowledged new values for all %d parcels of partition %d.\n%s has only the old values.",
		time.Since(start).Seconds(), strings.Join(d.currentNodes, " and "), len(d.keys), d.partition, d.staleNode)
	return nil
}

func (d *demo) cutPower(ctx context.Context) error {
	racks := targets{d.getRack(d.staleNode)}
	for _, name := range d.currentNodes {
		racks = append(racks, d.getRack(name))
	}
	slices.Sort(racks)
	d.printLine("%d of %d racks lose power. Writes that were not synced are discarded or torn.\n$ salvor local power-cut %s --torn",
		len(racks), d.report.Racks, strings.Join(racks, " "))
	if err := d.runStep(ctx, step{PowerCut: &powerCutStep{Targets: racks, Torn: true}}); err != nil {
		return err
	}
	if _, err := d.waitUntilSettled(ctx); err != nil {
		return err
	}
	state, err := triage.Run(ctx, d.admin, d.cluster.Config)
	if err != nil {
		return err
	}
	d.printLine("Partitions: %s.\n\n$ salvor diagnose", state.Status.Partitions)
	d.PrintTriage(state.Summary)
	return nil
}

// showDiagnosis prints the partition's diagnosis once it has evidence from all of nodes.
func (d *demo) showDiagnosis(ctx context.Context, nodes ...string) (diagnosed api.PartitionDiagnosis, err error) {
	err = d.waitUntil(ctx, pollInterval, func(ctx context.Context) error {
		diagnosis, err := d.admin.Diagnose(ctx, &d.partition)
		if err != nil {
			return err
		}
		diagnosed = diagnosis.Partitions[0]
		for _, name := range nodes {
			if !slices.ContainsFunc(diagnosed.Survivors, func(survivor api.Survivor) bool { return survivor.Node == name }) {
				return fmt.Errorf("the diagnosis of partition %d has no evidence from %s", d.partition, name)
			}
		}
		return nil
	})
	if err == nil {
		d.printLine("\n$ salvor diagnose --partition %d", d.partition)
		d.PrintPartition(diagnosed)
	}
	return diagnosed, err
}

func (d *demo) returnStaleCopy(ctx context.Context) error {
	d.printLine("$ salvor local start %s", d.staleNode)
	if err := d.runStep(ctx, newStartStep(d.staleNode)); err != nil {
		return err
	}
	diagnosed, err := d.showDiagnosis(ctx, d.staleNode)
	if err != nil {
		return err
	}
	errorCounts, err := d.session.TryReads(ctx, d.keys)
	if err != nil {
		return err
	}
	refusedCount := errorCounts["UNAVAILABLE"]
	if refusedCount != len(d.keys) || len(local.ExcludeNames(d.currentNodes, diagnosed.WaitingFor)) > 0 {
		return fmt.Errorf("%d of %d reads answered UNAVAILABLE, and the diagnosis waits for %v; expected all reads, and %v",
			refusedCount, len(d.keys), diagnosed.WaitingFor, d.currentNodes)
	}
	d.printLine("\n%s has an intact copy, and it is refused: %d of %d reads answered UNAVAILABLE, none an old value.\nThe proof is on %s.",
		d.staleNode, refusedCount, len(d.keys), strings.Join(diagnosed.WaitingFor, " and "))
	return nil
}

func (d *demo) returnWitnesses(ctx context.Context) error {
	d.printLine("$ salvor local start %s", strings.Join(d.stopped, " "))
	if err := d.runStep(ctx, newStartStep(targetStopped)); err != nil {
		return err
	}
	_, err := d.showDiagnosis(ctx, d.currentNodes...)
	return err
}

func (d *demo) recoverPartitions(ctx context.Context) error {
	d.printLine("$ salvor recover --wait 1m")
	err := d.runSteps(ctx, []step{
		{Probe: &struct{}{}}, {Phase: "recovery"}, {Recover: &struct{}{}}, {Wait: waitWritable}, {Wait: waitHealthy}, {Phase: "after"},
	})
	if err == nil {
		d.printLine("Every partition acknowledged a write within %.2f s of that command, and all have three copies again.",
			d.measurement.findLastWriteTime().Sub(d.measurement.beginTime).Seconds())
	}
	return err
}

func (d *demo) announceVerification(context.Context) error {
	d.printLine("Reading every parcel back, and checking the whole history for lost writes and stale reads.")
	return nil
}
