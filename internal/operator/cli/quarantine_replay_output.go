package cli

import (
	"encoding/csv"
	"fmt"
	"io"
	"sync"

	"github.com/spf13/cobra"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/operator/replay"
	"github.com/pinecrest-freight/salvor/internal/operator/triage"
)

// replaySummary counts the results of a replay by outcome.
type replaySummary struct {
	DryRun    bool                   `json:"dry_run"`
	Committed map[replay.Outcome]int `json:"committed"`
	InFlight  map[replay.Outcome]int `json:"in_flight"`
	// Missing counts the rows of listMissingWrites.
	Missing map[replay.Outcome]int `json:"missing"`
	// Incomplete lists the partitions whose replay has failed.
	Incomplete  []model.PartitionID `json:"incomplete"`
	Unreachable []string            `json:"unreachable"`
	Error       string              `json:"error,omitempty"`
	// reviews lists the results that need a review.
	reviews []replay.Result
}

func (s *replaySummary) addResult(result replay.Result) {
	if result.Committed {
		s.Committed[result.Outcome]++
	} else {
		s.InFlight[result.Outcome]++
	}
	if result.Outcome.NeedsReview() {
		s.reviews = append(s.reviews, result)
	}
}

var replayColumns = []string{"partition", "key", "operation", "decree", "committed", "outcome", "reason"}

// replayedWrite is one element of the JSON list.
type replayedWrite struct {
	Partition model.PartitionID `json:"partition"`
	replay.Result
}

// replayOutput prints the results of concurrent replays.
type replayOutput struct {
	mutex   sync.Mutex
	summary replaySummary
	stream  *listStream
	// table is nil without --csv.
	table *csv.Writer
	// replayedKeys has the keys of the printed writes.
	replayedKeys map[partitionKey]bool
	// maskedKeys has those of them with a replay.Result.MaskedFile.
	maskedKeys map[partitionFile][]string
}

func newReplayOutput(command *cobra.Command, summary replaySummary, isCSV bool) *replayOutput {
	summary.Committed, summary.InFlight, summary.Incomplete = map[replay.Outcome]int{}, map[replay.Outcome]int{}, []model.PartitionID{}
	for _, outcome := range replay.Outcomes {
		summary.Committed[outcome], summary.InFlight[outcome] = 0, 0
	}
	summary.Missing = map[replay.Outcome]int{}
	output := &replayOutput{summary: summary, stream: newListStream(command, "writes"), replayedKeys: map[partitionKey]bool{}}
	output.maskedKeys = map[partitionFile][]string{}
	if isCSV {
		output.table = csv.NewWriter(output.stream.output)
		_ = output.table.Write(replayColumns) // printEnd reports a write error.
	}
	return output
}

func (r *replayOutput) printWrite(write replayedWrite) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.summary.addResult(write.Result)
	for _, key := range write.ListKeys() {
		r.replayedKeys[partitionKey{write.Partition, string(key)}] = true
	}
	if file := (partitionFile{write.Partition, write.MaskedFile}); file.name != "" {
		r.maskedKeys[file] = append(r.maskedKeys[file], string(write.Key))
	}
	return r.printRow(write)
}

func (r *replayOutput) printRow(write replayedWrite) error {
	switch {
	case r.table != nil:
		for _, key := range write.ListKeys() {
			if err := r.table.Write([]string{
				fmt.Sprint(write.Partition), triage.FormatTextCell(key), write.Operation, fmt.Sprint(write.Decree),
				fmt.Sprint(write.Committed), string(write.Outcome), write.Reason,
			}); err != nil {
				return err
			}
		}
		return nil
	case r.stream.isDocument:
		return r.stream.printElement(write)
	default:
		return nil
	}
}

// printEnd prints the summary. failure may be nil.
func (r *replayOutput) printEnd(command *cobra.Command, failure error) error {
	if failure != nil {
		r.summary.Error = failure.Error()
	}
	if r.table != nil {
		r.table.Flush()
		printReplaySummary(command.ErrOrStderr(), &r.summary)
	} else if !r.stream.isDocument {
		printReplaySummary(r.stream.output, &r.summary)
	}
	return r.stream.printEnd(&r.summary)
}

func printReplaySummary(output io.Writer, summary *replaySummary) {
	if summary.DryRun {
		fmt.Fprintln(output, "Dry run: nothing was written.")
	}
	fmt.Fprintln(output, "Lost writes in quarantine. One that was in flight may or may not have been acknowledged:")
	printTable(output, "OUTCOME\tCOMMITTED\tIN FLIGHT", replay.Outcomes, func(outcome replay.Outcome) string {
		return fmt.Sprintf("%s\t%d\t%d", outcome, summary.Committed[outcome], summary.InFlight[outcome])
	})
	if len(summary.Missing) > 0 {
		fmt.Fprintf(output, "In no quarantine: %s, %s, and %s that may have lost further writes. --csv lists them.\n",
			formatCount(summary.Missing[replay.OutcomeNotInQuarantine], "key"), formatCount(summary.Missing[replay.OutcomeLostBlock], "lost block"),
			formatCount(summary.Missing[replay.OutcomeKeysUnknown], "report"))
	}
	printRows(output, summary.reviews, maxListedKeys, func(result replay.Result) string {
		text := fmt.Sprintf("To review: %s at decree %d (%s)", formatKey(result.Key), result.Decree, result.Outcome)
		if result.Reason != "" {
			text += ": " + result.Reason
		}
		return text
	})
}
