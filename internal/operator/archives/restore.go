package archives

import (
	"cmp"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/operator/admin"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
)

// PlanRestore selects each partition's newest position that has no entry after maxTime, which may be archive.Latest. It also returns
// the gaps that contain that time. Their partitions get the position before the gap, or the empty history.
func (s *Source) PlanRestore(maxTime int64) (*admin.RestoreRequest, []Gap, error) {
	request := &admin.RestoreRequest{
		Source: model.RestoreSource{URL: s.URL, Cluster: s.Cluster, Time: maxTime}, Partitions: make([]admin.RestoredPartition, s.PartitionCount),
	}
	gaps := make([][]Gap, s.PartitionCount)
	lastUploadAt, err := s.archive.ReadLastUploadTime(s.NodeCount)
	if err != nil {
		return nil, nil, err
	}
	err = s.visitPartitions(func(partition model.PartitionID, index *archive.Index, damage error) error {
		if damage != nil {
			gaps[partition] = listGaps(partition, nil, damage, lastUploadAt)
			return nil
		}
		point, found, err := index.FindPoint(maxTime)
		if request.Partitions[partition].Position = point.Position; index.GetRecord() != nil {
			request.Partitions[partition].Record = model.Append(nil, index.GetRecord())
		}
		gaps[partition] = slices.DeleteFunc(listGaps(partition, index, nil, lastUploadAt), func(gap Gap) bool {
			return gap.From != nil && maxTime <= gap.From.UnixNano() || gap.To != nil && maxTime >= gap.To.UnixNano()
		})
		if ranges := index.ListRanges(); !found && len(ranges) > 0 {
			gaps[partition] = []Gap{{Partition: partition, To: convertTime(ranges[0].First.Time)}}
		}
		return err
	})
	var timeErr error
	request.ClusterTime, timeErr = s.archive.ReadClusterTime(s.NodeCount)
	return request, append([]Gap{}, slices.Concat(gaps...)...), cmp.Or(err, timeErr)
}
