package feed

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestSubscriptionsBeyondTheLimitFollowInTheNextPoll(t *testing.T) {
	const partitionCount = wire.MaxSubscriptionCount + 1
	tracker := NewTracker(Cursor{Positions: make([]wire.FeedPosition, partitionCount)}, 0, partitionCount)
	tracker.SetServers(make([]int, partitionCount))
	first, second := tracker.TakeRequest(0), tracker.TakeRequest(0)
	require.Len(t, first.Subscriptions, wire.MaxSubscriptionCount)
	require.Equal(t, []wire.FeedSubscription{{Partition: partitionCount - 1}}, second.Subscriptions)
	require.Empty(t, tracker.TakeRequest(0).Subscriptions)

	require.NoError(t, model.Decode(model.Append(nil, first), new(wire.FeedRequest)))
	first.Subscriptions = append(first.Subscriptions, second.Subscriptions...)
	require.Error(t, model.Decode(model.Append(nil, first), new(wire.FeedRequest)))
}
