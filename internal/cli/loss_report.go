package cli

import (
	"fmt"
	"io"

	"github.com/pinecrest-freight/salvor/internal/admin"
	"github.com/pinecrest-freight/salvor/internal/recovery"
)

var boundDescriptions = map[string]string{
	recovery.SourceSeal:        "the sealed position",
	recovery.SourceWitness:     "the witnesses' recovery point",
	recovery.SourceDecreeLimit: "the decree limit; the primary may have used few or none of these decrees",
}

func printLoss(output io.Writer, loss *admin.Loss) {
	table := newTable(output)
	if loss.LastDecreeSource != recovery.SourceBlock {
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
		fmt.Fprintf(table, "  Known committed\tdecrees %d to %d; an approval certainly loses them\n", loss.FirstDecree,
			loss.CommittedThrough)
	} else {
		fmt.Fprintln(table, "  Known committed\tnone, but any of them may have been acknowledged")
	}
	fmt.Fprintf(table, "  Written between\t%s and %s\n", formatTime(loss.FromTime), formatTime(loss.ToTime))
}
