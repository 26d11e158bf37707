package salvage

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
)

const (
	// archiveProbeInterval is the pause between the listings that test the store during a salvage's read.
	archiveProbeInterval = time.Second
	// maxArchiveReadDuration bounds one read from a store that answers those listings.
	maxArchiveReadDuration = 30 * time.Minute
)

// probeArchive extends the salvage's deadline with each listing that the store answers, while isReading holds. A read
// consists of many requests, so its duration alone does not tell a slow store from a hung one.
func (s *Salvager) probeArchive(donor *archive.Donor, isReading func() bool) {
	limit := s.env.Now() + maxArchiveReadDuration
	s.probeAt = s.env.Now() + archiveProbeInterval
	s.probe = func() {
		if !isReading() {
			return
		}
		var err error
		s.probeAt = limit
		s.env.Go(func() { err = donor.ProbeStore() }, func() {
			if now := s.env.Now(); isReading() {
				if s.probeAt = now + archiveProbeInterval; err == nil {
					s.deadline = min(now+ArchiveTimeout, limit)
				}
			}
		})
	}
}

// IsReadingRestoreSource reports whether the running attempt reads the source of a restore.
func (s *Salvager) IsReadingRestoreSource() bool {
	return s.HasAttempt() && s.attempts[0].usesSource
}

// noteFailure records that attempt has had no answer.
func (s *Salvager) noteFailure(attempt salvageAttempt) {
	if attempt.donor == model.ArchiveNode {
		s.approvals.NoteArchiveFailure()
	} else if s.env.IsRunning(s.replica.GetRecord(), attempt.donor) {
		s.hasFailed = true
	}
}
