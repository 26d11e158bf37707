package liveness

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// downNodeList is a result of ListDownNodes.
type downNodeList struct {
	nodes []model.NodeID
	// listedAt is when nodes was computed. All assignments of one flush share it.
	listedAt time.Duration
}

// ListDownNodes returns the value of wire.Assignment.DownNodes. A primary deletes no approved block before each other copy has answered.
func (t *Tracker) ListDownNodes() []model.NodeID {
	if t.Now() != t.downNodes.listedAt {
		t.downNodes = downNodeList{listedAt: t.Now()}
		for _, session := range t.sessions {
			if len(session.partitions) > 0 && !session.MayBeAlive() {
				t.downNodes.nodes = append(t.downNodes.nodes, session.node)
			}
		}
	}
	return t.downNodes.nodes
}
