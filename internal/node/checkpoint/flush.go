package checkpoint

import (
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/component"
)

// RequestFlush asks for the committed entries to be flushed. While a requested flush runs, it counts as a repetition of that request.
func (s *Scheduler) RequestFlush() {
	if s.flush == nil {
		s.requested = true
		s.AdvanceJobs()
	} else if !s.flush.isRequested {
		s.requested = true
	}
}

// StartRequestedFlush serves a request. A repair calls it while it holds the other jobs back.
func (s *Scheduler) StartRequestedFlush() {
	if s.requested && s.flush == nil {
		if s.requested = false; s.hasUnflushedWrites() {
			s.StartFlush(s.replica.GetManifest())
			s.flush.isRequested = true
		}
	}
}

func (s *Scheduler) hasUnflushedWrites() bool {
	return component.HasWrite(s.replica.GetEntriesThrough(s.replica.GetCommittedDecree()))
}

// StartFlush writes the committed entries on top of base.
func (s *Scheduler) StartFlush(base *model.Manifest) {
	job, fileID := s.newJob()
	request := s.replica.NewBuildRequest(base, fileID)
	request.Pinned = s.listPinnedFiles()
	request.DropsOrphans, request.LaterEntries = true, s.replica.GetEntriesThrough(s.replica.GetLastDecree())[len(request.Entries):]
	s.setDeleteRetention(&request)
	s.deletions.ApplyDeletions(&request)
	job.base, s.flush = request.Base, job
	s.env.Tables.Build(s.partition, request, func(manifest *model.Manifest, err error) {
		s.finishJob(&s.flush, manifest, err)
	})
}

// IsFlushing reports whether a flush is reserved, being written or offered.
func (s *Scheduler) IsFlushing() bool { return s.flush != nil }

// GetFlushBase returns the manifest whose tables the output of the flush may keep, or nil.
func (s *Scheduler) GetFlushBase() *model.Manifest {
	if s.flush == nil {
		return nil
	}
	return s.flush.base
}

// ReserveFlush keeps flushes from starting until ReleaseFlush, while the caller writes tables from the returned identifier on.
func (s *Scheduler) ReserveFlush() (first model.FileID) {
	s.flush, first = s.newJob()
	return first
}

// ReleaseFlush ends ReserveFlush.
func (s *Scheduler) ReleaseFlush() { s.flush = nil }
