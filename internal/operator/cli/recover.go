package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/user"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/operator/admin"
	"github.com/pinecrest-freight/salvor/internal/operator/triage"
)

func newRecoverCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "recover [--wait 5m | --dry-run] [--partition N [--accept-loss TOKEN]]",
		Short: "Apply every proven recovery, or approve one loss report",
		Long: `Apply every proven recovery. Within the fault model this loses no acknowledged write. It is safe to interrupt
and repeat.

With --accept-loss, approve the loss report of one partition, which 'salvor diagnose --partition N' shows
with its token. If the report has changed since, the token is refused. There is no bulk approval.

The exit code is 3 if a partition is still dead, too few nodes run to confirm the metadata for its writes,
the approval is not in effect yet, or it was stored earlier and the partition has a newer report.`,
	}
	wait := addParsedFlag(command, "wait",
		"follow nodes as they rejoin for up to `DURATION` (default: use only the nodes that are alive)", parseDuration)
	partition := addParsedFlag(command, "partition", "recover only partition `N`", parsePartition)
	token := addParsedFlag(command, "accept-loss", "approve the loss report that `TOKEN` identifies", parseToken)
	isDryRun := command.Flags().Bool("dry-run", false, "show what the present evidence would recover, and change nothing")
	command.MarkFlagsMutuallyExclusive("dry-run", "wait")
	return newOperatorCommand(command, func(o operation) error {
		if token.value != nil && partition.value == nil {
			return newUsageError("--accept-loss needs exactly one --partition: there is no bulk approval")
		}
		if *isDryRun {
			return previewRecovery(o, partition.value, token.value)
		}
		start := time.Now()
		recovery, err := runRecovery(o, partition.value, token.value, wait.getOrDefault(0))
		if err != nil {
			return err
		}
		return printAssessment(o.Command, recovery, recovery.IsComplete(), func(output io.Writer) {
			printRecovery(output, recovery, time.Since(start), o.suggester)
		})
	})
}

func parseToken(text string) (string, error) {
	if text = strings.TrimSpace(text); text == "" || strings.ContainsAny(text, ", \t\n") {
		return "", errors.New("expected the token of one loss report")
	}
	return text, nil
}

// approvalArchiveTimeout equals the leader's timeout of one read of the archive.
const approvalArchiveTimeout = 5 * time.Minute

func runRecovery(o operation, partition *model.PartitionID, token *string, wait time.Duration) (*api.Recovery, error) {
	printProgress := newProgressPrinter(o.ErrOrStderr())
	progress := func(recovery *api.Recovery) {
		recoveredCount, deadCount := len(recovery.Recovered), len(recovery.Unrecovered)
		totalCount := recoveredCount + deadCount
		printProgress("%s %d of %d recovered, %d in progress, %d waiting for nodes or an approval%s",
			formatProgressBar(recoveredCount, totalCount), recoveredCount, totalCount, recovery.InProgress,
			max(0, deadCount-recovery.InProgress), formatArchiveError(recovery))
	}
	switch {
	case partition == nil:
		return o.client.RecoverAll(o.Context(), wait, progress)
	case token == nil:
		return o.client.RecoverPartition(o.Context(), *partition, wait, progress)
	}
	operator, err := getOperatorName()
	if err != nil {
		return nil, err
	}
	answer, err := o.client.ApproveAfterArchiveRead(o.Context(), *partition, *token, operator, approvalArchiveTimeout, func() {
		printProgress("The approval is not stored yet: it waits for a node to read the archive")
	})
	if errors.As(err, new(*admin.RefusalError)) {
		return nil, fmt.Errorf("the approval was refused: %w\nRead the current report: %s", err,
			o.formatCommand("diagnose --partition %d", *partition))
	} else if err != nil {
		return nil, fmt.Errorf("the approval may or may not be recorded, and is safe to repeat: %w", err)
	}
	o.PrintErrf("The approval is recorded: %s\n", o.formatCommand("history --partition %d", *partition))
	return o.client.FollowApproval(o.Context(), *partition, answer, wait, progress)
}

func formatArchiveError(recovery *api.Recovery) string {
	if recovery.ArchiveError == "" {
		return ""
	}
	return "; reads of the archive fail on " + recovery.ArchiveError
}

// getOperatorName returns user@host. A user without a name, as in many containers, is its UID.
func getOperatorName() (string, error) {
	name := strconv.Itoa(os.Getuid())
	if account, err := user.Current(); err == nil {
		name = account.Username
	}
	host, err := os.Hostname()
	return name + "@" + host, err
}

func printRecovery(output io.Writer, recovery *api.Recovery, elapsed time.Duration, suggest suggester) {
	fmt.Fprintf(output, "Recovered %s in %.1f s.\n", formatCount(len(recovery.Recovered), "partition"), elapsed.Seconds())
	printRecovered(output, recovery.Recovered)
	if recovery.InProgress > 0 {
		fmt.Fprintf(output, "Still in progress: %s%s.\n", formatCount(recovery.InProgress, "partition"), formatArchiveError(recovery))
	}
	if recovery.AwaitsUpgrade {
		fmt.Fprintln(output, "The approval is not in effect yet, and its keys answer DAMAGED: "+api.DeletionAwaitsUpgradeMessage+".")
	} else if recovery.ApprovalPending {
		fmt.Fprintln(output, "The approval is not in effect yet: its keys answer DAMAGED until the partition is writable and has applied it.")
	}
	if recovery.ApprovalEnded {
		fmt.Fprintln(output, "The last approval has ended without a deletion, as when the primary cannot read the archive, and its keys answer DAMAGED.")
		suggest.printNextCommand(output, "diagnose")
	}
	if recovery.HasNewReport && !recovery.ApprovalEnded {
		fmt.Fprintln(output, "An earlier request stored this approval. The partition has a newer loss report, which it does not cover.")
		suggest.printNextCommand(output, "diagnose")
	}
	if recovery.Unconfirmed != "" {
		fmt.Fprintf(output, "ALARM: %s.\n", recovery.Unconfirmed)
	}
	printUnrecovered(output, "Still dead", recovery.Unrecovered, suggest)
	if recovery.IsComplete() {
		suggest.printNextCommand(output, "status")
	}
}

func printRecovered(output io.Writer, partitions []api.Recovered) {
	printRows(output, partitions, maxListedRows, func(partition api.Recovered) string {
		return fmt.Sprintf("  partition %d at %s", partition.ID, triage.FormatPoint(partition.RecoveryPoint))
	})
}

func printUnrecovered(output io.Writer, label string, partitions []model.PartitionID, suggest suggester) {
	if len(partitions) == 0 {
		return
	}
	fmt.Fprintf(output, "%s: %s (%s).\n", label, formatCount(len(partitions), "partition"), formatList(partitions, maxListedNames))
	if len(partitions) == 1 {
		suggest.printNextCommand(output, "diagnose --partition %d", partitions[0])
	} else {
		suggest.printNextCommand(output, "diagnose")
	}
}
