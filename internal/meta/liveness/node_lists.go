package liveness

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// nodeListsLifetime bounds the age of the lists while no node's health changes.
const nodeListsLifetime = 50 * time.Millisecond

// NodeLists is what all assignments say about other nodes. The fields are those of wire.Assignment, and are never changed.
type NodeLists struct {
	ID                                  uint64
	DownNodes, FullNodes, LoneFullNodes []model.NodeID
	DownNodeBitmap                      []byte
}

// GetNodeLists returns the current lists. Their ID changes with their content, and differs from those of other leaderships.
func (t *Tracker) GetNodeLists() *NodeLists {
	if t.Now() < t.nodeListsExpiry && t.Now() < t.fullNodes.expiresAt {
		return t.nodeLists
	}
	t.nodeListsExpiry = t.Now() + nodeListsLifetime
	previous, lists := t.nodeLists, &NodeLists{FullNodes: t.ListFullNodes(), LoneFullNodes: t.ListLoneFullNodes()}
	for _, session := range t.sessions {
		if len(session.partitions) > 0 && !session.MayBeAlive() {
			lists.DownNodes = append(lists.DownNodes, session.node)
		}
	}
	if !slices.Equal(lists.DownNodes, previous.DownNodes) || !slices.Equal(lists.FullNodes, previous.FullNodes) ||
		!slices.Equal(lists.LoneFullNodes, previous.LoneFullNodes) {
		lists.ID, lists.DownNodeBitmap, t.nodeLists = previous.ID+2, wire.NewNodeBitmap(lists.DownNodes), lists
	}
	return t.nodeLists
}

// newNodeLists returns the empty lists of the leadership with the random stamp. Every ID is odd, and so not 0.
func newNodeLists(stamp uint64) *NodeLists { return &NodeLists{ID: stamp | 1} }
