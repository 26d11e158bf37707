package cli

import (
	"encoding/csv"
	"fmt"
	"strings"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/operator/triage"
)

var reportColumns = []string{
	"partition", "impact", "certainly_lost", "likely_lost", "at_most_lost", "likely_seconds", "lost_blocks", "first_decree", "last_decree",
	"from_time", "likely_to_time", "to_time", "waiting_for", "verdict", "reason", "token", "approval_command", "advice",
}

// diagnoseAll returns the diagnosis of the whole cluster, and prints on standard error what limits it. The nodes read the
// tables of checked until deadline.
func diagnoseAll(o operation, checked []model.PartitionID, deadline time.Time) (*api.Diagnosis, error) {
	observation, err := o.observeCluster(nil)
	if err != nil {
		return nil, err
	}
	var diagnosis *api.Diagnosis
	if len(checked) == 0 || observation.Status.Provisional {
		diagnosis, err = observation.DiagnoseBriefly(o.Context(), observation.Status.Leader)
	} else {
		diagnosis, err = waitForTableCheck(o, checked, deadline)
	}
	if err == nil {
		printProvenance(o.ErrOrStderr(), diagnosis.Provenance)
		printLocalErrors(o.ErrOrStderr(), diagnosis.LocalErrors)
		printUnresponsive(o.ErrOrStderr(), diagnosis.Unresponsive)
		var progress triage.VerificationProgress
		for index := range diagnosis.Partitions {
			progress.AddReport(diagnosis.Partitions[index].Loss)
		}
		printVerificationProgress(o.ErrOrStderr(), progress)
	}
	return diagnosis, err
}

// printReportTable prints one CSV row for each loss report, worst first.
func printReportTable(o operation) error {
	diagnosis, err := diagnoseAll(o, nil, time.Time{})
	if err != nil {
		return err
	}
	rows := [][]string{reportColumns}
	for _, partition := range triage.RankReports(diagnosis) {
		rows = append(rows, formatReportRow(&partition, o.suggester))
	}
	if err := csv.NewWriter(o.OutOrStdout()).WriteAll(rows); err != nil || diagnosis.IsAllWell() {
		return err
	}
	return errNotAllWell
}

func formatReportRow(partition *api.PartitionDiagnosis, suggest suggester) []string {
	loss := partition.Loss
	var likelyCount, seconds, command string
	count, hasCount := triage.CountLikelyWrites(loss)
	if hasCount {
		likelyCount = fmt.Sprint(count)
	}
	// Without an estimate of its end, the window of an unbounded loss lasts as long as the outage.
	hasEnd := loss.LastDecreeSource != recovery.SourceDecreeLimit || loss.LikelyToTime.Before(loss.ToTime)
	if duration, isKnown := triage.GetLikelyDuration(loss); isKnown && hasCount && hasEnd {
		seconds = fmt.Sprintf("%.1f", max(0, duration.Seconds()))
	}
	if loss.Token != "" {
		command = suggest.formatApproval(partition)
	}
	reason := partition.Reason
	if loss.HasUnverifiedTables() {
		reason += ", the tables are UNVERIFIED: " + triage.UnverifiedWarning
	}
	return []string{
		fmt.Sprint(partition.ID), triage.ClassifyLoss(loss, partition.Survivors).String(), fmt.Sprint(loss.CountDecrees(loss.CommittedThrough)),
		likelyCount, fmt.Sprint(loss.CountDecrees(loss.LastDecree)), seconds,
		fmt.Sprint(len(loss.KeyRanges)), fmt.Sprint(loss.FirstDecree), fmt.Sprint(loss.LastDecree),
		formatTimeCell(loss.FromTime), formatTimeCell(loss.LikelyToTime), formatTimeCell(loss.ToTime),
		triage.FormatTextCell(api.Text(strings.Join(partition.WaitingFor, " "))), partition.Verdict,
		triage.FormatTextCell(api.Text(strings.ReplaceAll(reason, ";", ","))), loss.Token, command,
		triage.FormatTextCell(api.Text(triage.AdviseOnApproval(partition))),
	}
}

func formatTimeCell(moment time.Time) string {
	if moment.Unix() <= 0 {
		return ""
	}
	return triage.FormatTime(moment)
}
