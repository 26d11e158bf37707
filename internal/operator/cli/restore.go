package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/operator/admin"
	"github.com/pinecrest-freight/salvor/internal/operator/archives"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
)

const (
	defaultRestoreWait = time.Hour
	// restoreSalvageTimeout bounds the wait for the count of damaged partitions to decrease.
	restoreSalvageTimeout = 30 * time.Second
)

// restoreResult is the output of a restore.
type restoreResult struct {
	Source     string              `json:"source"`
	Time       *time.Time          `json:"time"`
	Partitions api.PartitionCounts `json:"partitions"`
	// CompleteUntil is as in api.RestoreRequest.
	CompleteUntil *time.Time `json:"complete_until"`
	// Gaps lists the partitions that were restored to an earlier time.
	Gaps []archives.Gap `json:"gaps"`
	// ApprovedLosses lists the partitions in which an approval has dropped restored data. CompleteUntil is then nil.
	ApprovedLosses []model.PartitionID `json:"approved_losses"`
}

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore --archive URL [--time T]",
		Short: "Fill a new cluster from the archive of another",
		Long: `Fill a new cluster from the archive of another, which need not exist any more.

The new cluster may have any number of nodes. It must have the same number of partitions, and no write. It adopts the
archive's key hash. Its nodes read the store themselves, and go on after --wait. Repeat the command to wait again.`,
		Example: "  salvor restore --archive s3://backups/salvor --time 2027-01-08T09:30:00Z",
	}
	addSourceFlags(command, "the store, as `URL`")
	maxTime := addParsedFlag(command, "time", "omit the writes after `T`, in RFC 3339 (default: the latest point)", parseRestoreTime)
	allowsGaps := command.Flags().Bool("allow-gaps", false, "restore a partition that has a gap at that time to its last position before the gap")
	stepSide := addChoiceFlag(command, "clock-step", "`SIDE`: before or after, if the old cluster's clocks stepped back and --time is ambiguous",
		string(archive.BeforeStep), string(archive.AfterStep))
	timeOrigin := addChoiceFlag(command, "cluster-time", "`ORIGIN` of the time by which keys expire, if the archive's is in the future: archive or present",
		string(archives.OriginArchive), string(archives.OriginPresent))
	newWaitContext := addWaitFlag(command, defaultRestoreWait)
	requireFlags(command, archiveFlag)
	return newOperatorCommand(command, func(o operation) error {
		request, gaps, err := planRestore(o, maxTime.value, archives.Clocks{
			StepSide: archive.StepSide(stepSide.getOrDefault("")), TimeOrigin: archives.TimeOrigin(timeOrigin.getOrDefault("")), Present: time.Now().UnixNano(),
		})
		if err != nil {
			return err
		} else if len(gaps) > 0 && !*allowsGaps {
			return fmt.Errorf("nothing was changed: at that time the archive has a gap in %s, such as %s. `salvor archive status --%s URL` "+
				"lists the restorable times. Choose another --time, or pass --allow-gaps", formatCount(len(gaps), "partition"), formatGap(gaps[0]), archiveFlag)
		}
		if _, err := o.client.BootstrapWithOptions(o.Context(), api.BootstrapOptions{AwaitsRestore: true}); err != nil {
			return err
		} else if err := sendLoggedRevocations(o); err != nil {
			return err
		}
		if status, err := o.client.GetStatus(o.Context()); err != nil {
			return err
		} else if err := request.CheckVersion(status.ClusterVersion); err != nil {
			return err
		}
		if err := o.client.Restore(o.Context(), request); err != nil {
			return err
		}
		ctx, cancel := newWaitContext()
		defer cancel()
		result := restoreResult{Source: request.Source.Cluster, Time: maxTime.value, CompleteUntil: request.CompleteUntil, Gaps: gaps}
		if result.Partitions, err = waitForRestore(ctx, o); err != nil {
			return err
		}
		events, err := o.client.ListEvents(o.Context(), time.Time{})
		if err != nil {
			return err
		}
		if result.ApprovedLosses = listLossesSinceRestore(events, request); len(result.ApprovedLosses) > 0 {
			result.CompleteUntil = nil
		}
		if !slices.ContainsFunc(request.Partitions, hasRestoredWrite) {
			fmt.Fprintf(o.ErrOrStderr(), "Warning: every partition is empty, because the archive has no restorable write up to %s.\n",
				formatArchiveTime(result.Time, "the latest point"))
		}
		err = printResult(o.Command, result, func(output io.Writer) {
			fmt.Fprintf(output, "Restored %s of cluster %s to %s.\n",
				formatCount(o.cluster.Partitions, "partition"), result.Source, formatArchiveTime(result.Time, "the latest point"))
			printCompleteTime(output, result.CompleteUntil)
			printRows(output, gaps, maxListedRows, func(gap archives.Gap) string { return "  Missing: " + formatGap(gap) })
			printRows(output, result.ApprovedLosses, maxListedRows, func(partition model.PartitionID) string {
				return fmt.Sprintf("  Missing: an approval has dropped restored data of partition %d; see `salvor history --partition %[1]d`", partition)
			})
			o.printNextCommand(output, "status")
		})
		if err == nil && len(result.ApprovedLosses) > 0 {
			return errNotAllWell
		}
		return err
	})
}

