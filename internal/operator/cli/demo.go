package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/operator/triage"
	"github.com/pinecrest-freight/salvor/internal/tools/drill"
)

func newDemoCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "demo",
		Short: "Watch a power event and its recovery, in about a minute",
		Long: `Start a small local cluster, load it, cut the power to over half of its racks, show a stale copy being
refused, recover, and verify every acknowledged write. No process or file remains afterwards.`,
		Args: cobra.NoArgs,
	}
	pause := addParsedFlag(command, "pause", "`DURATION` of the reading time before each stage (default 5s)", parseDuration)
	command.RunE = func(command *cobra.Command, _ []string) error {
		output := command.OutOrStdout()
		if isJSON(command) {
			output = command.ErrOrStderr()
		}
		return runDrill(command, printDemoReport, func(ctx context.Context) (*drill.Report, error) {
			return drill.RunDemo(ctx, drill.DemoOptions{
				Output: output, Pause: pause.getOrDefault(5 * time.Second),
				PrintTriage:    func(summary *triage.Summary) { printTriage(output, summary, suggester{}) },
				PrintPartition: func(partition api.PartitionDiagnosis) { printPartitionDiagnosis(output, partition, suggester{}) },
			})
		})
	}
	return command
}

func printDemoReport(output io.Writer, report *drill.Report) {
	fmt.Fprintln(output)
	printLoadSummaries(output, report.Load)
	fmt.Fprintln(output)
	printCheckResult(output, report.Check)
	if report.Passed {
		fmt.Fprintf(output, "\n%d of %d dead partitions recovered with proof and without an approval.\n",
			report.Recovery.RecoveredCount, report.Recovery.DeadCount)
		fmt.Fprintln(output, "The same event at 40 nodes: salvor drill power-event")
	}
}
