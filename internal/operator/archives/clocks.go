package archives

import (
	"fmt"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
)

// maxClusterTimeLead is how far the archive's cluster time may be ahead of the present without a question.
const maxClusterTimeLead = time.Minute

// TimeOrigin selects the cluster time at which a restored cluster starts. The zero value is unknown.
type TimeOrigin string

// Origins of the cluster time.
const (
	// OriginArchive is the highest cluster time of the archive, by which the old cluster has expired keys.
	OriginArchive TimeOrigin = "archive"
	// OriginPresent is the time of the new cluster's wall clocks.
	OriginPresent TimeOrigin = "present"
)

// Clocks has what an archive cannot tell about its cluster's wrong clocks.
type Clocks struct {
	StepSide   archive.StepSide
	TimeOrigin TimeOrigin
	// Present is the caller's wall clock in Unix nanoseconds, or 0 if it is unknown.
	Present int64
}

// ClockError refuses a restore whose result depends on a field of Clocks that is unknown.
type ClockError struct{ message string }

func (e *ClockError) Error() string { return e.message }

func formatTime(nanoseconds int64) string {
	return time.Unix(0, nanoseconds).UTC().Format(time.RFC3339Nano)
}

func newStepError(partition model.PartitionID, step archive.ClockStep) error {
	return &ClockError{fmt.Sprintf("nothing was changed: that time is ambiguous, because the cluster's clocks stepped back, in partition %d from %s to %s. "+
		"If your time precedes that step, pass --clock-step %s. If it follows, as after the correction of clocks that were ahead, pass --clock-step %s",
		partition, formatTime(step.From), formatTime(step.To), archive.BeforeStep, archive.AfterStep)}
}

// selectClusterTime returns api.RestoreRequest.ClusterTime. A lead of highest may have arisen before maxTime, so that the restored
// expiries include it, or afterwards, so that it would expire keys which are not due.
func (c Clocks) selectClusterTime(highest model.ClusterTime, maxTime int64) (model.ClusterTime, error) {
	toClusterTime := func(nanoseconds int64) model.ClusterTime {
		return model.ClusterTime(time.Duration(nanoseconds).Milliseconds())
	}
	switch {
	case c.TimeOrigin == OriginPresent:
		return min(highest, toClusterTime(c.Present)), nil
	case c.TimeOrigin == "" && maxTime != archive.Latest && c.Present != 0 && highest > toClusterTime(c.Present+int64(maxClusterTimeLead)):
		return 0, &ClockError{fmt.Sprintf("nothing was changed: the archive's cluster time is %s, which is ahead of this machine's clock, and keys expire by it. "+
			"If the old cluster's clocks were still right at --time, pass --cluster-time %s. If they had been ahead before, pass --cluster-time %s",
			formatTime(int64(highest)*int64(time.Millisecond)), OriginPresent, OriginArchive)}
	}
	return highest, nil
}

// planBesideStep selects the gap by the position of point, since the times of gaps may be on either side of a step of the clocks. No write
// after point is known to follow maxTime.
func planBesideStep(index *archive.Index, point archive.Point, gaps []Gap, maxTime int64) partitionPlan {
	plan := partitionPlan{point: point, completeAt: min(point.Time, maxTime)}
	ranges := index.ListRanges()
	ended := slices.IndexFunc(ranges, func(r archive.Range) bool { return r.Last.Position == point.Position })
	switch completeAt := getCompleteTime(index); {
	case index.IsForked():
		plan.gaps = gaps
	case ended >= 0 && ended < len(gaps):
		plan.gaps = gaps[ended : ended+1]
	case ended >= 0 && completeAt < maxTime:
		plan.gaps = []Gap{{Partition: index.GetRecord().Partition, From: convertTime(completeAt), Cause: causeArchiveEnd}}
	}
	return plan
}
