package cli

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/operator/triage"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

var stateDead = wire.StateDead.String()

func newDiagnoseCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "diagnose [--partition N | --key K | --keys FILE] [--csv] [--wait 1h]",
		Short: "Explain why partitions are dead or damaged, and what would recover them",
		Long: `Explain why partitions are dead or damaged, and what would recover them. Changes nothing.
The exit code is 3 if any partition is dead or has unrepairable damage, the network is split, or a live node has a local error or
sends no evidence. Without a metadata quorum it is 3 too: the command then names the members to power on, and
gives a provisional diagnosis from the processes that run.`,
	}
	partition := addParsedFlag(command, "partition", "show the timeline, the evidence and the loss report of partition `N`", parsePartition)
	key := addParsedFlag(command, "key",
		"as --partition, for the partition of key `K`; a backslash starts a Go escape, as in Salvor's output", parseKey)
	var lookup keyLookup
	command.Flags().StringVar(&lookup.path, "keys", "",
		"tell which keys of `FILE` (- for standard input) a loss may affect; one key a line, optionally followed by its receipt")
	format := addParsedFlag(command, "keys-format", "with --keys: the `FORMAT` of the file, which is text, csv or json", triage.ParseKeyFormat)
	delimiter := addParsedFlag(command, "delimiter", "with --keys-format csv: the `CHARACTER` between two fields (default ,)", parseDelimiter)
	isEscaped := command.Flags().Bool("escaped", false, "with --keys: a backslash in the file starts a Go escape")
	since := addParsedFlag(command, "since", "with --keys: ignore the losses that were approved before `TIME`", parseTime)
	command.Flags().BoolVar(&lookup.isCSV, "csv", false, "print one row for each loss report, worst first, or for each key of --keys")
	wait := addParsedFlag(command, "wait",
		"wait for up to `DURATION` until the tables of the loss reports, and of the partitions of --keys, are verified (default 10s with --keys, and otherwise 0)", parseDuration)
	command.MarkFlagsMutuallyExclusive("partition", "key", "keys")
	command.MarkFlagsMutuallyExclusive("partition", "key", "csv")
	command.PreRunE = checkDiagnoseFlags
	return newOperatorCommand(command, func(o operation) error {
		if o.Flag("keys").Changed {
			lookup.since, lookup.wait = since.getOrDefault(time.Time{}), wait.getOrDefault(defaultKeyLookupWait)
			lookup.file = triage.KeyFile{Format: format.getOrDefault(""), Delimiter: delimiter.getOrDefault(0)}
			if *isEscaped {
				lookup.file.Escaping = triage.EscapingGo
			} else if o.Flag("escaped").Changed {
				lookup.file.Escaping = triage.EscapingNone
			}
			return diagnoseKeys(o, &lookup)
		}
		if key.value != nil {
			keyMap, err := o.fetchKeyMap()
			if err != nil {
				return err
			}
			partition.value = new(keyMap.FindPartition(*key.value))
			o.PrintErrf("Key %s is in partition %d.\n", formatKey(*key.value), *partition.value)
		}
		if err := waitForVerification(o, partition.value, nil, wait.getOrDefault(0)); err != nil {
			return err
		}
		switch {
		case lookup.isCSV:
			return printReportTable(o)
		case partition.value != nil:
			return diagnosePartition(o, *partition.value)
		case isJSON(o.Command):
			return copyDiagnosisDocument(o)
		default:
			return diagnoseCluster(o)
		}
	})
}

func checkDiagnoseFlags(command *cobra.Command, _ []string) error {
	switch isGiven := command.Flags().Changed; {
	case isGiven("csv") && isJSON(command):
		return newUsageError("--csv and --json exclude each other")
	case (isGiven("escaped") || isGiven("since")) && !isGiven("keys"):
		return newUsageError("--escaped and --since need --keys")
	case isGiven("keys-format") && !isGiven("keys") || isGiven("delimiter") && !isGiven("keys-format"):
		return newUsageError("--keys-format needs --keys, and --delimiter needs --keys-format csv")
	}
	return nil
}

func parseKey(text string) (key api.Text, err error) {
	if err = key.UnmarshalText([]byte(text)); len(key) > model.MaxKeySize {
		err = fmt.Errorf("the key has %d bytes, expected at most %d", len(key), model.MaxKeySize)
	}
	return key, err
}

func diagnosePartition(o operation, partition model.PartitionID) error {
	observation, err := o.observeCluster(&partition)
	if err != nil {
		return err
	}
	diagnosis, err := observation.Diagnose(o.Context(), &partition)
	if err != nil {
		return err
	}
	isAllWell := !diagnosis.Provisional && diagnosis.IsComplete() && !diagnosis.HasClusterFault() &&
		!slices.ContainsFunc(diagnosis.Partitions, needsAttention)
	return printAssessment(o.Command, diagnosis, isAllWell, func(output io.Writer) {
		if printProvenance(output, diagnosis.Provenance); diagnosis.HasClusterFault() {
			printAlarmSummary(output, diagnosis.Conditions, o.suggester)
		}
		printLocalErrors(output, diagnosis.LocalErrors)
		printUnresponsive(output, diagnosis.Unresponsive)
		for _, partition := range diagnosis.Partitions {
			printPartitionDiagnosis(output, partition, o.suggester)
		}
	})
}

func needsAttention(partition api.PartitionDiagnosis) bool {
	return partition.State == stateDead || partition.Loss != nil || len(partition.PendingBlocks) > 0
}

// copyDiagnosisDocument prints the leader's document as it is, since it may have tens of megabytes.
func copyDiagnosisDocument(o operation) error {
	observation, err := o.observeCluster(nil)
	if err != nil {
		return err
	}
	if isAllWell, err := observation.CopyDiagnosis(o.Context(), observation.Status.Leader, o.OutOrStdout()); err != nil || isAllWell {
		return err
	}
	return errNotAllWell
}

func diagnoseCluster(o operation) error {
	observation, err := o.observeCluster(nil)
	if err != nil {
		return err
	}
	state, err := triage.RunOn(o.Context(), observation, observation.Status)
	if err != nil {
		return err
	}
	return printAssessment(o.Command, nil, state.Diagnosis.IsAllWell(), func(output io.Writer) {
		printProvenance(output, state.Status.Provenance)
		printAlarmSummary(output, state.Status.Conditions, o.suggester)
		printLocalErrors(output, state.Diagnosis.LocalErrors)
		printTriage(output, state.Summary, o.suggester)
	})
}

func printUnresponsive(output io.Writer, nodes []string) {
	if len(nodes) > 0 {
		fmt.Fprintf(output, "Alive, but sent no complete evidence in time: %s\n", formatList(nodes, maxListedRows))
	}
}

func printLocalErrors(output io.Writer, localErrors []string) {
	printRows(output, localErrors, maxListedRows, func(cause string) string { return "Local error: " + cause })
}
