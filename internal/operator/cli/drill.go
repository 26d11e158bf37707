package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/tools/drill"
	"github.com/pinecrest-freight/salvor/internal/tools/local"
)

func newDrillCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "drill SCENARIO",
		Short: "Run a fault scenario on a fresh local cluster under load",
		Long: `Run a fault scenario on a fresh local cluster under load, measure the recovery, and check the history.
The exit code is 1 after any violation, failed step or unmet expectation.

SCENARIO is a YAML file, or one of: ` + strings.Join(drill.ListBuiltIns(), ", ") + ".",
		Args: cobra.ExactArgs(1),

		ValidArgsFunction: cobra.FixedCompletions(drill.ListBuiltIns(), cobra.ShellCompDirectiveDefault),
	}
	nodes := addParsedFlag(command, "nodes", "`N` storage nodes (default from the scenario)", parseCount)
	racks := addParsedFlag(command, "racks", "`R` racks (default from the scenario)", parseCount)
	partitions := addParsedFlag(command, "partitions", "`P` partitions (default from the scenario)", parseCount)
	keyHash := addParsedFlag(command, "key-hash", "key `HASH`: slot or crc32 (default slot; with --binary crc32, which every release has)", model.ParseKeyHash)
	rate := addParsedFlag(command, "rate", "`N` operations per second (default from the scenario)", parseCount)
	getSeed, getProtocol := addSeedFlag(command), addProtocolFlag(command)
	throttle := addChoiceFlag(command, "throttle",
		"`MODE` of a rebuild step: controller, fixed (40 MB/s, scaled) or none (default controller)",
		drill.ThrottleController, drill.ThrottleFixed, drill.ThrottleNone)
	plotPath := command.Flags().String("plot", "", "write the plot of a rebuild step to `FILE` as SVG")
	hasArchive := command.Flags().Bool("archive", false, "give the cluster an archive in its directory, even if the scenario has none")
	parcelShare := command.Flags().Float64(parcelShareFlag, 0, parcelShareUsage+" (default from the scenario)")
	var options drill.Options
	command.Flags().StringVar(&options.Directory, "dir", "", "new or empty `DIR` for the cluster (default a temporary directory)")
	command.Flags().BoolVar(&options.TLS, "tls", false, "create credentials, and require TLS and authentication on every port")
	command.Flags().StringVar(&options.Executable, "binary", "", "run the servers from `FILE`, such as an earlier release (default this program)")
	command.Flags().BoolVar(&options.Keep, "keep", false, "keep the data, the logs and the history")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		scenario, err := drill.LoadScenario(arguments[0])
		if errors.Is(err, drill.ErrUnknownScenario) {
			return newUsageError("%w", err)
		} else if err != nil {
			return err
		}
		scenario.Archive = scenario.Archive || *hasArchive
		spec := &scenario.Cluster
		spec.Nodes, spec.Partitions = nodes.getOrDefault(spec.Nodes), partitions.getOrDefault(spec.Partitions)
		if options.IsOtherBuild = options.Executable != ""; options.IsOtherBuild {
			spec.KeyHash = cmp.Or(spec.KeyHash, new(model.KeyHashCRC32))
		}
		spec.KeyHash = cmp.Or(keyHash.value, spec.KeyHash)
		spec.Racks = racks.getOrDefault(min(spec.Racks, nodes.getOrDefault(spec.Racks)))
		scenario.Load.Rate = rate.getOrDefault(scenario.Load.Rate)
		if command.Flags().Changed(parcelShareFlag) {
			scenario.Load.ParcelShare = *parcelShare
		}
		if err := scenario.Load.Validate(); err != nil {
			return newUsageError("%w", err)
		}
		options.Seed, options.Protocol, options.Progress = getSeed(), getProtocol(), command.ErrOrStderr()
		if !command.Flags().Changed("seed") {
			options.Seed = cmp.Or(scenario.Seed, options.Seed)
		}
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
func runDrill(
	command *cobra.Command, printText func(io.Writer, *drill.Report), run func(context.Context) (*drill.Report, error),
) error {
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
