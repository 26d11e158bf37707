package cli

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/pinecrest-freight/salvor/internal/api"
)

func newOKToStopCommand() *cobra.Command {
	return newOperatorCommand(&cobra.Command{
		Use:   "ok-to-stop TARGET...",
		Short: "Tell whether every partition would stay writable without these nodes, metadata members, hosts, racks or zones",
		Args:  cobra.MinimumNArgs(1),

		ValidArgsFunction: completeNodeName,
	}, func(o operation) error {
		check, err := o.client.CheckStop(o.Context(), o.arguments)
		if err != nil {
			return err
		}
		return printAssessment(o.Command, check, check.OK, func(output io.Writer) {
			if check.OK {
				fmt.Fprintf(output, "Yes: %s.\n", describeSafeStop(check, strings.Join(o.arguments, " ")))
			} else {
				fmt.Fprintf(output, "No: %s.\n", describeStopRisk(check))
			}
			printLocalErrors(output, check.LocalErrors)
			printConditions(output, check.Conditions, o.suggester)
		})
	})
}

func describeSafeStop(check *api.StopCheck, targets string) string {
	if len(check.Unwritable) > 0 {
		return fmt.Sprintf("no partition loses its writes without %s, but these are already dead or read-only: %s", targets, formatList(check.Unwritable, maxListedRows))
	}
	if slices.ContainsFunc(check.Conditions, func(condition api.Condition) bool { return condition.Kind == api.ConditionDisksFull }) {
		return fmt.Sprintf("every partition keeps two working copies without %s, but those on full disks already refuse new values", targets)
	}
	return "every partition stays writable without " + targets
}

func describeStopRisk(check *api.StopCheck) string {
	var risks []string
	if check.LosesQuorum {
		risks = append(risks, "the metadata service would lose its quorum, which stops every partition at the isolation timeout")
	}
	if check.LosesConfirmation {
		risks = append(risks, "the remaining nodes would not form the confirmation quorum, which every write needs")
	}
	if names := check.ExpiredCertificates; len(names) > 0 {
		risks = append(risks, "these processes could not return, because their certificates have expired: "+formatList(names, maxListedRows))
	}
	if len(check.AtRisk) > 0 {
		risks = append(risks, fmt.Sprintf("%s would not be writable (%s)",
			formatCount(len(check.AtRisk), "partition"), formatList(check.AtRisk, maxListedRows)))
	}
	if len(check.FullNodes) > 0 {
		risks = append(risks, "the disks of these remaining nodes are too full for new values: "+formatList(check.FullNodes, maxListedRows))
	}
	if len(check.Contradicted) > 0 {
		risks = append(risks, "these partitions are contradicted, and serve nothing until an approval: "+formatList(check.Contradicted, maxListedRows))
	}
	if len(check.FailedLinks) > 0 {
		risks = append(risks, "check the network between these pairs, which did not reach each other: "+formatList(check.FailedLinks, maxListedRows))
	}
	if len(check.WaitingFor) > 0 {
		kind := "nodes"
		if check.LosesQuorum {
			kind = "processes"
		}
		risks = append(risks, fmt.Sprintf("these %s are down, impaired, draining or catching up: %s", kind, formatList(check.WaitingFor, maxListedRows)))
	}
	return strings.Join(risks, "; ")
}

func newDrainCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "drain NODE|HOST [--cancel]",
		Short: "Wait until a node or a host is safe to restart, and hand off its roles; the drain ends with the restart",
		Args:  cobra.ExactArgs(1),

		ValidArgsFunction: completeNodeName,
	}
	newWaitContext := addWaitFlag(command, 10*time.Minute)
	cancels := command.Flags().Bool("cancel", false, "end the node's drain without a restart")
	return newOperatorCommand(command, func(o operation) error {
		if *cancels {
			return cancelDrain(o, o.arguments[0])
		}
		ctx, cancel := newWaitContext()
		defer cancel()
		var last *api.DrainState
		state, err := o.client.Drain(ctx, o.arguments[0], func(state *api.DrainState) {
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

func cancelDrain(o operation, node string) error {
	if err := o.client.CancelDrain(o.Context(), node); err != nil {
		return err
	}
	return printResult(o.Command, map[string]string{"cancelled": node}, func(output io.Writer) {
		fmt.Fprintf(output, "%s is not draining, and takes roles again.\n", node)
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
