package cli

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/operator/triage"
)

const (
	defaultReportPeriod = 24 * time.Hour
	// maxReportRows bounds each table of the Markdown. The JSON has every row.
	maxReportRows = 200
	// maxDetailedApprovals bounds the approvals whose evidence the Markdown has.
	maxDetailedApprovals = 10
)

// incidentReport is the JSON of `salvor report`.
type incidentReport struct {
	ClusterID string           `json:"cluster_id"`
	Since     time.Time        `json:"since"`
	Time      time.Time        `json:"time"`
	Status    *api.Status      `json:"status"`
	Triage    *triage.Summary  `json:"triage"`
	Timeline  []api.EventGroup `json:"timeline"`
	Decisions []api.EventGroup `json:"decisions"`
	Approvals []api.Approval   `json:"approvals"`
	AtRisk    []rangeAtRisk    `json:"at_risk"`
}

// rangeAtRisk is a loss report that nobody has approved.
type rangeAtRisk struct {
	Partition  model.PartitionID `json:"partition"`
	Verdict    string            `json:"verdict"`
	WaitingFor []string          `json:"waiting_for"`
	Loss       *api.Loss         `json:"loss"`
	Impact     triage.Impact     `json:"impact"`
}

func newReportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "report [--since 24h]",
		Short: "Print an incident report in Markdown: timeline, decisions, approvals and ranges at risk",
	}
	period := addParsedFlag(command, "since", "cover the last `DURATION` (default 24h)", parseDuration)
	return newOperatorCommand(command, func(o operation) error {
		report, err := buildIncidentReport(o, period.getOrDefault(defaultReportPeriod))
		if err != nil {
			return err
		}
		return printResult(o.Command, report, report.printMarkdown)
	})
}

func buildIncidentReport(o operation, period time.Duration) (*incidentReport, error) {
	now := time.Now().UTC()
	status, err := o.client.GetStatus(o.Context())
	if err != nil {
		return nil, err
	}
	state, err := triage.RunOn(o.Context(), o.client, status)
	if err != nil {
		return nil, err
	}
	events, err := o.client.ListEvents(o.Context(), now.Add(-period))
	if err != nil {
		return nil, err
	}
	slices.SortStableFunc(events.Approvals, func(a, b api.Approval) int { return a.Time.Compare(b.Time) })
	report := &incidentReport{
		ClusterID: o.cluster.ID, Since: now.Add(-period), Time: now, Status: state.Status, Triage: state.Summary,
		Timeline: triage.BuildTimeline(events.Groups), Decisions: triage.CountDecisions(events.Groups), Approvals: events.Approvals,
	}
	for _, partition := range triage.RankReports(state.Diagnosis) {
		impact := triage.ClassifyLoss(partition.Loss, partition.Survivors)
		report.AtRisk = append(report.AtRisk, rangeAtRisk{partition.ID, partition.Verdict, partition.WaitingFor, partition.Loss, impact})
	}
	return report, nil
}

// printMarkdown prints keys and operator names inside code fences only, so they cannot add markup.
func (r *incidentReport) printMarkdown(output io.Writer) {
	fmt.Fprintf(output, "# Incident report of cluster %s\n\nCovers %s to %s.\n", r.ClusterID, triage.FormatTime(r.Since), triage.FormatTime(r.Time))
	r.printSummary(output)
	r.printPresentState(output)
	r.printTimeline(output)
	r.printDecisions(output)
	r.printApprovals(output)
	printMarkdownSection(output, "Ranges at risk",
		"Loss reports that nobody has approved, worst first. `salvor diagnose --partition N` shows the keys of each.")
	printMarkdownTable(output, "Partition | Verdict | Decrees | Known committed through | From | To | Lost blocks | Waiting for",
		r.AtRisk, rangeAtRisk.formatRow)
}

// printSummary prints at most one page, for any number of partitions.
func (r *incidentReport) printSummary(output io.Writer) {
	var approved, pending triage.ImpactTotals
	for _, approval := range r.Approvals {
		approved.AddLoss(approval.Loss, triage.ClassifyLoss(approval.Loss, approval.Evidence))
	}
	for _, atRisk := range r.AtRisk {
		pending.AddLoss(atRisk.Loss, atRisk.Impact)
	}
	provenCount := 0
	for _, group := range r.Decisions {
		provenCount += group.Count
	}
	printMarkdownSection(output, "Summary", fmt.Sprintf("Partitions now: %d dead, %d read-only, %d damaged. Proven recoveries and failovers: %d.",
		r.Status.Partitions.Dead, r.Status.Partitions.ReadOnly, r.Status.Partitions.Damaged, provenCount))
	printTotals := func(title string, totals triage.ImpactTotals) {
		fmt.Fprintf(output, "%s:\n\n", title)
		printMarkdownTable(output, "Impact | Reports | Certainly lost writes | Likely lost writes | Lost blocks", totals, func(total triage.ImpactTotal) string {
			likely := fmt.Sprint(total.LikelyCount)
			if total.UnknownCount > 0 {
				likely += fmt.Sprintf(", and %d unknown", total.UnknownCount)
			}
			return fmt.Sprintf("%s | %d | %d | %s | %d", total.Impact, total.ReportCount, total.CertainCount, likely, total.BlockCount)
		})
	}
	printTotals("Approved losses, before any replay", approved)
	printTotals("\nLoss reports that await a node or an approval", pending)
}

