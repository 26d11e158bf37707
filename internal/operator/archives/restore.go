package archives

import (
	"slices"
	"sync/atomic"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
)

const (
	causeArchiveEnd     = "its archive ends there, and later writes are unknown"
	causeVoidCheckpoint = "its only checkpoint has a write that an approval abandoned, which --allow-gaps restores too"
)

// keyHashSampleSize is the number of keys after which a plan trusts the key hash. A wrong one maps at most about half of them right.
const keyHashSampleSize = 256

// PlanRestore selects each partition's newest position that has no entry after maxTime, which may be archive.Latest. It also returns
// the gaps that contain that time. Their partitions get the position before the gap, or the empty history.
func (s *Source) PlanRestore(maxTime int64) (*api.RestoreRequest, []Gap, error) {
	return s.PlanRestoreWithClocks(maxTime, Clocks{})
}

// PlanRestoreWithClocks is PlanRestore with the operator's answers about wrong clocks. It fails with a *ClockError if it needs one.
func (s *Source) PlanRestoreWithClocks(maxTime int64, clocks Clocks) (*api.RestoreRequest, []Gap, error) {
	request := &api.RestoreRequest{
		Source: model.RestoreSource{URL: s.URL, Cluster: s.Cluster, Time: maxTime}, Partitions: make([]api.RestoredPartition, s.PartitionCount),
		KeyHash: s.KeyHash, ClusterVersion: s.ClusterVersion,
	}
	gaps, completeTimes := make([][]Gap, s.PartitionCount), make([]int64, s.PartitionCount)
	revisions := make([]model.Revision, s.PartitionCount)
	lastUploads, err := s.archive.ReadLastUploads(s.NodeCount)
	if err != nil {
		return nil, nil, err
	}
	var sampleSize atomic.Int64
	err = s.visitPartitions(func(partition model.PartitionID, index *archive.Index, damage error) error {
		if damage != nil {
			gaps[partition] = listGaps(partition, nil, damage, lastUploads)
			return nil
		}
		plan, err := s.planPartition(partition, index, maxTime, clocks.StepSide, lastUploads)
		if request.Partitions[partition].Position = plan.point.Position; index.GetRecord() != nil {
			request.Partitions[partition].Record, revisions[partition] = model.Append(nil, index.GetRecord()), index.GetRecord().Revision
		}
		gaps[partition], completeTimes[partition] = plan.gaps, plan.completeAt
		if err == nil && s.MayHaveWrongKeyHash() && sampleSize.Load() < keyHashSampleSize {
			var keyCount int
			keyCount, err = index.CheckKeys(s.Descriptor, plan.point.Position)
			sampleSize.Add(int64(keyCount))
		}
		return err
	})
	request.CompleteUntil = convertTime(slices.Min(completeTimes))
	if err == nil { // A lineage is stored before the records that need it.
		var lineages []model.Lineage
		lineages, err = s.archive.ReadLineages()
		request.Source.Ballots = listSourceBallots(lineages, revisions)
	}
	if err == nil { // A key of a restored entry may have expired since the first reading.
		lastUploads, err = s.archive.ReadLastUploads(s.NodeCount)
	}
	if err == nil {
		request.ClusterTime, err = clocks.selectClusterTime(lastUploads.GetClusterTime(), maxTime)
		request.Source.LowersClusterTime = request.ClusterTime+model.ClusterTime(maxClusterTimeLead.Milliseconds()) < lastUploads.GetClusterTime()
	}
	return request, append([]Gap{}, slices.Concat(gaps...)...), err
}

// partitionPlan is one partition's part of the result of PlanRestore.
type partitionPlan struct {
	point archive.Point
	gaps  []Gap
	// completeAt is the time up to which point has every acknowledged write.
	completeAt int64
}

func (s *Source) planPartition(
	partition model.PartitionID, index *archive.Index, maxTime int64, side archive.StepSide, lastUploads archive.LastUploads,
) (partitionPlan, error) {
	plan, err := selectPoint(partition, index, maxTime, side, lastUploads)
	if record := index.GetRecord(); err != nil || len(plan.gaps) == 0 || record == nil || len(record.LostEntries) == 0 {
		return plan, err
	}
	// A void checkpoint may be the last copy of the whole partition, so the operator may choose it.
	if index, err = s.fallback.ReadIndex(partition, index.GetRecord()); err != nil {
		return plan, err
	}
	fallback, err := selectPoint(partition, index, maxTime, side, lastUploads)
	if fallback.point.Position.Decree <= plan.point.Position.Decree {
		return plan, err
	}
	if len(fallback.gaps) == 0 {
		fallback.gaps = plan.gaps
	}
	fallback.gaps[0].Cause = causeVoidCheckpoint
	return fallback, err
}

func selectPoint(partition model.PartitionID, index *archive.Index, maxTime int64, side archive.StepSide, lastUploads archive.LastUploads) (partitionPlan, error) {
	cut, err := index.LocateTime(maxTime, side)
	if err != nil {
		return partitionPlan{}, err
	} else if cut.Step != nil && side == "" {
		return partitionPlan{}, newStepError(partition, *cut.Step)
	}
	point, found, err := index.FindPoint(cut.Through)
	gaps := listGaps(partition, index, nil, lastUploads)
	if cut.Step != nil && found {
		return planBesideStep(index, point, gaps, maxTime), err
	}
	gaps = slices.DeleteFunc(gaps, func(gap Gap) bool {
		return gap.From != nil && maxTime <= gap.From.UnixNano() || gap.To != nil && maxTime >= gap.To.UnixNano()
	})
	completeAt := min(maxTime, getCompleteTime(index))
	switch ranges := index.ListRanges(); {
	case !found && len(ranges) > 0:
		gaps, completeAt = []Gap{{Partition: partition, To: convertTime(ranges[0].First.Time)}}, 0
	case len(gaps) > 0 && gaps[0].To != nil:
		completeAt = point.Time
	case len(gaps) == 0 && maxTime != archive.Latest && maxTime > completeAt:
		gaps = []Gap{{Partition: partition, From: convertTime(completeAt), Cause: causeArchiveEnd}}
	}
	return partitionPlan{point, gaps, completeAt}, err
}
