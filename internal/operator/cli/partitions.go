package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"
)

func newPartitionsCommand() *cobra.Command {
	return newOperatorCommand(&cobra.Command{
		Use:   "partitions",
		Short: "List every partition with its state, primary and replicas",
	}, func(o operation) error {
		list, err := o.client.GetPartitions(o.Context())
		if err != nil {
			return err
		}
		return printResult(o.Command, list, func(output io.Writer) {
			table := newTable(output)
			fmt.Fprintln(table, "ID\tSTATE\tPRIMARY\tREPLICAS\tCOPIES")
			for _, partition := range list.Partitions {
				primary := "-"
				if partition.Primary != nil {
					primary = *partition.Primary
				}
				if partition.Damaged {
					partition.State += ",damaged"
				}
				fmt.Fprintf(table, "%d\t%s\t%s\t%s\t%s\n", partition.ID, partition.State, primary,
					formatFullList(partition.Replicas), formatFullList(partition.Copies))
			}
			table.Flush()
		})
	})
}
