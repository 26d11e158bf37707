package cli

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/operator/admin"
	"github.com/pinecrest-freight/salvor/internal/tools/history"
	"github.com/pinecrest-freight/salvor/internal/tools/load"
)

type checkFlags struct {
	lossReports, replays     []string
	clockSkew, timeout, wait time.Duration
	isOffline, isRestored    bool
}

func newCheckCommand() *cobra.Command {
	var flags checkFlags
	command := &cobra.Command{
		Use:   "check HISTORY...",
		Short: "Check histories for lost writes and per-key linearizability",
		Long: `Check the histories of 'salvor load' for lost acknowledged writes, values that nobody wrote, duplicate
receipts, per-key linearizability, and repeated, misplaced or partial transactions. The exit code is 1 if the check fails or is inconclusive.

With --cluster or $SALVOR_CLUSTER it makes new final reads, and a key that cannot be read is inconclusive. They need
client.pem in the credentials directory. --offline checks the recorded reads only.

With --loss-report, losses inside the report are tolerated, and the writes to send again are listed. A lost
write that returns fails the check, unless --replay shows that it was replayed.`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error { return runCheck(command, paths, flags) },
	}
	set := command.Flags()
	set.String(clusterFlag, "", "make final reads of every written key on the cluster in `FILE` (default $"+clusterVariable+")")
	set.BoolVar(&flags.isOffline, "offline", false, "make no final reads, even if $"+clusterVariable+" is set")
	command.MarkFlagsMutuallyExclusive(clusterFlag, "offline")
	set.BoolVar(&flags.isRestored, "restored", false, "the cluster was restored from the archive of the histories' cluster")
	set.DurationVar(&flags.wait, "wait", 10*time.Second, "with a cluster, how long to retry failed final reads")
	set.StringArrayVar(&flags.lossReports, "loss-report", nil,
		"`FILE` with the JSON of 'salvor diagnose' or 'salvor history'; may be repeated")
	set.StringArrayVar(&flags.replays, "replay", nil, "`FILE` with the JSON of 'salvor quarantine replay'; may be repeated")
	set.DurationVar(&flags.clockSkew, "clock-skew", 100*time.Millisecond,
		"largest difference between the wall clocks of machines that share keys")
	set.DurationVar(&flags.timeout, "timeout", 10*time.Minute, "time after which unchecked keys are inconclusive; 0 is no limit")
	return command
}

func runCheck(command *cobra.Command, paths []string, flags checkFlags) error {
	if min(flags.clockSkew, flags.timeout, flags.wait) < 0 {
		return newUsageError("--clock-skew, --timeout and --wait must not be negative")
	}
	losses, err := loadLosses(flags.lossReports)
	if err != nil {
		return err
	}
	replayCounts, replayedDecrees, err := loadReplayCounts(flags.replays)
	if err != nil {
		return err
	}
	var files []*history.File
	for _, path := range paths {
		file, err := history.LoadFile(path)
		if err != nil {
			return err
		}
		files = append(files, file)
	}
	hasCluster := !flags.isOffline && getClusterFile(command) != ""
	if hasCluster {
		file, err := makeFinalReads(command, history.ListWrittenKeys(files), flags.wait)
		if err != nil {
			return err
		}
		if flags.isRestored {
			file.Cluster = files[0].Cluster
		}
		files = append(files, file)
	} else {
		command.PrintErrln("Checking the recorded reads only. To detect a later loss, pass --cluster FILE for new final reads.")
	}
	operations, err := history.MergeFiles(files, flags.clockSkew)
	if err != nil {
		return err
	}
	if len(operations) == 0 {
		return errors.New("the histories hold no operation")
	}
	options := history.Options{
		Losses: losses, ReplayCounts: replayCounts, ReplayedDecrees: replayedDecrees,
		KeyMap: files[0].KeyMap, Timeout: flags.timeout, RequiresFinalReads: hasCluster,
	}
	if hasOpenReport := slices.ContainsFunc(losses, func(loss history.Loss) bool { return loss.Report.IsOpen() }); hasOpenReport && hasCluster {
		if options.Lineage, err = fetchLineage(command); err != nil {
			return fmt.Errorf("the report of a forced rebuild needs the cluster's lineage: %w", err)
		}
	} else if hasOpenReport {
		command.PrintErrln("Without --cluster, the report of a forced rebuild tolerates only the losses within its decrees.")
	}
	result := history.Check(operations, options)
	if err := printResult(command, result, func(output io.Writer) { printCheckResult(output, result) }); err != nil {
		return err
	}
	return result.GetError()
}

