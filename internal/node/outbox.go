package node

import "github.com/pinecrest-freight/salvor/internal/proto"

// maxBatchSize is the payload size at which a message to a peer or client is sent before the end of a batch
// of events.
const maxBatchSize = 1 << 20

// outbox is the next message to one peer.
type outbox struct {
	peer    proto.NodeID
	message proto.Replication
	size    int64
	queued  bool
}

type outboxSet struct {
	byPeer map[proto.NodeID]*outbox
	// queue lists the outboxes that have content.
	queue []*outbox
}

func (h replicaHost) GetOutbox(peer proto.NodeID, payloadBytes int64) *proto.Replication {
	set := &h.outboxes
	box := set.byPeer[peer]
	if box == nil {
		if set.byPeer == nil {
			set.byPeer = make(map[proto.NodeID]*outbox)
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
	message.Latencies, box.size = message.Latencies[:0], 0
}

func (n *Node) flushOutboxes() {
	for _, box := range n.outboxes.queue {
		n.sendOutbox(box)
		box.queued = false
	}
	n.outboxes.queue = n.outboxes.queue[:0]
}
