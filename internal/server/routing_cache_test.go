package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestRoutingCacheEncodesOnceAndIsNeverOutdated(t *testing.T) {
	var cache routingCache
	getMessage := func(reply wire.RoutingReply) wire.Message {
		t.Helper()
		message := cache.getMessage(&reply)
		require.Equal(t, wire.AppendMessage(nil, &reply), wire.AppendMessage(nil, message))
		return message
	}
	reply := wire.RoutingReply{PartitionCount: 1, Routes: make([]wire.Route, 1)}
	first := getMessage(reply)
	cache.noteUpdate(&wire.RoutingReply{PartitionCount: 1})
	require.Same(t, first, getMessage(reply), "a keepalive changes no route")

	reply.Routes[0].Ballot++
	cache.noteUpdate(&reply)
	getMessage(reply)
	reply.Routes = nil // The member withholds them.
	getMessage(reply)
	reply.Nodes = []wire.NodeAddress{{Name: "n0"}}
	getMessage(reply)
	reply.PartitionCount++
	getMessage(reply)
	reply.KeyHash++
	getMessage(reply)
}
