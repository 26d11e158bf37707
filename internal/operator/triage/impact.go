package triage

import (
	"cmp"
	"slices"
	"strconv"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
)

// Impact classifies what the approval of a loss report costs, worst first.
type Impact uint8

// Impacts.
const (
	ImpactRestartsEmpty Impact = iota
	// ImpactLosesBlocks deletes the keys of table blocks, however old.
	ImpactLosesBlocks
	// ImpactLosesHours and the next two go by the likely time window.
	ImpactLosesHours
	ImpactLosesMinutes
	ImpactLosesSeconds
	// ImpactUnverified replaces the next two until the tables are verified.
	ImpactUnverified
	// ImpactLosesKnownKeys loses single writes whose keys the report lists.
	ImpactLosesKnownKeys
	// ImpactLikelyNone keeps the whole log of a lone witness, or every decree that remote marks name.
	ImpactLikelyNone
	// ImpactAlreadyLost is a contradiction: its approval changes no data.
	ImpactAlreadyLost
)

// String returns the impact as reports show it.
func (i Impact) String() string {
	return [...]string{
		"restarts empty", "loses blocks", "loses hours", "loses minutes", "loses seconds", "tables unverified",
		"loses known keys", "likely loses nothing", "already lost",
	}[i]
}

// MarshalText implements encoding.TextMarshaler.
func (i Impact) MarshalText() ([]byte, error) { return []byte(i.String()), nil }

// GetLikelyDuration returns the likely time window of loss, and whether both of its ends are known.
func GetLikelyDuration(loss *api.Loss) (time.Duration, bool) {
	return loss.LikelyToTime.Sub(loss.FromTime), loss.LastDecree != 0 && loss.FromTime.Unix() > 0 && loss.LikelyToTime.Unix() > 0
}

// CountLikelyWrites returns the estimate of the lost writes. Without a decree limit, as in a provisional report of a partition without
// a record, there is none, and count is 0.
func CountLikelyWrites(loss *api.Loss) (count int64, isKnown bool) {
	if count = loss.CountDecrees(loss.LikelyLastDecree); count >= minRebuiltDecreeCount {
		return 0, false
	}
	return count, true
}

// FormatLikelyWrites returns the result of CountLikelyWrites, or "unknown".
func FormatLikelyWrites(loss *api.Loss) string {
	if count, isKnown := CountLikelyWrites(loss); isKnown {
		return strconv.FormatInt(count, 10)
	}
	return "unknown"
}

// ClassifyLoss returns the impact of an approval of loss.
func ClassifyLoss(loss *api.Loss, survivors []api.Survivor) Impact {
	isLikelyEmpty := loss.Ballot != 0 && loss.CountDecrees(loss.LikelyLastDecree) == 0
	hasWitness := slices.ContainsFunc(survivors, func(survivor api.Survivor) bool { return survivor.Witness })
	isEndKnown := hasWitness || loss.LastDecreeSource == recovery.SourceRemoteMark
	switch duration, isKnown := GetLikelyDuration(loss); {
	case loss.LastBallot != 0:
		return ImpactAlreadyLost
	case loss.RestartsEmpty():
		return ImpactRestartsEmpty
	case len(loss.KeyRanges) > 0:
		return ImpactLosesBlocks
	case loss.HasUnverifiedTables() && (isLikelyEmpty && isEndKnown || loss.HasAllKeys):
		return ImpactUnverified
	case isLikelyEmpty && isEndKnown:
		return ImpactLikelyNone
	case isLikelyEmpty:
		return ImpactLosesSeconds // Nothing tells of the writes since the last saved committed point.
	case loss.HasAllKeys:
		return ImpactLosesKnownKeys
	case !isKnown || duration >= time.Hour:
		return ImpactLosesHours
	case duration >= time.Minute:
		return ImpactLosesMinutes
	default:
		return ImpactLosesSeconds
	}
}

// RankReports returns the partitions of diagnosis that have a loss report: by impact, and then by their likely losses.
func RankReports(diagnosis *api.Diagnosis) []api.PartitionDiagnosis {
	ranked := slices.DeleteFunc(slices.Clone(diagnosis.Partitions), func(partition api.PartitionDiagnosis) bool { return partition.Loss == nil })
	slices.SortFunc(ranked, func(a, b api.PartitionDiagnosis) int {
		return cmp.Or(CompareLosses(a.Loss, a.Survivors, b.Loss, b.Survivors), cmp.Compare(a.ID, b.ID))
	})
	return ranked
}

// CompareLosses orders the worse loss first. One without an estimate precedes the others of its impact.
func CompareLosses(a *api.Loss, survivorsOfA []api.Survivor, b *api.Loss, survivorsOfB []api.Survivor) int {
	return cmp.Or(cmp.Compare(ClassifyLoss(a, survivorsOfA), ClassifyLoss(b, survivorsOfB)), len(b.KeyRanges)-len(a.KeyRanges),
		cmp.Compare(b.CountDecrees(b.LikelyLastDecree), a.CountDecrees(a.LikelyLastDecree)))
}

// ImpactTotal sums the loss reports of one impact.
type ImpactTotal struct {
	Impact       Impact `json:"impact"`
	ReportCount  int    `json:"reports"`
	CertainCount int64  `json:"certainly_lost"`
	LikelyCount  int64  `json:"likely_lost"`
	// UnknownCount counts the reports without an estimate, which LikelyCount omits.
	UnknownCount int `json:"reports_without_estimate,omitempty"`
	BlockCount   int `json:"lost_blocks"`
}

// ImpactTotals has one element for each impact that occurs, worst first.
type ImpactTotals []ImpactTotal

// AddLoss counts one report.
func (t *ImpactTotals) AddLoss(loss *api.Loss, impact Impact) {
	index, isFound := slices.BinarySearchFunc(*t, impact, func(total ImpactTotal, impact Impact) int { return cmp.Compare(total.Impact, impact) })
	if !isFound {
		*t = slices.Insert(*t, index, ImpactTotal{Impact: impact})
	}
	total := &(*t)[index]
	total.ReportCount++
	total.CertainCount += loss.CountDecrees(loss.CommittedThrough)
	count, isKnown := CountLikelyWrites(loss)
	if total.LikelyCount += count; !isKnown {
		total.UnknownCount++
	}
	total.BlockCount += len(loss.KeyRanges)
}
