package model

import (
	"cmp"
	"math"
	"slices"
	"sort"
)

//msgp:vartuple Leadership LeadershipStart Lineage

// LeadershipKind tells what started a Leadership.
type LeadershipKind uint8

// Leadership kinds.
const (
	LeadershipElection LeadershipKind = iota
	LeadershipBootstrap
	LeadershipUpgrade
	LeadershipProvenRebuild
	LeadershipForcedRebuild
	// LeadershipRestore raises the ballots above those of another cluster's archive, within one epoch.
	LeadershipRestore
	// LeadershipUnrecorded stands for every leadership before LineageVersion whose term is at most its Term. Only the first
	// element of a lineage has this kind.
	LeadershipUnrecorded
	// LeadershipEpochReservation announces the epoch of Lineage.GetReservedEpoch, and LeadershipReservedEpoch starts that. A program
	// that lacks these kinds applies them like any other.
	LeadershipEpochReservation
	LeadershipReservedEpoch
)

// Leadership is the consecutive entries that one metadata leader has committed with one epoch and one ballot base.
type Leadership struct {
	Kind        LeadershipKind
	Epoch       ServiceEpoch
	Term, Stamp uint64
	// FirstIndex and LastIndex bound the indexes of its entries in this lineage.
	FirstIndex, LastIndex uint64
	// BallotBase and LastBallot bound the ballots that it has issued and that those entries store.
	BallotBase, LastBallot Ballot
	// ReportsFrom is the revision after which the reports of a LeadershipForcedRebuild cover the writes of every branch.
	// It is nil for reports from the start, and for the other kinds.
	ReportsFrom *Revision
}

// LeadershipStart is what the first entry of a Leadership sets, apart from its term, index and stamp.
type LeadershipStart struct {
	Kind LeadershipKind
	// Epoch is the new epoch, or zero to continue the last one.
	Epoch ServiceEpoch
	// HeardBallot is the highest ballot or base that a rebuild or restore has heard, on any branch.
	HeardBallot Ballot
	ReportsFrom *Revision
}

// GetLastRevision returns the revision at LastIndex.
func (l Leadership) GetLastRevision() Revision {
	return Revision{Term: l.Term, Index: l.LastIndex, Stamp: l.Stamp, Epoch: l.Epoch}
}

// hasSameStart reports whether l and other have the same first entry.
func (l Leadership) hasSameStart(other Leadership) bool {
	return l.Epoch == other.Epoch && l.Term == other.Term && l.Stamp == other.Stamp && l.FirstIndex == other.FirstIndex
}

// Lineage identifies every entry of one branch of the metadata log, across rebuilds. It is empty before LineageVersion.
//
// Its leaderships ascend by (Epoch, FirstIndex). No method changes an element of Earlier, so a copy of a
// Lineage is independent of the original, and costs O(1).
type Lineage struct {
	Earlier []Leadership
	// Last is zero in the empty lineage.
	Last Leadership
	// SourceBallots is RestoreSource.Ballots. It is set only in an archive.
	SourceBallots BallotRanges
}

// NewLineage returns the lineage of leaderships, which the caller must not change afterwards.
func NewLineage(leaderships []Leadership) Lineage {
	if len(leaderships) == 0 {
		return Lineage{}
	}
	return Lineage{Earlier: leaderships[:len(leaderships)-1], Last: leaderships[len(leaderships)-1]}
}

// NewUnrecordedLeadership returns the LeadershipUnrecorded for the terms up to lastTerm.
func NewUnrecordedLeadership(lastTerm uint64) Leadership {
	return Leadership{Kind: LeadershipUnrecorded, Term: lastTerm, LastBallot: GetLegacyBallotBase(lastTerm+1) - 1}
}

// IsEmpty reports whether l has no leadership.
func (l *Lineage) IsEmpty() bool { return l.Last == Leadership{} }

// GetLength returns the number of leaderships.
func (l *Lineage) GetLength() int {
	if l.IsEmpty() {
		return 0
	}
	return len(l.Earlier) + 1
}

// GetLeadership returns the leadership at index, which must be below GetLength.
func (l *Lineage) GetLeadership(index int) Leadership {
	if index == len(l.Earlier) {
		return l.Last
	}
	return l.Earlier[index]
}

