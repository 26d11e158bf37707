package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/admin"
)

// Limits on the lists in one partition's report.
const (
	maxListedDrops = 8
	maxListedKeys  = 10
)

var ruleDescriptions = map[string]string{
	"seal":          "an earlier decision fixed the end of the history",
	"verified_tail": "a witness knows where its log ended",
	"two_witnesses": "the fault model lets only one witness lose synced writes",
	"all_copies":    "every copy of a rebuilt record has answered",
	"none":          "a proof needs a seal, a witness with a verified tail, or two witnesses",
}

// printPartitionDiagnosis prints one partition's drop history, evidence and loss report.
func printPartitionDiagnosis(output io.Writer, partition admin.PartitionDiagnosis, suggest suggester) {
	fmt.Fprintf(output, "Partition %d is %s. Verdict: %s.\n", partition.ID, partition.State, partition.Verdict)
	table := newTable(output)
	fmt.Fprintf(table, "  Reason\t%s\n", partition.Reason)
	fmt.Fprintf(table, "  Rule\t%s (%s)\n", partition.Rule, ruleDescriptions[partition.Rule])
	if partition.RecoveryPoint != nil {
		fmt.Fprintf(table, "  Recovery point\t%s; sealed: %s\n", formatPoint(*partition.RecoveryPoint), formatBool(partition.Sealed))
	}
	if len(partition.WaitingFor) > 0 {
		fmt.Fprintf(table, "  Waiting for\t%s\n", formatFullList(partition.WaitingFor))
	}
	table.Flush()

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
		if partition.State == stateDead {
			suggest.printNextCommand(output, "recover --partition %d", partition.ID)
		}
		return
	}
	fmt.Fprintln(output, "\nLoss report:")
	printLoss(output, partition.Loss)
	fmt.Fprintln(output)
	if len(partition.WaitingFor) > 0 {
		fmt.Fprintf(output, "To avoid this loss, power on %s, and run:\n  %s\n", formatFullList(partition.WaitingFor),
			suggest.formatCommand("recover --partition %d --wait 5m", partition.ID))
	}
	fmt.Fprintf(output, "To accept this loss, which cannot be undone, run:\n  %s\n",
		suggest.formatCommand("recover --partition %d --accept-loss %s", partition.ID, quoteArgument(partition.Loss.Token)))
}

// printTimeline prints each survivor before the first change that has a later ballot, or that finally drops it.
func printTimeline(output io.Writer, events []admin.Event, survivors []admin.Survivor) {
	table := newTable(output)
	fmt.Fprintln(table, "  TIME\tBALLOT\tCHANGE")
	survivors = slices.Clone(survivors)
	printSurvivorsIf := func(hasEnded func(admin.Survivor) bool) {
		for _, survivor := range survivors {
			if hasEnded(survivor) {
				fmt.Fprintf(table, "  > %s\t%d\tcommitted %d, prepared %d\n",
					survivor.Node, survivor.Ballot, survivor.Committed, survivor.Prepared)
			}
		}
		survivors = slices.DeleteFunc(survivors, hasEnded)
	}
	for index, event := range events {
		printSurvivorsIf(func(survivor admin.Survivor) bool {
			isMember := func(later admin.Event) bool { return slices.Contains(later.WriteSet, survivor.Node) }
			isDroppedFinally := slices.Contains(event.Dropped, survivor.Node) && !slices.ContainsFunc(events[index:], isMember)
			return survivor.Ballot < event.Ballot || survivor.Ballot == event.Ballot && isDroppedFinally
		})
		change := event.Kind
		if len(event.Dropped) > 0 {
			change += ", without " + formatFullList(event.Dropped)
		}
		fmt.Fprintf(table, "  %s\t%d\t%s: write set %s, primary %s (%s)\n", formatTime(event.Time), event.Ballot, change,
			formatFullList(event.WriteSet), cmp.Or(event.Primary, "-"), event.Reason)
	}
	printSurvivorsIf(func(admin.Survivor) bool { return true })
	table.Flush()
}

func printSurvivors(output io.Writer, survivors []admin.Survivor) {
	const header = "NODE\tBALLOT\tCOMMITTED\tPREPARED\tWITNESS\tTAIL VERIFIED\tDAMAGED ENTRIES"
	printTable(output, header, survivors, func(survivor admin.Survivor) string {
		return fmt.Sprintf("%s\t%d\t%d\t%d\t%s\t%s\t%d", survivor.Node, survivor.Ballot, survivor.Committed, survivor.Prepared,
			formatBool(survivor.Witness), formatBool(survivor.TailVerified), survivor.DamagedEntries)
	})
}
