package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model/config"
)

func newSettingsCommand() *cobra.Command {
	command := newOperatorCommand(&cobra.Command{
		Use:   "settings",
		Short: "Show the settings that the metadata service stores",
	}, func(o operation) error {
		settings, err := o.client.GetSettings(o.Context())
		if err != nil {
			return err
		}
		return printSettings(o, settings)
	})
	command.AddCommand(newOperatorCommand(&cobra.Command{
		Use:   "set NAME=VALUE...",
		Short: "Change stored settings while the cluster runs",
		Long: `Change stored settings while the cluster runs: all of them, or none.

log_size and cache_size apply to each node from its next start, and the others at once.`,
		Example: "  salvor settings set lease=3s recovery=manual",
		Args:    cobra.MinimumNArgs(1),
	}, func(o operation) error {
		settings, err := o.client.SetSettings(o.Context(), o.arguments)
		if err != nil {
			return err
		}
		return printSettings(o, settings)
	}))
	return command
}

func printSettings(o operation, stored *api.Settings) error {
	return printResult(o.Command, stored, func(output io.Writer) {
		table := newTable(output)
		for _, inFile := range config.ListSettings(o.cluster.Recovery, o.cluster.Settings) {
			fmt.Fprintf(table, "%s\t%s", inFile.Name, stored.Values[inFile.Name])
			if stored.Values[inFile.Name] != inFile.Value {
				fmt.Fprintf(table, " (the cluster file's %s is ignored)", inFile.Value)
			}
			fmt.Fprintln(table)
		}
		table.Flush()
	})
}
