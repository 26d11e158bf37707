package archiver

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFinishedJobsOfferTheirSlotsToFewStreamsInTurn(t *testing.T) {
	for _, streamCount := range []int{1, maxExaminedStreamCount, maxExaminedStreamCount + 1, 24_000} {
		streams := make([]*stream, streamCount)
		for index := range streams {
			streams[index] = &stream{}
		}
		var state jobState
		for range 2 {
			isOffered := map[*stream]bool{}
			for range (streamCount + maxExaminedStreamCount - 1) / maxExaminedStreamCount {
				next := state.listNextStreams(streams)
				require.LessOrEqual(t, len(next), maxExaminedStreamCount)
				for _, s := range next {
					isOffered[s] = true
				}
			}
			require.Equal(t, streamCount, len(isOffered), "the streams that one round reaches")
		}
		require.Equal(t, streams[:1], state.listNextStreams(streams[:1]), "after the other streams have ended")
	}
}
