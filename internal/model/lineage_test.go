package model

import (
	"encoding/json"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// branch is a Lineage, and the explicit lists that it abbreviates.
type branch struct {
	lineage   Lineage
	revisions []Revision
	ballots   []Ballot
}

// appendEntry returns b with one more entry. Branches reuse each other's terms and indexes, as restored members do.
func (b branch) appendEntry(random *rand.Rand) branch {
	revision := b.lineage.GetEnd()
	revision.Index++
	if choice := random.IntN(6); choice < 2 || b.lineage.IsEmpty() {
		var start LeadershipStart
		if revision.Term, revision.Stamp = revision.Term+1, random.Uint64(); choice == 0 || b.lineage.IsEmpty() {
			start = LeadershipStart{Kind: LeadershipProvenRebuild, Epoch: NewServiceEpoch(revision.Epoch, random.Uint64())}
			revision.Epoch, revision.Index = start.Epoch, 1+random.Uint64N(revision.Index)
		}
		b.lineage.StartLeadership(revision, start)
		b.ballots = append(slices.Clip(b.ballots), b.lineage.Last.BallotBase)
	}
	b.lineage.ExtendTo(revision)
	ballot := b.ballots[len(b.ballots)-1] + 1
	b.lineage.AddBallot(ballot)
	b.revisions, b.ballots = append(slices.Clip(b.revisions), revision), append(slices.Clip(b.ballots), ballot)
	return b
}

// forEachPair calls check with each pair of the branches of random trees. Every branch is a value that later ones have extended.
func forEachPair(check func(a, b *branch)) {
	for seed := range uint64(30) {
		random, branches := rand.New(rand.NewPCG(seed, 0)), []branch{{}}
		for range 40 {
			parent := max(random.IntN(len(branches)), len(branches)-1-random.IntN(4))
			branches = append(branches, branches[parent].appendEntry(random))
		}
		for _, a := range branches {
			for _, b := range branches {
				check(&a, &b)
			}
		}
	}
}

func TestLineageContainsExactlyItsRevisionsAndBallots(t *testing.T) {
	forEachPair(func(a, b *branch) {
		for _, revision := range b.revisions {
			require.Equal(t, slices.Contains(a.revisions, revision), a.lineage.Contains(revision))
		}
		ranges := a.lineage.ListBallotRanges()
		for _, ballot := range b.ballots {
			require.Equal(t, slices.Contains(a.ballots, ballot), a.lineage.ContainsBallot(ballot))
			require.Equal(t, slices.Contains(a.ballots, ballot), ranges.Contains(ballot))
		}
		require.True(t, slices.IsSorted(a.ballots))
	})
}

func TestForkIsTheLastCommonRevision(t *testing.T) {
	forEachPair(func(a, b *branch) {
		var expected Revision
		for index := 0; index < min(len(a.revisions), len(b.revisions)) && a.revisions[index] == b.revisions[index]; index++ {
			expected = a.revisions[index]
		}
		require.Equal(t, expected, a.lineage.FindFork(&b.lineage))
		prefix := a.lineage.GetPrefix(expected)
		require.Equal(t, expected, prefix.GetEnd())
	})
}

func TestUpdateGivesTheSendersLineageOrIsRefused(t *testing.T) {
	forEachPair(func(sender, receiver *branch) {
		if sender.lineage.IsEmpty() {
			return
		}
		for _, known := range []Revision{receiver.lineage.GetEnd(), sender.lineage.GetEnd()} {
			updated, expected := receiver.lineage, receiver.lineage
			if updated.ApplyUpdate(sender.lineage.GetUpdate(known)) || known == receiver.lineage.GetEnd() {
				expected = sender.lineage
			}
			require.Equal(t, Append(nil, &expected), Append(nil, &updated))
		}
	})
}

func TestDiskContradictsALogThatLacksARevisionOnWhichWritesDepend(t *testing.T) {
	forEachPair(func(log, disk *branch) {
		end := disk.lineage.GetEnd()
		isMissing := len(disk.revisions) > 0 && !slices.Contains(log.revisions, end)
		revisions := DiskRevisions{Epoch: end.Epoch, Newest: end, LineageEnd: end}
		found := log.lineage.FindContradiction(revisions, &disk.lineage)
		require.Equal(t, isMissing && !log.lineage.GetEpoch().IsAfter(end.Epoch), found != nil, "unconfirmed")
		revisions.Confirmed = end
		require.Equal(t, isMissing, log.lineage.FindContradiction(revisions, &disk.lineage) != nil, "confirmed")
	})
}

func TestForcedRebuildExcusesOnlyTheForksThatItHasReported(t *testing.T) {
	forEachPair(func(kept, disk *branch) {
		end, fork := disk.lineage.GetEnd(), kept.lineage.FindFork(&disk.lineage)
		if end == fork || end.HasSameLeadership(kept.lineage.GetEnd()) {
			return
		}
		for index := -1; index < len(kept.revisions); index++ {
			start, rebuilt := LeadershipStart{Kind: LeadershipForcedRebuild, Epoch: ServiceEpoch{Number: 100}}, kept.lineage
			if index >= 0 {
				start.ReportsFrom = &kept.revisions[index]
			}
			rebuilt.StartLeadership(Revision{Term: 1, Index: 1, Stamp: 1}, start)
			found := rebuilt.FindContradiction(DiskRevisions{Epoch: end.Epoch, Newest: end, Confirmed: end, LineageEnd: end}, &disk.lineage)
			require.Equal(t, index > slices.Index(kept.revisions, fork), found != nil)
		}
	})
}

func TestForcedRebuildExcusesNoRevisionOfItsOwnEpoch(t *testing.T) {
	forEachPair(func(kept, disk *branch) {
		rebuilt := kept.lineage
		rebuilt.StartLeadership(Revision{Term: 1, Index: 1, Stamp: 1}, LeadershipStart{Kind: LeadershipForcedRebuild, Epoch: ServiceEpoch{Number: 100}})
		lost := rebuilt.GetEnd()
		lost.Index++
		found := rebuilt.FindContradiction(DiskRevisions{Epoch: lost.Epoch, Held: lost}, &disk.lineage)
		require.Equal(t, &LogContradiction{Missing: lost, Fork: rebuilt.GetEnd()}, found)
	})
}

func TestHigherServiceEpochContradictsALogThatHasEveryRevision(t *testing.T) {
	log := branch{}.appendEntry(rand.New(rand.NewPCG(1, 0))).lineage
	disk := DiskRevisions{Epoch: log.GetEpoch(), Newest: log.GetEnd()}
	require.Nil(t, log.FindContradiction(disk, &log))
	disk.Epoch.TieBreaker++
	require.Equal(t, &LogContradiction{HigherEpoch: disk.Epoch}, log.FindContradiction(disk, &log))
}

func TestBallotsOfTwoMillionLeadershipsAreExactAsFloats(t *testing.T) {
	random, base := rand.New(rand.NewPCG(1, 0)), Ballot(0)
	for range 2_000_000 {
		next := GetNextBallotBase(base, random.Uint64())
		if next < base+BallotsPerLeadership {
			t.Fatalf("base %d follows base %d", next, base)
		}
		base = next
	}
	require.Less(t, base+BallotsPerLeadership, Ballot(1<<53))
}

func TestFirstEpochContinuesAboveTheBallotsOfUnrecordedTerms(t *testing.T) {
	lineage := NewLineage([]Leadership{NewUnrecordedLeadership(1 << 24)})
	lineage.StartLeadership(Revision{Term: 1, Index: 1, Stamp: 1}, LeadershipStart{Kind: LeadershipForcedRebuild, Epoch: ServiceEpoch{Number: 1}})
	require.Greater(t, lineage.Last.BallotBase, GetLegacyBallotBase(1<<24+1))
	require.True(t, lineage.Contains(Revision{Term: 1 << 24, Index: 9, Stamp: 5}))
	require.False(t, lineage.Contains(Revision{Term: 1<<24 + 1, Index: 9, Stamp: 5}))
}

func TestBallotRangesBehaveAsSets(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	drawSet := func() (ranges BallotRanges, members uint64) {
		for range 1 + random.IntN(5) {
			first, count := random.IntN(56), 1+random.IntN(8)
			ranges, members = ranges.AddRange(BallotRange{Ballot(first), Ballot(first + count - 1)}), members|(1<<count-1)<<first
		}
		return ranges, members
	}
	for range 2000 {
		a, aMembers := drawSet()
		b, bMembers := drawSet()
		rest, common := a.Subtract(b), a.Intersect(b[0])
		for ballot := range Ballot(64) {
			isInA, isInB := aMembers>>ballot&1 == 1, bMembers>>ballot&1 == 1
			require.Equal(t, isInA, a.Contains(ballot))
			require.Equal(t, isInA && !isInB, rest.Contains(ballot))
			require.Equal(t, isInA && b[:1].Contains(ballot), common.Contains(ballot))
		}
	}
}

func TestBallotRangesDecodeOneRangeAndRefuseAnUnsortedList(t *testing.T) {
	var ranges BallotRanges
	require.NoError(t, json.Unmarshal([]byte(`{"first":3,"last":5}`), &ranges))
	require.Equal(t, BallotRanges{{3, 5}}, ranges)
	require.ErrorContains(t, json.Unmarshal([]byte(`[{"first":3,"last":5},{"first":5,"last":6}]`), &ranges), "at index 1")
}

func FuzzLineageUpdate(f *testing.F) {
	random := rand.New(rand.NewPCG(1, 0))
	var known branch
	for range 12 {
		known = known.appendEntry(random)
		f.Add(Append(nil, known.lineage.GetUpdate(known.revisions[len(known.revisions)/2])))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var update LineageUpdate
		if lineage := known.lineage; Decode(data, &update) == nil && lineage.ApplyUpdate(&update) {
			require.Equal(t, update.Leaderships[len(update.Leaderships)-1], lineage.Last)
			known.lineage.FindContradiction(DiskRevisions{Confirmed: lineage.GetEnd()}, &lineage)
			lineage.GetPrefix(lineage.FindFork(&known.lineage))
		}
	})
}
