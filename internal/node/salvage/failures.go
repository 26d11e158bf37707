package salvage

import (
	"cmp"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// An attempt that ends with an error or a timeout says nothing about its donor's data. The failure stands until a whole round
// has passed without another, and no block is deleted meanwhile.

// failure is the last failed attempt of one node, in the round numbered round.
type failure struct {
	model.AwaitedCopy
	round int
}

// recordFailure notes that an attempt has failed because of node, which may be the primary.
func (s *Salvager) recordFailure(node model.NodeID, cause string) {
	index, isListed := slices.BinarySearchFunc(s.failures, node, func(listed failure, node model.NodeID) int { return cmp.Compare(listed.Node, node) })
	if !isListed {
		s.failures = slices.Insert(s.failures, index, failure{})
	}
	s.failures[index] = failure{model.AwaitedCopy{Node: node, Cause: cause}, s.roundCount}
}

// dropEarlierFailures ends a round in which every attempt has run.
func (s *Salvager) dropEarlierFailures() {
	s.failures = slices.DeleteFunc(s.failures, func(listed failure) bool { return listed.round < s.roundCount })
}

// ListAwaitedCopies returns the running nodes that have failed in the last round, and the donor whose tables are being fetched.
func (s *Salvager) ListAwaitedCopies() (awaited []model.AwaitedCopy) {
	for _, listed := range s.failures {
		if s.env.IsRunning(s.replica.GetRecord(), listed.Node) {
			awaited = append(awaited, listed.AwaitedCopy)
		}
	}
	if s.phase == phaseFetching && s.attempts[0].donor != model.ArchiveNode {
		awaited = append(awaited, model.AwaitedCopy{Node: s.attempts[0].donor, Cause: "has older tables that the primary is fetching for a salvage"})
	}
	return awaited
}

// noteLateReply gives donor more time for its next answers, and ends the pause before the next round.
func (s *Salvager) noteLateReply(donor model.NodeID) {
	if !slices.Contains(s.slowDonors, donor) {
		s.slowDonors, s.hasLateReply = append(s.slowDonors, donor), true
	}
}

// isRetryDue reports whether a failure ends the pause between two rounds.
func (s *Salvager) isRetryDue(now time.Duration) bool {
	return (s.hasLateReply || now >= s.roundEnd+maxFailureInterval) && len(s.ListAwaitedCopies()) > 0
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
