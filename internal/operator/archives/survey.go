package archives

import (
	"cmp"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
)

// maxUploadInterval is the 10 s between the batches of an idle node, and the difference of two nodes' clocks. A server that is silent for longer,
// while other nodes upload, may have acknowledged writes that the archive lacks.
const maxUploadInterval = 15 * time.Second

// Survey tells which times an archive can restore.
type Survey struct {
	// RestorableFrom is the earliest time that no partition has expired. It is nil if all reach back to their first write.
	RestorableFrom *time.Time `json:"restorable_from"`
	// CompleteUntil is the time up to which every partition is known to have all acknowledged writes, or nil.
	CompleteUntil *time.Time `json:"complete_until"`
	// LastWrite is the time of the newest restorable entry, or nil.
	LastWrite  *time.Time  `json:"last_write"`
	Gaps       []Gap       `json:"gaps"`
	Partitions []Partition `json:"partitions"`
}

// Gap is a period to which a partition cannot be restored. From is nil if no earlier time can be, and To if no later one.
type Gap struct {
	Partition model.PartitionID `json:"partition"`
	From      *time.Time        `json:"from"`
	To        *time.Time        `json:"to"`
	// Cause is set unless the gap is one of missing entries.
	Cause string `json:"cause,omitempty"`
}

// Partition is the newest restorable position of one partition.
type Partition struct {
	ID     model.PartitionID `json:"id"`
	Ballot model.Ballot      `json:"ballot"`
	Decree model.Decree      `json:"decree"`
	Time   *time.Time        `json:"time"`
}

func convertTime(nanoseconds int64) *time.Time {
	if nanoseconds == 0 {
		return nil
	}
	return new(time.Unix(0, nanoseconds).UTC())
}

// lacksNewestWrites reports whether the archive shows that entries may follow its newest restorable position.
func lacksNewestWrites(index *archive.Index) bool {
	head, found := index.GetHead()
	return !found || head.Position.Decree < index.GetEnd().Position.Decree || index.HasCorruptBatchAtEnd() || index.HasMissingEnd()
}

// getCompleteTime returns the time up to which the newest restorable position has every acknowledged write. The absence of
// later objects proves nothing: a failed upload looks like an idle partition.
func getCompleteTime(index *archive.Index) int64 {
	if head, _ := index.GetHead(); lacksNewestWrites(index) {
		return head.Time
	}
	return index.GetCompleteTime()
}

// listGaps omits the time before the first range, which has expired or precedes the archive. lastUploads was read before index.
func listGaps(partition model.PartitionID, index *archive.Index, damage error, lastUploads archive.LastUploads) (gaps []Gap) {
	if damage != nil {
		return []Gap{{Partition: partition, Cause: damage.Error()}}
	}
	if index.IsForked() {
		return []Gap{{Partition: partition, Cause: archive.ErrForked.Error()}}
	}
	ranges := index.ListRanges()
	for next := 1; next < len(ranges); next++ {
		gaps = append(gaps, Gap{Partition: partition, From: convertTime(ranges[next-1].Last.Time), To: convertTime(ranges[next].First.Time)})
	}
	switch head, _ := index.GetHead(); {
	case lacksNewestWrites(index):
		gaps = append(gaps, Gap{Partition: partition, From: convertTime(head.Time)})
	case lastUploads.GetLead(index) > maxUploadInterval:
		gaps = append(gaps, Gap{Partition: partition, From: convertTime(getCompleteTime(index)), Cause: causeArchiveEnd})
	}
	return gaps
}

// ReadSurvey reads names and envelopes, and no entry or table.
func (s *Source) ReadSurvey() (*Survey, error) { return s.readSurvey(false) }

// readSurvey also reads the entries after each newest checkpoint if verifiesHeads is set.
func (s *Source) readSurvey(verifiesHeads bool) (*Survey, error) {
	completeTimes := make([]int64, s.PartitionCount)
	survey := &Survey{Gaps: []Gap{}, Partitions: make([]Partition, s.PartitionCount)}
	gaps, bounds := make([][]Gap, s.PartitionCount), make([]archive.Range, s.PartitionCount)
	lastUploads, timeErr := s.archive.ReadLastUploads(s.NodeCount)
	err := s.visitPartitions(func(partition model.PartitionID, index *archive.Index, damage error) error {
		if verifiesHeads && damage == nil {
			if _, _, damage = index.ReadHead(); damage != nil && !archive.IsDamage(damage) {
				return damage
			}
		}
		if gaps[partition] = listGaps(partition, index, damage, lastUploads); damage == nil {
			completeTimes[partition] = getCompleteTime(index)
			if head, found := index.GetHead(); found {
				bounds[partition] = archive.Range{First: index.ListRanges()[0].First, Last: head}
			}
		}
		return nil
	})
	var from, last int64
	for partition, whole := range bounds {
		head := whole.Last
		survey.Partitions[partition] = Partition{model.PartitionID(partition), head.Position.Ballot, head.Position.Decree, convertTime(head.Time)}
		survey.Gaps, from, last = append(survey.Gaps, gaps[partition]...), max(from, whole.First.Time), max(last, head.Time)
	}
	survey.RestorableFrom, survey.LastWrite = convertTime(from), convertTime(last)
	survey.CompleteUntil = convertTime(slices.Min(completeTimes))
	return survey, cmp.Or(err, timeErr)
}
