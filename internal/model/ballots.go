package model

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"sort"
)

//msgp:vartuple BallotRange

const (
	// BallotsPerLeadership is the number of ballots, from its base, that one leadership can issue for one partition.
	BallotsPerLeadership = 1_000_000
	// ballotSpace bounds the ballots, because a client's floating-point numbers are inexact above it.
	ballotSpace = 1 << 53
	// The random gap before a ballot base takes at most 1/ballotGapDivisor of the remaining space.
	ballotGapDivisor = 1 << 17
)

// GetNextBallotBase returns the base of the leadership with stamp, which follows the one with the base previous. Every
// leadership adds a random gap, because a restored service cannot know that another branch continues from previous.
func GetNextBallotBase(previous Ballot, stamp uint64) Ballot {
	return previous + BallotsPerLeadership + Ballot(stamp)%getMaxBallotGap(previous)
}

func getMaxBallotGap(previous Ballot) Ballot {
	return max(1, (ballotSpace-min(previous, ballotSpace))/ballotGapDivisor)
}

// GetBallotBaseLimit returns an upper bound of the base after leadershipCount calls of GetNextBallotBase, from at most previous.
func GetBallotBaseLimit(previous Ballot, leadershipCount int) Ballot {
	return previous + Ballot(leadershipCount)*(BallotsPerLeadership+getMaxBallotGap(previous))
}

// GetLegacyBallotBase returns the ballot base of a term before LineageVersion.
func GetLegacyBallotBase(term uint64) Ballot { return Ballot(term * BallotsPerLeadership) }

// BallotRange is the ballots from First to Last, both included.
type BallotRange struct {
	First Ballot `json:"first"`
	Last  Ballot `json:"last"`
}

// BallotRanges is a set of ballots. Its elements are disjoint and ascending.
type BallotRanges []BallotRange

// Contains reports whether an element has ballot.
func (r BallotRanges) Contains(ballot Ballot) bool {
	index := sort.Search(len(r), func(index int) bool { return r[index].Last >= ballot })
	return index < len(r) && r[index].First <= ballot
}

// Subtract returns the ballots of r that removed lacks. It may return r.
func (r BallotRanges) Subtract(removed BallotRanges) (rest BallotRanges) {
	if len(removed) == 0 {
		return r
	}
	for _, kept := range r {
		for _, cut := range removed {
			if cut.Last < kept.First || cut.First > kept.Last {
				continue
			}
			if cut.First > kept.First {
				rest = append(rest, BallotRange{First: kept.First, Last: cut.First - 1})
			}
			kept.First = cut.Last + 1
		}
		if kept.First <= kept.Last {
			rest = append(rest, kept)
		}
	}
	return rest
}

// AddRange returns the union of r and added. It does not change r.
func (r BallotRanges) AddRange(added BallotRange) BallotRanges {
	start := sort.Search(len(r), func(index int) bool { return r[index].Last+1 >= added.First })
	end := sort.Search(len(r), func(index int) bool { return r[index].First > added.Last+1 })
	if start < end {
		added = BallotRange{First: min(added.First, r[start].First), Last: max(added.Last, r[end-1].Last)}
	}
	return slices.Concat(r[:start], BallotRanges{added}, r[end:])
}

// Intersect returns the ballots of r that are within bounds.
func (r BallotRanges) Intersect(bounds BallotRange) (common BallotRanges) {
	for _, held := range r {
		if held.First <= bounds.Last && bounds.First <= held.Last {
			common = append(common, BallotRange{First: max(held.First, bounds.First), Last: min(held.Last, bounds.Last)})
		}
	}
	return common
}

// UnmarshalJSON also accepts the single range of a report that was saved before LineageVersion.
func (r *BallotRanges) UnmarshalJSON(data []byte) error {
	if bytes.HasPrefix(data, []byte("{")) {
		data = slices.Concat([]byte("["), data, []byte("]"))
	}
	if err := json.Unmarshal(data, (*[]BallotRange)(r)); err != nil {
		return err
	}
	for index, held := range *r {
		if held.First > held.Last || index > 0 && held.First <= (*r)[index-1].Last {
			return fmt.Errorf("ballot range %d to %d at index %d is empty or does not follow its predecessor", held.First, held.Last, index)
		}
	}
	return nil
}
