package archive

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// batchTime has the clocks of a batch's writer. Only wallTime can move backwards.
type batchTime struct {
	revision    model.Revision
	clusterTime model.ClusterTime
	wallTime    int64
	// sealedEnds and sealedAt are as in LogHeader.
	sealedEnds []model.SealedEnd
	sealedAt   int64
}

func compareBatchTimes(a, b batchTime) int {
	return cmp.Or(cmp.Compare(a.clusterTime, b.clusterTime), cmp.Compare(a.revision.Term, b.revision.Term),
		cmp.Compare(a.revision.Index, b.revision.Index), cmp.Compare(a.wallTime, b.wallTime))
}

func (h *LogHeader) getTime() batchTime {
	var entryTime int64
	for index := range h.Chunks {
		entryTime = max(entryTime, h.Chunks[index].Time)
	}
	return batchTime{h.Revision, h.ClusterTime, cmp.Or(h.CompleteAt, entryTime), h.SealedEnds, h.SealedAt}
}

// readRunEnds takes a result of listBatches.
func (a *Archive) readRunEnds(batches []keyedObject[batchKey]) (map[model.RunID]batchTime, error) {
	ends := map[model.RunID]batchTime{}
	for _, batch := range slices.Backward(batches) {
		if _, isKnown := ends[batch.key.Run]; isKnown {
			continue
		}
		if header, err := a.readBatchHeader(batch); err == nil {
			ends[batch.key.Run] = header.getTime()
		} else if !IsDamage(err) {
			return nil, err
		}
	}
	return ends, nil
}

// listBatchesByAge returns the node's batches, oldest first. Those of currentRun, if it has any, are the newest.
func (a *Archive) listBatchesByAge(node model.NodeID, currentRun model.RunID) ([]keyedObject[batchKey], error) {
	batches, err := a.listBatches(node)
	if err != nil || len(batches) == 0 || batches[0].key.Run == batches[len(batches)-1].key.Run {
		return batches, err
	}
	ends, err := a.readRunEnds(batches)
	if err != nil {
		return nil, err
	}
	ends[currentRun] = batchTime{clusterTime: Latest}
	slices.SortStableFunc(batches, func(a, b keyedObject[batchKey]) int { return compareBatchTimes(ends[a.key.Run], ends[b.key.Run]) })
	return batches, nil
}

// LastUploads describes the newest intact batch of each run of each node.
type LastUploads struct{ times []batchTime }

// ReadLastUploads lists the batches of the nodes below nodeCount.
func (a *Archive) ReadLastUploads(nodeCount int) (LastUploads, error) {
	times := make([][]batchTime, nodeCount)
	err := a.RunEach(nodeCount, func(node int) error {
		batches, err := a.listBatches(model.NodeID(node))
		if err != nil {
			return err
		}
		ends, err := a.readRunEnds(batches)
		times[node] = slices.Collect(maps.Values(ends))
		return err
	})
	return LastUploads{slices.Concat(times...)}, err
}

// GetClusterTime returns the highest committed cluster time.
func (u LastUploads) GetClusterTime() (highest model.ClusterTime) {
	for _, last := range u.times {
		highest = max(highest, last.clusterTime)
	}
	return highest
}

// GetLead returns for how long nodes went on uploading after the last statement about the end of the partition. A batch with an older revision
// shows no later upload, whatever its wall time is.
func (u LastUploads) GetLead(index *Index) (lead time.Duration) {
	served := index.current.Load().lastServed
	statedAt := cmp.Or(served.wallTime, index.GetEnd().Time)
	for _, last := range u.times {
		sealed, isSealed := slices.BinarySearchFunc(last.sealedEnds, index.current.Load().partition, func(end model.SealedEnd, partition model.PartitionID) int {
			return cmp.Compare(end.Partition, partition)
		})
		if isSealed && last.sealedEnds[sealed].Position == index.GetEnd().Position && !served.revision.IsAfter(last.revision) {
			statedAt = max(statedAt, last.sealedAt)
		}
	}
	for _, last := range u.times {
		if !served.revision.IsAfter(last.revision) {
			lead = max(lead, time.Duration(last.wallTime-statedAt))
		}
	}
	return lead
}
