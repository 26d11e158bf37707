package node

import (
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func (h replicaHost) GetOutbox(peer model.NodeID, payloadBytes int64) *wire.Replication {
	if payloadBytes > 0 {
		h.links.addBytes(peer, payloadBytes, h.driver.Now())
	}
	return h.outboxes.GetMessage(peer, payloadBytes)
}

func (n *Node) sendReplication(peer model.NodeID, message *wire.Replication) {
	message.Run = n.identity.current.Run
	n.driver.SendLive(peer, message)
}