func (r *incidentReport) printPresentState(output io.Writer) {
	fmt.Fprint(output, "\n## Present state\n\n```text\n")
	printStatus(output, r.Status, suggester{})
	fmt.Fprintln(output)
	printTriage(output, r.Triage, suggester{})
	fmt.Fprintln(output, "```")
	if len(r.Triage.Nodes) > maxListedRows {
		fmt.Fprintf(output, "\nAll racks to power on, in order: %s\n", formatPlan(r.Triage.Racks))
		fmt.Fprintf(output, "\nAll nodes to power on, in order: %s\n", formatPlan(r.Triage.Nodes))
	}
}

func (r *incidentReport) printTimeline(output io.Writer) {
	printMarkdownSection(output, "Timeline", "Each row counts similar changes that were close in time, the newest row last.")
	omittedCount := max(0, len(r.Timeline)-maxReportRows)
	if omittedCount > 0 {
		fmt.Fprintf(output, "Omitted: %s (--json lists all).\n\n", formatCount(omittedCount, "earlier row"))
	}
	const header = "From | Seconds | Change | Count | Dropped | First of them"
	printMarkdownTable(output, header, r.Timeline[omittedCount:], func(group api.EventGroup) string {
		return fmt.Sprintf("%s | %.1f | %s | %d | %s | partition %d: %s", triage.FormatTime(group.First), group.Last.Sub(group.First).Seconds(),
			group.Kind, group.Count, formatList(group.Dropped, maxListedNames), group.Partition, group.Reason)
	})
}

func (r *incidentReport) printDecisions(output io.Writer) {
	printMarkdownSection(output, "Decisions",
		"Recoveries and failovers that a rule proved. `salvor history --partition N` shows the evidence of each.")
	printMarkdownTable(output, "Rule | Proof | Count | First | Last", r.Decisions, func(group api.EventGroup) string {
		return fmt.Sprintf("`%s` | %s | %d | %s | %s",
			group.Rule, triage.RuleDescriptions[group.Rule], group.Count, triage.FormatTime(group.First), triage.FormatTime(group.Last))
	})
}

func (r *incidentReport) printApprovals(output io.Writer) {
	printMarkdownSection(output, "Approvals",
		formatCount(len(r.Approvals), "approval")+". The worst are first, and `salvor history --partition N` shows the evidence of each.")
	ranked := slices.SortedStableFunc(slices.Values(r.Approvals), func(a, b api.Approval) int {
		return triage.CompareLosses(a.Loss, a.Evidence, b.Loss, b.Evidence)
	})
	printMarkdownTable(output, "Partition | Approved | Impact | Likely lost writes | Lost blocks", ranked, func(approval api.Approval) string {
		return fmt.Sprintf("%d | %s | %s | %s | %d", approval.Partition, triage.FormatTime(approval.Time),
			triage.ClassifyLoss(approval.Loss, approval.Evidence), triage.FormatLikelyWrites(approval.Loss), len(approval.Loss.KeyRanges))
	})
	for _, approval := range ranked[:min(len(ranked), maxDetailedApprovals)] {
		fmt.Fprintf(output, "\n### Partition %d\n\n```text\n", approval.Partition)
		fmt.Fprintf(output, "Approved by %s at %s: %s\n", api.Text(approval.Operator), triage.FormatTime(approval.Time), approval.Reason)
		printSurvivors(output, approval.Evidence)
		printLoss(output, approval.Loss)
		fmt.Fprintln(output, "```")
	}
}

func (r rangeAtRisk) formatRow() string {
	decrees := "- | - | - | -"
	if r.Loss.LastDecree > 0 {
		decrees = fmt.Sprintf("%d to %d | %d | %s | %s",
			r.Loss.FirstDecree, r.Loss.LastDecree, r.Loss.CommittedThrough, triage.FormatTime(r.Loss.FromTime), triage.FormatTime(r.Loss.ToTime))
	}
	return fmt.Sprintf("%d | %s | %s | %d | %s", r.Partition, r.Verdict, decrees, len(r.Loss.KeyRanges), formatFullList(r.WaitingFor))
}

func formatPlan(steps []triage.Step) string {
	names := make([]string, len(steps))
	for index, step := range steps {
		names[index] = step.Name
	}
	return formatFullList(names)
}

func printMarkdownSection(output io.Writer, title, introduction string) {
	fmt.Fprintf(output, "\n## %s\n\n%s\n\n", title, introduction)
}

func printMarkdownTable[Row any](output io.Writer, header string, rows []Row, formatRow func(Row) string) {
	if len(rows) == 0 {
		fmt.Fprintln(output, "None.")
		return
	}
	fmt.Fprintf(output, "| %s |\n|%s\n", header, strings.Repeat(" --- |", strings.Count(header, "|")+1))
	printRows(output, rows, maxReportRows, func(row Row) string { return "| " + formatRow(row) + " |" })
}