// GetEpoch returns the epoch of the last entry.
func (l *Lineage) GetEpoch() ServiceEpoch { return l.Last.Epoch }

// GetEnd returns the revision of the last entry, or the zero Revision.
func (l *Lineage) GetEnd() Revision { return l.Last.GetLastRevision() }

// StartLeadership appends the leadership whose first entry has the term, index and stamp of first.
func (l *Lineage) StartLeadership(first Revision, start LeadershipStart) {
	previousBase := max(l.Last.BallotBase, start.HeardBallot)
	if l.Last.Epoch.IsZero() {
		previousBase = max(previousBase, l.Last.LastBallot) // It may span many terms.
	}
	base := GetNextBallotBase(previousBase, first.Stamp)
	if start.Kind == LeadershipForcedRebuild {
		l.OpenLastLeadership()
	}
	if !l.IsEmpty() {
		l.Earlier = append(slices.Clip(l.Earlier), l.Last)
	}
	l.Last = Leadership{
		Kind: start.Kind, Epoch: cmp.Or(start.Epoch, l.Last.Epoch), Term: first.Term, Stamp: first.Stamp,
		FirstIndex: first.Index, LastIndex: first.Index, BallotBase: base, LastBallot: base, ReportsFrom: start.ReportsFrom,
	}
}

// OpenLastLeadership adds every entry and ballot that the last leadership may have, for a lineage whose end is unknown. One
// leadership has one log, so none of them is of another branch.
func (l *Lineage) OpenLastLeadership() {
	if !l.Last.Epoch.IsZero() {
		l.Last.LastIndex, l.Last.LastBallot = math.MaxUint64, l.Last.BallotBase+BallotsPerLeadership-1
	}
}

// ExtendTo adds the entries through revision, if that is of the last leadership.
func (l *Lineage) ExtendTo(revision Revision) {
	if !l.IsEmpty() && revision.HasSameLeadership(l.GetEnd()) {
		l.Last.LastIndex = max(l.Last.LastIndex, revision.Index)
	}
}

// AddBallot notes that an entry of the last leadership stores ballot, which an earlier one may have issued.
func (l *Lineage) AddBallot(ballot Ballot) {
	if !l.IsEmpty() && ballot < l.Last.BallotBase+BallotsPerLeadership {
		l.Last.LastBallot = max(l.Last.LastBallot, ballot)
	}
}

// countLeaderships returns the length of the longest prefix without a leadership that isBeyond accepts.
func (l *Lineage) countLeaderships(isBeyond func(Leadership) bool) int {
	return sort.Search(l.GetLength(), func(index int) bool { return isBeyond(l.GetLeadership(index)) })
}

// findLeadership returns the index of the leadership that has the entry at revision.
func (l *Lineage) findLeadership(revision Revision) (index int, found bool) {
	if first := l.GetLeadership(0); first.Kind == LeadershipUnrecorded && revision.Epoch.IsZero() && revision.Term <= first.Term {
		return 0, true
	}
	index = l.countLeaderships(func(held Leadership) bool {
		return cmp.Or(held.Epoch.Compare(revision.Epoch), cmp.Compare(held.FirstIndex, revision.Index)) > 0
	}) - 1
	if index < 0 {
		return 0, false
	}
	held := l.GetLeadership(index)
	return index, held.Epoch == revision.Epoch && held.Stamp == revision.Stamp && revision.Index <= held.LastIndex
}

// Contains reports whether revision is an entry of l. Every lineage contains the zero Revision.
func (l *Lineage) Contains(revision Revision) bool {
	_, found := l.findLeadership(revision)
	return found || revision == Revision{}
}

// ContainsBallot reports whether ballot is within the committed ballots of a leadership.
func (l *Lineage) ContainsBallot(ballot Ballot) bool { return l.ListBallotRanges().Contains(ballot) }

