package recovery

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// Sources of a loss report's last decree.
const (
	SourceSeal        = "seal"
	SourceWitness     = "witness"
	SourceDecreeLimit = "decree_limit"
	// SourceRemoteMark is the result of FindMarkBound, or the end of the best copy if that is later.
	SourceRemoteMark = "remote_mark"
	// SourceBlock marks a report of lost table blocks only. Its decree range is empty.
	SourceBlock = "block"
)

// Loss is what an approval of Decision.Point may lose.
type Loss struct {
	First, Last model.Decree
	Source      string
	// CommittedThrough is the floor: the decrees from First to here were certainly committed.
	CommittedThrough model.Decree
	// FromTime is the timestamp of the last entry that is kept. ToTime is at or after that of the entry at
	// Last, and 0 when the evidence does not tell.
	FromTime, ToTime int64
	// Keys is the sorted keys that are known to be in the decree range.
	Keys   [][]byte
	Blocks []model.LostBlock
	// Token identifies this report. It does not depend on fence ballots or times.
	Token string
	// LastBallot is nonzero for a contradiction. The decrees of higher ballots are not lost.
	LastBallot model.Ballot
	// Entries lists, in order, the damaged decrees below Decision.Point. The other decrees through that point are kept.
	Entries []model.DecreeRange
	// Ballot is that of the last primary that may have assigned a decree of the range.
	Ballot model.Ballot
	// LikelyLast and LikelyToTime estimate the decree and the time of the last acknowledged write. They prove nothing.
	LikelyLast   model.Decree
	LikelyToTime int64
	// HasAllKeys is set when Keys has the key of every decree at risk.
	HasAllKeys bool
	// ReturnedToTime and FollowsReportedBlocks are set only in an approved report.
	ReturnedToTime        int64
	FollowsReportedBlocks bool
}

// reportLoss returns the loss report of decision, or nil when nothing is at risk.
func reportLoss(record *model.Record, decision *Decision, end bound, readable readableHistory) *Loss {
	loss := &Loss{Source: SourceBlock, Blocks: listLostBlocks(record, listTableSources(decision.Survivors))}
	var kept model.Position
	if decision.Problem != ProblemNone {
		loss.reportDecrees(record, decision, end, readable)
		kept = decision.Point
	} else if record.IsStopped() {
		return ReportContradictions(record)
	} else if len(loss.Blocks) == 0 {
		return nil
	}

	loss.Token = loss.computeToken(record, kept)
	return loss
}

// computeToken identifies the report that keeps the history of record through kept.
func (l *Loss) computeToken(record *model.Record, kept model.Position) string {
	hash := sha256.New()
	_, _ = fmt.Fprintln(hash, record.Partition, record.Epoch, kept, l.First, l.Last)
	for _, block := range l.Blocks {
		_, _ = fmt.Fprintln(hash, block.File, block.Block)
	}
	for _, decrees := range l.Entries {
		_, _ = fmt.Fprintln(hash, decrees)
	}
	return formatToken(record, hash.Sum(nil))
}

// reportDecrees sets the decrees at risk, and extends decision.Point past the entries that no survivor has intact.
func (l *Loss) reportDecrees(record *model.Record, decision *Decision, end bound, readable readableHistory) {
	l.First, l.FromTime, l.Ballot = decision.Point.Decree+1, readable.time, record.Ballot
	switch {
	case record.Sealed:
		l.Last, l.Source, l.ToTime, l.Ballot = end.required.Decree, SourceSeal, record.LastSeal().Time, end.required.Ballot
	case decision.Problem == ProblemDamagedEntry:
		l.Last, l.Source = end.required.Decree, SourceWitness
	default:
		l.Last, l.Source = record.DecreeLimit, SourceDecreeLimit
	}
	best := readable.extend(decision.Survivors, l.Last)
	decision.Point, decision.Source, l.Entries, l.CommittedThrough = best.end, best.source, best.skipped, decision.Floor
	if len(l.Entries) > 0 && l.Source != SourceDecreeLimit && best.end.Decree >= l.Last {
		l.Last = l.Entries[len(l.Entries)-1].Last
		l.CommittedThrough, l.ToTime = min(decision.Floor, l.Last), 0
		if best.end.Decree > end.longest.Decree {
			decision.Point = end.longest
		}
	}
	if record.Rebuilt && l.Source == SourceDecreeLimit {
		l.coverLostSeals(record, decision)
	}
	if l.LikelyLast = l.Last; l.Source == SourceDecreeLimit {
		l.LikelyLast = findHighestKnownDecree(decision)
	} else if l.ToTime == 0 {
		l.ToTime = findTimeAtOrAfter(decision.Survivors, l.Last)
	}
	l.reportKnownKeys(record, decision, nil)
}

