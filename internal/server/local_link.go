package server

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/wire"
)

// clientConn is the node's end of a connection from a client.
type clientConn interface {
	Send(message wire.Message) bool
	IsCongested() bool
	CloseAfterFlush(timeout time.Duration)
}

// localConn is the clientConn of the node's own router.
type localConn func(*wire.ResponseBatch)

func (c localConn) Send(message wire.Message) bool {
	c(message.(*wire.ResponseBatch))
	return true
}

func (localConn) IsCongested() bool             { return false }
func (localConn) CloseAfterFlush(time.Duration) {}

// Connect implements router.LocalNode.
func (s *nodeServer) Connect(handle func(*wire.ResponseBatch)) (send func(*wire.RequestBatch)) {
	id := s.lastClient.Add(1)
	s.postEvent(func() { s.clients[id] = localConn(handle) })
	return func(batch *wire.RequestBatch) {
		s.postEvent(func() { s.node.HandleRequests(id, batch) })
	}
}
