package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/pinecrest-freight/salvor/internal/drill"
	"github.com/pinecrest-freight/salvor/internal/local"
)

func newDrillCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "drill SCENARIO",
		Short: "Run a fault scenario on a fresh local cluster under load",
		Long: `Run a fault scenario on a fresh local cluster under load, measure the recovery, and check the history.
The exit code is 1 after any violation, failed step or unmet expectation.

SCENARIO is a YAML file, or one of: ` + strings.Join(drill.ListBuiltIns(), ", ") + ".",
		Args: cobra.ExactArgs(1),
	}
	nodes := addParsedFlag(command, "nodes", "`N` storage nodes (default from the scenario)", parseCount)
	racks := addParsedFlag(command, "racks", "`R` racks (default from the scenario)", parseCount)
	partitions := addParsedFlag(command, "partitions", "`P` partitions (default from the scenario)", parseCount)
	rate := addParsedFlag(command, "rate", "`N` operations per second (default from the scenario)", parseCount)
	getSeed, getProtocol := addFaultSeedFlag(command), addProtocolFlag(command)
	throttle := addParsedFlag(command, "throttle", "of a rebuild step: controller, fixed (40 MB/s, scaled) or none (default controller)",
		newChoiceParser(drill.ThrottleController, drill.ThrottleFixed, drill.ThrottleNone))
	plotPath := command.Flags().String("plot", "", "write the plot of a rebuild step to `FILE` as SVG")
	var options drill.Options
	command.Flags().StringVar(&options.Directory, "dir", "", "new or empty `DIR` for the cluster (default a temporary directory)")
	command.Flags().BoolVar(&options.TLS, "tls", false, "create credentials, and require TLS and authentication on every port")
	command.Flags().BoolVar(&options.Keep, "keep", false, "keep the data, the logs and the history")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		scenario, err := drill.LoadScenario(arguments[0])
		if errors.Is(err, drill.ErrUnknownScenario) {
			return newUsageError("%w", err)
		} else if err != nil {
			return err
		}
		spec := &scenario.Cluster
		spec.Nodes, spec.Partitions = nodes.getOrDefault(spec.Nodes), partitions.getOrDefault(spec.Partitions)
		spec.Racks = racks.getOrDefault(min(spec.Racks, nodes.getOrDefault(spec.Racks)))
		scenario.Load.Rate = rate.getOrDefault(scenario.Load.Rate)
		if err := scenario.Load.Validate(); err != nil {
			return newUsageError("%w", err)
		}
		options.Seed, options.Protocol, options.Progress = getSeed(), getProtocol(), command.ErrOrStderr()
		options.Throttle = throttle.getOrDefault(drill.ThrottleController)
		return runDrill(command, printDrillReport, func(ctx context.Context) (*drill.Report, error) {
			report, err := drill.Run(ctx, scenario, options)
			if err == nil && report.Rebuild != nil && *plotPath != "" {
				err = os.WriteFile(*plotPath, report.FormatSVG(), 0o644)
			}
			return report, err
		})
	}
	return command
}

// runDrill lets run clean up after a closed terminal or pipe too, and prints its report.
func runDrill(command *cobra.Command, printText func(io.Writer, *drill.Report), run func(context.Context) (*drill.Report, error)) error {
	signal.Ignore(syscall.SIGPIPE)
	ctx, stop := signal.NotifyContext(command.Context(), syscall.SIGHUP)
	defer stop()
	report, err := run(ctx)
	if errors.Is(err, local.ErrInvalidOptions) {
		return newUsageError("%w", err)
	} else if report == nil {
		return err
	}
	err = errors.Join(err, printResult(command, report, func(output io.Writer) { printText(output, report) }))
	if !report.Passed {
		err = errors.Join(err, fmt.Errorf("failed with seed %d:\n  %s", report.Seed, strings.Join(report.Failures, "\n  ")))
	}
	return err
}

func printDrillReport(output io.Writer, report *drill.Report) {
	verdict := "FAILED"
	if report.Passed {
		verdict = "passed"
	}
	fmt.Fprintf(output, "\nDrill %s %s: %d nodes, %d racks, %d partitions, %d operations/s, seed %d\n\n",
		report.Scenario, verdict, report.Nodes, report.Racks, report.Partitions, report.Rate, report.Seed)
	table := newTable(output)
	if report.Recovery != nil {
		printDrillRecovery(table, report.Recovery)
	}
	if stalls := report.Stalls; stalls != nil {
		fmt.Fprintf(table, "Longest write stall\t%.3f s with the primary on a watched node, %.3f s with a backup, %.3f s otherwise\n", stalls.Primary, stalls.Backup, stalls.Other)
	}
	if report.Rebuild != nil {
		printDrillRebuild(table, report.Rebuild)
	}
	fmt.Fprintf(table, "Bytes moved\t%s (damaged: %s; all tables: %s)\n",
		humanize.IBytes(uint64(report.BytesMoved)), humanize.IBytes(uint64(report.BytesDamaged)), humanize.IBytes(uint64(report.TableBytes)))
	for _, scrub := range report.Scrubs {
		fmt.Fprintf(table, "Scrub\t%d blocks checked, %d repaired, %d unrepairable\n", scrub.BlocksChecked, scrub.BlocksRepaired, scrub.BlocksUnrepairable)
	}
	printRows(table, report.Alarms, maxListedRows, func(alarm string) string { return "Alarm\t" + alarm })
	if report.Directory != "" {
		fmt.Fprintf(table, "Data, logs and history\t%s\n", report.Directory)
	}
	table.Flush()
	fmt.Fprintln(output)
	if report.Rebuild != nil {
		report.PrintPlot(output)
		fmt.Fprintln(output)
	}
	printLoadSummaries(output, report.Load)
	fmt.Fprintln(output)
	printCheckResult(output, report.Check)
}

func printDrillRecovery(table io.Writer, recovery *drill.Recovery) {
	fmt.Fprintf(table, "Dead partitions\t%d, of which %d were ahead of the lazy metadata; %d more read-only\n",
		recovery.DeadCount, recovery.MetadataBehindCount, recovery.ReadOnlyCount)
	fmt.Fprintf(table, "Recovered without approval\t%d (%.1f%%)\n", recovery.RecoveredCount, 100*recovery.RecoveredShare)
	if writable := recovery.Writable; writable != nil {
		fmt.Fprintf(table, "Time to writable\t%.3f s (probes at most %.0f ms apart)\n", writable.Time, 1000*recovery.ProbeResolution)
		fmt.Fprintf(table, "  from the last wave\t%.3f s\n", writable.TimeFromLastWave)
		fmt.Fprintf(table, "  from each second witness\tp50 %.3f s, p99 %.3f s\n", writable.PartitionP50, writable.PartitionP99)
	} else {
		fmt.Fprintln(table, "Time to writable\tnot reached")
	}
	if recovery.Floor > 0 {
		fmt.Fprintf(table, "  floor: every log read\t%.3f s\n", recovery.Floor)
	}
	for _, stage := range recovery.Stages {
		fmt.Fprintf(table, "  stage: %s\tp50 %.3f ms, p99 %.3f ms\n", stage.Name, 1000*stage.P50, 1000*stage.P99)
	}
	if recovery.TimeToThreeCopies != nil {
		fmt.Fprintf(table, "Time to three copies\t%.3f s\n", *recovery.TimeToThreeCopies)
	} else {
		fmt.Fprintln(table, "Time to three copies\tnot reached")
	}
}
