package server

import (
	"context"
	"maps"
	"sync/atomic"
	"time"

	"github.com/pinecrest-freight/salvor/internal/platform/sleep"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// Raft keeps a leader that reaches the members, even if it reaches no node. A node that hears no leader writes to every
// member, so a leader can tell nodes that are off, which no member hears, from nodes that it alone is cut off from. A member
// counts only the nodes that hear it too, so a successor reaches more nodes in both directions, and never hands back.

const (
	// nodeContactPeriod is how long a node counts as heard. It exceeds metaSilenceTimeout and leaderProbeInterval together.
	nodeContactPeriod  = 1200 * time.Millisecond
	reachCheckInterval = 300 * time.Millisecond
	// A leader that reaches under 1/reachFactor of the nodes hands over if, in reachCheckCount consecutive checks, a peer's lowest
	// count exceeds its own highest. The members sample at different times, so one check misleads while nodes start or stop.
	reachCheckCount = 3
	reachFactor     = 2
	// idleReachDelay follows a check in which no peer hears more nodes.
	idleReachDelay = time.Second
)

// nodeContacts counts the nodes that a member hears, and that hear it.
type nodeContacts struct {
	// heardAt is indexed by name. The member's loop guards it.
	heardAt map[string]time.Duration
	count   atomic.Int64
}

// nodeContact is a member's view of one connection of the named node.
type nodeContact struct {
	name string
	// isOneWay is set while the node's last probe says that it does not hear this member.
	isOneWay bool
}

// noteMessage records message, and reports whether it is a probe that asks for an answer.
func (c *nodeContacts) noteMessage(contact *nodeContact, message wire.Message, now time.Duration) (needsAnswer bool) {
	probe, isProbe := message.(*wire.Redirect)
	if isProbe {
		contact.isOneWay = probe.Leader != ""
	}
	if !contact.isOneWay {
		c.heardAt[contact.name] = now
	}
	return isProbe && contact.isOneWay
}

func (c *nodeContacts) getCount() int { return int(c.count.Load()) }

func (c *nodeContacts) updateCount(now time.Duration) {
	maps.DeleteFunc(c.heardAt, func(_ string, heardAt time.Duration) bool { return now-heardAt > nodeContactPeriod })
	c.count.Store(int64(len(c.heardAt)))
}

// watchReach hands the leadership to a member that reaches more nodes, until ctx ends.
func (s *metaServer) watchReach(ctx context.Context) {
	var minPeerCount, maxOwnCount int
	for failedCount := 0; sleep.ForDuration(ctx, reachCheckInterval) == nil; {
		var term uint64
		var nodeCount int
		s.loop.run(func() { term, nodeCount = s.term, max(len(s.cluster.Nodes), len(s.service.GetState().Nodes)) })
		if term == 0 || reachFactor*s.contacts.getCount() >= nodeCount {
			failedCount = 0
			continue
		}
		peer, peerCount := s.member.FindBestConnectedPeer()
		if failedCount == 0 {
			minPeerCount, maxOwnCount = peerCount, 0
		}
		minPeerCount, maxOwnCount = min(minPeerCount, peerCount), max(maxOwnCount, s.contacts.getCount())
		if failedCount++; minPeerCount <= maxOwnCount {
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
