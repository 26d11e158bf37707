package recovery

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// ReportContradictions returns the loss report of record's contradictions that await approval, or nil. Its token does
// not depend on the epoch: the entries are lost already, whatever the copies do meanwhile.
func ReportContradictions(record *model.Record) *Loss {
	if !record.IsStopped() {
		return nil
	}
	var loss *Loss
	hash := sha256.New()
	for _, found := range record.Contradictions {
		if found.Approved {
			continue
		} else if loss == nil {
			loss = &Loss{Source: SourceWitness, First: found.First, FromTime: found.FromTime}
		}
		if found.IsImage() || found.IsFromMarks {
			loss.Source = SourceDecreeLimit
		}
		loss.First, loss.FromTime = min(loss.First, found.First), min(loss.FromTime, found.FromTime)
		loss.Last, loss.ToTime = max(loss.Last, found.Last.Decree), max(loss.ToTime, found.ToTime)
		loss.CommittedThrough, loss.LastBallot = max(loss.CommittedThrough, found.Committed), max(loss.LastBallot, found.Last.Ballot)
		loss.Keys = append(loss.Keys, found.Keys...)
		_, _ = fmt.Fprintln(hash, record.Partition, found.First, found.Last)
	}
	slices.SortFunc(loss.Keys, bytes.Compare)
	loss.Keys, loss.Token = slices.CompactFunc(loss.Keys, bytes.Equal), formatToken(record, hash.Sum(nil))
	return loss
}

// IsContradiction reports whether loss, which may be nil, is a result of ReportContradictions.
func (l *Loss) IsContradiction() bool { return l != nil && l.LastBallot != 0 }
