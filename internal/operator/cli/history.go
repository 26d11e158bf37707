package cli

import (
	"cmp"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/operator/triage"
)

func newHistoryCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "history --partition N",
		Short: "Show a partition's drop history, seals and approvals",
	}
	partition := addParsedFlag(command, "partition", "partition `N`", parsePartition)
	requireFlags(command, "partition")
	return newOperatorCommand(command, func(o operation) error {
		history, err := o.client.GetHistory(o.Context(), *partition.value)
		if err != nil {
			return err
		}
		return printResult(o.Command, history, func(output io.Writer) { printHistory(output, history) })
	})
}

func printHistory(output io.Writer, history *api.History) {
	fmt.Fprintf(output, "Partition %d, oldest change first:\n", history.Partition)
	printTable(output, "EPOCH\tBALLOT\tTIME\tCHANGE\tDROPPED\tWRITE SET\tPRIMARY\tREASON", history.Events, func(event api.Event) string {
		return fmt.Sprintf("%d\t%d\t%s\t%s\t%s\t%s\t%s\t%s", event.Epoch, event.Ballot, triage.FormatTime(event.Time), event.Kind,
			formatFullList(event.Dropped), formatFullList(event.WriteSet), cmp.Or(event.Primary, "-"), event.Reason)
	})
	for _, event := range history.Events {
		if event.RecoveryPoint == nil {
			continue
		}
		fmt.Fprintf(output, "\nEpoch %d: sealed at %s", event.Epoch, triage.FormatPoint(*event.RecoveryPoint))
		if event.Operator != "" {
			fmt.Fprintf(output, ", approved by %s at %s", api.Text(event.Operator), triage.FormatTime(event.Time))
		}
		fmt.Fprintln(output)
		if len(event.Evidence) > 0 {
			printSurvivors(output, event.Evidence)
		}
		if event.Loss != nil {
			printLoss(output, event.Loss)
		}
	}
	if len(history.Donations) > 0 {
		fmt.Fprintln(output, "\nRepairs and merges, oldest first:")
		printFacts(output, triage.ExplainDonations(history.Donations))
	}
}
