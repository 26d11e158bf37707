package recovery

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/proto"
)

// Sources of a loss report's last decree.
const (
	SourceSeal        = "seal"
	SourceWitness     = "witness"
	SourceDecreeLimit = "decree_limit"
	// SourceBlock marks a report of lost table blocks only. Its decree range is empty.
	SourceBlock = "block"
)

// Loss is what an approval of Decision.Point may lose.
type Loss struct {
	First, Last proto.Decree
	Source      string
	// CommittedThrough is the floor: the decrees from First to here were certainly committed.
	CommittedThrough proto.Decree
	// FromTime is the timestamp of the last entry that is kept. ToTime is at or after that of the entry at
	// Last, and 0 when the evidence does not tell.
	FromTime, ToTime int64
	// Keys is the sorted keys that are known to be in the decree range.
	Keys   [][]byte
	Blocks []proto.LostBlock
	// Token identifies this report. It does not depend on fence ballots or times.
	Token string
}

// reportLoss returns the loss report of decision, or nil when nothing is at risk.
func reportLoss(record *proto.Record, decision *Decision, end bound, readable readableHistory) *Loss {
	loss := &Loss{Source: SourceBlock, Blocks: listLostBlocks(record, decision.Survivors)}
	var kept proto.Position
	if decision.Problem != ProblemNone {
		kept = decision.Point
		loss.First, loss.CommittedThrough, loss.FromTime = kept.Decree+1, decision.Floor, readable.time
		switch {
		case record.Sealed:
			loss.Last, loss.Source, loss.ToTime = end.required.Decree, SourceSeal, record.LastSeal().Time
		case decision.Problem == ProblemDamagedEntry:
			loss.Last, loss.Source = end.required.Decree, SourceWitness
			loss.ToTime = findTimeAtOrAfter(decision.Survivors, loss.Last)
		default:
			loss.Last, loss.Source = record.DecreeLimit, SourceDecreeLimit
		}
		loss.Keys = listKnownKeys(record, decision.Survivors, loss.First, loss.Last)
	} else if len(loss.Blocks) == 0 {
		return nil
	}

	hash := sha256.New()
	_, _ = fmt.Fprintln(hash, record.Partition, record.Epoch, kept, loss.First, loss.Last)
	for _, block := range loss.Blocks {
		_, _ = fmt.Fprintln(hash, block.File, block.Block)
	}
	loss.Token = fmt.Sprintf("p%d-%x", record.Partition, hash.Sum(nil)[:12])
	return loss
}

// listLostBlocks returns the sorted blocks that a survivor could not repair and that no approval covers.
func listLostBlocks(record *proto.Record, survivors []Survivor) []proto.LostBlock {
	var blocks []proto.LostBlock
	for _, survivor := range survivors {
		for _, block := range survivor.LostBlocks {
			if !record.IsAccepted(block) {
				blocks = append(blocks, block)
			}
		}
	}
	slices.SortStableFunc(blocks, proto.LostBlock.Compare)
	return slices.CompactFunc(blocks, func(a, b proto.LostBlock) bool { return a.Compare(b) == 0 })
}

func listKnownKeys(record *proto.Record, survivors []Survivor, first, last proto.Decree) [][]byte {
	var keys [][]byte
	for _, survivor := range survivors {
		for _, known := range survivor.Keys {
			if first <= known.Decree && known.Decree <= last && !record.IsVoid(proto.Position{Ballot: known.Ballot, Decree: known.Decree}) {
				keys = append(keys, known.Key)
			}
		}
	}
	slices.SortFunc(keys, bytes.Compare)
	return slices.CompactFunc(keys, bytes.Equal)
}

// findTimeAtOrAfter returns the earliest timestamp that the survivors have for an entry from decree on.
func findTimeAtOrAfter(survivors []Survivor, decree proto.Decree) (earliest int64) {
	for _, survivor := range survivors {
		for _, span := range survivor.Spans {
			if span.Last.Decree >= decree && (earliest == 0 || span.Time < earliest) {
				earliest = span.Time
			}
		}
	}
	return earliest
}
