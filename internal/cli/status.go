package cli

import (
	"fmt"
	"io"
	"math"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/pinecrest-freight/salvor/internal/admin"
)

// Limits on the lists in a summary, which fits one screen at any cluster size. --json has the full lists.
const (
	maxListedNames = 12
	maxListedRows  = 5
)

func newStatusCommand() *cobra.Command {
	return newOperatorCommand(&cobra.Command{
		Use:   "status",
		Short: "Summarize the nodes, the partitions and the rebuild",
	}, func(o operation) error {
		status, err := o.client.GetStatus(o.Context())
		if err != nil {
			return err
		}
		return printResult(o.Command, status, func(output io.Writer) { printStatus(output, status, o.getClusterArgument()) })
	})
}

func printStatus(output io.Writer, status *admin.Status, clusterFile string) {
	printClusterSummary(output, status)
	if status.Partitions.Dead > 0 {
		fmt.Fprintf(output, "\nNext: %s\n", formatCommandLine("diagnose", clusterFile))
	}
}

func printClusterSummary(output io.Writer, status *admin.Status) {
	var alive, down, draining, decommissioned, racks, downRacks []string
	var tableBytes int64
	hasLiveNode := map[string]bool{}
	for _, node := range status.Nodes {
		tableBytes += node.TableBytes
		if node.Draining && !node.Decommissioned {
			draining = append(draining, node.Name)
		}
		switch {
		case node.Decommissioned:
			decommissioned = append(decommissioned, node.Name)
			continue
		case node.Alive:
			alive = append(alive, node.Name)
		default:
			down = append(down, node.Name)
		}
		if _, isKnown := hasLiveNode[node.Rack]; !isKnown {
			racks = append(racks, node.Rack)
		}
		hasLiveNode[node.Rack] = hasLiveNode[node.Rack] || node.Alive
	}
	for _, rack := range racks {
		if !hasLiveNode[rack] {
			downRacks = append(downRacks, rack)
		}
	}

	table := newTable(output)
	printNames := func(label string, names []string) {
		if len(names) > 0 {
			fmt.Fprintf(table, "%s\t%s\n", label, formatList(names, maxListedNames))
		}
	}
	fmt.Fprintf(table, "Partitions\t%s\n", status.Partitions)
	fmt.Fprintf(table, "Nodes\t%d of %d alive, %s of tables\n", len(alive), len(alive)+len(down), formatBytes(tableBytes))
	printNames("  down", down)
	printNames("  whole racks down", downRacks)
	printNames("  draining until restart", draining)
	printNames("  decommissioned", decommissioned)
	fmt.Fprintf(table, "Rebuild\t%s remaining, %s copied", formatBytes(status.Rebuild.BytesRemaining), formatBytes(status.Rebuild.BytesCopied))
	if status.Rebuild.Paused {
		fmt.Fprint(table, ", PAUSED")
	} else if status.Rebuild.EstimatedSeconds > 0 {
		fmt.Fprintf(table, ", %s/s, about %.0f s left", formatBytes(status.Rebuild.BytesPerSecond), status.Rebuild.EstimatedSeconds)
	}
	fmt.Fprintln(table)
	fmt.Fprintf(table, "Metadata leader\t%s\n", status.Leader)
	if len(status.Nodes) <= maxListedNames {
		for _, node := range status.Nodes {
			fmt.Fprintf(table, "RESP on %s\t%s (rack %s)\n", node.Name, node.ClientAddress, node.Rack)
		}
	}
	table.Flush()
	printRows(output, status.Alarms, maxListedRows, func(alarm string) string { return "ALARM: " + alarm })
}

func formatBytes(count int64) string { return humanize.Bytes(uint64(max(count, 0))) }

func newPartitionsCommand() *cobra.Command {
	return newOperatorCommand(&cobra.Command{
		Use:   "partitions",
		Short: "List every partition with its state, primary and replicas",
	}, func(o operation) error {
		list, err := o.client.GetPartitions(o.Context())
		if err != nil {
			return err
		}
		return printResult(o.Command, list, func(output io.Writer) {
			table := newTable(output)
			fmt.Fprintln(table, "ID\tSTATE\tPRIMARY\tREPLICAS\tCOPIES")
			for _, partition := range list.Partitions {
				primary := "-"
				if partition.Primary != nil {
					primary = *partition.Primary
				}
				fmt.Fprintf(table, "%d\t%s\t%s\t%s\t%s\n", partition.ID, partition.State, primary,
					formatList(partition.Replicas, math.MaxInt), formatList(partition.Copies, math.MaxInt))
			}
			table.Flush()
		})
	})
}
