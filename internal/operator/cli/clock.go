package cli

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"
)

func newClockCommand() *cobra.Command {
	confirm := &cobra.Command{
		Use:   "confirm",
		Short: "Accept the time to which most wall clocks have jumped",
		Long: `Accept the time to which most wall clocks have jumped. "salvor status" reports such a jump as clock_jumped.

Run it only if the clocks are right now. After a jump ahead, every key that is due by them expires for good.
If the clocks are wrong, correct them instead: that ends the condition too.

It changes nothing unless the cluster's clocks are within a minute of this machine's, or of --time,
and closer to it than the time before the jump is.`,
	}
	present := addParsedFlag(confirm, "time", "the present time `T`, in RFC 3339 (default: this machine's clock)", parseTime)
	command := &cobra.Command{Use: "clock", Short: "Confirm a jump of the wall clocks"}
	command.AddCommand(newOperatorCommand(confirm, func(o operation) error {
		moment := time.Now()
		if present.value != nil {
			moment = *present.value
		}
		jump, err := o.client.ConfirmClockJump(o.Context(), moment)
		if err != nil {
			return err
		}
		return printResult(o.Command, jump, func(output io.Writer) {
			switch {
			case jump.Seconds != 0:
				fmt.Fprintf(output, "Confirmed a jump of %v.\n", time.Duration(jump.Seconds*float64(time.Second)).Round(time.Second))
			case jump.IsConfirmed:
				fmt.Fprintln(output, "Confirmed the time of the wall clocks.")
			default:
				fmt.Fprintln(output, "The cluster follows the wall clocks already; nothing was changed.")
			}
			o.printNextCommand(output, "status")
		})
	}))
	return command
}
