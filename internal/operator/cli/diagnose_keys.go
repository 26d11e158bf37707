package cli

import (
	"bufio"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/operator/triage"
)

// keyLookup holds the flags of `diagnose --keys`.
type keyLookup struct {
	path  string
	file  triage.KeyFile
	isCSV bool
	// since excludes earlier approvals.
	since time.Time
	// wait bounds the wait for the verification of the keys' partitions.
	wait time.Duration
}

// keySummary follows the keys in the document of `diagnose --keys`.
type keySummary struct {
	AtRiskCount  int      `json:"at_risk_count"`
	Unresponsive []string `json:"unresponsive"`
	// UnreadPartitions lists the keys' partitions that may have a bad block of which no report knows.
	UnreadPartitions []model.PartitionID `json:"unread_partitions"`
	api.Provenance
}

func parseTime(text string) (time.Time, error) {
	moment, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return moment, errors.New("expected a time such as 2027-01-15T08:00:00Z")
	}
	return moment, nil
}

func parseDelimiter(text string) (rune, error) {
	delimiter, _, rest, err := strconv.UnquoteChar(text, 0)
	if err != nil || rest != "" {
		return 0, errors.New(`expected one character, or \t`)
	}
	return delimiter, nil
}

func readKeyFile(o operation, lookup *keyLookup) ([]triage.KeyQuery, error) {
	input := o.InOrStdin()
	if lookup.path != "-" {
		file, err := os.Open(lookup.path)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		input = file
	}
	keyMap, err := o.fetchKeyMap()
	if err != nil {
		return nil, err
	}
	lookup.file.KeyMap = keyMap
	queries, err := lookup.file.ReadQueries(input)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", lookup.path, err)
	} else if len(queries) == 0 {
		return nil, fmt.Errorf("%s: the file has no key, so nothing was checked", lookup.path)
	}
	return queries, nil
}

func diagnoseKeys(o operation, lookup *keyLookup) error {
	queries, err := readKeyFile(o, lookup)
	if err != nil {
		return err
	}
	selection := map[model.PartitionID]bool{}
	for index := range queries {
		selection[queries[index].Partition] = true
	}
	checked, deadline := slices.Sorted(maps.Keys(selection)), time.Now().Add(lookup.wait)
	if err := waitForVerification(o, nil, selection, lookup.wait); err != nil {
		return err
	}
	// The approvals come second, so that a report that is approved in between is in at least one of the two.
	diagnosis, err := diagnoseAll(o, checked, deadline)
	if err != nil {
		return err
	}
	list := &api.PartitionList{}
	if !diagnosis.Provisional && len(diagnosis.Unresponsive) > 0 {
		if list, err = o.client.GetPartitions(o.Context()); err != nil {
			return err
		}
	}
	events := &api.EventPage{}
	if diagnosis.Provisional {
		o.PrintErrln("Losses that are already approved are not included.")
	} else if events, err = o.client.QueryEvents(o.Context(), api.EventQuery{Since: lookup.since, IncludesSeals: true}); err != nil {
		return err
	}
	index := triage.NewLossIndex(diagnosis, events.Approvals)
	index.AddUnexaminedPartitions(diagnosis, list.Partitions)
	for _, missing := range events.MissingReports {
		index.AddMissingReports(missing)
	}
	if count := len(events.MissingReports); count > 0 {
		o.PrintErrf("Approved loss reports of %s are no longer stored, so all earlier writes there count as at risk.\n", formatCount(count, "partition"))
	}
	index.AddProvenSeals(events.Seals)
	for _, restored := range events.Restores {
		index.AddRestoredHistory(restored)
	}
	if len(events.Restores) > 0 {
		o.PrintErrln("The cluster was restored from an archive, which may lack a write of any key, so each key without a receipt counts as at risk. " +
			"--since with a time after the restore ignores that.")
	}
	summary := &keySummary{Unresponsive: diagnosis.Unresponsive, Provenance: diagnosis.Provenance, UnreadPartitions: diagnosis.ListUnreadPartitions(checked)}
	risks := func(yield func(triage.KeyRisk) bool) {
		for _, query := range queries {
			risk := index.AssessKey(query)
			if risk.AtRisk {
				summary.AtRiskCount++
			}
			if !yield(risk) {
				return
			}
		}
	}
	switch {
	case isJSON(o.Command):
		err = printKeyDocument(newListStream(o.Command, "keys"), risks, summary)
	case lookup.isCSV:
		err = printKeyTable(o.OutOrStdout(), risks)
	default:
		err = printKeysAtRisk(o.OutOrStdout(), risks)
	}
	o.PrintErrf("At risk: %d of %s.\n", summary.AtRiskCount, formatCount(len(queries), "key"))
	if count := len(summary.UnreadPartitions); count > 0 {
		o.PrintErrf("INCOMPLETE: the tables of %s (%s) have not been read, so further keys may be in a bad block. A longer --wait reads them.\n",
			formatCount(count, "partition"), formatList(summary.UnreadPartitions, maxListedNames))
	}
	if err != nil || summary.AtRiskCount == 0 && len(summary.UnreadPartitions) == 0 && !diagnosis.Provisional && diagnosis.IsComplete() {
		return err
	}
	return errNotAllWell
}

