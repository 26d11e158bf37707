package cli

import (
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/pinecrest-freight/salvor/internal/admin"
)

func newOKToStopCommand() *cobra.Command {
	return newOperatorCommand(&cobra.Command{
		Use:   "ok-to-stop NODE...",
		Short: "Tell whether every partition would stay writable without the nodes",
		Args:  cobra.MinimumNArgs(1),

		ValidArgsFunction: completeNodeName,
	}, func(o operation) error {
		check, err := o.client.CheckStop(o.Context(), o.arguments)
		if err != nil {
			return err
		}
		return printAssessment(o.Command, check, check.OK, func(output io.Writer) {
			if check.OK {
				fmt.Fprintf(output, "Yes: every partition stays writable without %s.\n", strings.Join(o.arguments, " "))
			} else {
				fmt.Fprintf(output, "No: %s.\n", describeStopRisk(check))
			}
			printRows(output, check.LocalErrors, maxListedRows, func(cause string) string { return "Local error: " + cause })
		})
	})
}

func describeStopRisk(check *admin.StopCheck) string {
	text := fmt.Sprintf("%s would not be writable (%s)",
		formatCount(len(check.AtRisk), "partition"), formatList(check.AtRisk, maxListedRows))
	if len(check.WaitingFor) > 0 {
		text += "; these nodes are down, draining or catching up: " + formatList(check.WaitingFor, maxListedRows)
	}
	return text
}

func newDrainCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "drain NODE",
		Short: "Wait until a node is safe to restart, and hand off its roles; the drain ends with the restart",
		Args:  cobra.ExactArgs(1),

		ValidArgsFunction: completeNodeName,
	}
	newWaitContext := addWaitFlag(command, 10*time.Minute)
	return newOperatorCommand(command, func(o operation) error {
		ctx, cancel := newWaitContext()
		defer cancel()
		var last *admin.DrainState
		state, err := o.client.Drain(ctx, o.arguments[0], func(state *admin.DrainState) {
			if !state.OK && (last == nil || last.OK) {
				fmt.Fprintf(o.ErrOrStderr(), "Waiting: %s.\n", describeStopRisk(&state.StopCheck))
			}
			last = state
		})
		if err != nil && last != nil && !last.OK {
			return fmt.Errorf("%s is not safe to stop: %s: %w", o.arguments[0], describeStopRisk(&last.StopCheck), err)
		} else if err != nil && last != nil {
			return fmt.Errorf("%s is draining until it restarts, and still holds %s; repeat the command before you stop it: %w",
				o.arguments[0], formatCount(last.RoleCount, "role"), err)
		} else if err != nil {
			return err
		}
		return printResult(o.Command, state, func(output io.Writer) {
			fmt.Fprintf(output, "%s holds no role. Restart it to end the drain.\n", o.arguments[0])
		})
	})
}

func newDecommissionCommand() *cobra.Command {
	return newOperatorCommand(&cobra.Command{
		Use:   "decommission NODE...",
		Short: "Declare nodes permanently lost; never approves a loss",
		Args:  cobra.MinimumNArgs(1),

		ValidArgsFunction: completeNodeName,
	}, func(o operation) error {
		if err := o.client.Decommission(o.Context(), o.arguments); err != nil {
			return err
		}
		return printResult(o.Command, map[string][]string{"decommissioned": o.arguments}, func(output io.Writer) {
			fmt.Fprintf(output, "Decommissioned %s.\n", strings.Join(o.arguments, " "))
		})
	})
}

func newRecommissionCommand() *cobra.Command {
	return newOperatorCommand(&cobra.Command{
		Use:   "recommission NODE...",
		Short: "Undo a decommission: the nodes take copies again",
		Args:  cobra.MinimumNArgs(1),

		ValidArgsFunction: completeNodeName,
	}, func(o operation) error {
		if err := o.client.Recommission(o.Context(), o.arguments); err != nil {
			return err
		}
		return printResult(o.Command, map[string][]string{"recommissioned": o.arguments}, func(output io.Writer) {
			fmt.Fprintf(output, "Recommissioned %s.\n", strings.Join(o.arguments, " "))
		})
	})
}

func completeNodeName(command *cobra.Command, _ []string, _ string) (names []string, directive cobra.ShellCompDirective) {
	cluster, err := loadCluster(command)
	if err != nil {
		return nil, cobra.ShellCompDirectiveError
	}
	for _, node := range cluster.Nodes {
		names = append(names, node.Name)
	}
	return names, cobra.ShellCompDirectiveNoFileComp
}
