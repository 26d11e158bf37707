package cli

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/operator/admin"
	"github.com/pinecrest-freight/salvor/internal/operator/archives"
	"github.com/pinecrest-freight/salvor/internal/storage/archive/objectstore"
)

const archiveFlag, sourceFlag, removeDamagedFlag = "archive", "source", "remove-damaged"

func newArchiveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "archive",
		Short: "Show, complete and verify the continuous archive",
		Long: `Show, complete and verify the continuous archive. "salvor settings set archive=URL" gives a cluster one.

A URL is file:///DIRECTORY or s3://BUCKET/PREFIX[?endpoint=https://HOST:PORT&region=REGION]. The nodes, and the commands that read
the store, take credentials from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or from AWS_SHARED_CREDENTIALS_FILE.`,
	}
	command.AddCommand(newArchiveStatusCommand(), newArchiveSyncCommand(), newArchiveVerifyCommand())
	return command
}

// getArchiveURL returns the value of --archive. That is a plain string flag, because the error of a parsed one quotes its value.
func getArchiveURL(command *cobra.Command) (url model.ArchiveURL, err error) {
	if flag := command.Flag(archiveFlag); flag.Changed {
		url = model.ArchiveURL(flag.Value.String())
		if _, err := url.Parse(); err != nil {
			return "", newUsageError("--%s: %w", archiveFlag, err)
		}
	}
	return url, nil
}

func addSourceFlags(command *cobra.Command, usage string) {
	command.Flags().String(archiveFlag, "", usage)
	command.Flags().String(sourceFlag, "", "the `CLUSTER` to read, if the store has several")
}

func openSource(command *cobra.Command, url model.ArchiveURL, selection archives.Selection) (*archives.Source, error) {
	return archives.Open(objectstore.Open(command.Context(), url), url, selection, objectstore.Concurrency)
}

// newSourceCommand completes command to read the archive of --archive, or else that of the cluster. run receives the leader's
// report in the second case, and nil in the first.
func newSourceCommand(command *cobra.Command, run func(report *api.Archive, open func() (*archives.Source, error)) error) *cobra.Command {
	addSourceFlags(command, "read the store at `URL`, without a cluster")
	runOnCluster := newOperatorCommand(command, func(o operation) error {
		report, err := o.client.GetArchive(o.Context())
		if errors.Is(err, admin.ErrNoLeader) {
			return fmt.Errorf("%w\n--%s URL reads an archive without its cluster", err, archiveFlag)
		} else if err != nil {
			return err
		}
		if err := checkRemovalIsSafe(o); err != nil {
			return err
		}
		return run(report, func() (*archives.Source, error) {
			source, err := openSource(command, report.URL, archives.Selection{Name: report.Cluster})
			if err == nil {
				source.CheckRemoval = func(partitions []model.PartitionID) error { return checkTablesBeforeRemoval(o, partitions) }
			}
			return source, err
		})
	}).RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		selection := archives.Selection{Name: command.Flag(sourceFlag).Value.String()}
		switch url, err := getArchiveURL(command); {
		case err != nil:
			return err
		case url != "":
			return run(nil, func() (*archives.Source, error) { return openSource(command, url, selection) })
		case selection.Name != "":
			return newUsageError("--%s needs --%s URL", sourceFlag, archiveFlag)
		}
		return runOnCluster(command, arguments)
	}
	return command
}

// checkRemovalIsSafe refuses --remove-damaged while the intact part of a damaged object may be the last copy.
func checkRemovalIsSafe(o operation) error {
	if flag := o.Flag(removeDamagedFlag); flag == nil || flag.Value.String() != "true" {
		return nil
	}
	status, err := o.client.GetStatus(o.Context())
	if err == nil && status.Partitions.Dead+status.Partitions.ReadOnly+status.Partitions.Damaged > 0 {
		return fmt.Errorf("--%s needs every partition writable and intact, and they are: %s", removeDamagedFlag, status.Partitions)
	} else if err != nil {
		return err
	}
	// The status lacks the lost blocks of a partition that has just opened.
	diagnosis, err := o.client.Diagnose(o.Context(), nil)
	if err == nil && len(diagnosis.Partitions) > 0 {
		return fmt.Errorf("--%s needs every partition writable and intact, and `salvor diagnose` lists %s",
			removeDamagedFlag, formatCount(len(diagnosis.Partitions), "partition"))
	}
	return err
}

// removalCheckTimeout bounds the wait for the nodes to read their tables.
const removalCheckTimeout = 24 * time.Hour

// checkTablesBeforeRemoval has the tables of partitions read, since they may have a bad block that no read has met. It then
// repeats checkRemovalIsSafe, because that and the scan can take hours.
func checkTablesBeforeRemoval(o operation, partitions []model.PartitionID) error {
	diagnosis, err := waitForTableCheck(o, partitions, time.Now().Add(removalCheckTimeout))
	if err != nil {
		return err
	} else if err := checkRemovalIsSafe(o); err != nil {
		return err
	}
	if unread := diagnosis.ListUnreadPartitions(partitions); len(unread) > 0 {
		return fmt.Errorf("--%s needs every partition writable and intact, and no node has read the tables of %s (%s); run `salvor diagnose`, and finish any upgrade",
			removeDamagedFlag, formatCount(len(unread), "partition"), formatList(unread, maxListedNames))
	}
	return nil
}

// archiveStatus has no Archive without a cluster, and no Survey with a StoreError.
type archiveStatus struct {
	*api.Archive
	*archives.Survey
	StoreError string `json:"store_error,omitempty"`
}

