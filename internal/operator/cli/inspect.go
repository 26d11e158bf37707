package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/node"
	"github.com/pinecrest-freight/salvor/internal/operator/inspect"
	"github.com/pinecrest-freight/salvor/internal/operator/triage"
	"github.com/pinecrest-freight/salvor/internal/server"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

const maxInspectedRows = 20

func newInspectCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "inspect DATA_DIR...",
		Short: "Show the evidence on the disks of stopped nodes, and what it would prove",
		Long: `Show the evidence on the disks of stopped nodes, and what it would prove. Changes nothing.
The decisions are provisional, because the metadata service may have a newer record than these disks.`,
		Args: cobra.MinimumNArgs(1),
	}
	flags := command.Flags()
	partition := addParsedFlag(command, "partition", "show only partition `N`, with its survivors and loss report", parsePartition)
	verifyTables := flags.Bool("verify-tables", false, "read every table, and list its bad blocks")
	export := flags.Bool("export", false, "print the writes in the tables, the log and the quarantine as JSON Lines, and no report")
	markDirectories := flags.StringArray("shared-memory-dir", nil,
		"the node's shared memory `DIR`, once for each DATA_DIR (default /dev/shm/salvor-CLUSTER_ID/NAME)")
	clusterFile := flags.String(clusterFlag, "", "optional cluster `FILE`, for the names of the nodes on disks of format version 1")
	command.MarkFlagsMutuallyExclusive("export", "verify-tables")
	command.RunE = func(command *cobra.Command, paths []string) (err error) {
		if len(*markDirectories) == 0 {
			*markDirectories = make([]string, len(paths))
		} else if len(*markDirectories) != len(paths) {
			return newUsageError("expected one --shared-memory-dir for each of %d data directories, found %d",
				len(paths), len(*markDirectories))
		}
		if *export {
			return exportDirectories(command, paths, *markDirectories, partition.value)
		}
		var cluster *config.Cluster
		if *clusterFile != "" {
			if cluster, err = config.Load(*clusterFile); err != nil {
				return err
			}
		}
		var inputs []inspect.Input
		var readErr error
		for index, path := range paths {
			options := node.InspectOptions{VerifyTables: *verifyTables}
			if inspection, err := inspectDirectory(path, (*markDirectories)[index], options); err != nil {
				readErr = errors.Join(readErr, fmt.Errorf("%s: %w", path, err))
			} else {
				inputs = append(inputs, inspect.Input{Path: path, Inspection: inspection})
			}
			if err := command.Context().Err(); err != nil {
				return err
			}
		}
		report, err := inspect.BuildReport(inputs, cluster)
		if err != nil || len(inputs) == 0 {
			return errors.Join(readErr, err)
		}
		if partition.value != nil {
			selectPartition(report, *partition.value)
		}
		return errors.Join(readErr, printResult(command, report, func(output io.Writer) {
			printDirectories(output, report.Directories, *verifyTables)
			printProvisionalDecisions(output, report.Partitions, partition.value != nil)
		}))
	}
	return command
}

// inspectDirectory holds the directory's lock, because the log of a running node would read as torn or damaged.
func inspectDirectory(path, markDirectory string, options node.InspectOptions) (*node.Inspection, error) {
	fileSystem, err := vfs.OpenOSReadOnly(path)
	if err != nil {
		return nil, err
	}
	lock, err := vfs.LockDirectory(path)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	options.OpenHighWaterMark = func(identity model.Identity) (node.HighWaterMark, error) {
		defaultDirectory := filepath.Join(config.GetSharedMemoryDirectory(identity.ClusterID), identity.Name)
		return server.OpenHighWaterMark(cmp.Or(markDirectory, defaultDirectory), true)
	}
	return node.Inspect(fileSystem, options)
}

func selectPartition(report *inspect.Report, id model.PartitionID) {
	report.Partitions = slices.DeleteFunc(report.Partitions, func(partition inspect.Partition) bool { return partition.ID != id })
	for index := range report.Directories {
		directory := &report.Directories[index]
		directory.Replicas = slices.DeleteFunc(directory.Replicas, func(replica inspect.Replica) bool { return replica.Partition != id })
	}
}

