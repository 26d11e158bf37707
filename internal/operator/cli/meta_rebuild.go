package cli

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"
)

func newMetaRebuildCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rebuild [--gone NODE,...] [--dry-run]",
		Short: "Restore a lost or rolled-back metadata service from the records that the nodes hold",
	}
	gone := command.Flags().StringSlice("gone", nil, "`NODES` that are lost permanently; partitions that they may hold then need an approval")
	isDryRun := command.Flags().Bool("dry-run", false, "show what the rebuild would prove, and change nothing")
	return newOperatorCommand(command, func(o operation) error {
		result, err := o.client.RebuildMeta(o.Context(), *gone, *isDryRun)
		if err != nil {
			return err
		}
		return printResult(o.Command, result, func(output io.Writer) {
			heading, next := "Rebuilt the metadata", o.formatCommand("recover")
			if *isDryRun {
				heading, next = "Nothing was changed. After this rebuild", "repeat the command without --dry-run"
			}
			fmt.Fprintf(output, "%s: %s can be proven, %d need an approval.\n", heading, formatCount(result.Complete, "partition"), result.Incomplete)
			if len(result.Unheard) > 0 {
				fmt.Fprintf(output, "Gone, empty or incomplete: %s.\n", strings.Join(result.Unheard, ", "))
			}
			if len(result.Unheard) > result.MaxUnheardCount {
				fmt.Fprintf(output, "Together these nodes could hold a later history of any partition. A proof can do without %s at most.\n",
					formatCount(result.MaxUnheardCount, "node"))
			}
			fmt.Fprintf(output, "Next: %s\n", next)
		})
	})
}
