package cli

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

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

var boundDescriptions = map[string]string{
	"seal":         "the sealed position",
	"witness":      "the witnesses' recovery point",
	"decree_limit": "the decree limit; the primary may have used few or none of these decrees",
}

// PrintPartitionDiagnosis prints one partition's drop history, evidence and loss report. The commands that it
// suggests name clusterFile, unless that is empty.
func PrintPartitionDiagnosis(output io.Writer, partition admin.PartitionDiagnosis, clusterFile string) {
	fmt.Fprintf(output, "Partition %d is %s: %s\n", partition.ID, partition.State, partition.Verdict)
	table := newTable(output)
	fmt.Fprintf(table, "  Reason\t%s\n", partition.Reason)
	fmt.Fprintf(table, "  Rule\t%s (%s)\n", partition.Rule, ruleDescriptions[partition.Rule])
	if partition.RecoveryPoint != nil {
		fmt.Fprintf(table, "  Recovery point\t%s; sealed: %s\n", formatPoint(*partition.RecoveryPoint), formatBool(partition.Sealed))
	}
	if len(partition.WaitingFor) > 0 {
		fmt.Fprintf(table, "  Waiting for\t%s\n", formatList(partition.WaitingFor, math.MaxInt))
	}
	table.Flush()

	fmt.Fprintln(output, "\nTimeline of the write set, oldest first; > marks where a survivor's log ends:")
	drops := partition.DropHistory
	if omitted := len(drops) - maxListedDrops; omitted > 0 {
		fmt.Fprintf(output, "  %s: %s\n", formatCount(omitted, "earlier change"),
			formatCommandLine(fmt.Sprintf("history --partition %d", partition.ID), clusterFile))
		drops = drops[omitted:]
	}
	printTimeline(output, drops, partition.Survivors)
	fmt.Fprintln(output, "\nSurvivors (a witness is a member of the last write set):")
	printSurvivors(output, partition.Survivors)

	recoverCommand := fmt.Sprintf("recover --partition %d", partition.ID)
	if partition.Loss == nil {
		if partition.State == stateDead {
			fmt.Fprintf(output, "\nNext: %s\n", formatCommandLine(recoverCommand, clusterFile))
		}
		return
	}
	fmt.Fprintln(output, "\nLoss report:")
	printLoss(output, partition.Loss)
	fmt.Fprintln(output)
	if len(partition.WaitingFor) > 0 {
		fmt.Fprintf(output, "To avoid this loss, power on %s, and run:\n  %s\n", formatList(partition.WaitingFor, math.MaxInt),
			formatCommandLine(recoverCommand+" --wait 5m", clusterFile))
	}
	fmt.Fprintf(output, "To accept this loss, which cannot be undone, run:\n  %s\n",
		formatCommandLine(recoverCommand+" --accept-loss "+quoteArgument(partition.Loss.Token), clusterFile))
}

// printTimeline prints each survivor before the first change that has a later ballot, or that finally drops it.
func printTimeline(output io.Writer, events []admin.Event, survivors []admin.Survivor) {
	table := newTable(output)
	fmt.Fprintln(table, "  TIME\tBALLOT\tCHANGE")
	survivors = slices.Clone(survivors)
	printSurvivorsIf := func(hasEnded func(admin.Survivor) bool) {
		for _, survivor := range survivors {
			if hasEnded(survivor) {
				fmt.Fprintf(table, "  > %s\t%d\tcommitted %d, prepared %d\n", survivor.Node, survivor.Ballot, survivor.Committed, survivor.Prepared)
			}
		}
		survivors = slices.DeleteFunc(survivors, hasEnded)
	}
	for index, event := range events {
		printSurvivorsIf(func(survivor admin.Survivor) bool {
			isMember := func(later admin.Event) bool { return slices.Contains(later.WriteSet, survivor.Node) }
			return survivor.Ballot < event.Ballot ||
				survivor.Ballot == event.Ballot && slices.Contains(event.Dropped, survivor.Node) && !slices.ContainsFunc(events[index:], isMember)
		})
		change := event.Kind
		if len(event.Dropped) > 0 {
			change += ", without " + formatList(event.Dropped, math.MaxInt)
		}
		fmt.Fprintf(table, "  %s\t%d\t%s: write set %s, primary %s (%s)\n", formatTime(event.Time), event.Ballot, change,
			formatList(event.WriteSet, math.MaxInt), cmp.Or(event.Primary, "-"), event.Reason)
	}
	printSurvivorsIf(func(admin.Survivor) bool { return true })
	table.Flush()
}

