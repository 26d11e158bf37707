package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/routepack"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// routeTable is a routeSource with two partitions.
type routeTable struct {
	routes     [2]wire.Route
	isWithheld bool
}

func (r *routeTable) GetCopies(model.PartitionID) []model.Copy {
	return []model.Copy{{Node: 4}, {Node: 5}}
}

func (r *routeTable) GetRoutes() *wire.RoutingReply {
	if r.isWithheld {
		return &wire.RoutingReply{PartitionCount: len(r.routes)}
	}
	return &wire.RoutingReply{PartitionCount: len(r.routes), Routes: r.routes[:]}
}

// routeReceiver is a routingConn that applies what it is sent.
type routeReceiver struct {
	t           *testing.T
	decoder     *routepack.Decoder
	routes      [2]wire.Route
	packedCount int
}

func (r *routeReceiver) SendImmutable(message wire.Message) bool {
	decoded, err := wire.DecodeMessage(wire.AppendMessage(nil, message))
	require.NoError(r.t, err)
	reply := decoded.(*wire.RoutingReply)
	r.packedCount += min(1, len(reply.Packed))
	require.NoError(r.t, r.decoder.Unpack(reply))
	for _, route := range reply.Routes {
		r.routes[route.Partition] = route
	}
	return true
}

func TestSubscribersOfBothFormatsGetTheSameRoutes(t *testing.T) {
	table := &routeTable{}
	subscribers, receivers := &routeSubscribers[*routeReceiver]{}, []*routeReceiver{}
	subscribers.setSource(table)
	subscribe := func() {
		for _, acceptsPacked := range []bool{false, true} {
			receivers = append(receivers, &routeReceiver{t: t, decoder: routepack.NewDecoder(len(table.routes))})
			subscribers.addConn(receivers[len(receivers)-1], wire.RoutingRequest{AcceptsPacked: acceptsPacked})
		}
	}
	publish := func(node model.NodeID, partitions ...model.PartitionID) {
		update := &wire.RoutingReply{PartitionCount: len(table.routes)}
		for _, partition := range partitions {
			table.routes[partition] = wire.Route{Partition: partition, State: wire.RouteWritable, Node: node, Ballot: table.routes[partition].Ballot + 1}
			update.Routes = append(update.Routes, table.routes[partition])
		}
		subscribers.publishReply(update)
	}
	requireCurrentRoutes := func() {
		for index, receiver := range receivers {
			require.Equal(t, table.routes, receiver.routes, "receiver %d", index)
			require.Equal(t, index%2 == 1, receiver.packedCount > 0, "receiver %d", index)
		}
	}
	publish(4, 0, 1)
	subscribe()
	requireCurrentRoutes()
	publish(5, 1)
	subscribe()
	requireCurrentRoutes()

	table.isWithheld = true
	subscribe()
	publish(0) // A keepalive.
	require.Zero(t, receivers[len(receivers)-1].routes)
	table.isWithheld = false
	publish(5, 0, 1)
	requireCurrentRoutes()
	publish(4, 0)
	requireCurrentRoutes()
}
