package cli

import (
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/pinecrest-freight/salvor/internal/admin"
	"github.com/pinecrest-freight/salvor/internal/proto"
	"github.com/pinecrest-freight/salvor/internal/triage"
)

var stateDead = proto.StateDead.String()

func newDiagnoseCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "diagnose [--partition N | --key K]",
		Short: "Explain why partitions are dead or damaged, and what would recover them",
		Long: `Explain why partitions are dead or damaged, and what would recover them. Changes nothing.
The exit code is 3 if any partition is dead or has unrepairable damage, or a node has a local error.`,
	}
	partition := addParsedFlag(command, "partition", "show the timeline, the evidence and the loss report of partition `N`", parsePartition)
	key := addParsedFlag(command, "key",
		"as --partition, for the partition of key `K`; a backslash starts a Go escape, as in Salvor's output", parseKey)
	command.MarkFlagsMutuallyExclusive("partition", "key")
	return newOperatorCommand(command, func(o operation) error {
		switch {
		case key.value != nil:
			id := proto.PartitionForKey(*key.value, o.cluster.Partitions)
			o.PrintErrf("Key %s is in partition %d.\n", formatKey(*key.value), id)
			return diagnosePartition(o, id)
		case partition.value != nil:
			return diagnosePartition(o, *partition.value)
		case isJSON(o.Command):
			return copyDiagnosisDocument(o)
		default:
			return diagnoseCluster(o)
		}
	})
}

func parseKey(text string) (key admin.Text, err error) {
	if err = key.UnmarshalText([]byte(text)); len(key) > proto.MaxKeySize {
		err = fmt.Errorf("the key has %d bytes, expected at most %d", len(key), proto.MaxKeySize)
	}
	return key, err
}

func diagnosePartition(o operation, partition proto.PartitionID) error {
	diagnosis, err := o.client.Diagnose(o.Context(), &partition)
	if err != nil {
		return err
	}
	isAllWell := len(diagnosis.LocalErrors) == 0 && !slices.ContainsFunc(diagnosis.Partitions, needsAttention)
	return printAssessment(o.Command, diagnosis, isAllWell, func(output io.Writer) {
		printLocalErrors(output, diagnosis.LocalErrors)
		printUnresponsive(output, diagnosis.Unresponsive)
		for _, partition := range diagnosis.Partitions {
			printPartitionDiagnosis(output, partition, o.suggester)
		}
	})
}

func needsAttention(partition admin.PartitionDiagnosis) bool {
	return partition.State == stateDead || partition.Loss != nil
}

// copyDiagnosisDocument prints the leader's document as it is, since it may have tens of megabytes.
func copyDiagnosisDocument(o operation) error {
	status, err := o.client.GetStatus(o.Context())
	if err != nil {
		return err
	}
	if isEmpty, err := o.client.CopyDiagnosis(o.Context(), status.Leader, o.OutOrStdout()); err != nil || isEmpty {
		return err
	}
	return errNotAllWell
}

func diagnoseCluster(o operation) error {
	state, err := triage.Run(o.Context(), o.client, o.cluster)
	if err != nil {
		return err
	}
	return printAssessment(o.Command, nil, len(state.Diagnosis.Partitions)+len(state.Diagnosis.LocalErrors) == 0, func(output io.Writer) {
		printLocalErrors(output, state.Diagnosis.LocalErrors)
		printTriage(output, state.Summary, o.suggester)
	})
}

func printUnresponsive(output io.Writer, nodes []string) {
	if len(nodes) > 0 {
		fmt.Fprintf(output, "Alive, but sent no evidence in time: %s\n", formatList(nodes, maxListedRows))
	}
}

func printLocalErrors(output io.Writer, localErrors []string) {
	printRows(output, localErrors, maxListedRows, func(cause string) string { return "Local error: " + cause })
}
