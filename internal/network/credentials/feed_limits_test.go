package credentials

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestFeedResponseHasOnlyPermittedKeys(t *testing.T) {
	encoded, err := EncodeLimits([]string{"b"}, true)
	require.NoError(t, err)
	lower, permitted, higher := []byte("a"), []byte("b1"), []byte("c")
	response := &wire.FeedResponse{Results: []wire.FeedResult{{
		Changes: []wire.FeedChange{{Key: lower}, {Key: permitted}, {Key: higher}},
		Notices: []wire.FeedNotice{{KeyRanges: []model.KeyRange{{Start: lower, End: permitted}, {Start: permitted, End: higher}}}},
	}}}
	DecodeLimits(encoded).FilterFeedResponse(response)
	require.Equal(t, wire.FeedResult{
		Changes: []wire.FeedChange{{Key: permitted}},
		Notices: []wire.FeedNotice{{KeyRanges: []model.KeyRange{{End: permitted}, {Start: permitted}}}},
	}, response.Results[0])
}
