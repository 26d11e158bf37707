package cli

import (
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/operator/triage"
	"github.com/pinecrest-freight/salvor/internal/platform/sleep"
)

const (
	// defaultKeyLookupWait is enough to read a few partitions.
	defaultKeyLookupWait = 10 * time.Second
	// The interval between two diagnoses doubles from minVerificationPollInterval to maxVerificationPollInterval.
	minVerificationPollInterval = 50 * time.Millisecond
	maxVerificationPollInterval = 2 * time.Second
	// maxTableCheckPollInterval is below the time after which a node pauses reads that nobody requests again.
	maxTableCheckPollInterval = 500 * time.Millisecond
)

// waitForVerification returns once no table of a selected partition's loss report is being verified, or after timeout. It
// diagnoses only partition, unless that is nil. A nil selection selects every partition, and the nodes read any other first.
func waitForVerification(o operation, partition *model.PartitionID, selection map[model.PartitionID]bool, timeout time.Duration) error {
	deadline, printProgress := time.Now().Add(timeout), newProgressPrinter(o.ErrOrStderr())
	for interval := minVerificationPollInterval; time.Now().Before(deadline); interval = min(2*interval, maxVerificationPollInterval) {
		if observation, err := o.observeCluster(partition); err != nil || observation.Status.Provisional {
			return err
		}
		diagnosis, err := diagnoseSelection(o, partition)
		if err != nil {
			return err
		}
		var progress triage.VerificationProgress
		var first *model.PartitionID
		for _, found := range diagnosis.Partitions {
			if selection == nil || selection[found.ID] {
				if progress.AddReport(found.Loss); first == nil && progress.VerifyingCount > 0 {
					first = &found.ID
				}
			}
		}
		for _, approved := range diagnosis.Unverified {
			if first == nil && (selection == nil || selection[approved]) {
				first, progress.VerifyingCount = &approved, 1
			}
		}
		if first == nil {
			return nil
		}
		printProgress("Verifying the tables of %s: %s left", formatCount(progress.VerifyingCount, "loss report"),
			formatBytes(progress.TotalBytes-progress.VerifiedBytes))
		if selection != nil {
			if _, err := o.client.Diagnose(o.Context(), first); err != nil {
				return err
			}
		}
		if err := sleep.ForDuration(o.Context(), min(interval, time.Until(deadline))); err != nil {
			return err
		}
	}
	return nil
}

// waitForTableCheck repeats the diagnosis of the whole cluster until the tables of checked are read, or until deadline.
func waitForTableCheck(o operation, checked []model.PartitionID, deadline time.Time) (*api.Diagnosis, error) {
	printProgress, lookupID := newProgressPrinter(o.ErrOrStderr()), rand.Uint64()|1
	for interval := minVerificationPollInterval; ; interval = min(2*interval, maxTableCheckPollInterval) {
		diagnosis, err := o.client.DiagnoseWithTables(o.Context(), checked, lookupID)
		if err != nil || diagnosis.TableCheck == nil || len(diagnosis.TableCheck.Pending) == 0 || !time.Now().Before(deadline) {
			return diagnosis, err
		}
		printProgress("Reading the tables of %s", formatCount(len(diagnosis.TableCheck.Pending), "partition"))
		if err := sleep.ForDuration(o.Context(), min(interval, time.Until(deadline))); err != nil {
			return nil, err
		}
	}
}

func printVerificationProgress(output io.Writer, progress triage.VerificationProgress) {
	if progress.ReportCount > 0 {
		fmt.Fprintf(output, "The tables of %s are UNVERIFIED: %s.\n", formatCount(progress.ReportCount, "loss report"), triage.UnverifiedWarning)
	}
	if progress.VerifyingCount > 0 {
		fmt.Fprintf(output, "The nodes are reading those of %d, with %s left. `diagnose --wait 1h` follows that.\n",
			progress.VerifyingCount, formatBytes(progress.TotalBytes-progress.VerifiedBytes))
	}
}