// coverLostSeals extends the report of a rebuilt record to every decree that is not known to be committed. A seal that only
// an unheard node has may have voided those entries of the best copy, and a later ballot may have reused their decrees.
func (l *Loss) coverLostSeals(record *model.Record, decision *Decision) {
	if first := min(decision.Floor+1, cmp.Or(record.ReportStart, l.First)); first < l.First {
		l.First, l.FromTime = first, 0
		for index := range decision.Survivors {
			l.FromTime = max(l.FromTime, decision.Survivors[index].getTimeAtOrBefore(first-1))
		}
	}
}

// findHighestKnownDecree returns the highest decree that is committed or that a survivor has prepared.
func findHighestKnownDecree(decision *Decision) model.Decree {
	highest := decision.Floor
	for index := range decision.Survivors {
		highest = max(highest, decision.Survivors[index].GetPrepared().Decree)
	}
	return highest
}

func formatToken(record *model.Record, hash []byte) string {
	return fmt.Sprintf("p%d-%x", record.Partition, hash[:12])
}

// listLostBlocks returns the sorted blocks that a survivor could not repair and that no approval covers.
func listLostBlocks(record *model.Record, survivors []Survivor) []model.LostBlock {
	var blocks []model.LostBlock
	for _, survivor := range survivors {
		for _, block := range survivor.LostBlocks {
			if !record.IsAccepted(block) {
				blocks = append(blocks, block)
			}
		}
	}
	slices.SortStableFunc(blocks, model.LostBlock.Compare)
	return slices.CompactFunc(blocks, func(a, b model.LostBlock) bool { return a.Compare(b) == 0 })
}

// reportKnownKeys sets Keys and HasAllKeys from the survivors and from marked.
func (l *Loss) reportKnownKeys(record *model.Record, decision *Decision, marked []model.KnownKey) {
	atRisk := slices.Clip(l.Entries)
	if decision.Point.Decree < l.Last {
		atRisk = append(atRisk, model.DecreeRange{First: decision.Point.Decree + 1, Last: l.Last})
	}
	for _, survivor := range decision.Survivors {
		marked = append(slices.Clip(marked), survivor.Keys...)
	}
	var decrees []model.Decree
	l.Keys = nil
	for _, known := range marked {
		if !model.ContainsDecree(atRisk, known.Decree) || record.IsVoid(model.Position{Ballot: known.Ballot, Decree: known.Decree}) {
			continue
		}
		if decrees = append(decrees, known.Decree); !known.IsNoWrite {
			l.Keys, l.LikelyLast = append(l.Keys, known.Key), max(l.LikelyLast, known.Decree)
		}
	}
	slices.SortFunc(l.Keys, bytes.Compare)
	slices.Sort(decrees)
	unknownCount := -len(slices.Compact(decrees))
	for _, lost := range atRisk {
		unknownCount += int(lost.Last - lost.First + 1)
	}
	l.Keys, l.HasAllKeys = slices.CompactFunc(l.Keys, bytes.Equal), unknownCount == 0
}

// findTimeAtOrAfter returns the earliest timestamp that the survivors have for an entry from decree on.
func findTimeAtOrAfter(survivors []Survivor, decree model.Decree) (earliest int64) {
	for _, survivor := range survivors {
		for _, span := range survivor.Spans {
			if span.Last.Decree >= decree && (earliest == 0 || span.Time < earliest) {
				earliest = span.Time
			}
		}
	}
	return earliest
}