func printKeyDocument(stream *listStream, risks iter.Seq[triage.KeyRisk], summary *keySummary) error {
	for risk := range risks {
		if err := stream.printElement(&risk); err != nil {
			return err
		}
	}
	return stream.printEnd(summary)
}

func printKeyTable(output io.Writer, risks iter.Seq[triage.KeyRisk]) error {
	table := csv.NewWriter(output) // Its Error method reports a write error.
	_ = table.Write(triage.KeyColumns)
	for risk := range risks {
		var ballot, decree string
		if risk.Receipt != nil {
			ballot, decree = fmt.Sprint(risk.Receipt.Ballot), fmt.Sprint(risk.Receipt.Decree)
		}
		_ = table.Write([]string{
			triage.FormatTextCell(risk.Key), fmt.Sprint(risk.Partition), ballot, decree, fmt.Sprint(risk.AtRisk), risk.Match.String(),
			formatTimeCell(risk.FromTime), formatTimeCell(risk.ToTime), fmt.Sprint(risk.Approved),
		})
	}
	table.Flush()
	return table.Error()
}

func printKeysAtRisk(destination io.Writer, risks iter.Seq[triage.KeyRisk]) error {
	output := bufio.NewWriter(destination)
	for risk := range risks {
		if risk.AtRisk {
			fmt.Fprintf(output, "%s  partition %d: %s\n", formatKey(risk.Key), risk.Partition, describeKeyRisk(&risk))
		}
	}
	return output.Flush()
}

func describeKeyRisk(risk *triage.KeyRisk) string {
	switch {
	case risk.Match == triage.MatchUnverified:
		return "the tables are unverified, so it may be in a bad block: keep the other disks"
	case risk.IsUnexamined && risk.Match == triage.MatchPartition:
		return "its partition lacks the evidence of a node, so the write may be lost: diagnose again"
	case risk.PrecedesRestore && risk.Match == triage.MatchReceipt:
		return "the restored cluster lacks the write at " + triage.FormatPoint(*risk.Receipt)
	case risk.PrecedesRestore && risk.Match == triage.MatchPartition:
		return fmt.Sprintf("the restored cluster may lack its writes before %s, if there were any", triage.FormatTime(risk.ToTime))
	case risk.IsVoid && !risk.Approved:
		return fmt.Sprintf("the partition was recovered from disks that had lost the write at %s: look for it with `salvor quarantine export`", triage.FormatPoint(*risk.Receipt))
	}
	consequence := "an approval would lose"
	if risk.Approved {
		consequence = "unless repaired or replayed since, an approval has lost"
	}
	window := fmt.Sprintf("between %s and %s", triage.FormatTime(risk.FromTime), triage.FormatTime(risk.ToTime))
	switch risk.Match {
	case triage.MatchReceipt:
		return fmt.Sprintf("%s the write at %s", consequence, triage.FormatPoint(*risk.Receipt))
	case triage.MatchKey:
		return fmt.Sprintf("%s a write of this key, made %s", consequence, window)
	case triage.MatchKeyRange:
		return consequence + " its value, if that is in the lost block whose key range has this key"
	default:
		return fmt.Sprintf("%s its writes %s, if there were any", consequence, window)
	}
}
