package state

import (
	"cmp"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// maxLeadershipCount bounds State.Leaderships.
const maxLeadershipCount = 16384

// Contains reports whether revision is an entry of this log. Before model.LineageVersion, every revision that precedes the
// last rebuild counts as one.
func (s *State) Contains(revision model.Revision) bool {
	if !s.Lineage.IsEmpty() {
		return s.Lineage.Contains(revision)
	}
	count, _ := slices.BinarySearchFunc(s.Leaderships, revision.Index+1, func(first model.Revision, index uint64) int {
		return cmp.Compare(first.Index, index)
	})
	return revision.Epoch.IsZero() && (revision.Term <= max(s.TermOffset, s.getUnrecordedTerm()) ||
		revision.Index <= s.Applied.Index && count > 0 && s.Leaderships[count-1].Stamp == revision.Stamp)
}

// getUnrecordedTerm returns the last term that a rebuild or maxLeadershipCount has removed from Leaderships, or 0.
func (s *State) getUnrecordedTerm() uint64 {
	switch {
	case len(s.Leaderships) == 0:
		return 0
	case len(s.Leaderships) >= maxLeadershipCount:
		return s.Leaderships[0].Term - 1
	default:
		return min(s.TermOffset, s.Leaderships[0].Term-1)
	}
}

// ConvertLeaderships returns the lineage of a state that precedes model.LineageVersion.
func (s *State) ConvertLeaderships() model.Lineage {
	var leaderships []model.Leadership
	if term := s.getUnrecordedTerm(); term > 0 {
		leaderships = append(leaderships, model.NewUnrecordedLeadership(term))
	}
	for index, first := range s.Leaderships {
		next := model.Revision{Term: s.Applied.Term + 1, Index: s.Applied.Index + 1}
		if index+1 < len(s.Leaderships) {
			next = s.Leaderships[index+1]
		}
		// A restore from an archive has raised the term within its leadership.
		leaderships = append(leaderships, model.Leadership{
			Term: first.Term, Stamp: first.Stamp, FirstIndex: first.Index, LastIndex: next.Index - 1,
			BallotBase: model.GetLegacyBallotBase(first.Term), LastBallot: model.GetLegacyBallotBase(next.Term) - 1,
		})
	}
	return model.NewLineage(leaderships)
}

// addRevision notes the entry at revision, whose command has start, and returns revision with its epoch.
func (s *State) addRevision(revision model.Revision, start *model.LeadershipStart) model.Revision {
	if s.Lineage.IsEmpty() && start != nil && !start.Epoch.IsZero() {
		first := *start
		first.HeardBallot = max(first.HeardBallot, model.GetLegacyBallotBase(revision.Term))
		s.Lineage = s.ConvertLeaderships()
		s.Lineage.StartLeadership(revision, first)
	} else if !s.Lineage.IsEmpty() && (start != nil || s.Lineage.Last.Stamp != revision.Stamp) {
		s.Lineage.StartLeadership(revision, *cmp.Or(start, &model.LeadershipStart{}))
	}
	revision.Epoch = s.Lineage.GetEpoch()
	s.Lineage.ExtendTo(revision)
	if len(s.Leaderships) == 0 || s.Applied.Stamp != revision.Stamp {
		// The previous leadership ends with its last command. The entries of an election reuse the indexes of lost ones.
		s.Leaderships = append(s.Leaderships, model.Revision{Term: revision.Term, Index: s.Applied.Index + 1, Stamp: revision.Stamp})
		s.compactLeaderships()
	}
	return revision
}

// compactLeaderships removes the oldest leaderships beyond maxLeadershipCount.
func (s *State) compactLeaderships() {
	if excessCount := len(s.Leaderships) - maxLeadershipCount; excessCount > 0 {
		s.Leaderships = slices.Clone(s.Leaderships[excessCount:])
	}
}

// omitUnheardBallots follows a forced rebuild. Unheard nodes may hold a later record of any partition than the one that it
// has kept, even one of the lineage.
func (s *State) omitUnheardBallots() {
	for _, partition := range s.Partitions {
		if record, base := partition.Record, s.Lineage.Last.BallotBase; record.Ballot+1 < base {
			record.OmittedBallots = record.OmittedBallots.AddRange(model.BallotRange{First: record.Ballot + 1, Last: base - 1})
		}
	}
}