// ContainsCopy reports whether a copy that has applied record is of the history of l. A suspended record changes no copy, so one
// of another branch counts if its source, whose ballot it has, is of l. Two branches before LineageVersion issue the same ballots.
func (l *Lineage) ContainsCopy(record *Record) bool {
	if l.Contains(record.Revision) {
		return true
	}
	first := l.GetLeadership(0)
	return record.IsSuspended() && !record.Sealed && record.Adopted == nil && record.ReportStart == 0 &&
		(first.Kind != LeadershipUnrecorded || record.Ballot > first.LastBallot) && l.ContainsBallot(record.Ballot)
}

// MayHaveIssued reports whether a leadership may have issued ballot, committed or not.
func (l *Lineage) MayHaveIssued(ballot Ballot) bool {
	for index := l.GetLength() - 1; index >= 0; index-- {
		if held := l.GetLeadership(index); held.BallotBase <= ballot && ballot <= max(held.LastBallot, held.BallotBase+BallotsPerLeadership-1) {
			return true
		}
	}
	return false
}

// ListBallotRanges returns the committed ballots of all leaderships.
func (l *Lineage) ListBallotRanges() BallotRanges {
	ranges := make(BallotRanges, l.GetLength())
	for index := range ranges {
		ranges[index] = BallotRange{First: l.GetLeadership(index).BallotBase, Last: l.GetLeadership(index).LastBallot}
	}
	// A leadership that a repeated rebuild has inserted may have a higher base than its successor.
	slices.SortFunc(ranges, func(a, b BallotRange) int { return cmp.Compare(a.First, b.First) })
	merged := ranges[:0]
	for _, next := range ranges {
		if last := len(merged) - 1; last >= 0 && merged[last].Last+1 >= next.First {
			merged[last].Last = max(merged[last].Last, next.Last)
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}

// GetPrefix returns the lineage that ends at revision, or the empty one if l lacks that. Its last leadership keeps the ballots
// of the omitted entries.
func (l *Lineage) GetPrefix(revision Revision) Lineage {
	index, found := l.findLeadership(revision)
	if !found {
		return Lineage{}
	}
	prefix := Lineage{Earlier: l.Earlier[:index], Last: l.GetLeadership(index)}
	prefix.Last.LastIndex = min(prefix.Last.LastIndex, revision.Index)
	return prefix
}

// FindFork returns the last revision that both l and other contain, or the zero Revision.
func (l *Lineage) FindFork(other *Lineage) Revision {
	// A stamp is random, so two lineages that share the start of a leadership share everything before it.
	count := sort.Search(min(l.GetLength(), other.GetLength()), func(index int) bool {
		return !l.GetLeadership(index).hasSameStart(other.GetLeadership(index))
	})
	if count == 0 {
		return Revision{}
	}
	fork := l.GetLeadership(count - 1).GetLastRevision()
	fork.Index = min(fork.Index, other.GetLeadership(count-1).LastIndex)
	return fork
}

// findEpochStart returns the first revision of epoch, which all its logs share. It is zero for the zero epoch, and if l lacks epoch.
func (l *Lineage) findEpochStart(epoch ServiceEpoch) Revision {
	index := l.countLeaderships(func(held Leadership) bool { return !epoch.IsAfter(held.Epoch) })
	if epoch.IsZero() || index == l.GetLength() || l.GetLeadership(index).Epoch != epoch {
		return Revision{}
	}
	first := l.GetLeadership(index)
	return Revision{Term: first.Term, Index: first.FirstIndex, Stamp: first.Stamp, Epoch: epoch}
}

// ListForcedRebuilds returns the leaderships of kind LeadershipForcedRebuild, oldest first.
func (l *Lineage) ListForcedRebuilds() (rebuilds []Leadership) {
	for index := range l.GetLength() {
		if held := l.GetLeadership(index); held.Kind == LeadershipForcedRebuild {
			rebuilds = append(rebuilds, held)
		}
	}
	return rebuilds
}

// HasReportedFrom reports whether a forced rebuild after fork, a revision of l, has reported from fork or earlier.
func (l *Lineage) HasReportedFrom(fork Revision) bool {
	return slices.ContainsFunc(l.ListForcedRebuilds(), func(rebuild Leadership) bool {
		return rebuild.Epoch.IsAfter(fork.Epoch) && (rebuild.ReportsFrom == nil || !rebuild.ReportsFrom.IsAfter(fork))
	})
}
