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
// that is alone in that need not refuse values: when its disk has no space left, its partitions continue without it. A write set of two
// cannot, so its members may count alone.
func (t *Tracker) ListFullNodes() []model.NodeID {
	if t.Now() >= t.fullNodes.expiresAt {
		t.fullNodes = fullNodeList{expiresAt: t.Now() + fullNodesLifetime}
		for _, session := range t.sessions {
			if t.usesReserve(session.node) && (t.hasPeerThatUsesReserve(session) || t.mustKeepReserve(session)) {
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

// A node's reserve also holds its unmerged runs. Alone, it may use that down to 1/loneReserveDivisor of its tables, which still holds the
// merge of deletes. So the garbage that an absent copy's pin keeps costs no write.
const loneReserveDivisor = 4

// mustKeepReserve reports whether the node is in a write set of two, and can give up no more of its reserve.
func (t *Tracker) mustKeepReserve(session *Session) bool {
	return session.freeBytes < session.stats.TableBytes/loneReserveDivisor && slices.ContainsFunc(session.partitions, func(partition model.PartitionID) bool {
		members := t.GetRecord(partition).WriteSet
		return len(members) == 2 && (members[0].Node == session.node || members[1].Node == session.node)
	})
}
