package cli

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/pinecrest-freight/salvor/internal/admin"
)

// Values of admin.PartitionDiagnosis.
const (
	stateDead       = "dead"
	verdictProven   = "proven"
	verdictUnproven = "unproven"
	verdictDamaged  = "damaged"
)

func newDiagnoseCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "diagnose [--partition N]",
		Short: "Explain why partitions are dead or damaged, and what would recover them",
		Long: `Explain why partitions are dead or damaged, and what would recover them. Changes nothing.
The exit code is 3 if any partition is dead or has unrepairable damage.`,
	}
	partition := addParsedFlag(command, "partition", "show the evidence and the loss report of partition `N`", parsePartition)
	return newOperatorCommand(command, func(o operation) error {
		diagnosis, err := o.client.Diagnose(o.Context(), partition.value)
		if err != nil {
			return err
		}
		err = printResult(o.Command, diagnosis, func(output io.Writer) {
			if partition.value == nil {
				PrintDiagnosis(output, diagnosis, o.getClusterArgument())
				return
			}
			printUnresponsive(output, diagnosis)
			for _, partition := range diagnosis.Partitions {
				PrintPartitionDiagnosis(output, partition, o.getClusterArgument())
			}
		})
		if err == nil && slices.ContainsFunc(diagnosis.Partitions, needsAttention) {
			return errNotAllWell
		}
		return err
	})
}

func needsAttention(partition admin.PartitionDiagnosis) bool {
	return partition.State == stateDead || partition.Verdict == verdictDamaged || partition.Loss != nil
}

// PrintDiagnosis prints a summary that fits one screen for any number of partitions. The commands that it
// suggests name clusterFile, unless that is empty.
func PrintDiagnosis(output io.Writer, diagnosis *admin.Diagnosis, clusterFile string) {
	printUnresponsive(output, diagnosis)
	if len(diagnosis.Partitions) == 0 {
		fmt.Fprintln(output, "No partition is dead or damaged.")
		return
	}
	byVerdict := map[string][]admin.PartitionDiagnosis{}
	for _, partition := range diagnosis.Partitions {
		byVerdict[partition.Verdict] = append(byVerdict[partition.Verdict], partition)
	}
	blocked := slices.Concat(byVerdict[verdictDamaged], byVerdict[verdictUnproven])

	fmt.Fprintf(output, "%s dead or damaged:\n", formatCount(len(diagnosis.Partitions), "partition"))
	table := newTable(output)
	for _, verdict := range []struct{ name, meaning string }{
		{verdictProven, "can be recovered now with no loss"},
		{verdictUnproven, "no proof yet that a copy holds every acknowledged write"},
		{verdictDamaged, "data that is needed is damaged on every reachable copy"},
	} {
		if count := len(byVerdict[verdict.name]); count > 0 {
			fmt.Fprintf(table, "  %d %s\t%s\n", count, verdict.name, verdict.meaning)
		}
	}
	table.Flush()

	awaited := rankAwaitedNodes(diagnosis.Partitions)
	if len(awaited) > 0 {
		fmt.Fprintln(output, "\nNodes to power on, with the number of partitions waiting for each:")
		const nodesPerLine, lineCount = 6, 2
		for line := range slices.Chunk(awaited[:min(len(awaited), nodesPerLine*lineCount)], nodesPerLine) {
			fmt.Fprintf(output, "  %s\n", formatList(line, nodesPerLine))
		}
		if remaining := len(awaited) - nodesPerLine*lineCount; remaining > 0 {
			fmt.Fprintf(output, "  and %d more\n", remaining)
		}
	}

	fmt.Fprintln(output)
	fmt.Fprintln(table, "PARTITION\tVERDICT\tWAITING FOR\tREASON")
	printRows(table, slices.Concat(blocked, byVerdict[verdictProven]), maxListedRows, func(partition admin.PartitionDiagnosis) string {
		return fmt.Sprintf("%d\t%s\t%s\t%s", partition.ID, partition.Verdict,
			formatList(partition.WaitingFor, maxListedRows), shortenReason(partition.Reason))
	})
	table.Flush()

	fmt.Fprintln(output, "\nNext:")
	if len(awaited) > 0 {
		fmt.Fprintf(output, "  Power on those nodes, and run: %s\n", formatCommandLine("recover --wait 5m", clusterFile))
	} else if len(byVerdict[verdictProven]) > 0 {
		fmt.Fprintf(output, "  Recover what is proven: %s\n", formatCommandLine("recover", clusterFile))
	}
	if len(blocked) > 0 {
		fmt.Fprintf(output, "  Read one loss report: %s\n", formatCommandLine(fmt.Sprintf("diagnose --partition %d", blocked[0].ID), clusterFile))
	}
}

// shortenReason cuts a reason at a space, so that its row of the summary fits 100 columns.
func shortenReason(reason string) string {
	const maxLength = 60
	if len(reason) <= maxLength {
		return reason
	}
	return reason[:strings.LastIndexByte(reason[:maxLength], ' ')+1] + "..."
}

func printUnresponsive(output io.Writer, diagnosis *admin.Diagnosis) {
	if len(diagnosis.Unresponsive) > 0 {
		fmt.Fprintf(output, "Alive, but sent no evidence in time: %s\n", formatList(diagnosis.Unresponsive, maxListedNames))
	}
}

// awaitedNode is a node whose return would help partitionCount partitions.
type awaitedNode struct {
	name           string
	partitionCount int
}

func (n awaitedNode) String() string { return fmt.Sprintf("%s (%d)", n.name, n.partitionCount) }

// rankAwaitedNodes orders nodes by the number of waiting partitions, and then n2 before n10.
func rankAwaitedNodes(partitions []admin.PartitionDiagnosis) []awaitedNode {
	nodes := map[string]awaitedNode{}
	for _, partition := range partitions {
		for _, name := range partition.WaitingFor {
			nodes[name] = awaitedNode{name, nodes[name].partitionCount + 1}
		}
	}
	return slices.SortedFunc(maps.Values(nodes), func(a, b awaitedNode) int {
		return cmp.Or(b.partitionCount-a.partitionCount, len(a.name)-len(b.name), cmp.Compare(a.name, b.name))
	})
}
