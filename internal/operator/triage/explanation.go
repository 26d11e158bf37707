package triage

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// The command line and the web page both render the texts of this file and of loss.go.

// Fact is one labelled line of a report.
type Fact struct {
	Label string `json:"label"`
	Text  string `json:"text"`
}

// PlanExplanation introduces the power-on plans.
const PlanExplanation = "Power on in this order, by rack or by node. Each saves what approvals would lose without it."

// RuleDescriptions explains each recovery.Rule.
var RuleDescriptions = map[string]string{
	"seal":          "an earlier decision fixed the end of the history",
	"verified_tail": "a witness knows where its log ended",
	"two_witnesses": "the fault model lets only one witness lose synced writes",
	"remote_mark":   "another node has stored how far the log of the only witness must reach",
	"marked_decree": "other nodes have stored the last decree of the write set, and the best copy reaches it",
	"all_copies":    "every copy of a rebuilt record has answered",
	"none":          "a proof needs a seal, a witness with a verified tail or a remote mark, or two witnesses",
}

// ExplainVerdict returns why partition has its verdict.
func ExplainVerdict(partition *api.PartitionDiagnosis) []Fact {
	facts := []Fact{{"Reason", partition.Reason}, {"Rule", fmt.Sprintf("%s (%s)", partition.Rule, RuleDescriptions[partition.Rule])}}
	if point := partition.RecoveryPoint; point != nil && partition.Sealed {
		facts = append(facts, Fact{"Recovery point", FormatPoint(*point) + "; sealed: yes"})
	} else if point != nil {
		facts = append(facts, Fact{"Recovery point", FormatPoint(*point) + "; sealed: no"})
	}
	if len(partition.WaitingFor) > 0 {
		facts = append(facts, Fact{"Waiting for", strings.Join(partition.WaitingFor, " ")})
	}
	if partition.MayOmitLosses {
		facts = append(facts, Fact{"Incomplete", "the record has no room for a further contradiction, which would be reported after this approval"})
	}
	if count := len(partition.PendingBlocks); count > 0 {
		facts = append(facts, Fact{"Approved, not deleted", fmt.Sprintf("%d lost blocks", count)})
	}
	return facts
}

// WriteSetRow is one row of the timeline of a partition's write set.
type WriteSetRow struct {
	// Label is the time of a change, or "> NODE" where the log of a survivor ends.
	Label  string       `json:"label"`
	Ballot model.Ballot `json:"ballot"`
	Text   string       `json:"text"`
}

// ExplainWriteSet returns events, oldest first, with each survivor before the first change that has a later ballot, or
// that finally drops it.
func ExplainWriteSet(events []api.Event, survivors []api.Survivor) (rows []WriteSetRow) {
	survivors = slices.Clone(survivors)
	addSurvivors := func(hasEnded func(api.Survivor) bool) {
		for _, survivor := range survivors {
			if hasEnded(survivor) {
				text := fmt.Sprintf("committed %d, prepared %d", survivor.Committed, survivor.Prepared)
				rows = append(rows, WriteSetRow{"> " + survivor.Node, survivor.Ballot, text})
			}
		}
		survivors = slices.DeleteFunc(survivors, hasEnded)
	}
	for index, event := range events {
		addSurvivors(func(survivor api.Survivor) bool {
			isMember := func(later api.Event) bool { return slices.Contains(later.WriteSet, survivor.Node) }
			isDroppedFinally := slices.Contains(event.Dropped, survivor.Node) && !slices.ContainsFunc(events[index:], isMember)
			return survivor.Ballot < event.Ballot || survivor.Ballot == event.Ballot && isDroppedFinally
		})
		change := event.Kind
		if len(event.Dropped) > 0 {
			change += ", without " + strings.Join(event.Dropped, " ")
		}
		rows = append(rows, WriteSetRow{FormatTime(event.Time), event.Ballot, fmt.Sprintf("%s: write set %s, primary %s (%s)",
			change, strings.Join(event.WriteSet, " "), cmp.Or(event.Primary, "-"), event.Reason)})
	}
	addSurvivors(func(api.Survivor) bool { return true })
	return rows
}

// FormatPoint returns point as a report shows it.
func FormatPoint(point api.Point) string {
	return fmt.Sprintf("decree %d (ballot %d)", point.Decree, point.Ballot)
}

// FormatTime returns moment as a report shows it.
func FormatTime(moment time.Time) string {
	if moment.Unix() <= 0 || moment.Equal(time.Unix(0, api.UnboundedTime)) {
		return "unknown"
	}
	return moment.UTC().Format("2006-01-02T15:04:05.000Z")
}
