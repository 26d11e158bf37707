package drill

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/pinecrest-freight/salvor/client"
	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/operator/admin"
	"github.com/pinecrest-freight/salvor/internal/platform/sleep"
	"github.com/pinecrest-freight/salvor/internal/tools/history"
	"github.com/pinecrest-freight/salvor/internal/tools/load"
	"github.com/pinecrest-freight/salvor/internal/tools/local"
)

const (
	historyFileName = "history.jsonl"
	seriesInterval  = 500 * time.Millisecond
)

// Options configures one run of a scenario.
type Options struct {
	// Seed selects the faults and the operations.
	Seed uint64
	// Directory is missing or empty. The default is a new temporary directory.
	Directory string
	// Keep keeps the directory, with its cluster, logs and history.
	Keep bool
	// Protocol is that of the load, and of the probes of a probe step.
	Protocol string
	// TLS gives the cluster credentials.
	TLS bool
	// Executable is the salvor binary. The default is the running one.
	Executable string
	// IsOtherBuild is set if Executable may be an earlier release. The nodes then have no cluster ports.
	IsOtherBuild bool
	// Throttle applies to a rebuild step. The default is ThrottleController.
	Throttle string
	// Progress receives one line for each step.
	Progress io.Writer
}

// drill is the state of one run. One goroutine runs the steps.
type drill struct {
	scenario  *Scenario
	options   Options
	directory string
	beginTime time.Time
	random    *rand.Rand
	report    *Report

	cluster *local.Cluster
	admin   *admin.Client
	session *load.Session
	// probeClient is separate from the load's clients, so that neither waits for the other's lock.
	probeClient *client.Client

	watch      *stallWatch
	selections map[string][]string
	// stopped lists the processes that the drill has stopped, in that order.
	stopped []string
	// disconnected holds the processes that are paused, isolated or without a disk.
	disconnected []string
	// lastStopTime is when the drill last stopped a process.
	lastStopTime time.Time
	// startTimes holds the last restart of each process.
	startTimes map[string]time.Time
	// checkpointSequence is the load's last sequence at the end of the last checkpoint step.
	checkpointSequence uint64
	// partitionSize is the average of preloadedSizes, which the last preload step wrote to each partition.
	partitionSize  int64
	preloadedSizes []int64
	// outage is nil until an outage step has ended.
	outage *outagePeriod
	// measurement is nil before the probe step.
	measurement *measurement
	// wrongClocks holds the processes whose wall clocks are shifted now.
	wrongClocks []string
	worstClocks history.Clocks
	// approvals holds the drill's approvals, each with the report that preceded it.
	approvals []api.Approval
}

// Run runs a scenario. An error means that the drill could not start, clean up or finish; a drill that ran
// returns a report, whose Failures tell whether it passed. No process remains in either case.
func Run(ctx context.Context, scenario *Scenario, options Options) (*Report, error) {
	return runOnFreshCluster(ctx, scenario, options, func(ctx context.Context, d *drill) error {
		return d.runSteps(ctx, scenario.Steps)
	})
}

func runOnFreshCluster(
	ctx context.Context, scenario *Scenario, options Options, script func(context.Context, *drill) error,
) (report *Report, err error) {
	d := &drill{
		scenario: scenario, options: options, beginTime: time.Now(), random: rand.New(rand.NewPCG(options.Seed, 0)),
		selections: map[string][]string{}, startTimes: map[string]time.Time{},
	}
	removeDirectory, err := d.createDirectory()
	if err != nil {
		return nil, err
	}
	if !options.Keep {
		defer func() { err = errors.Join(err, removeDirectory()) }()
	}
	clusterOptions := scenario.Cluster.buildOptions()
	clusterOptions.Executable, clusterOptions.Foreground, clusterOptions.TLS = options.Executable, true, options.TLS || scenario.TLS
	clusterOptions.OmitsClusterPorts = options.IsOtherBuild
	if scenario.Archive {
		clusterOptions.Settings.Archive = d.getArchiveURL()
	}
	if d.cluster, err = local.Create(d.directory, clusterOptions); err == nil && scenario.Archive {
		err = d.createArchiveDirectory()
	}
	if err != nil {
		return nil, err
	}
	if err := scenario.checkTargets(d.cluster); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, d.stopCluster()) }()
	if d.admin, err = admin.OpenClient(d.cluster.Config, ""); err != nil {
		return nil, err
	}
	// Every request of a step may be repeated, so a slow election or a stalled disk fails it only after the scenario's timeout.
	d.admin.ElectionTimeout, d.admin.RequestTimeout = max(d.admin.ElectionTimeout, scenario.Timeout), max(d.admin.RequestTimeout, scenario.Timeout)
	d.report, d.preloadedSizes = d.newReport(), make([]int64, d.cluster.Config.Partitions)
	d.printProgress("starting %d nodes in %d racks, with %d partitions and seed %d",
		d.report.Nodes, d.report.Racks, d.report.Partitions, options.Seed)
	if err = d.runWithTimeout(ctx, d.cluster.Up); err == nil {
		err = d.runUnderLoad(ctx, script)
	}
	if ctx.Err() != nil {
		return nil, fmt.Errorf("the drill was interrupted: %w", context.Cause(ctx))
	} else if err != nil {
		return nil, err
	}
	return d.report, nil
}

