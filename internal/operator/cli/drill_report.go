package cli

import (
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/tools/drill"
)

func printDrillReport(output io.Writer, report *drill.Report) {
	verdict := "FAILED"
	if report.Passed {
		verdict = "passed"
	}
	fmt.Fprintf(output, "\nDrill %s %s: %d nodes, %d racks, %d partitions, %d operations/s, seed %d\n\n",
		report.Scenario, verdict, report.Nodes, report.Racks, report.Partitions, report.Rate, report.Seed)
	table := newTable(output)
	if outage := report.Outage; outage != nil {
		fmt.Fprintf(table, "Outage\t%.0f s, %d writes; %d partitions with %s had one live copy\n",
			outage.Seconds, outage.WriteCount, outage.LoneCount, formatBytes(outage.LoneBytes))
		fmt.Fprintf(table, "  refused with a live copy\t%d; the placement and the links allow %d (modelled)\n",
			outage.RefusedWithCopy, outage.MinRefusedWithCopy)
		fmt.Fprintf(table, "  refused without one\t%d\n", outage.RefusedWithoutCopy)
	}
	if report.Recovery != nil {
		printDrillRecovery(table, report.Recovery)
	}
	if losses := report.Losses; losses != nil {
		fmt.Fprintf(table, "Approved loss reports\t%d, of which %d disagree with the receipts\n", losses.ReportCount, len(losses.Mismatches))
		for _, impact := range slices.Sorted(maps.Keys(losses.ImpactCounts)) {
			fmt.Fprintf(table, "  %s\t%d\n", impact, losses.ImpactCounts[impact])
		}
		fmt.Fprintf(table, "Decrees reported as lost\t%d certainly, %d likely, %d at most\n", losses.CertainCount, losses.LikelyCount, losses.BoundCount)
		fmt.Fprintf(table, "Receipts lost\t%d, over at most %.1f s in one partition\n", losses.LostCount, losses.MaxLostSeconds)
	}
	if stalls := report.Stalls; stalls != nil {
		fmt.Fprintf(table, "Longest write stall\t%.3f s with the primary on a watched node, %.3f s with a backup, %.3f s otherwise\n",
			stalls.Primary, stalls.Backup, stalls.Other)
	}
	fmt.Fprintf(table, "Nodes declared\t%d down, %d impaired\n", report.Verdicts.Down, report.Verdicts.Impaired)
	if report.Rebuild != nil {
		printDrillRebuild(table, report.Rebuild)
	}
	fmt.Fprintf(table, "Bytes moved\t%s (damaged: %s; all tables: %s)\n",
		formatBytes(report.BytesMoved), formatBytes(report.BytesDamaged), formatBytes(report.TableBytes))
	for _, scrub := range report.Scrubs {
		fmt.Fprintf(table, "Scrub\t%s\n", formatScrubCounts(&scrub))
	}
	printRows(table, report.Alarms, maxListedRows, func(alarm string) string { return "Alarm\t" + alarm })
	if report.Directory != "" {
		fmt.Fprintf(table, "Data, logs and history\t%s\n", report.Directory)
	}
	table.Flush()
	fmt.Fprintln(output)
	if report.Rebuild != nil {
		report.PrintPlot(output)
		fmt.Fprintln(output)
	}
	printLoadSummaries(output, report.Load)
	fmt.Fprintln(output)
	printCheckResult(output, report.Check)
}

func printDrillRecovery(table io.Writer, recovery *drill.Recovery) {
	fmt.Fprintf(table, "Dead partitions\t%d, of which %d were ahead of the lazy metadata; %d more read-only\n",
		recovery.DeadCount, recovery.MetadataBehindCount, recovery.ReadOnlyCount)
	fmt.Fprintf(table, "Recovered without approval\t%d (%.1f%%)\n", recovery.RecoveredCount, 100*recovery.RecoveredShare)
	if writable := recovery.Writable; writable != nil {
		fmt.Fprintf(table, "Time to writable\t%.3f s (probes at most %.0f ms apart)\n", writable.Time, 1000*recovery.ProbeResolution)
		fmt.Fprintf(table, "  from the last wave\t%.3f s\n", writable.TimeFromLastWave)
		fmt.Fprintf(table, "  from each second witness\tp50 %.3f s, p99 %.3f s\n", writable.PartitionP50, writable.PartitionP99)
	} else {
		fmt.Fprintln(table, "Time to writable\tnot reached")
	}
	if power := recovery.PowerReturn; power != nil {
		fmt.Fprintf(table, "  from a lone copy's start\t%d partitions: p50 %.1f s, at most %.1f s\n", power.LoneCount, power.LoneP50, power.LoneMax)
	}
	if recovery.Floor > 0 {
		fmt.Fprintf(table, "  floor: every log read\t%.3f s\n", recovery.Floor)
	}
	for _, stage := range recovery.Stages {
		fmt.Fprintf(table, "  stage: %s\tp50 %.3f ms, p99 %.3f ms\n", stage.Name, 1000*stage.P50, 1000*stage.P99)
	}
	if recovery.TimeToThreeCopies != nil {
		fmt.Fprintf(table, "Time to three copies\t%.3f s\n", *recovery.TimeToThreeCopies)
	} else {
		fmt.Fprintln(table, "Time to three copies\tnot reached")
	}
	if power := recovery.PowerReturn; power != nil {
		fmt.Fprintf(table, "Approvals\t%d\nBytes missed\t%s\n", power.ApprovalCount, formatBytes(power.BytesMissed))
		if power.BacklogDrain != nil {
			fmt.Fprintf(table, "Backlog\t%d writes: 90%% after %.1f s, all after %.1f s\n", power.BacklogCount, *power.BacklogP90, *power.BacklogDrain)
		}
	}
}
