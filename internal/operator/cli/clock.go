package cli

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"
)

func newClockCommand() *cobra.Command {
	command := &cobra.Command{Use: "clock", Short: "Confirm a jump of the wall clocks"}
	command.AddCommand(newOperatorCommand(&cobra.Command{
		Use:   "confirm",
		Short: "Make the cluster time follow a jump of most wall clocks",
		Long: `Make the cluster time follow a jump of most wall clocks, which "salvor status" reports as clock_jumped.

Run it only if the clocks are right now. After a jump ahead, every key that is due by them expires for good.
If the clocks are wrong, correct them instead: that ends the condition too.`,
	}, func(o operation) error {
		jump, err := o.client.ConfirmClockJump(o.Context())
		if err != nil {
			return err
		}
		return printResult(o.Command, jump, func(output io.Writer) {
			if jump.Seconds == 0 {
				fmt.Fprintln(output, "The cluster follows the wall clocks already; nothing was changed.")
			} else {
				fmt.Fprintf(output, "Confirmed a jump of %v.\n", time.Duration(jump.Seconds*float64(time.Second)).Round(time.Second))
			}
			o.printNextCommand(output, "status")
		})
	}))
	return command
}
