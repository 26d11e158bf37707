package cli

import (
	"fmt"
	"io"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/operator/triage"
)

func printLoss(output io.Writer, loss *api.Loss) {
	printFacts(output, triage.ExplainLoss(loss))
	printRows(output, loss.KeyRanges, maxListedKeys, func(keys api.KeyRange) string { return "    " + formatKeyRange(keys) })
	if len(loss.Keys) > 0 {
		if loss.HasAllKeys {
			fmt.Fprintln(output, "  Keys of all decrees at risk:")
		} else {
			fmt.Fprintln(output, "  Keys known to be affected (there may be others):")
		}
		printRows(output, loss.Keys, maxListedKeys, func(key api.Text) string { return "    " + formatKey(key) })
	}
}

func formatKeyRange(keys api.KeyRange) string {
	end := "the last key"
	if len(keys.End) > 0 {
		end = formatKey(keys.End)
	}
	return fmt.Sprintf("%s to %s (block %d of %s)", formatKey(keys.Start), end, keys.Block, keys.File)
}

func printFacts(output io.Writer, facts []triage.Fact) {
	table := newTable(output)
	for _, fact := range facts {
		fmt.Fprintf(table, "  %s\t%s\n", fact.Label, fact.Text)
	}
	table.Flush()
}
