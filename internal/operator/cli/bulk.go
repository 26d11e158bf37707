package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/credentials"
	"github.com/pinecrest-freight/salvor/internal/network/router"
	"github.com/pinecrest-freight/salvor/internal/network/transport"
	"github.com/pinecrest-freight/salvor/internal/operator/bulk"
)

const (
	bulkRequestTimeout = 10 * time.Second
	maxBulkWorkerCount = 512
	// These are the default requests at once for each node. A node has four threads for exports and scans together.
	exportWorkersPerNode, importWorkersPerNode = 2, 8
)

type progressPrinter func(format string, arguments ...any)

// newBulkCommand completes command with the flags that exports and imports share, and a RunE that connects and calls run.
func newBulkCommand(command *cobra.Command, workersPerNode int, run func(*bulk.Cluster, progressPrinter) error) *cobra.Command {
	addClusterFlag(command)
	addClientCredentialFlag(command)
	wait := command.Flags().Duration("wait", time.Minute, "give up after this `DURATION` without progress")
	workerCount := command.Flags().Int("parallel", 0, fmt.Sprintf("work on `N` partitions at once (default %d for each node)", workersPerNode))
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *wait < 0 || *workerCount < 0 || *workerCount > maxBulkWorkerCount {
			return newUsageError("--wait must not be negative, and --parallel must be from 1 to %d", maxBulkWorkerCount)
		}
		cluster, err := loadCluster(command)
		if err != nil {
			return err
		}
		credential, err := credentials.Load(cluster, command.Flag(clientCredentialFlag).Value.String(), credentials.RoleClient)
		if err != nil {
			return fmt.Errorf("%w\n--%s FILE selects another client credential", err, clientCredentialFlag)
		}
		endpoint := &transport.Endpoint{ClusterID: cluster.ID, Credential: credential, Logger: slog.New(slog.DiscardHandler)}
		store := router.New(cluster, endpoint, router.Config{
			Timeout: bulkRequestTimeout, MaxPendingRequests: 4 * maxBulkWorkerCount, MaxPendingBytes: 4 * maxBulkWorkerCount * model.MaxTransactionSize,
		})
		defer store.Close()
		var mutex sync.Mutex
		printLine := newProgressPrinter(command.ErrOrStderr())
		printProgress := func(format string, arguments ...any) {
			mutex.Lock()
			defer mutex.Unlock()
			printLine(format, arguments...)
		}
		target := &bulk.Cluster{
			Store: store, ID: cluster.ID, Wait: *wait, WorkerCount: cmp.Or(*workerCount, min(workersPerNode*max(len(cluster.Nodes), 3), maxBulkWorkerCount)),
			ReportRetry: func(err error) { printProgress("waiting: %v", err) },
		}
		if credential != nil {
			target.Limits = credentials.DecodeLimits(credential.Limits)
		}
		for deadline := time.Now().Add(*wait); ; target.ReportRetry(err) {
			if err = store.WaitForRoutes(command.Context()); err == nil {
				target.KeyMap, _ = store.GetKeyMap()
				return run(target, printProgress)
			} else if command.Context().Err() != nil || time.Now().After(deadline) {
				return err
			}
		}
	}
	return command
}

func newExportCommand() *cobra.Command {
	command := &cobra.Command{Use: "export --output DIR", Short: "Write all keys of a running cluster to files", Args: cobra.NoArgs}
	command.Long = command.Short + `.
Each file is a snapshot of one partition. After a failure, the same command writes the partitions that are missing.
The exit code is 1 unless the export is complete.`
	output := command.Flags().String("output", "", "the `DIR` of the export: empty, absent, or that of an earlier run")
	format := command.Flags().String("format", string(bulk.FormatBinary), "the `FORMAT` of the files: salvor, or jsonl for JSON Lines")
	requireFlags(command, "output")
	command.PreRunE = func(*cobra.Command, []string) error {
		if *output == "" {
			return newUsageError("--output is empty")
		} else if bulk.Format(*format) != bulk.FormatBinary && bulk.Format(*format) != bulk.FormatJSONLines {
			return newUsageError("--format: expected salvor or jsonl, found %q", *format)
		}
		return nil
	}
	return newBulkCommand(command, exportWorkersPerNode, func(cluster *bulk.Cluster, printProgress progressPrinter) error {
		result, err := bulk.Export(command.Context(), cluster, *output, bulk.Format(*format), func(r bulk.ExportResult) {
			printProgress("%s %d of %d partitions, %d keys, %s",
				formatProgressBar(r.FinishedCount, r.PartitionCount), r.FinishedCount, r.PartitionCount, r.KeyCount, formatBytes(r.Size))
		})
		if result == nil {
			return err
		}
		return errors.Join(err, printResult(command, result, func(text io.Writer) { printExport(text, result, *output) }))
	})
}

