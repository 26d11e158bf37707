package model

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinecrest-freight/salvor/internal/testing/propertytest"
)

func TestBallotBaseLimitBoundsEverySequenceOfLeaderships(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		start := Ballot(rapid.Uint64Range(0, ballotSpace/2).Draw(t, "start"))
		base, leadershipCount := start-Ballot(rapid.Uint64Range(0, min(uint64(start), 1<<40)).Draw(t, "distance")), rapid.IntRange(1, 1024).Draw(t, "count")
		for range leadershipCount {
			base = GetNextBallotBase(base, uint64(getMaxBallotGap(base)-1))
		}
		require.LessOrEqual(t, base, GetBallotBaseLimit(start, leadershipCount))
	})
}
