package cli

import (
	"github.com/spf13/cobra"

	"github.com/pinecrest-freight/salvor/internal/tools/local"
)

func newShiftClockCommand() *cobra.Command {
	command := &cobra.Command{Use: "shift-clock TARGET...", Short: "Make wall clocks wrong, across restarts", Args: requireTargets}
	offset := command.Flags().Duration("offset", 0, "how far the clocks are ahead; 0 corrects them")
	command.RunE = func(command *cobra.Command, targets []string) error {
		return runOnTargets(command, targets, "Set the wall clocks of", func(cluster *local.Cluster, _ *localResult) error {
			return cluster.ShiftClock(*offset, targets...)
		})
	}
	return command
}
