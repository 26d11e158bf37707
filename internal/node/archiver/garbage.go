package archiver

import (
	"cmp"
	"errors"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
)

const (
	// collectionsPerRetention is the number of garbage collections of a partition in one retention period.
	collectionsPerRetention = 4
	// Another node's batches are swept once they are foreignBatchAgeFactor times as old.
	foreignBatchAgeFactor = 4
	minSweepInterval      = 3 * time.Second
	// sweepPause leaves one request a second to the batches.
	sweepPause = time.Second / (requestRate - 1)
)

// sweepState runs the deletion of batches.
type sweepState struct {
	isRunning bool
	startedAt time.Duration
	// pause is one second for each listing of the last sweep, so a short retention leaves requests to the other jobs.
	pause   time.Duration
	failure failure
	// storeTime is a reading of the store's clock from before storeTimeSeenAt, or 0.
	storeTime       int64
	storeTimeSeenAt time.Duration
	// previousOffset is the estimate by the preceding reading, less the monotonic clock. It is 0 without one.
	previousOffset int64
}

// estimateStoreTime returns a lower bound that also advances while the store is full, and gives no new reading. It takes the lower of two
// readings, since one may fall into a jump of the store's clock.
func (s *sweepState) estimateStoreTime(now time.Duration) int64 {
	offset := s.getOffset()
	return min(offset, cmp.Or(s.previousOffset, offset)) + subtractDrift(now)
}

func subtractDrift(elapsed time.Duration) int64 {
	return int64(elapsed) / 100 * (100 - model.MaxClockDriftPercent)
}

func (s *sweepState) getOffset() int64 { return s.storeTime - subtractDrift(s.storeTimeSeenAt) }

func (s *sweepState) setStoreTime(storeTime int64, now time.Duration) {
	if storeTime != s.storeTime {
		if s.storeTime != 0 {
			s.previousOffset = s.getOffset()
		}
		s.storeTime, s.storeTimeSeenAt = storeTime, now
	}
}

// getCutoff takes the earlier of two clocks, so that a jump of either deletes nothing early.
func (a *Archiver) getCutoff() int64 {
	return min(a.env.GetWallTime(), a.sweeps.estimateStoreTime(a.env.Now())) - int64(a.getRetention())
}

func (a *Archiver) isCollectionDue(s *stream) bool {
	// The first one comes early, since the role may not last for a whole interval.
	interval := a.getRetention() / collectionsPerRetention
	if !s.hasCollected {
		interval = min(interval, time.Hour)
	}
	isClone := errors.Is(s.failures[jobRecord].err, archive.ErrCloned) // Its record would make the original's objects garbage.
	return a.env.Now() >= s.collectedAt+interval && !isClone && s.conflictAt == 0 && a.sweeps.storeTime != 0 && a.env.HasLease()
}

func (a *Archiver) startCollection(s *stream, finish func(error)) {
	record, manifest, cutoff := s.replica.GetRecord(), s.replica.GetManifest(), a.getCutoff()
	s.checkpoints.tables = s.checkpoints.tables.Intersect(manifest) // The others may be deleted.
	a.runRequests(func() error { return a.archive.CollectGarbage(record, manifest, cutoff) }, func() {
		s.collectedAt, s.hasCollected = a.env.Now(), true
	}, finish)
}

// maybeStartSweep reports whether it has started one. The server of partition NODE mod PARTITIONS stands in for a node that is gone.
func (a *Archiver) maybeStartSweep() bool {
	state, now, definition := &a.sweeps, a.env.Now(), a.env.Identity.Definition
	if state.isRunning || !state.failure.isRetryDue(now) || state.failure.err == nil && now < state.startedAt+max(a.getAuditInterval()/2, minSweepInterval+state.pause) {
		return false
	}
	state.isRunning, state.startedAt = true, now
	a.batches.announcedNodeCount = 0 // The store may have lost the descriptor.
	sweep := &archive.Sweep{
		Cutoff: a.getCutoff(), Run: a.env.Identity.Run, Records: map[model.PartitionID]*model.Record{}, Pause: func() { a.options.Sleep(sweepPause) },
	}
	var others []model.NodeID
	for _, s := range a.streams {
		sweep.Records[s.replica.GetPartition()] = s.record
		for node := int(s.replica.GetPartition()); node < len(definition.NodeNames); node += definition.Partitions {
			others = append(others, model.NodeID(node))
		}
	}
	state.pause = time.Duration(len(a.streams)+len(others)) * time.Second
	own, minAge := a.env.Node, int64(a.getAuditInterval()/2)
	checkBranch := a.newBranchCheck()
	a.runRequests(func() error {
		if err := checkBranch(); err != nil {
			return err
		}
		err := a.archive.SweepBatches(sweep, own, minAge)
		for index := 0; err == nil && index < len(others); index++ {
			if others[index] != own {
				err = a.archive.SweepBatches(sweep, others[index], foreignBatchAgeFactor*minAge)
			}
		}
		return err
	}, func() { state.setStoreTime(sweep.StoreTime, a.env.Now()) }, func(err error) {
		state.isRunning = false
		state.failure.setResult(err, a.env.Now())
	})
	return true
}