func printEvents(output io.Writer, events []admin.Event) {
	if len(events) == 0 {
		fmt.Fprintln(output, "  none")
		return
	}
	table := newTable(output)
	fmt.Fprintln(table, "  EPOCH\tBALLOT\tTIME\tCHANGE\tDROPPED\tWRITE SET\tPRIMARY\tREASON")
	for _, event := range events {
		fmt.Fprintf(table, "  %d\t%d\t%s\t%s\t%s\t%s\t%s\t%s\n", event.Epoch, event.Ballot, formatTime(event.Time), event.Kind,
			formatList(event.Dropped, math.MaxInt), formatList(event.WriteSet, math.MaxInt), cmp.Or(event.Primary, "-"), event.Reason)
	}
	table.Flush()
}

func printSurvivors(output io.Writer, survivors []admin.Survivor) {
	if len(survivors) == 0 {
		fmt.Fprintln(output, "  none")
		return
	}
	table := newTable(output)
	fmt.Fprintln(table, "  NODE\tBALLOT\tCOMMITTED\tPREPARED\tWITNESS\tTAIL VERIFIED\tDAMAGED ENTRIES")
	for _, survivor := range survivors {
		fmt.Fprintf(table, "  %s\t%d\t%d\t%d\t%s\t%s\t%d\n", survivor.Node, survivor.Ballot, survivor.Committed, survivor.Prepared,
			formatBool(survivor.Witness), formatBool(survivor.TailVerified), survivor.DamagedEntries)
	}
	table.Flush()
}

func printLoss(output io.Writer, loss *admin.Loss) {
	table := newTable(output)
	if loss.LastDecreeSource != "block" {
		printDecreeLoss(table, loss)
	}
	if len(loss.KeyRanges) > 0 {
		fmt.Fprintf(table, "  Lost blocks\t%d; keys in these ranges may be lost:\n", len(loss.KeyRanges))
	}
	table.Flush()
	printRows(output, loss.KeyRanges, maxListedKeys, func(keys admin.KeyRange) string {
		end := "the last key"
		if len(keys.End) > 0 {
			end = formatKey(keys.End)
		}
		return fmt.Sprintf("    %s to %s (block %d of %s)", formatKey(keys.Start), end, keys.Block, keys.File)
	})
	if len(loss.Keys) > 0 {
		fmt.Fprintln(output, "  Keys known to be affected (there may be others):")
		printRows(output, loss.Keys, maxListedKeys, func(key admin.Text) string { return "    " + formatKey(key) })
	}
}

func printDecreeLoss(table io.Writer, loss *admin.Loss) {
	if loss.BestCopy.Decree == 0 {
		fmt.Fprintln(table, "  Kept\tNOTHING: no copy holds a usable write, and an approval restarts the partition EMPTY")
	} else {
		fmt.Fprintf(table, "  Kept\teverything through %s\n", formatPoint(loss.BestCopy))
	}
	fmt.Fprintf(table, "  At risk\tdecrees %d to %d\n", loss.FirstDecree, loss.LastDecree)
	fmt.Fprintf(table, "  Upper bound\t%s\n", boundDescriptions[loss.LastDecreeSource])
	if loss.CommittedThrough >= loss.FirstDecree {
		fmt.Fprintf(table, "  Known committed\tdecrees %d to %d; an approval certainly loses them\n", loss.FirstDecree, loss.CommittedThrough)
	} else {
		fmt.Fprintln(table, "  Known committed\tnone, but any of them may have been acknowledged")
	}
	fmt.Fprintf(table, "  Written between\t%s and %s\n", formatTime(loss.FromTime), formatTime(loss.ToTime))
}

func formatKey(key admin.Text) string { return `"` + key.String() + `"` }

func formatPoint(point admin.Point) string {
	return fmt.Sprintf("decree %d (ballot %d)", point.Decree, point.Ballot)
}

func formatTime(moment time.Time) string {
	if moment.Unix() <= 0 {
		return "unknown"
	}
	return moment.UTC().Format("2006-01-02T15:04:05.000Z")
}

func formatBool(value bool) string {
	if value {
		return "yes"
	}
	return "no"
}
