package salvage

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// noteLateReply gives donor more time for its next answers, and ends the pause before the next round.
func (s *Salvager) noteLateReply(donor model.NodeID) {
	if !slices.Contains(s.slowDonors, donor) {
		s.slowDonors, s.hasLateReply = append(s.slowDonors, donor), true
	}
}

// isRetryDue reports whether a failure ends the pause between two rounds.
func (s *Salvager) isRetryDue(now time.Duration) bool {
	return s.hasFailed && (s.hasLateReply || now >= s.roundEnd+maxFailureInterval)
}

// isFetchStalled reports whether the fetch has received nothing for fetchStallTimeout. A donor that cannot read a table still
// answers the probes for it.
func (s *Salvager) isFetchStalled(now time.Duration) bool {
	if size := s.env.Tables.CountUnfetchedBytes(s.partition, s.inputs); size != s.unfetchedSize {
		s.unfetchedSize, s.fetchedAt = size, now
	}
	return s.attempts[0].donor != model.ArchiveNode && now >= s.fetchedAt+fetchStallTimeout
}

// omitAbsentFiles continues the attempt without the tables that its donor has said it lacks, and reports whether there are any.
func (s *Salvager) omitAbsentFiles() bool {
	donor := s.attempts[0].donor
	absent := s.env.Tables.ListFilesAbsentOn(s.partition, s.inputs, donor)
	if donor == s.env.Node {
		absent = slices.DeleteFunc(slices.Clone(s.inputs.Files), func(file model.TableFile) bool {
			return s.env.Tables.CountMissingBytes(s.partition, &model.Manifest{Files: []model.TableFile{file}}) == 0
		})
	}
	if len(absent) == 0 {
		return false
	}
	s.CancelFetch()
	s.source.Absent = append(s.source.Absent, absent...)
	s.fetchInputs()
	return true
}
