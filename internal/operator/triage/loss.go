package triage

import (
	"fmt"
	"strings"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// maxListedRangeCount bounds the decree ranges in one line of a report.
const maxListedRangeCount = 8

var boundDescriptions = map[string]string{
	recovery.SourceSeal:        "the sealed position",
	recovery.SourceWitness:     "the witnesses' recovery point",
	recovery.SourceRemoteMark:  "the remote marks of the write set; no later write was acknowledged",
	recovery.SourceDecreeLimit: "the decree limit; the primary may have used few or none of these decrees",
}

// ExplainLoss returns what loss keeps and risks, without its keys.
func ExplainLoss(loss *api.Loss) (facts []Fact) {
	addFact := func(label, format string, arguments ...any) {
		facts = append(facts, Fact{label, fmt.Sprintf(format, arguments...)})
	}
	switch {
	case loss.LastDecreeSource == recovery.SourceBlock:
	case loss.LastBallot != 0:
		addFact("Kept", "everything that the partition holds now; an approval changes no data")
		if loss.LastDecreeSource == recovery.SourceDecreeLimit {
			addFact("At risk", "decrees %d to %d of the ballots up to %d", loss.FirstDecree, loss.LastDecree, loss.LastBallot)
			break
		}
		addFact("Missing", "decrees %d to %d of the ballots up to %d; they are in quarantine", loss.FirstDecree, loss.LastDecree, loss.LastBallot)
		addFact("Known committed", "decrees %d to %d", loss.FirstDecree, loss.CommittedThrough)
	default:
		facts = []Fact{
			{"Kept", explainKept(loss)}, {"At risk", formatDecrees(loss, loss.LastDecree)},
			{"Certainly lost", explainCertainLoss(loss)}, {"Likely end", explainLikelyEnd(loss)}, {"Proven bound", explainBound(loss)},
		}
		if loss.IsOpen() {
			addFact("Also at risk", "each write under a ballot that the forced rebuild did not keep; `salvor diagnose --keys` checks receipts")
		}
	}
	if len(facts) > 0 {
		addFact("Written between", "%s and %s", FormatTime(loss.FromTime), FormatTime(loss.ToTime))
	}
	if loss.Tables != nil && (loss.Tables.TotalBytes > 0 || loss.HasUnverifiedTables()) {
		addFact("Tables", "%s", explainTables(loss.Tables))
	}
	if len(loss.KeyRanges) > 0 {
		addFact("Lost blocks", "%d; keys in these ranges may be lost:", len(loss.KeyRanges))
	}
	return facts
}

func explainKept(loss *api.Loss) string {
	switch {
	case loss.LastDecree == 0:
		return "an empty partition, which has never acknowledged a write"
	case loss.BestCopy.Decree == 0:
		return "NOTHING: no copy holds a usable write, and an approval restarts the partition EMPTY"
	case len(loss.DamagedDecrees) > 0:
		return fmt.Sprintf("everything through %s, except the damaged %s", FormatPoint(loss.BestCopy), formatDecrees(loss, loss.BestCopy.Decree))
	default:
		return "everything through " + FormatPoint(loss.BestCopy)
	}
}

func explainCertainLoss(loss *api.Loss) string {
	if loss.CountDecrees(loss.LastDecree) == 0 {
		return "none"
	} else if loss.CountDecrees(loss.CommittedThrough) == 0 {
		return "none, but any of them may have been acknowledged"
	}
	return formatDecrees(loss, loss.CommittedThrough) + ", which are known to be committed"
}

func explainLikelyEnd(loss *api.Loss) string {
	if _, isKnown := CountLikelyWrites(loss); !isKnown {
		return "unknown"
	}
	text := fmt.Sprintf("decree %d, which loses %d", loss.LikelyLastDecree, loss.CountDecrees(loss.LikelyLastDecree))
	if loss.LastDecreeSource != recovery.SourceDecreeLimit {
		return text
	} else if loss.LikelyToTime.Unix() <= 0 {
		return text + "; an estimate"
	}
	return text + "; an estimate, for a write set that fell silent by " + FormatTime(loss.LikelyToTime)
}

func explainBound(loss *api.Loss) string {
	description := boundDescriptions[loss.LastDecreeSource]
	if loss.LastDecree < loss.BestCopy.Decree {
		description = "the last damaged entry before " + description
	}
	return fmt.Sprintf("decree %d, %s", loss.LastDecree, description)
}

// formatDecrees lists the decrees at risk up to through.
func formatDecrees(loss *api.Loss, through model.Decree) string {
	var texts []string
	for _, decrees := range loss.ListDecreeRanges() {
		if decrees.First <= through {
			texts = append(texts, fmt.Sprintf("%d to %d", decrees.First, min(decrees.Last, through)))
		}
	}
	if len(texts) == 0 {
		return "no decree"
	} else if omittedCount := len(texts) - maxListedRangeCount; omittedCount > 0 {
		texts = append(texts[:maxListedRangeCount], fmt.Sprintf("and %d more ranges", omittedCount))
	}
	return "decrees " + strings.Join(texts, ", ")
}

// ExplainDonations returns which copy supplied what.
func ExplainDonations(donations []api.Donation) (facts []Fact) {
	for _, donation := range donations {
		text := fmt.Sprintf("%s to %s at %s", donation.Data, donation.Receiver, FormatTime(donation.Time))
		facts = append(facts, Fact{donation.Donor + " supplied", text})
	}
	return facts
}
