package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/pinecrest-freight/salvor/internal/admin"
)

const defaultTaskWait = 5 * time.Minute

// addTaskWaitFlag adds --wait, and returns a function that derives the task's context from it.
func addTaskWaitFlag(command *cobra.Command) func() (context.Context, context.CancelFunc) {
	wait := addParsedFlag(command, "wait", "wait for up to `DURATION` (default 5m)", parseDuration)
	return func() (context.Context, context.CancelFunc) {
		// The minimum leaves time for the first request, which starts the task.
		timeout := max(wait.getOrDefault(defaultTaskWait), time.Second)
		return context.WithTimeoutCause(command.Context(), timeout, fmt.Errorf("not finished within --wait %s", timeout))
	}
}

func newCheckpointCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "checkpoint",
		Short: "Flush every partition to tables, and wait until they are installed",
	}
	newTaskContext := addTaskWaitFlag(command)
	return newOperatorCommand(command, func(o operation) error {
		ctx, cancel := newTaskContext()
		defer cancel()
		state, err := o.client.Checkpoint(ctx, nil)
		if err != nil {
			return err
		}
		if len(state.Errors) > 0 {
			return errors.New(strings.Join(state.Errors, "\n"))
		}
		return printResult(o.Command, state, func(output io.Writer) {
			fmt.Fprintln(output, "The checkpoint is installed.")
			printUnreachable(output, state.Unreachable)
		})
	})
}

func newScrubCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "scrub [--wait 5m]",
		Short: "Verify every block, and repair the bad ones from other copies",
		Long: `Verify every block on the live nodes, and repair the bad ones from other copies.
The exit code is 3 if a block is unrepairable, a node reports an error, or the scrub outlasts --wait.`,
	}
	newTaskContext := addTaskWaitFlag(command)
	return newOperatorCommand(command, func(o operation) error {
		ctx, cancel := newTaskContext()
		defer cancel()
		printProgress, hasStarted := newProgressPrinter(o.ErrOrStderr()), false
		state, err := o.client.Scrub(ctx, func(state *admin.TaskState) {
			hasStarted = true
			printProgress("%s", formatScrubCounts(state))
		})
		if hasOutlastedWait := hasStarted && errors.Is(ctx.Err(), context.DeadlineExceeded); err != nil && !hasOutlastedWait {
			return err
		}
		err = printResult(o.Command, state, func(output io.Writer) { printScrub(output, state, o.getClusterArgument()) })
		if err == nil && (!state.Done || state.BlocksUnrepairable > 0 || len(state.Errors) > 0) {
			return errNotAllWell
		}
		return err
	})
}

func formatScrubCounts(state *admin.TaskState) string {
	return fmt.Sprintf("%d of %s checked, %d repaired, %d unrepairable",
		state.BlocksChecked, formatCount(state.BlocksTotal, "block"), state.BlocksRepaired, state.BlocksUnrepairable)
}

func printScrub(output io.Writer, state *admin.TaskState, clusterFile string) {
	fmt.Fprintln(output, formatScrubCounts(state)+".")
	if !state.Done {
		fmt.Fprintln(output, "The scrub did not finish within --wait.")
	}
	printUnreachable(output, state.Unreachable)
	printRows(output, state.Errors, maxListedRows, func(message string) string { return "Error: " + message })
	if state.BlocksUnrepairable > 0 {
		fmt.Fprintf(output, "\nNext: %s\n", formatCommandLine("diagnose", clusterFile))
	}
}

func printUnreachable(output io.Writer, nodes []string) {
	if len(nodes) > 0 {
		fmt.Fprintf(output, "Not included, because they are unreachable: %s\n", formatList(nodes, maxListedNames))
	}
}

func newDecommissionCommand() *cobra.Command {
	return newOperatorCommand(&cobra.Command{
		Use:   "decommission NODE...",
		Short: "Declare nodes gone for good; never approves a loss",
		Args:  cobra.MinimumNArgs(1),
	}, func(o operation) error {
		if err := o.client.Decommission(o.Context(), o.arguments); err != nil {
			return err
		}
		return printResult(o.Command, map[string][]string{"decommissioned": o.arguments}, func(output io.Writer) {
			fmt.Fprintf(output, "Decommissioned %s.\n", strings.Join(o.arguments, " "))
		})
	})
}