func printExport(output io.Writer, result *bulk.ExportResult, directory string) {
	fmt.Fprintf(output, "%s has %d of %d partitions: %s, %s.\n",
		directory, result.FinishedCount, result.PartitionCount, formatCount(result.KeyCount, "key"), formatBytes(result.Size))
	if result.ResumedCount == result.PartitionCount {
		fmt.Fprintln(output, "An earlier run has written all of them. A new export needs an empty directory.")
	} else if result.ResumedCount > 0 {
		fmt.Fprintf(output, "Earlier runs have written %d of them.\n", result.ResumedCount)
	}
	if result.Limits != "" {
		fmt.Fprintf(output, "It has only the keys that the credential permits (%s).\n", result.Limits)
	}
	printRows(output, result.Failures, maxListedRows, func(failure bulk.PartitionFailure) string {
		return fmt.Sprintf("Partition %d is MISSING: %s", failure.ID, failure.Error)
	})
}

var lossPolicies = map[string]model.LossPolicy{"": model.LossRefuse, "keep-deleted": model.LossKeepDeleted, "recreate-deleted": model.LossRecreateDeleted}

func newImportCommand() *cobra.Command {
	var options bulk.ImportOptions
	command := &cobra.Command{Use: "import PATH...", Short: "Add the keys of exports or JSON Lines files to a running cluster", Args: cobra.MinimumNArgs(1)}
	command.Long = command.Short + `.
A PATH is the directory of an export, one of its files, or a file with lines such as {"key": "a", "value": "1"}.
A key that exists keeps its value. If a record is bad, it is named, and nothing is imported.
After a failure, the same command continues the import, and applies no record twice.`
	command.Flags().StringVar(&options.Name, "name", "", "a new `NAME` imports the same content again")
	command.Flags().BoolVar(&options.IsDryRun, "dry-run", false, "check the records, and import nothing")
	afterLoss := command.Flags().String("after-loss", "",
		"the `POLICY` for a partition with an approved loss: keep-deleted or recreate-deleted (default: stop, so that a replay can run first)")
	command.PreRunE = func(*cobra.Command, []string) error {
		policy, isKnown := lossPolicies[*afterLoss]
		if options.AfterLoss = policy; !isKnown {
			return newUsageError("--after-loss: expected keep-deleted or recreate-deleted, found %q", *afterLoss)
		}
		return nil
	}
	return newBulkCommand(command, importWorkersPerNode, func(cluster *bulk.Cluster, printProgress progressPrinter) error {
		options.Paths, options.ReportProgress = command.Flags().Args(), func(r bulk.ImportResult) {
			if doneCount := r.GetDoneCount(); doneCount == 0 {
				printProgress("checked %s of %s", formatBytes(r.CheckedSize), formatBytes(r.Size))
			} else {
				printProgress("%s %d of %d keys", formatProgressBar(int(min(doneCount, r.KeyCount)), int(r.KeyCount)), doneCount, r.KeyCount)
			}
		}
		result, err := bulk.Import(command.Context(), cluster, options)
		if result == nil {
			return err
		}
		return errors.Join(err, printResult(command, result, func(text io.Writer) { printImport(text, result, options.IsDryRun) }))
	})
}

func printImport(output io.Writer, result *bulk.ImportResult, isDryRun bool) {
	keys := formatCount(result.KeyCount, "key")
	switch {
	case result.BadRecordCount > 0:
		printRows(output, result.BadRecords, maxListedRows, func(line string) string { return line })
	case isDryRun:
		fmt.Fprintf(output, "Checked %s, and imported nothing.\n", keys)
	case result.IsComplete && result.ResumedCount == result.KeyCount && result.KeyCount > 0:
		fmt.Fprintf(output, "Nothing has changed: earlier runs have completed this import of %s. --name NAME imports the same content again.\n", keys)
	default:
		fmt.Fprintf(output, "Imported %d of %s. %d existed or stay deleted, and are unchanged. %d had expired.\n",
			result.ImportedCount, keys, result.ExistingCount, result.ExpiredCount)
		if result.ResumedCount > 0 {
			fmt.Fprintf(output, "That includes %s of earlier runs.\n", formatCount(result.ResumedCount, "key"))
		}
	}
}
