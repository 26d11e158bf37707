package cli

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/pinecrest-freight/salvor/internal/api"
)

func newTopCommand() *cobra.Command {
	var request api.TopRequest
	command := newOperatorCommand(&cobra.Command{
		Use:   "top",
		Short: "Show the busiest partitions and keys",
		Long: `Have every node count the requests that it answers for --duration, and show the busiest partitions and keys.

A retry counts again. Keys need an operator credential. Nodes that do not answer are listed, and their requests are not counted.`,
	}, func(o operation) error {
		if err := request.Validate(); err != nil {
			return newUsageError("--%s", err)
		}
		top, err := o.client.MeasureTop(o.Context(), request)
		if err != nil {
			return err
		}
		return printResult(o.Command, top, func(output io.Writer) { printTop(output, top) })
	})
	command.Flags().DurationVar(&request.Duration, "duration", 2*time.Second, "how long the nodes count, at most "+api.MaxTopDuration.String())
	command.Flags().IntVar(&request.Limit, "limit", 10, fmt.Sprintf("number of partitions, and of keys, at most %d", api.MaxTopLimit))
	return command
}

func printTop(output io.Writer, top *api.Top) {
	fmt.Fprintf(output, "%.0f reads/s and %.0f writes/s in all.\n", top.ReadsPerSecond, top.WritesPerSecond)
	namesByReason := make(map[string][]string)
	for _, node := range top.Missing {
		namesByReason[node.Reason] = append(namesByReason[node.Reason], node.Name)
	}
	printRows(output, slices.Sorted(maps.Keys(namesByReason)), maxListedRows, func(reason string) string {
		return fmt.Sprintf("NOT COUNTED: %s: %s", formatList(namesByReason[reason], maxListedNames), reason)
	})
	formatShare := func(rate float64) string {
		return fmt.Sprintf("%.1f%%", 100*rate/(top.ReadsPerSecond+top.WritesPerSecond))
	}
	fmt.Fprintln(output, "\nPartitions:")
	printTable(output, "ID\tNODE\tREADS/S\tWRITES/S\tSHARE", top.Partitions, func(rate api.PartitionRate) string {
		return fmt.Sprintf("%d\t%s\t%.1f\t%.1f\t%s", rate.ID, rate.Node, rate.ReadsPerSecond, rate.WritesPerSecond, formatShare(rate.GetTotal()))
	})
	if top.HidesKeys {
		fmt.Fprintln(output, "\nKeys need an operator credential.")
		return
	}
	fmt.Fprintln(output, "\nKeys:")
	printTable(output, "OPERATIONS/S\tSHARE\tPARTITION\tKEY", top.Keys, func(rate api.KeyRate) string {
		return fmt.Sprintf("%.1f\t%s\t%d\t%s", rate.OperationsPerSecond, formatShare(rate.OperationsPerSecond), rate.Partition, formatKey(rate.Key))
	})
}
