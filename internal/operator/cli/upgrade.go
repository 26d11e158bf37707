package cli

import (
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
)

func newUpgradeCommand() *cobra.Command {
	command := &cobra.Command{Use: "upgrade", Short: "Finish a rolling upgrade"}
	command.AddCommand(newOperatorCommand(&cobra.Command{
		Use:   "finalize",
		Short: "Raise the cluster version once every process runs the new program; this ends the option to roll back",
	}, func(o operation) error {
		result, err := o.client.FinalizeUpgrade(o.Context())
		if err != nil {
			return err
		}
		if result.ClusterVersion < model.MaxClusterVersion {
			return fmt.Errorf("the cluster has version %d, and none of its processes supports this program's version %d: "+
				"restart every metadata member and node with this program, and repeat the command",
				result.ClusterVersion, model.MaxClusterVersion)
		}
		return printResult(o.Command, result, func(output io.Writer) {
			if result.ClusterVersion == result.PreviousVersion {
				fmt.Fprintf(output, "The cluster has version %d, and no process supports a higher one.\n", result.ClusterVersion)
			} else {
				fmt.Fprintf(output, "Raised the cluster version from %d to %d.\n", result.PreviousVersion, result.ClusterVersion)
			}
		})
	}))
	return command
}

// printVersions prints table rows: the cluster version, and the processes of each program.
func printVersions(table io.Writer, status *api.Status) {
	namesByProgram := map[string][]string{}
	addProcess := func(name string, software api.Software) {
		program := "unknown program"
		if software.Max != 0 {
			program = fmt.Sprintf("%s, supports %d to %d", software.Build, software.Min, software.Max)
		}
		namesByProgram[program] = append(namesByProgram[program], name)
	}
	for _, member := range status.Metas {
		addProcess(member.Name, member.Software)
	}
	for _, node := range status.Nodes {
		if !node.Decommissioned || node.Alive {
			addProcess(node.Name, node.Software)
		}
	}
	fmt.Fprintf(table, "Cluster version\t%d\n", status.ClusterVersion)
	for _, program := range slices.Sorted(maps.Keys(namesByProgram)) {
		names := formatList(namesByProgram[program], maxListedNames)
		if len(namesByProgram) == 1 {
			names = "every process"
		}
		fmt.Fprintf(table, "  program\t%s: %s\n", program, names)
	}
}
