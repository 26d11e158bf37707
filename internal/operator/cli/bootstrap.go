package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/pinecrest-freight/salvor/internal/api"
)

func newBootstrapCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "bootstrap",
		Short: "Store the cluster file's definition, and create the partitions of a new cluster",
		Long: `Store the cluster file's nodes and settings in the metadata service, and create the partitions of a new cluster.

It stores nothing unless every node of the file reports an empty data directory within 10 s.
If the file names an archive, the nodes must also find that its store has none of this cluster ID: "salvor restore" creates a cluster from one.
It sends the revocations of revoked.log. On a cluster that has its partitions, it changes nothing else.`,
	}
	ignoresArchive := command.Flags().Bool("ignore-archive", false, "create an empty cluster even if the store has an archive of this cluster ID, or cannot be read")
	return newOperatorCommand(command, func(o operation) error {
		result, err := o.client.BootstrapWithOptions(o.Context(), api.BootstrapOptions{IgnoresArchive: *ignoresArchive})
		if err != nil {
			return err
		} else if err := sendLoggedRevocations(o); err != nil {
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
