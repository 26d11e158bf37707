package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"
)

func newMetaRebuildCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rebuild [--gone NODE,...]",
		Short: "Restore a lost or rolled-back metadata service from the records that the nodes hold",
	}
	gone := command.Flags().StringSlice("gone", nil, "`NODES` that are lost permanently; their partitions then need an approval")
	return newOperatorCommand(command, func(o operation) error {
		result, err := o.client.RebuildMeta(o.Context(), *gone)
		if err != nil {
			return err
		}
		return printResult(o.Command, result, func(output io.Writer) {
			fmt.Fprintf(output, "Rebuilt the metadata: %s can be proven, %d need an approval.\nNext: %s\n",
				formatCount(result.Complete, "partition"), result.Incomplete, o.formatCommand("recover"))
		})
	})
}
