package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"
)

func newBootstrapCommand() *cobra.Command {
	return newOperatorCommand(&cobra.Command{
		Use:   "bootstrap",
		Short: "Store the cluster file's definition, and create the partitions of a new cluster",
		Long: `Store the cluster file's nodes and settings in the metadata service, and create the partitions of a new cluster.

It stores nothing unless every node of the file reports an empty data directory within 10 s.
On a cluster that has its partitions, it changes nothing.`,
	}, func(o operation) error {
		result, err := o.client.Bootstrap(o.Context())
		if err != nil {
			return err
		}
		return printResult(o.Command, result, func(output io.Writer) {
			if result.Created {
				fmt.Fprintf(output, "Created %s.\n", formatCount(result.Partitions, "partition"))
			} else {
				fmt.Fprintf(output, "The cluster already has its %s; nothing was changed.\n", formatCount(result.Partitions, "partition"))
			}
			if len(result.Absent) > 0 {
				fmt.Fprintf(output, "Not running: %s.\n", formatList(result.Absent, maxListedNames))
			}
			o.printNextCommand(output, "status")
		})
	})
}