func fetchLineage(command *cobra.Command) (*api.Lineage, error) {
	cluster, err := loadCluster(command)
	if err != nil {
		return nil, err
	}
	client, err := admin.OpenClient(cluster, os.Getenv(credentialVariable))
	if err != nil {
		return nil, fmt.Errorf("%w; $%s selects another operator or reader credential", err, credentialVariable)
	}
	return client.GetLineage(command.Context())
}

func loadLosses(paths []string) ([]history.Loss, error) {
	var losses []history.Loss
	for _, path := range paths {
		document, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		parsed, err := history.ParseLossReport(document)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		losses = append(losses, parsed...)
	}
	return losses, nil
}

// makeFinalReads returns the history of one final read of each key.
func makeFinalReads(command *cobra.Command, keys []string, retryTimeout time.Duration) (*history.File, error) {
	var recorded bytes.Buffer
	options := load.Options{Workload: load.DefaultWorkload(), History: &recorded}
	session, err := load.Open(command.Context(), getClusterFile(command), options)
	if err != nil {
		return nil, err
	}
	defer session.Close()
	unreadCounts, err := session.ReadBack(command.Context(), keys, retryTimeout)
	if err != nil {
		return nil, err
	}
	command.PrintErrf("Read back %s; failed reads: %s\n", formatCount(len(keys), "key"), formatErrorCounts(unreadCounts))
	return history.ReadFile(&recorded)
}

func printCheckResult(output io.Writer, result *history.Result) {
	fmt.Fprintf(output, "Check %s: %s on %s, with %s and %d of unknown outcome.\n", result.Verdict,
		formatCount(result.OperationCount, "operation"), formatCount(result.KeyCount, "key"),
		formatCount(result.AcknowledgedWriteCount, "acknowledged write"), result.UnknownWriteCount)
	fmt.Fprintf(output, "%s, %s, %s without a final read.\n", formatCount(result.LostWriteCount, "lost write"),
		formatCount(result.ViolationCount, "violation"), formatCount(result.UnverifiedKeyCount, "unverified key"))
	if result.UnverifiedKeyCount > 0 {
		fmt.Fprintln(output, "An unverified key may have lost a write. Repeat with --cluster FILE once every partition is readable.")
	}
	if result.IncompleteParcelCount > 0 {
		fmt.Fprintf(output, "Incomplete after a loss inside the report: %s.\n", formatCount(result.IncompleteParcelCount, "parcel"))
	}
	if result.ToleratedLossCount > 0 {
		fmt.Fprintf(output, "Lost inside the loss report, and tolerated: %s.\n", formatCount(result.ToleratedLossCount, "write"))
	}
	for _, findings := range [][]history.Finding{result.Violations, result.Inconclusive} {
		printRows(output, findings, maxListedRows, func(finding history.Finding) string { return "  " + finding.String() })
	}
	if len(result.Resend) == 0 {
		return
	}
	fmt.Fprintf(output, "\n%s to send again:\n", formatCount(len(result.Resend), "write"))
	table := newTable(output)
	fmt.Fprintln(table, "OPERATION\tKEY\tRECEIPT\tVALUE")
	for _, write := range result.Resend {
		receipt := "-"
		if write.Receipt != nil {
			receipt = write.Receipt.String()
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", write.Operation, formatKey(write.Key), receipt, write.Value)
	}
	table.Flush()
}
