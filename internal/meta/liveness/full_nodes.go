package liveness

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// fullNodesLifetime spreads the cost of one list over many assignments.
const fullNodesLifetime = 50 * time.Millisecond

// fullNodeList is a result of ListFullNodes.
type fullNodeList struct {
	nodes     []model.NodeID
	expiresAt time.Duration
}

// ListFullNodes returns, in order, the nodes that use their reserve and share a partition with another that does. A node
// that is alone in that need not refuse values: when its disk has no space left, its partitions continue without it.
func (t *Tracker) ListFullNodes() []model.NodeID {
	if t.Now() >= t.fullNodes.expiresAt {
		t.fullNodes = fullNodeList{expiresAt: t.Now() + fullNodesLifetime}
		for _, session := range t.sessions {
			if t.usesReserve(session.node) && t.hasPeerThatUsesReserve(session) {
				t.fullNodes.nodes = append(t.fullNodes.nodes, session.node)
			}
		}
	}
	return t.fullNodes.nodes
}

func (t *Tracker) usesReserve(node model.NodeID) bool {
	session := t.GetSession(node)
	return session.GetStats().UsesReserve && session.IsLive()
}

func (t *Tracker) hasPeerThatUsesReserve(session *Session) bool {
	return slices.ContainsFunc(session.partitions, func(partition model.PartitionID) bool {
		return slices.ContainsFunc(t.GetRecord(partition).Copies, func(other model.Copy) bool {
			return other.Node != session.node && t.usesReserve(other.Node)
		})
	})
}
