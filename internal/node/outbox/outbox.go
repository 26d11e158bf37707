// Package outbox collects what a batch of events sends to other nodes into one message for each of them.
package outbox

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// maxPayloadSize is the payload size at which a message is sent before Flush. A peer can act only on whole messages, so on
// a slow link a large one would look like a stall.
const maxPayloadSize = 32 << 10

// outbox is the next message to one peer.
type outbox struct {
	peer        model.NodeID
	message     wire.Replication
	payloadSize int64
	isQueued    bool
}

// Set holds the next message to each peer.
type Set struct {
	send   func(model.NodeID, *wire.Replication)
	byPeer map[model.NodeID]*outbox
	// queue lists the outboxes that have content.
	queue []*outbox
}

// NewSet returns a Set that reuses each message after send has returned.
func NewSet(send func(peer model.NodeID, message *wire.Replication)) *Set {
	return &Set{send: send, byPeer: make(map[model.NodeID]*outbox)}
}

// GetMessage returns the next message to peer, for the caller to add payloadSize bytes to. Flush sends it.
func (s *Set) GetMessage(peer model.NodeID, payloadSize int64) *wire.Replication {
	box := s.byPeer[peer]
	if box == nil {
		box = &outbox{peer: peer}
		s.byPeer[peer] = box
	}
	if box.payloadSize >= maxPayloadSize {
		s.sendMessage(box)
	}
	if !box.isQueued {
		box.isQueued, s.queue = true, append(s.queue, box)
	}
	box.payloadSize += payloadSize
	return &box.message
}

// PeekMessage returns the next message to peer without causing Flush to send it, or nil if peer never had one.
func (s *Set) PeekMessage(peer model.NodeID) *wire.Replication {
	if box := s.byPeer[peer]; box != nil {
		return &box.message
	}
	return nil
}

// Flush sends each message that GetMessage has returned since the last call.
func (s *Set) Flush() {
	for _, box := range s.queue {
		s.sendMessage(box)
		box.isQueued = false
	}
	s.queue = s.queue[:0]
}

func (s *Set) sendMessage(box *outbox) {
	message := &box.message
	s.send(box.peer, message)
	message.Prepares, message.Acks = resetSlice(message.Prepares), resetSlice(message.Acks)
	message.EntryRequests, message.EntryReplies = resetSlice(message.EntryRequests), resetSlice(message.EntryReplies)
	message.Latencies, message.Marks, box.payloadSize = message.Latencies[:0], wire.MarkExchange{}, 0
}

// resetSlice empties a slice for reuse, and releases what its elements refer to.
func resetSlice[T any](slice []T) []T { return slices.Delete(slice, 0, len(slice)) }
