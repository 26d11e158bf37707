package cli

import (
	"fmt"
	"io"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/operator/triage"
)

// Limits on the lists in one partition's report.
const (
	maxListedDrops = 8
	maxListedKeys  = 10
)

// printPartitionDiagnosis prints one partition's drop history, evidence and loss report.
func printPartitionDiagnosis(output io.Writer, partition api.PartitionDiagnosis, suggest suggester) {
	fmt.Fprintf(output, "Partition %d is %s. Verdict: %s.\n", partition.ID, partition.State, partition.Verdict)
	printFacts(output, triage.ExplainVerdict(&partition))

	fmt.Fprintln(output, "\nTimeline of the write set, oldest first; > marks where a survivor's log ends:")
	drops := partition.DropHistory
	if omitted := len(drops) - maxListedDrops; omitted > 0 {
		fmt.Fprintf(output, "  %s: %s\n", formatCount(omitted, "earlier change"),
			suggest.formatCommand("history --partition %d", partition.ID))
		drops = drops[omitted:]
	}
	printTimeline(output, drops, partition.Survivors)
	fmt.Fprintln(output, "\nSurvivors (a witness is a member of the last write set):")
	printSurvivors(output, partition.Survivors)

	if partition.Loss == nil {
		switch remedy := triage.ExplainRemedy(&partition); {
		case len(partition.PendingBlocks) > 0:
			fmt.Fprintln(output, "\nKeys in these ranges may answer DAMAGED:")
			printRows(output, partition.PendingBlocks, maxListedKeys, func(keys api.KeyRange) string { return "  " + formatKeyRange(keys) })
			if remedy != "" {
				fmt.Fprintf(output, "To avoid their deletion, %s.\n", remedy)
			}
		case partition.AwaitsRestore:
			suggest.printNextCommand(output, "restore --archive URL")
		case partition.AwaitsResume:
			suggest.printNextCommand(output, "rebuild resume")
		case partition.State == stateDead:
			suggest.printNextCommand(output, "recover --partition %d", partition.ID)
		}
		return
	}
	fmt.Fprintln(output, "\nLoss report:")
	printLoss(output, partition.Loss)
	fmt.Fprintln(output)
	if partition.IsSuspended {
		fmt.Fprintf(output, "To avoid this loss, start the nodes that the forced rebuild did not hear, and run:\n  %s\n", suggest.formatCommand("meta rebuild"))
	} else if remedy := triage.ExplainRemedy(&partition); remedy != "" {
		fmt.Fprintf(output, "To avoid this loss, %s, and run:\n  %s\n", remedy,
			suggest.formatCommand("recover --partition %d --wait 5m", partition.ID))
	}
	if partition.Loss.Token == "" {
		fmt.Fprintln(output, "A provisional report cannot be approved.")
		return
	}
	fmt.Fprintf(output, "To accept this loss, which cannot be undone, run:\n  %s\n", suggest.formatApproval(&partition))
}

func printTimeline(output io.Writer, events []api.Event, survivors []api.Survivor) {
	printTable(output, "TIME\tBALLOT\tCHANGE", triage.ExplainWriteSet(events, survivors), func(row triage.WriteSetRow) string {
		return fmt.Sprintf("%s\t%d\t%s", row.Label, row.Ballot, row.Text)
	})
}

func printSurvivors(output io.Writer, survivors []api.Survivor) {
	const header = "NODE\tBALLOT\tCOMMITTED\tPREPARED\tWITNESS\tTAIL VERIFIED\tDAMAGED ENTRIES"
	printTable(output, header, survivors, func(survivor api.Survivor) string {
		return fmt.Sprintf("%s\t%d\t%d\t%d\t%s\t%s\t%d", survivor.Node, survivor.Ballot, survivor.Committed, survivor.Prepared,
			formatBool(survivor.Witness), formatBool(survivor.TailVerified), survivor.DamagedEntries)
	})
}