func newArchiveStatusCommand() *cobra.Command {
	command := &cobra.Command{Use: "status [--brief | --archive URL]", Short: "Show the archive's lag, the restorable times and their gaps"}
	isBrief := command.Flags().Bool("brief", false, "show only what the nodes report, and do not read the store")
	newSourceCommand(command, func(report *api.Archive, open func() (*archives.Source, error)) error {
		status := archiveStatus{Archive: report}
		if !*isBrief {
			source, err := open()
			if err == nil {
				status.Survey, err = source.ReadSurvey()
			}
			if err != nil && report == nil {
				return err
			} else if err != nil {
				status.Survey, status.StoreError = nil, err.Error()
			}
		}
		return printResult(command, status, status.print)
	}).MarkFlagsMutuallyExclusive("brief", archiveFlag)
	return command
}

func (s archiveStatus) print(output io.Writer) {
	if s.Archive != nil {
		fmt.Fprintf(output, "Archive: %s, cluster %s, retention %v\n", s.URL, s.Cluster, s.Retention)
		fmt.Fprintf(output, "Lag: %.1f s. Since their start, the live nodes have uploaded %s in %s, for %s of writes.\n",
			s.LagSeconds, formatBytes(s.UploadedBytes), formatCount(s.Requests, "request"), formatBytes(s.WrittenBytes))
		var failures []string
		for _, node := range s.Nodes {
			if node.Error != "" {
				failures = append(failures, node.Name+": "+node.Error)
			}
		}
		printRows(output, failures, maxListedRows, func(failure string) string { return "Error: " + failure })
	}
	if s.StoreError != "" {
		fmt.Fprintln(output, "The restorable times are unknown:", s.StoreError)
	} else if s.Survey != nil {
		fmt.Fprintf(output, "Restorable from %s. Last archived write: %s.\n",
			formatArchiveTime(s.RestorableFrom, "the first write"), formatArchiveTime(s.LastWrite, "none"))
		printCompleteTime(output, s.CompleteUntil)
		printGaps(output, s.Gaps)
	}
}

func formatArchiveTime(instant *time.Time, fallback string) string {
	if instant == nil {
		return fallback
	}
	return instant.Format(time.RFC3339Nano)
}

func printCompleteTime(output io.Writer, completeUntil *time.Time) {
	if completeUntil != nil {
		fmt.Fprintf(output, "Every partition reaches %s. Later writes may be missing.\n", formatArchiveTime(completeUntil, ""))
	}
}

func formatGap(gap archives.Gap) string {
	text := fmt.Sprintf("partition %d from %s until %s", gap.Partition, formatArchiveTime(gap.From, "its first write"), formatArchiveTime(gap.To, "now"))
	if gap.Cause != "" {
		text += " (" + gap.Cause + ")"
	}
	return text
}

func printGaps(output io.Writer, gaps []archives.Gap) {
	fmt.Fprintf(output, "Gaps in the restorable times: %d\n", len(gaps))
	printRows(output, gaps, maxListedRows, func(gap archives.Gap) string { return "  " + formatGap(gap) })
}

func newArchiveSyncCommand() *cobra.Command {
	command := &cobra.Command{Use: "sync [--wait 5m]", Short: "Wait until the archive holds every acknowledged write, and the current tables"}
	newTaskContext := addWaitFlag(command, defaultTaskWait)
	return newOperatorCommand(command, func(o operation) error {
		ctx, cancel := newTaskContext()
		defer cancel()
		printProgress := newProgressPrinter(o.ErrOrStderr())
		state, err := o.client.SyncArchive(ctx, func(state *api.TaskState) {
			if !state.Done && len(state.Errors) > 0 {
				printProgress("Waiting: %s", state.Errors[0])
			}
		})
		if err := errors.Join(err, joinMessages(state.Errors[:min(len(state.Errors), maxListedRows)])); err != nil {
			return err
		}
		return printResult(o.Command, map[string]bool{"done": true}, func(output io.Writer) {
			fmt.Fprintln(output, "The archive holds every earlier write, and the current tables.")
		})
	})
}

func newArchiveVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify [--archive URL] [--remove-damaged]",
		Short: "Read every object of the archive, and check its digests",
		Long: `Read every object of the archive, and check its digests.
The exit code is 3 if an object is corrupt or missing, or a partition's newest archived writes cannot be restored.`,
	}
	removesDamaged := command.Flags().Bool(removeDamagedFlag, false, "delete the damaged objects, so that the running cluster replaces them")
	newSourceCommand(command, func(_ *api.Archive, open func() (*archives.Source, error)) error {
		source, err := open()
		if err != nil {
			return err
		}
		result, err := source.Verify(*removesDamaged)
		if err != nil {
			return err
		}
		return printAssessment(command, result, result.IsIntact(), func(output io.Writer) {
			fmt.Fprintf(output, "%s (%s) checked, %d damaged, %d removed.\n",
				formatCount(result.ObjectsChecked, "object"), formatBytes(result.BytesChecked), len(result.Problems), result.ObjectsRemoved)
			printRows(output, result.Problems, maxListedRows, func(problem archives.Problem) string { return "  " + problem.Cause })
			if printGaps(output, result.Gaps); result.DescribeRepair() != "" {
				fmt.Fprintln(output, result.DescribeRepair())
			}
		})
	}).MarkFlagsMutuallyExclusive(removeDamagedFlag, archiveFlag)
	return command
}
