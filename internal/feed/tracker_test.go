package feed

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func newPosition(decree model.Decree) wire.FeedPosition {
	return wire.FeedPosition{Position: model.Position{Decree: decree}}
}

// newServedTracker returns a tracker of one partition, to which node 0 has a subscription.
func newServedTracker() *Tracker {
	tracker := NewTracker(NewCursor("c", 1, false), 0, 1)
	tracker.SetServers([]int{0})
	tracker.TakeRequest(0)
	return tracker
}

// deliverResult returns the number of accepted events.
func deliverResult(tracker *Tracker, node model.NodeID, from, to model.Decree, shortage *wire.FeedShortage) int {
	result := wire.FeedResult{From: newPosition(from), To: newPosition(to), Shortage: shortage, Changes: make([]wire.FeedChange, to-from)}
	events, _ := tracker.HandleResponse(nil, node, &wire.FeedResponse{Results: []wire.FeedResult{result}}, 0)
	return len(events)
}

func TestResultMustContinueTheCursor(t *testing.T) {
	tracker := newServedTracker()
	require.Equal(t, 2, deliverResult(tracker, 0, 0, 2, nil))
	require.Empty(t, tracker.TakeRequest(0).Subscriptions)
	require.Zero(t, deliverResult(tracker, 0, 3, 4, nil))
	require.Equal(t, []wire.FeedSubscription{{From: newPosition(2)}}, tracker.TakeRequest(0).Subscriptions)
	require.Zero(t, deliverResult(tracker, 1, 2, 3, nil), "node 1 is not the server")
}

func TestGapIsAcceptedOnlyAfterEveryHolder(t *testing.T) {
	tracker, shortage := newServedTracker(), &wire.FeedShortage{Through: 9, Ballot: 5, Holders: []model.NodeID{1, 2}}
	asHolder := &wire.FeedShortage{Through: 9, Ballot: 5}
	deliverResult(tracker, 0, 0, 0, shortage)
	deliverResult(tracker, 1, 0, 0, &wire.FeedShortage{})
	require.Equal(t, []wire.FeedSubscription{{Shortage: asHolder}}, tracker.TakeRequest(2).Subscriptions)
	require.Equal(t, 4, deliverResult(tracker, 2, 0, 4, nil))
	deliverResult(tracker, 2, 4, 4, &wire.FeedShortage{})
	require.Equal(t, []wire.FeedSubscription{{From: newPosition(4)}}, tracker.TakeRequest(0).Subscriptions, "node 1 may have the next entries")

	deliverResult(tracker, 0, 4, 4, shortage)
	deliverResult(tracker, 1, 4, 4, &wire.FeedShortage{})
	tracker.Tick(HolderTimeout - 1)
	require.Empty(t, tracker.TakeRequest(0).Subscriptions)
	tracker.Tick(HolderTimeout)
	require.Equal(t, []wire.FeedSubscription{{From: newPosition(4), AcceptsGap: true}}, tracker.TakeRequest(0).Subscriptions)
}

func TestLateAnswerOfAHolderThatNowServesAcceptsNoGap(t *testing.T) {
	tracker := newServedTracker()
	deliverResult(tracker, 0, 0, 0, &wire.FeedShortage{Through: 9, Holders: []model.NodeID{1, 2}})
	tracker.SetServers([]int{1})
	deliverResult(tracker, 1, 0, 0, &wire.FeedShortage{})
	require.Equal(t, []wire.FeedSubscription{{}}, tracker.TakeRequest(1).Subscriptions)
}

func TestTrackerSubscribesOnlyToItsRange(t *testing.T) {
	tracker := NewTracker(NewCursor("c", 4, false), 1, 3)
	tracker.SetServers([]int{0, 0, 0, 0})
	expected := []wire.FeedSubscription{{Partition: 1}, {Partition: 2}}
	require.Equal(t, expected, tracker.TakeRequest(0).Subscriptions)
	tracker.HandleConnect(0)
	require.Equal(t, expected, tracker.TakeRequest(0).Subscriptions)
}
