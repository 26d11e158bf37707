package checkpoint

import (
	"fmt"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/component"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/storage/transfer"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// tableJob is a flush or a compaction. Its output is offered to the followers, and then installed.
type tableJob struct {
	// offer has no Manifest while the tables are being written.
	offer     wire.Offer
	offeredAt time.Duration
	// isRequested is set for a flush that serves RequestFlush, and not a repair.
	isRequested bool
	// base is the manifest whose tables a flush's output may keep.
	base *model.Manifest
	// compaction is the result of a compaction.
	compaction table.Compaction
}

// isOffered reports whether the job has written its tables. The job may be nil.
func (j *tableJob) isOffered() bool { return j != nil && j.offer.Manifest != nil }

// newJob returns a job and the identifier of its first file.
func (s *Scheduler) newJob() (*tableJob, model.FileID) {
	s.lastSequence += transfer.ReservedSequenceCount
	return &tableJob{offer: wire.Offer{ID: s.lastSequence}}, model.FileID{Ballot: s.replica.GetBallot(), Sequence: s.lastSequence}
}

// finishJob offers the tables that the job in slot wrote, unless the role has ended.
func (s *Scheduler) finishJob(slot **tableJob, output *model.Manifest, err error) {
	if s.isStopped {
		return
	}
	if err != nil {
		s.env.ReportError(s.partition, fmt.Errorf("write tables: %w", err))
		*slot, s.retryAt = nil, s.env.Now()+jobRetryInterval
		return
	}
	(*slot).offer.Manifest, (*slot).offeredAt = output, s.env.Now()
	s.replica.AnnounceOffers()
}

// ListOffers returns the outputs that await the followers.
func (s *Scheduler) ListOffers() (offers []wire.Offer) {
	for _, job := range []*tableJob{s.flush, s.compaction} {
		if job.isOffered() {
			offers = append(offers, job.offer)
		}
	}
	return offers
}

// IsOverdue reports whether a follower with the offers fetched has lacked an offer for long enough to repeat it.
func (s *Scheduler) IsOverdue(fetched []uint64, now time.Duration) bool {
	for _, job := range []*tableJob{s.flush, s.compaction} {
		if job.isOffered() && now-job.offeredAt > component.RetryInterval && !slices.Contains(fetched, job.offer.ID) {
			return true
		}
	}
	return false
}

// IsBlocking reports whether a follower with the offers fetched has lacked the output of the flush for timeout.
func (s *Scheduler) IsBlocking(fetched []uint64, awaitedAt, now, timeout time.Duration) bool {
	flush := s.flush
	return flush.isOffered() && now-max(flush.offeredAt, awaitedAt) > timeout && !slices.Contains(fetched, flush.offer.ID)
}

// WithdrawOffers abandons the jobs whose output was damaged before a follower had fetched it. They start again.
func (s *Scheduler) WithdrawOffers(ids []uint64) {
	for _, slot := range []**tableJob{&s.flush, &s.compaction} {
		if *slot != nil && slices.Contains(ids, (*slot).offer.ID) {
			*slot, s.retryAt = nil, s.env.Now()+jobRetryInterval
		}
	}
}

func (s *Scheduler) isFetchedByAll(job *tableJob) bool {
	return job.isOffered() && s.replica.IsFetchedByAll(job.offer.ID)
}

// installManifest appends the install entry of manifest, or refuses one that no log record can hold. It
// returns false if the caller must try again, because the decree limit is reached.
func (s *Scheduler) installManifest(manifest *model.Manifest) bool {
	switch decree, err := s.replica.AppendInstall(manifest); {
	case err != nil:
		s.env.ReportError(s.partition, err)
		s.StartBackoff()
	case decree == 0:
		return false
	default:
		s.installDecree, s.merges.mayBeDue = decree, true
	}
	return true
}
