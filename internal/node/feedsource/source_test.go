package feedsource

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/replica"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// timerHost has no replica, and a clock that stands still.
type timerHost struct {
	callbacks []func()
	lastDelay time.Duration
}

func (*timerHost) Now() time.Duration                                 { return time.Second }
func (*timerHost) SendClient(uint64, wire.Message)                    {}
func (*timerHost) HasLease() bool                                     { return true }
func (*timerHost) FindFeedReplica(model.PartitionID) *replica.Replica { return nil }

func (h *timerHost) RunAfter(delay time.Duration, callback func()) {
	h.callbacks, h.lastDelay = append(h.callbacks, callback), delay
}

func TestManyConsumersShareABoundedRateOfReads(t *testing.T) {
	const consumerCount, partitionCount = 1000, 120
	host, request := &timerHost{}, &wire.FeedRequest{}
	source := New(host, new(model.NodeID))
	for partition := range model.PartitionID(partitionCount) {
		request.Subscriptions = append(request.Subscriptions, wire.FeedSubscription{Partition: partition})
	}
	for connection := range uint64(consumerCount) {
		source.HandleRequest(connection, request, partitionCount)
	}
	host.callbacks[0]()
	require.LessOrEqual(t, consumerCount*partitionCount/host.lastDelay.Seconds(), 500_000.0, "reads of subscriptions in a second")
	for connection := range uint64(consumerCount - 1) {
		source.CloseSession(connection + 1)
	}
	host.callbacks[0]()
	require.Equal(t, readInterval, host.lastDelay)
}
