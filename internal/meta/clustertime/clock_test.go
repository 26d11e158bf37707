package clustertime

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLargeStepBackNeedsTheLeadersWallClock(t *testing.T) {
	const start, earlier, drifted = time.Hour, time.Hour - 3*time.Second, time.Hour - maxDriftStep/2
	for name, test := range map[string]struct{ vote, own, expected Offset }{
		"delayed readings":                  {earlier, start, start - maxDriftStep},
		"all wall clocks go back":           {earlier, earlier, earlier},
		"only the leader's goes back":       {drifted, earlier, drifted},
		"drift while the leader's is ahead": {drifted, 2 * start, drifted},
	} {
		var clock Clock
		for !clock.IsAgreed() {
			clock.Update([]Offset{start, start, start}, start)
		}
		for range maxAheadCount {
			clock.Update([]Offset{test.vote, test.vote, test.vote}, test.own)
		}
		require.EqualValues(t, test.expected.Milliseconds(), clock.GetTime(0), name)
	}
}

func TestFirstTimeIsTheEarlierOfTwoVotes(t *testing.T) {
	var clock Clock
	clock.Update([]Offset{2 * time.Hour, time.Hour}, 2*time.Hour)
	require.EqualValues(t, time.Hour.Milliseconds(), clock.GetTime(0))
}
