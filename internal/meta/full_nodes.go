package meta

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// fullNodesLifetime spreads the cost of one list over many assignments.
const fullNodesLifetime = 50 * time.Millisecond

// fullNodeList is a result of listFullNodes.
type fullNodeList struct {
	nodes     []model.NodeID
	expiresAt time.Duration
}

// listFullNodes returns, in order, the nodes that use their reserve and share a partition with another that does. A node
// that is alone in that need not refuse values: when its disk has no space left, its partitions continue without it.
func (l *Leader) listFullNodes() []model.NodeID {
	if l.now >= l.fullNodes.expiresAt {
		l.fullNodes = fullNodeList{expiresAt: l.now + fullNodesLifetime}
		for _, session := range l.sessions {
			if l.usesReserve(session.node) && l.hasPeerThatUsesReserve(session) {
				l.fullNodes.nodes = append(l.fullNodes.nodes, session.node)
			}
		}
	}
	return l.fullNodes.nodes
}

func (l *Leader) usesReserve(node model.NodeID) bool {
	session := l.getSession(node)
	return session.stats.UsesReserve && session.isLive()
}

func (l *Leader) hasPeerThatUsesReserve(session *session) bool {
	return slices.ContainsFunc(session.partitions, func(partition model.PartitionID) bool {
		return slices.ContainsFunc(l.getRecord(partition).Copies, func(other model.Copy) bool {
			return other.Node != session.node && l.usesReserve(other.Node)
		})
	})
}