func hasRestoredWrite(partition api.RestoredPartition) bool {
	return partition.Position.Decree > 0
}

func parseRestoreTime(text string) (time.Time, error) {
	instant, err := time.Parse(time.RFC3339Nano, text)
	if err != nil || instant.Unix() <= 0 || !time.Unix(0, instant.UnixNano()).Equal(instant) {
		return instant, errors.New("expected a time with its zone, such as 2027-01-08T09:30:00Z or 2027-01-08T10:30:00.25+01:00")
	}
	return instant, nil
}

func planRestore(o operation, maxTime *time.Time, clocks archives.Clocks) (*api.RestoreRequest, []archives.Gap, error) {
	url, err := getArchiveURL(o.Command)
	if err != nil {
		return nil, nil, err
	}
	selection := archives.Selection{Name: o.Flag(sourceFlag).Value.String()}
	if own, err := o.client.GetArchive(o.Context()); err == nil { // The new cluster may use the same store.
		selection.Excluded = own.Cluster
	} else if errors.Is(err, admin.ErrNoLeader) {
		return nil, nil, err
	}
	source, err := openSource(o.Command, url, selection)
	switch {
	case err != nil:
		return nil, nil, err
	case source.PartitionCount != o.cluster.Partitions:
		return nil, nil, fmt.Errorf("the archive has %d partitions, and the cluster has %d; create the cluster with --partitions %[1]d",
			source.PartitionCount, o.cluster.Partitions)
	case maxTime == nil:
		return source.PlanRestoreWithClocks(archive.Latest, clocks)
	}
	return source.PlanRestoreWithClocks(maxTime.UnixNano(), clocks)
}

// waitForRestore returns once every partition is writable, and has no lost block.
func waitForRestore(ctx context.Context, o operation) (counts api.PartitionCounts, err error) {
	printProgress := newProgressPrinter(o.ErrOrStderr())
	var minDamagedCount int
	var salvageDeadline time.Time
	err = o.client.WaitForStatus(ctx, func(status *api.Status) bool {
		advice := ""
		if counts = status.Partitions; counts.Dead > 0 {
			// Manual mode needs the request. The next poll repeats one that fails.
			if recovery, err := o.client.Recover(ctx, nil); err == nil && recovery.InProgress < len(recovery.Unrecovered) {
				advice = ". If they do not advance, check that the nodes can read the store, and run `salvor diagnose`"
			}
		}
		printProgress("Partitions: %s", status.AppendFirstAlarm(counts.String()+advice))
		if counts.Dead+counts.ReadOnly > 0 {
			return false
		}
		if salvageDeadline.IsZero() || counts.Damaged < minDamagedCount {
			minDamagedCount, salvageDeadline = counts.Damaged, time.Now().Add(restoreSalvageTimeout)
		}
		return counts.Damaged == 0 || time.Now().After(salvageDeadline)
	})
	switch writableCount := counts.Healthy + counts.Degraded; {
	case err == nil && writableCount != o.cluster.Partitions:
		err = fmt.Errorf("the metadata service lists %d of %s, so it has lost its state during the restore; run `salvor status`",
			writableCount, formatCount(o.cluster.Partitions, "partition"))
	case (err == nil || ctx.Err() != nil) && writableCount == o.cluster.Partitions && counts.Damaged > 0:
		err = fmt.Errorf("the archive has corrupt blocks of %s, which are not salvaged so far; run `salvor diagnose`", formatCount(counts.Damaged, "partition"))
	}
	return counts, err
}
