package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/pinecrest-freight/salvor/internal/api"
)

func newStatusCommand() *cobra.Command {
	var listsNodes bool
	command := newOperatorCommand(&cobra.Command{
		Use:   "status",
		Short: "Summarize the nodes, the metadata members, the partitions and the rebuild",
	}, func(o operation) error {
		observation, err := o.observeCluster(nil)
		if err != nil {
			return err
		}
		status := observation.Status
		return printResult(o.Command, status, func(output io.Writer) {
			if printStatus(output, status, o.suggester); listsNodes {
				printNodes(output, status)
			}
		})
	})
	command.Flags().BoolVar(&listsNodes, "nodes", false, "also list every node, with its free disk space")
	return command
}

func formatRESPAddress(node api.NodeStatus) string {
	if node.ClientAddress == "" || node.ClusterClientPort == 0 {
		return node.ClientAddress
	}
	return fmt.Sprintf("%s and cluster port %d", node.ClientAddress, node.ClusterClientPort)
}

func printNodes(output io.Writer, status *api.Status) {
	fmt.Fprintln(output, "\nNodes:")
	printTable(output, "NAME\tRACK\tALIVE\tTABLES\tFREE\tRESP", status.Nodes, func(node api.NodeStatus) string {
		freeSpace := formatBytes(node.FreeBytes)
		if node.FreeBytes == 0 && (status.Provisional || !node.Alive) {
			freeSpace = "unknown"
		}
		return fmt.Sprintf("%s\t%s\t%s\t%s\t%s\t%s",
			node.Name, node.Rack, formatBool(node.Alive), formatBytes(node.TableBytes), freeSpace, formatRESPAddress(node))
	})
}

func printStatus(output io.Writer, status *api.Status, suggest suggester) {
	printProvenance(output, status.Provenance)
	printClusterSummary(output, status)
	printConditions(output, status.Conditions, suggest)
}

func printClusterSummary(output io.Writer, status *api.Status) {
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
	printDiskSpace(table, status)
	fmt.Fprintf(table, "Rebuild\t%s remaining, %s copied", formatBytes(status.Rebuild.BytesRemaining),
		formatBytes(status.Rebuild.BytesCopied))
	if status.Rebuild.Paused {
		fmt.Fprint(table, ", PAUSED")
	} else if status.Rebuild.EstimatedSeconds > 0 {
		fmt.Fprintf(table, ", %s/s, about %.0f s left", formatBytes(status.Rebuild.BytesPerSecond), status.Rebuild.EstimatedSeconds)
	}
	fmt.Fprintln(table)
	printWaits(table, status.Rebuild.Waits)
	fmt.Fprintf(table, "Metadata leader\t%s\n", cmp.Or(status.Leader, "none"))
	for _, member := range status.Metas {
		state := "alive"
		if !member.Alive {
			state = "DOWN"
		}
		fmt.Fprintf(table, "  member %s\t%s (%s), %s\n", member.Name, state, member.FormatLocation(), cmp.Or(member.Role, api.MemberVoter))
	}
	printVersions(table, status)
	if len(status.Nodes) <= maxListedNames {
		for _, node := range status.Nodes {
			if node.ClientAddress != "" {
				fmt.Fprintf(table, "RESP on %s\t%s (rack %s)\n", node.Name, formatRESPAddress(node), node.Rack)
			}
		}
	}
	table.Flush()
}

// printDiskSpace prints a table row with the live nodes that have the least free space.
func printDiskSpace(table io.Writer, status *api.Status) {
	nodes := slices.DeleteFunc(slices.Clone(status.Nodes), func(node api.NodeStatus) bool { return !node.Alive })
	slices.SortStableFunc(nodes, func(a, b api.NodeStatus) int { return cmp.Compare(a.FreeBytes, b.FreeBytes) })
	if len(nodes) == 0 || nodes[len(nodes)-1].FreeBytes == 0 {
		return // The source of status does not know the free space, or an alarm names each full disk.
	}
	var descriptions []string
	for _, node := range nodes {
		descriptions = append(descriptions, fmt.Sprintf("%s (%s)", node.Name, formatBytes(node.FreeBytes)))
	}
	fmt.Fprintf(table, "Free disk space\t%s; %s can go to new copies\n", formatList(descriptions, maxListedRows), formatBytes(status.Rebuild.SpareBytes))
}
