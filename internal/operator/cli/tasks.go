package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/pinecrest-freight/salvor/internal/api"
)

const defaultTaskWait = 5 * time.Minute

func newCheckpointCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "checkpoint",
		Short: "Flush every partition to tables, and wait until they are installed",
	}
	newTaskContext := addWaitFlag(command, defaultTaskWait)
	return newOperatorCommand(command, func(o operation) error {
		ctx, cancel := newTaskContext()
		defer cancel()
		state, err := o.client.Checkpoint(ctx, nil)
		if err := errors.Join(err, joinMessages(state.Errors)); err != nil {
			return err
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
		Long: `Verify every block on the live nodes, also of dead partitions. Repair the bad ones from other copies, and name the lost ones.
The exit code is 3 if a block is unrepairable, a node is unreachable or reports an error, or the scrub outlasts --wait.`,
	}
	newTaskContext := addWaitFlag(command, defaultTaskWait)
	return newOperatorCommand(command, func(o operation) error {
		ctx, cancel := newTaskContext()
		defer cancel()
		printProgress, hasStarted := newProgressPrinter(o.ErrOrStderr()), false
		state, err := o.client.Scrub(ctx, func(state *api.TaskState) {
			hasStarted = true
			printProgress("%s", formatScrubCounts(state))
		})
		if hasOutlastedWait := hasStarted && errors.Is(ctx.Err(), context.DeadlineExceeded); err != nil && !hasOutlastedWait {
			return err
		}
		isAllWell := state.Done && state.BlocksUnrepairable == 0 && len(state.Errors) == 0 && len(state.Unreachable) == 0
		return printAssessment(o.Command, state, isAllWell, func(output io.Writer) { printScrub(output, state, o.suggester) })
	})
}

func formatScrubCounts(state *api.TaskState) string {
	return fmt.Sprintf("%d of %s checked, %d repaired, %d unrepairable",
		state.BlocksChecked, formatCount(state.BlocksTotal, "block"), state.BlocksRepaired, state.BlocksUnrepairable)
}

func printScrub(output io.Writer, state *api.TaskState, suggest suggester) {
	fmt.Fprintln(output, formatScrubCounts(state)+".")
	if !state.Done {
		fmt.Fprintln(output, "The scrub did not finish within --wait.")
	}
	repaired := slices.SortedFunc(maps.Keys(state.RepairedByNode), func(a, b string) int {
		return cmp.Or(cmp.Compare(state.RepairedByNode[b], state.RepairedByNode[a]), cmp.Compare(a, b))
	})
	printRows(output, repaired, maxListedRows, func(node string) string {
		return fmt.Sprintf("Repaired: %s on %s", formatCount(state.RepairedByNode[node], "block"), node)
	})
	for _, block := range state.LostBlocks {
		fmt.Fprintf(output, "Lost: partition %d on %s, keys %s\n", block.Partition, block.Node, formatKeyRange(block.KeyRange))
	}
	for _, entries := range state.DamagedEntries {
		fmt.Fprintf(output, "Damaged: partition %d on %s, decrees %d to %d\n", entries.Partition, entries.Node, entries.First, entries.Last)
	}
	printUnreachable(output, state.Unreachable)
	printRows(output, state.Errors, maxListedRows, func(message string) string { return "Error: " + message })
	if state.BlocksUnrepairable > 0 {
		suggest.printNextCommand(output, "diagnose")
	}
}

func printUnreachable(output io.Writer, nodes []string) {
	if len(nodes) > 0 {
		fmt.Fprintf(output, "Not included, because they are unreachable: %s\n", formatList(nodes, maxListedNames))
	}
}

// joinMessages returns an error with one line for each of messages, or nil if there is none.
func joinMessages(messages []string) error {
	if len(messages) == 0 {
		return nil
	}
	return errors.New(strings.Join(messages, "\n"))
}
