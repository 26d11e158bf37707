package cli

import (
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/pinecrest-freight/salvor/internal/api"
)

func newRebuildCommand() *cobra.Command {
	command := &cobra.Command{Use: "rebuild", Short: "Show and control the copying of new replicas"}
	command.AddCommand(
		newRebuildStatusCommand(),
		newRebuildPauseCommand("pause", "Stop copying new replicas; returning copies still catch up", true),
		newRebuildPauseCommand("resume", "Continue copying; the deadline starts over", false),
		newRebuildSetCommand(),
		newRebuildEstimateCommand(),
		newRebuildModelCommand(),
	)
	return command
}

// parseRate accepts a size with an optional "/s".
func parseRate(text string) (int64, error) {
	rate, err := parseByteSize(strings.TrimSuffix(text, "/s"))
	if err != nil || rate <= 0 {
		return 0, errors.New("expected a positive rate such as 40MB/s")
	}
	return rate, nil
}

func parseRateOrAuto(text string) (int64, error) {
	if text == "auto" {
		return 0, nil
	}
	return parseRate(text)
}

func formatSeconds(seconds float64) string {
	return time.Duration(seconds * float64(time.Second)).Round(100 * time.Millisecond).String()
}

func newRebuildStatusCommand() *cobra.Command {
	command := &cobra.Command{Use: "status", Short: "Show the progress, rate, estimated finish and limiting node"}
	watch := command.Flags().Bool("watch", false, "print a progress bar each second, until every partition has three replicas")
	return newOperatorCommand(command, func(o operation) error {
		var last *api.Status
		var err error
		if !*watch {
			last, err = o.client.GetStatus(o.Context())
		} else {
			printProgress, totalBytes := newProgressPrinter(o.ErrOrStderr()), int64(0)
			err = o.client.WaitForStatus(o.Context(), func(status *api.Status) bool {
				last, totalBytes = status, max(totalBytes, status.Rebuild.BytesRemaining)
				bar := formatProgressBar(int(totalBytes-status.Rebuild.BytesRemaining), int(max(totalBytes, 1)))
				printProgress("%s %s", bar, status.AppendFirstAlarm(describeRebuildProgress(&status.Rebuild)))
				return status.Partitions.Healthy == o.cluster.Partitions && status.Rebuild.BytesRemaining == 0
			})
		}
		if err != nil {
			return err
		}
		return printResult(o.Command, last.Rebuild, func(output io.Writer) { printRebuildStatus(output, &last.Rebuild) })
	})
}

func describeRebuildProgress(status *api.RebuildStatus) string {
	text := formatBytes(status.BytesRemaining) + " remaining"
	switch {
	case status.Paused:
		return text + ", paused"
	case status.LimitingNode == "":
		return text
	}
	return fmt.Sprintf("%s, %s/s, about %s left, limited by %s",
		text, formatBytes(status.BytesPerSecond), formatSeconds(status.EstimatedSeconds), status.LimitingNode)
}

func printRebuildStatus(output io.Writer, status *api.RebuildStatus) {
	table := newTable(output)
	fmt.Fprintf(table, "Progress\t%s\nCopied\t%s\nLive write p99\t%.2f ms on the slowest node\n",
		describeRebuildProgress(status), formatBytes(status.BytesCopied), status.LiveP99Milliseconds)
	if status.MissingBytes > 0 {
		fmt.Fprintf(table, "Without a node\t%s more, with room for %s\n", formatBytes(status.MissingBytes), formatBytes(status.SpareBytes))
	}
	printWaits(table, status.Waits)
	if status.FixedRate > 0 {
		fmt.Fprintf(table, "Rate\tfixed at %s/s per node, whatever the deadline and the latency\n", formatBytes(status.FixedRate))
	} else {
		fmt.Fprintf(table, "Deadline\t%s\nLatency budget\t%g times the p99 without a rebuild\n",
			formatSeconds(status.DeadlineSeconds), status.LatencyFactor)
	}
	if len(status.ConflictNodes) > 0 {
		fmt.Fprintf(table, "Conflict\tover the latency budget at the lowest allowed rate: %s\n", formatList(status.ConflictNodes, maxListedNames))
	}
	table.Flush()
}

