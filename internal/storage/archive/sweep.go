package archive

import (
	"cmp"
	"errors"
	"slices"
	"sync"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// Sweep deletes batches that segments have replaced. It lists each partition once, since an older listing may show a lost segment.
type Sweep struct {
	// Cutoff is as in CollectGarbage.
	Cutoff int64
	// Run is that of the caller.
	Run model.RunID
	// Records holds those that the caller knows.
	Records map[model.PartitionID]*model.Record
	// Pause precedes the listing of each partition.
	Pause func()
	// StoreTime is the StoredAt of the newest batch of the first node that has any. The highest may be from a jump of the store's clock.
	StoreTime int64

	coverages map[model.PartitionID]*coverage
}

// coverage tells which of a partition's entries need no batch.
type coverage struct {
	// record is nil if the store lacks the partition's newest one, or that is unreadable.
	record *model.Record
	// spans lists the decrees that segments hold.
	spans []model.DecreeRange
	// readExpiredDecree returns the decree through which the history has expired.
	readExpiredDecree func() (model.Decree, error)
}

func (a *Archive) readCoverage(sweep *Sweep, partition model.PartitionID) (*coverage, error) {
	if known := sweep.coverages[partition]; known != nil {
		return known, nil
	}
	sweep.Pause()
	result := &coverage{}
	sweep.coverages[partition] = result
	l, err := a.readListing(partition, sweep.Records[partition])
	if err != nil || !l.isRecordStored() {
		return result, ignoreDamage(err)
	}
	for _, segment := range l.segments {
		if count := len(result.spans); count > 0 && segment.after <= result.spans[count-1].Last {
			result.spans[count-1].Last = max(result.spans[count-1].Last, segment.last.Decree)
		} else {
			result.spans = append(result.spans, model.DecreeRange{First: segment.after + 1, Last: segment.last.Decree})
		}
	}
	result.record, result.readExpiredDecree = l.clipRecord, sync.OnceValues(func() (model.Decree, error) {
		if len(l.checkpoints) == 0 {
			return 0, nil
		}
		oldest, err := l.readExpiredManifest(l.checkpoints[0], sweep.Cutoff)
		return cmp.Or(oldest, &model.Manifest{}).Position.Decree, err
	})
	return result, nil
}

// needsChunk reports whether a retained position may need chunk.
func (c *coverage) needsChunk(chunk *ChunkHeader) (bool, error) {
	if c.record == nil || chunk.Last.Ballot > c.record.Ballot {
		return true, nil
	}
	end, hasValidEntries := clipEnd(c.record, chunk.After.Decree, chunk.Last)
	if !hasValidEntries || slices.ContainsFunc(c.spans, func(span model.DecreeRange) bool {
		return span.First <= chunk.After.Decree+1 && end.Decree <= span.Last
	}) {
		return false, nil
	}
	expired, err := c.readExpiredDecree()
	return end.Decree > expired, err
}

// SweepBatches deletes those of node's batches that are at least minAge nanoseconds old, and that no position needs. It keeps the
// newest, which has the node's cluster time, and that of findLastServingBatch.
func (a *Archive) SweepBatches(sweep *Sweep, node model.NodeID, minAge int64) error {
	batches, err := a.listBatchesByAge(node, sweep.Run)
	if len(batches) == 0 {
		return err
	}
	sweep.StoreTime = cmp.Or(sweep.StoreTime, batches[len(batches)-1].StoredAt)
	for index := len(batches) - 2; index >= 0; index-- { // No batch was stored after its successor, whatever the store's clock showed.
		batches[index].StoredAt = min(batches[index].StoredAt, batches[index+1].StoredAt)
	}
	if sweep.coverages == nil {
		sweep.coverages = map[model.PartitionID]*coverage{}
	}
	lastServingName, err := a.findLastServingBatch(batches, sweep.Cutoff)
	if err != nil {
		return err
	}
	var garbage []string
	for _, batch := range batches[:len(batches)-1] {
		if batch.StoredAt > sweep.StoreTime-minAge {
			break
		}
		if isNeeded, err := a.isBatchNeeded(sweep, batch); err != nil {
			return err
		} else if !isNeeded && batch.Name != lastServingName {
			garbage = append(garbage, batch.Name)
			a.batchHeaders.Remove(batch.Name)
		}
	}
	return a.deleteObjects(garbage)
}

// findLastServingBatch returns the name of the newest of batches after cutoff that lists a served partition, or "". Only that
// batch states until when those partitions are complete.
func (a *Archive) findLastServingBatch(batches []keyedObject[batchKey], cutoff int64) (string, error) {
	for index := len(batches) - 1; index >= 0 && batches[index].StoredAt > cutoff; index-- {
		if header, err := a.readBatchHeader(batches[index]); ignoreDamage(err) != nil {
			return "", err
		} else if err == nil && len(header.Served) > 0 {
			return batches[index].Name, nil
		}
	}
	return "", nil
}

func (a *Archive) isBatchNeeded(sweep *Sweep, batch keyedObject[batchKey]) (bool, error) {
	header, err := a.readBatchHeader(batch)
	if err != nil {
		return batch.StoredAt > sweep.Cutoff || !errors.Is(err, ErrCorrupt), ignoreDamage(err)
	}
	for index := range header.Chunks {
		chunk := &header.Chunks[index]
		covered, err := a.readCoverage(sweep, chunk.Partition)
		if err != nil {
			return true, err
		}
		if isNeeded, err := covered.needsChunk(chunk); isNeeded {
			return true, err
		}
	}
	return false, nil
}
