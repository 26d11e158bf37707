package node

import (
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// maxBatchSize is the payload size at which a message to a peer or client is sent before the end of a batch
// of events.
const maxBatchSize = 1 << 20

// outbox is the next message to one peer.
type outbox struct {
	peer    model.NodeID
	message wire.Replication
	size    int64
	queued  bool
}

type outboxSet struct {
	byPeer map[model.NodeID]*outbox
	// queue lists the outboxes that have content.
	queue []*outbox
}

func (h replicaHost) GetOutbox(peer model.NodeID, payloadBytes int64) *wire.Replication {
	set := &h.outboxes
	box := set.byPeer[peer]
	if box == nil {
		if set.byPeer == nil {
			set.byPeer = make(map[model.NodeID]*outbox)
		}
		box = &outbox{peer: peer}
		set.byPeer[peer] = box
	}
	if box.size >= maxBatchSize {
		h.sendOutbox(box)
	}
	if !box.queued {
		box.queued, set.queue = true, append(set.queue, box)
	}
	box.size += payloadBytes
	return &box.message
}

// resetSlice empties a slice for reuse, and releases what its elements refer to.
func resetSlice[T any](slice []T) []T {
	clear(slice)
	return slice[:0]
}

func (n *Node) sendOutbox(box *outbox) {
	message := &box.message
	message.Run = n.identity.current.Run
	n.driver.SendLive(box.peer, message)
	message.Prepares, message.Acks = resetSlice(message.Prepares), resetSlice(message.Acks)
	message.EntryRequests, message.EntryReplies = resetSlice(message.EntryRequests), resetSlice(message.EntryReplies)
	message.Latencies, message.Marks, box.size = message.Latencies[:0], wire.MarkExchange{}, 0
}

// FlushPeers sends one message to each peer for which the events since its last call produced any.
func (n *Node) FlushPeers() {
	if n.exited {
		return
	}
	for _, box := range n.outboxes.queue {
		n.sendOutbox(box)
		box.queued = false
	}
	n.outboxes.queue = n.outboxes.queue[:0]
}