// createDirectory sets d.directory, and returns a function that removes what the drill has created.
func (d *drill) createDirectory() (remove func() error, err error) {
	d.directory = d.options.Directory
	if d.directory == "" {
		d.directory, err = os.MkdirTemp("", "salvor-drill-")
		return func() error { return os.RemoveAll(d.directory) }, err
	}
	switch entries, err := os.ReadDir(d.directory); {
	case errors.Is(err, os.ErrNotExist):
		return func() error { return os.RemoveAll(d.directory) }, os.MkdirAll(d.directory, 0o755)
	case err != nil:
		return nil, err
	case len(entries) > 0:
		return nil, fmt.Errorf("directory %s is not empty; a drill needs a fresh cluster", d.directory)
	}
	return func() error {
		entries, err := os.ReadDir(d.directory)
		for _, entry := range entries {
			err = errors.Join(err, os.RemoveAll(filepath.Join(d.directory, entry.Name())))
		}
		return err
	}, nil
}

// stopCluster is graceful only if the data is kept.
func (d *drill) stopCluster() error {
	if d.options.Keep {
		return d.cluster.Down()
	}
	return errors.Join(d.cluster.Kill(local.TargetAll), d.cluster.Down())
}

// openClients sets d.probeClient and d.session. It repeats an attempt that gets no routes, since a busy machine can lose its
// metadata leader for longer than a client's timeout.
func (d *drill) openClients(ctx context.Context, history io.Writer) (err error) {
	for deadline := time.Now().Add(d.scenario.Timeout); ; {
		if d.probeClient, err = client.Open(ctx, d.cluster.GetClusterFile()); err == nil {
			d.session, err = load.Open(ctx, d.cluster.GetClusterFile(), load.Options{
				Workload: d.scenario.Load, Seed: d.options.Seed, Keyspace: "drill", Protocol: d.options.Protocol, History: history,
			})
			if err != nil {
				_ = d.probeClient.Close() // It always returns nil.
			}
		}
		if !errors.Is(err, client.ErrTryAgain) || ctx.Err() != nil || time.Now().After(deadline) {
			return err
		}
	}
}

// runUnderLoad runs script, and completes the report. A failure of script goes into the report.
func (d *drill) runUnderLoad(ctx context.Context, script func(context.Context, *drill) error) error {
	historyFile, err := os.Create(filepath.Join(d.directory, historyFileName))
	if err != nil {
		return err
	}
	defer historyFile.Close()
	if err := d.openClients(ctx, historyFile); err != nil {
		return err
	}
	defer d.probeClient.Close()
	defer d.session.Close()

	loadContext, stopLoad := context.WithCancelCause(ctx)
	defer stopLoad(nil)
	loadDone := make(chan error)
	go func() {
		report, err := d.session.Run(loadContext, load.RunOptions{Interval: seriesInterval})
		d.report.Load = report
		stopLoad(err)
		loadDone <- err
	}()
	scriptErr := script(loadContext, d)
	stopLoad(nil)
	if d.measurement != nil {
		d.measurement.background.Wait()
	}
	if err := errors.Join(<-loadDone, ctx.Err()); err != nil {
		return err
	}
	d.report.addFailure(scriptErr)
	return d.completeReport(ctx, historyFile.Name())
}

func (d *drill) printProgress(format string, arguments ...any) {
	fmt.Fprintf(d.options.Progress, "[%5.1fs] %s\n", time.Since(d.beginTime).Seconds(), fmt.Sprintf(format, arguments...))
}

func (d *drill) runWithTimeout(ctx context.Context, action func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, d.scenario.Timeout)
	defer cancel()
	return action(ctx)
}

// waitUntil polls check until it returns nil or the scenario's timeout passes, and then returns its last error.
func (d *drill) waitUntil(ctx context.Context, interval time.Duration, check func(context.Context) error) error {
	return d.runWithTimeout(ctx, func(ctx context.Context) error {
		var lastErr error
		for {
			err := check(ctx)
			if err == nil {
				return nil
			}
			if ctx.Err() == nil || lastErr == nil {
				lastErr = err
			}
			if sleep.ForDuration(ctx, interval) != nil {
				return fmt.Errorf("after %v: %w", d.scenario.Timeout, lastErr)
			}
		}
	})
}
