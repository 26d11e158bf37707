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
	} else {
		s.recordFailure(attempt.donor, "has not answered the primary's request for older data with the lost keys")
	}
}

// A directory that has lost its mount answers without an error. It shows only in the absence of a position that it had.

// archivePosition is a decree that source has had. source is nil if there is none.
type archivePosition struct {
	source *archive.Archive
	decree model.Decree
}

// NoteArchivePosition reports that the node has read decree from source for the leader.
func (s *Salvager) NoteArchivePosition(source *archive.Archive, decree model.Decree) {
	reported := &s.reportedArchive
	if s.env.Identity.Definition.HasDirectoryStore() && (source != reported.source || decree > reported.decree) {
		*reported = archivePosition{source, decree}
	}
}

// checkArchiveMount counts the last salvage before a deletion as failed if the listing of its donor lacks the reported position.
// The position is then forgotten, so that the next approval holds if the store itself has lost it.
func (s *Salvager) checkArchiveMount(donor *archive.Donor) {
	if s.approvals.AwaitsLastRound() && s.HasAttempt() && donor.LacksDecree(s.reportedArchive.source, s.reportedArchive.decree) {
		s.reportedArchive = archivePosition{}
		s.noteFailure(s.attempts[0])
	}
}