// printWaits prints one table row for each of waits.
func printWaits(table io.Writer, waits []api.PendingWait) {
	for _, wait := range waits {
		fmt.Fprintf(table, "Waiting partitions\t%s\n", wait.Description)
	}
}

func applyRebuildChange(o operation, change api.RebuildChange) error {
	if err := change.Validate(); err != nil {
		return newUsageError("%w", err)
	}
	status, err := o.client.SetRebuild(o.Context(), change)
	if err != nil {
		return err
	}
	return printResult(o.Command, status, func(output io.Writer) { printRebuildStatus(output, status) })
}

func newRebuildPauseCommand(name, description string, paused bool) *cobra.Command {
	return newOperatorCommand(&cobra.Command{Use: name, Short: description}, func(o operation) error {
		return applyRebuildChange(o, api.RebuildChange{Paused: &paused})
	})
}

func newRebuildSetCommand() *cobra.Command {
	command := &cobra.Command{Use: "set", Short: "Store the deadline, the latency budget or a fixed rate"}
	deadline := addParsedFlag(command, "deadline",
		"finish each copy within `DURATION`, counted from now for running ones (initially 1h)", parseDuration)
	factor := addParsedFlag(command, "latency-factor",
		"let the write p99 rise to `FACTOR` times its value without a rebuild (initially 1.2)",
		func(text string) (float64, error) { return strconv.ParseFloat(text, 64) })
	rate := addParsedFlag(command, "rate", "a fixed `RATE` per node such as 40MB/s, or auto (initially auto)", parseRateOrAuto)
	command.MarkFlagsOneRequired("deadline", "latency-factor", "rate")
	return newOperatorCommand(command, func(o operation) error {
		return applyRebuildChange(o, api.RebuildChange{Deadline: deadline.value, LatencyFactor: factor.value, FixedRate: rate.value})
	})
}

func newRebuildEstimateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "estimate [NODE...]",
		Short: "Tell how many bytes and how long a rebuild takes if the nodes, and those that are down, are lost",
		Args:  cobra.ArbitraryArgs,
	}
	rate := addParsedFlag(command, "rate", "assume `RATE` per node (default that of the last rebuild, or else the deadline's)", parseRate)
	return newOperatorCommand(command, func(o operation) error {
		estimate, err := o.client.EstimateRebuild(o.Context(), o.arguments)
		if err != nil {
			return err
		}
		if rate.value != nil {
			estimate.SetRate(*rate.value, "given")
		}
		return printResult(o.Command, estimate, func(output io.Writer) { printRebuildEstimate(output, estimate) })
	})
}

func printRebuildEstimate(output io.Writer, estimate *api.RebuildEstimate) {
	table := newTable(output)
	fmt.Fprintf(table, "New copies\t%d, %s in all\nPartitions with one copy\t%d\n",
		estimate.CopyCount, formatBytes(estimate.Bytes), estimate.SingleCopyCount)
	if estimate.LimitingNode != "" {
		fmt.Fprintf(table, "Limiting node\t%s, with %s\nTime\t%s at %s/s per node (%s rate)\n",
			estimate.LimitingNode, formatBytes(estimate.LimitingBytes),
			formatSeconds(estimate.Seconds), formatBytes(estimate.Rate), estimate.RateSource)
	}
	if len(estimate.Dead) > 0 {
		fmt.Fprintf(table, "Partitions with no copy\t%s\n", formatList(estimate.Dead, maxListedRows))
	}
	if estimate.UnplacedCount > 0 {
		fmt.Fprintf(table, "Copies without a node\t%d\n", estimate.UnplacedCount)
	}
	table.Flush()
}
