package cli

import (
	"fmt"
	"io"
	"strings"

	"github.com/pinecrest-freight/salvor/internal/operator/triage"
)

// printTriage prints a summary that fits one screen for any number of partitions.
func printTriage(output io.Writer, summary *triage.Summary, suggest suggester) {
	printUnresponsive(output, summary.Unresponsive)
	table := newTable(output)
	printWaits(table, summary.Waits)
	table.Flush()
	switch {
	case summary.SupersededCount > 0 && summary.BlockedCount == 0:
		fmt.Fprintf(output, "Not serving: %s. Restore the quorum, which tells whether these nodes hold later writes: %s.\n",
			formatCount(summary.ProvenCount+summary.SupersededCount, "partition"), formatList(summary.KeptDisks, maxListedRows))
		printCauses(output, summary.Causes)
		return
	case summary.LacksQuorum && summary.BlockedCount == 0:
		fmt.Fprintf(output, "Not serving: %s. The running nodes can prove every partition, so only the quorum is missing.\n",
			formatCount(summary.ProvenCount, "partition"))
		return
	case len(summary.Causes) == 0 && len(summary.Unresponsive) > 0:
		fmt.Fprintln(output, "No partition is dead, but the reports of lost blocks could not be examined.")
		suggest.printNextCommand(output, "diagnose")
		return
	case len(summary.Causes) == 0:
		fmt.Fprintln(output, "No partition is dead or damaged.")
		return
	case summary.BlockedCount == 0 && (summary.NeedsRestore() || summary.NeedsResume() || summary.NeedsRepair()):
		fmt.Fprintf(output, "Not serving: %s.\n", formatCount(summary.ProvenCount, "partition"))
		printCauses(output, summary.Causes)
	case summary.BlockedCount == 0 && summary.ArchiveError != "":
		fmt.Fprintf(output, "Not serving: %s. Those that need the archive wait until you repair the access to it.\n  %s\n",
			formatCount(summary.ProvenCount, "partition"), summary.ArchiveError)
		if !summary.NeedsRecover {
			return
		}
	case summary.BlockedCount == 0 && !summary.NeedsRecover && summary.CopyObstacle != "":
		fmt.Fprintf(output, "Not serving: %s. Nothing is lost, but those that must copy data may wait until this ends:\n  %s\n",
			formatCount(summary.ProvenCount, "partition"), summary.CopyObstacle)
		return
	case summary.BlockedCount == 0 && !summary.NeedsRecover:
		fmt.Fprintf(output, "Failing over: %s. Nothing is lost, and no action is needed.\n", formatCount(summary.ProvenCount, "partition"))
		return
	case summary.BlockedCount == 0:
		fmt.Fprintf(output, "Proven, with nothing lost: %s. A failover finishes by itself; the others wait for you.\n",
			formatCount(summary.ProvenCount, "partition"))
	default:
		fmt.Fprintf(output, "Needing attention: %s.\n", formatCount(summary.BlockedCount, "partition"))
		printCauses(output, summary.Causes)
		printVerificationProgress(output, summary.Unverified)
		printPowerOnPlans(output, summary)
	}
	printNextCommands(output, summary, suggest)
}

func printCauses(output io.Writer, causes []triage.CauseCount) {
	printTable(output, "COUNT\tVERDICT\tEXAMPLE\tCAUSE", causes, func(cause triage.CauseCount) string {
		return fmt.Sprintf("%d\t%s\t%d\t%s", cause.Count, cause.Verdict, cause.Example, cause.Description)
	})
}

func printPowerOnPlans(output io.Writer, summary *triage.Summary) {
	if len(summary.Nodes) == 0 {
		return
	}
	fmt.Fprintln(output, "\n"+triage.PlanExplanation)
	table := newTable(output)
	fmt.Fprintln(table, "  RACK\tPROVES\tTOTAL\tONLY COPIES\tWRITES\t|\tNODE\tPROVES\tTOTAL\tONLY COPIES\tWRITES")
	for row := range min(len(summary.Nodes), maxListedRows+1) {
		fmt.Fprintf(table, "  %s\t|\t%s\n", formatPlanRow(summary.Racks, row), formatPlanRow(summary.Nodes, row))
	}
	table.Flush()
}

// formatPlanRow returns five cells. Row maxListedRows sums the remaining steps.
func formatPlanRow(steps []triage.Step, row int) string {
	if row >= len(steps) {
		return "\t\t\t\t"
	}
	step := steps[row]
	if row == maxListedRows && row < len(steps)-1 {
		step = triage.SumSteps(steps[row:])
	}
	return fmt.Sprintf("%s\t%d\t%d\t%d\t%d", step.Name, step.ProvenCount, step.TotalCount, step.OnlyCopyCount, step.WriteCount)
}

func printNextCommands(output io.Writer, summary *triage.Summary, suggest suggester) {
	fmt.Fprintln(output, strings.TrimSuffix("\nNext: "+summary.AdviseOnWaiting(), " "))
	printCommand := func(purpose, format string, arguments ...any) {
		fmt.Fprintf(output, "  %s: %s\n", purpose, suggest.formatCommand(format, arguments...))
	}
	if summary.MayNeedRebuild() {
		printCommand("Before any approval, start the nodes that the forced rebuild did not hear, and repeat it", "meta rebuild")
	}
	if summary.NeedsRestore() {
		printCommand("Repeat the restore, with its other options", "restore --archive URL")
	}
	if summary.NeedsResume() {
		printCommand("Let the nodes copy from the archive", "rebuild resume")
	}
	if summary.NeedsRepair() {
		printCommand("Repair the local errors, and repeat", "diagnose")
	}
	switch {
	case len(summary.Nodes) > 0:
		printCommand("Power on the nodes of the plan, and run", "recover --wait 5m")
	case summary.NeedsRecover:
		printCommand("Recover what is proven", "recover")
	case summary.BlockedCount > summary.UnprovableCount:
		printCommand("Live nodes have yet to answer; repeat", "diagnose")
	}
	if summary.UnprovableCount > 0 {
		printCommand(fmt.Sprintf("%d may need an approval; read a loss report", summary.UnprovableCount),
			"diagnose --partition %d", *summary.UnprovableExample)
	} else if summary.BlockedCount > 0 {
		purpose := "Look at one partition"
		if len(summary.Nodes) > 0 {
			purpose = "If they cannot return, read a loss report"
		}
		printCommand(purpose, "diagnose --partition %d", summary.Causes[0].Example)
	}
	if summary.UnprovableCount > 1 || summary.AutomaticCount+summary.LikelyLosslessCount+summary.ArchivedCount > 1 {
		printCommand("List all loss reports, worst first", "diagnose --csv")
	}
}