func printDirectories(output io.Writer, directories []inspect.Directory, tablesVerified bool) {
	table := newTable(output)
	fmt.Fprintln(table, "DIRECTORY\tNODE\tGENERATION\tCLEAN SHUTDOWN\tLOG\tREPLICAS\tVERIFIED TAILS\tDAMAGED ENTRIES")
	var badTables []string
	for _, directory := range directories {
		verifiedCount, damagedCount := 0, 0
		for _, replica := range directory.Replicas {
			damagedCount += replica.DamagedEntries
			if replica.TailVerified {
				verifiedCount++
			}
			for _, bad := range replica.BadTables {
				badTables = append(badTables, fmt.Sprintf("  %s: bad blocks %s; blocks with one bad mirror copy %s",
					filepath.Join(directory.Path, bad.File), formatList(bad.BadBlocks, maxListedKeys),
					formatList(bad.DegradedBlocks, maxListedKeys)))
			}
		}
		logState := "intact"
		if len(directory.LostFiles) > 0 {
			logState = "lost files"
		} else if directory.UnidentifiedLoss {
			logState = "lost unidentified records"
		} else if directory.LogDamaged {
			logState = "bad sectors"
		}
		fmt.Fprintf(table, "%s\t%s\t%d\t%s\t%s\t%d\t%d\t%d\n", directory.Path, cmp.Or(directory.Node, "-"), directory.Generation,
			formatBool(directory.CleanShutdown), logState, len(directory.Replicas), verifiedCount, damagedCount)
	}
	table.Flush()
	for _, directory := range directories {
		for _, cause := range directory.LostFiles {
			fmt.Fprintf(output, "%s is no witness: %s.\n", directory.Path, cause)
		}
		if directory.Node == "" {
			fmt.Fprintf(output, "No decision uses %s: its identity is missing or corrupt.\n", directory.Path)
		} else if directory.NodeIndex == nil {
			fmt.Fprintf(output, "No decision uses %s: the index of node %s is unknown. Pass --cluster FILE.\n",
				directory.Path, directory.Node)
		}
	}
	if tablesVerified {
		fmt.Fprintf(output, "\n%s with bad blocks.\n", formatCount(len(badTables), "table"))
		printRows(output, badTables, maxInspectedRows, func(row string) string { return row })
	}
}

func printProvisionalDecisions(output io.Writer, partitions []inspect.Partition, withDetails bool) {
	if len(partitions) == 0 {
		fmt.Fprintln(output, "\nThe directories hold no matching record.")
		return
	}
	byVerdict := map[string][]inspect.Partition{}
	for _, partition := range partitions {
		byVerdict[partition.Verdict] = append(byVerdict[partition.Verdict], partition)
	}
	proven, unproven, damaged := byVerdict[recovery.VerdictProven], byVerdict[recovery.VerdictUnproven], byVerdict[recovery.VerdictDamaged]
	fmt.Fprintf(output, "\nProvisional decisions, since the metadata service may have newer records: %d proven, %d unproven, %d damaged.\n",
		len(proven), len(unproven), len(damaged))
	table := newTable(output)
	fmt.Fprintln(table, "PARTITION\tEPOCH\tVERDICT\tRULE\tRECOVERY POINT\tWRITE SET\tWAITING FOR")
	printRows(table, slices.Concat(damaged, unproven, proven), maxInspectedRows, func(partition inspect.Partition) string {
		point := "-"
		if partition.RecoveryPoint != nil {
			point = triage.FormatPoint(*partition.RecoveryPoint)
		}
		return fmt.Sprintf("%d\t%d\t%s\t%s\t%s\t%s\t%s", partition.ID, partition.Epoch, partition.Verdict, partition.Rule, point,
			formatFullList(partition.WriteSet), formatFullList(partition.WaitingFor))
	})
	table.Flush()
	if slices.ContainsFunc(unproven, func(partition inspect.Partition) bool { return partition.MayBeSuperseded }) {
		fmt.Fprintln(output, "An unproven partition with a recovery point is complete only if no node under WAITING FOR has continued without these disks.")
	}
	if !withDetails {
		return
	}
	fmt.Fprintln(output, "\nSurvivors (a witness is a member of the last write set):")
	printSurvivors(output, partitions[0].Survivors)
	if loss := partitions[0].Loss; loss != nil {
		fmt.Fprintln(output, "\nProvisional loss report:")
		printLoss(output, loss)
	}
}
