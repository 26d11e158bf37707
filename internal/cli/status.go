package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/pinecrest-freight/salvor/internal/admin"
)

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Summarize the nodes, the partitions and the rebuild",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			cluster, err := loadCluster(command)
			if err != nil {
				return err
			}
			status, err := admin.NewClient(cluster).GetStatus(command.Context())
			if err != nil {
				return err
			}
			return printResult(command, status, func(output io.Writer) { fmt.Fprintln(output, status.Partitions) })
		},
	}
	addClusterFlag(command)
	return command
}
