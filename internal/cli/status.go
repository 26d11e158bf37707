package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/pinecrest-freight/salvor/internal/admin"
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
		return printResult(o.Command, status, func(output io.Writer) { printStatus(output, status, o.suggester) })
	})
}

func printStatus(output io.Writer, status *admin.Status, suggest suggester) {
	printClusterSummary(output, status)
	if status.Partitions.Dead > 0 {
		suggest.printNextCommand(output, "diagnose")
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
	fmt.Fprintf(table, "Rebuild\t%s remaining, %s copied", formatBytes(status.Rebuild.BytesRemaining),
		formatBytes(status.Rebuild.BytesCopied))
	if status.Rebuild.Paused {
		fmt.Fprint(table, ", PAUSED")
	} else if status.Rebuild.EstimatedSeconds > 0 {
		fmt.Fprintf(table, ", %s/s, about %.0f s left", formatBytes(status.Rebuild.BytesPerSecond), status.Rebuild.EstimatedSeconds)
	}
	fmt.Fprintln(table)
	fmt.Fprintf(table, "Metadata leader\t%s\n", status.Leader)
	printVersions(table, status)
	if len(status.Nodes) <= maxListedNames {
		for _, node := range status.Nodes {
			if node.ClientAddress != "" {
				fmt.Fprintf(table, "RESP on %s\t%s (rack %s)\n", node.Name, node.ClientAddress, node.Rack)
			}
		}
	}
	table.Flush()
	printRows(output, status.Alarms, maxListedRows, func(alarm string) string { return "ALARM: " + alarm })
}
