package server

import (
	"context"
	"maps"
	"sync/atomic"
	"time"

	"github.com/pinecrest-freight/salvor/internal/platform/sleep"
)

// Raft keeps a leader that reaches the members, even if it reaches no node. A node that hears no leader writes to every
// member, so a leader can tell nodes that are off, which no member hears, from nodes that it alone is cut off from.

const (
	// nodeContactPeriod is how long a node counts as heard. It exceeds metaSilenceTimeout and leaderProbeInterval together.
	nodeContactPeriod  = 1200 * time.Millisecond
	reachCheckInterval = 300 * time.Millisecond
	// A leader hands over after reachCheckCount consecutive checks in which a peer hears over reachFactor times as many nodes.
	reachCheckCount = 3
	reachFactor     = 2
	// idleReachDelay follows a check in which no peer hears more nodes.
	idleReachDelay = time.Second
)

// nodeContacts counts the nodes that a member hears.
type nodeContacts struct {
	// heardAt is indexed by name. The member's loop guards it.
	heardAt map[string]time.Duration
	count   atomic.Int64
}

func (c *nodeContacts) getCount() int { return int(c.count.Load()) }

func (c *nodeContacts) updateCount(now time.Duration) {
	maps.DeleteFunc(c.heardAt, func(_ string, heardAt time.Duration) bool { return now-heardAt > nodeContactPeriod })
	c.count.Store(int64(len(c.heardAt)))
}

// watchReach hands the leadership to a member that hears far more nodes, until ctx ends.
func (s *metaServer) watchReach(ctx context.Context) {
	for failedCount := 0; sleep.ForDuration(ctx, reachCheckInterval) == nil; {
		var term uint64
		var nodeCount int
		s.loop.run(func() { term, nodeCount = s.term, max(len(s.cluster.Nodes), len(s.service.GetState().Nodes)) })
		if term == 0 || reachFactor*s.contacts.getCount() >= nodeCount {
			failedCount = 0
			continue
		}
		peer, peerCount := s.member.FindBestConnectedPeer()
		if failedCount++; peerCount <= reachFactor*s.contacts.getCount() {
			failedCount = 0
			_ = sleep.ForDuration(ctx, idleReachDelay) // The loop's condition repeats the error.
		} else if failedCount >= reachCheckCount {
			failedCount = 0
			s.logger.Warn("handing over the leadership: another member hears more nodes",
				"successor", peer, "its_nodes", peerCount, "own_nodes", s.contacts.getCount())
			s.member.TransferLeadership(term, peer)
		}
	}
}
