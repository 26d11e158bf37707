package server

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/wire"
)

// routingCache holds the encoding of the whole routing, which every node asks a new leader for at once.
type routingCache struct {
	// encoded is nil, or the encoding of reply. The elements of reply.Routes are shared with the publisher.
	encoded wire.Message
	reply   *wire.RoutingReply
	// packReply, unless it is nil, converts a reply that has routes before its encoding.
	packReply func(*wire.RoutingReply) *wire.RoutingReply
}

// noteUpdate follows each published reply.
func (c *routingCache) noteUpdate(update *wire.RoutingReply) {
	if len(update.Routes) > 0 {
		c.encoded = nil
	}
}

// getMessage returns a message that is equivalent to reply, a result of meta.Service.GetRoutes.
func (c *routingCache) getMessage(reply *wire.RoutingReply) wire.Message {
	if c.encoded == nil || len(reply.Routes) != len(c.reply.Routes) || reply.PartitionCount != c.reply.PartitionCount ||
		reply.KeyHash != c.reply.KeyHash || !slices.Equal(reply.Nodes, c.reply.Nodes) {
		if c.reply = reply; c.packReply != nil && len(reply.Routes) > 0 {
			reply = c.packReply(reply)
		}
		c.encoded = wire.Preencode(reply)
	}
	return c.encoded
}
