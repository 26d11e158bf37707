package server

import (
	"iter"
	"sync"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/routepack"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// routeSource is the member's meta.Service.
type routeSource interface {
	GetRoutes() *wire.RoutingReply
	GetCopies(model.PartitionID) []model.Copy
}

// routingConn is a *transport.Conn.
type routingConn interface {
	comparable
	SendImmutable(wire.Message) bool
}

type routeSubscriber struct {
	request wire.RoutingRequest
	// hasTable is set once the subscriber has been sent all routes. A packed update is of no use before.
	hasTable bool
}

// routeSubscribers sends a member's routes to its routing connections. It encodes each message once for all of them.
type routeSubscribers[Conn routingConn] struct {
	source                  routeSource
	subscribers             map[Conn]*routeSubscriber
	encoder                 routepack.Encoder
	plainCache, packedCache routingCache
}

// setSource precedes the first subscriber and the first reply.
func (s *routeSubscribers[Conn]) setSource(source routeSource) {
	s.source, s.subscribers, s.packedCache.packReply = source, make(map[Conn]*routeSubscriber), s.encoder.PackSnapshot
}

// addConn sends conn all routes, and then each update.
func (s *routeSubscribers[Conn]) addConn(conn Conn, request wire.RoutingRequest) {
	s.subscribers[conn] = &routeSubscriber{request: request}
	s.sendTable(conn, s.source.GetRoutes())
}

func (s *routeSubscribers[Conn]) removeConn(conn Conn) { delete(s.subscribers, conn) }

func (s *routeSubscribers[Conn]) listRequests() iter.Seq2[Conn, wire.RoutingRequest] {
	return func(yield func(Conn, wire.RoutingRequest) bool) {
		for conn, subscriber := range s.subscribers {
			if !yield(conn, subscriber.request) {
				return
			}
		}
	}
}

// sendTable takes a result of GetRoutes, which has no routes while the member withholds them.
func (s *routeSubscribers[Conn]) sendTable(conn Conn, table *wire.RoutingReply) {
	subscriber, cache := s.subscribers[conn], &s.plainCache
	if subscriber.hasTable = len(table.Routes) > 0; subscriber.request.AcceptsPacked {
		cache = &s.packedCache
	}
	conn.SendImmutable(cache.getMessage(table))
}

// publishReply takes every published reply, also without a subscriber.
func (s *routeSubscribers[Conn]) publishReply(reply *wire.RoutingReply) {
	s.plainCache.noteUpdate(reply)
	s.packedCache.noteUpdate(reply)
	packed := wire.Preencode(s.encoder.PackUpdate(reply, s.source.GetCopies))
	getPlain, getTable := sync.OnceValue(func() wire.Message { return wire.Preencode(reply) }), sync.OnceValue(s.source.GetRoutes)
	for conn, subscriber := range s.subscribers {
		switch {
		case !subscriber.request.AcceptsPacked:
			conn.SendImmutable(getPlain())
		case subscriber.hasTable || len(reply.Routes) == 0:
			conn.SendImmutable(packed)
		default:
			s.sendTable(conn, getTable())
		}
	}
}
