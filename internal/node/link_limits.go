package node

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/admission"
	"github.com/pinecrest-freight/salvor/internal/node/replica"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// A partition without a pending entry may take one write of maxUnlimitedWriteSize bytes, so that a backlog of others only delays it.
const maxUnlimitedWriteSize = 2 << 10

// linkLimits bounds the queues of the node's live connections.
type linkLimits struct {
	// byPeer has an element for each peer up to the highest that has been sent entries.
	byPeer []admission.LinkLimit
	// limited lists the peers whose limits applied at the last tick.
	limited []model.NodeID
}

// findLimit returns nil for a peer beyond byPeer.
func (l *linkLimits) findLimit(peer model.NodeID) *admission.LinkLimit {
	if int(peer) < len(l.byPeer) {
		return &l.byPeer[peer]
	}
	return nil
}

func (l *linkLimits) addBytes(peer model.NodeID, size int64, now time.Duration) {
	for int(peer) >= len(l.byPeer) {
		l.byPeer = append(l.byPeer, admission.LinkLimit{})
	}
	l.byPeer[peer].AddBytes(size, now)
}

func (l *linkLimits) updateLimited(now time.Duration) {
	l.limited = l.limited[:0]
	for peer := range l.byPeer {
		if l.byPeer[peer].Tick(now) {
			l.limited = append(l.limited, model.NodeID(peer))
		}
	}
}

// noteLinkMessage precedes the handling of each message of peer.
func (n *Node) noteLinkMessage(peer model.NodeID, message wire.Message) {
	limit := n.links.findLimit(peer)
	if limit == nil {
		return
	}
	limit.NoteMessage()
	if probe, isProbe := message.(*wire.PeerProbe); isProbe && probe.IsEcho && probe.Run == n.identity.current.Run {
		limit.HandleEcho(probe.SentAt, n.driver.Now())
	}
}

// resetLinkLimit follows the end of the connection to peer, and of its queue.
func (n *Node) resetLinkLimit(peer model.NodeID) {
	if limit := n.links.findLimit(peer); limit != nil {
		*limit = admission.LinkLimit{}
	}
}

// transmitProbe sends probe, whose echo also shows that the earlier entries have arrived.
func (n *Node) transmitProbe(peer model.NodeID, probe *wire.PeerProbe) {
	if limit := n.links.findLimit(peer); limit != nil {
		limit.AddProbe(probe.SentAt)
	}
	n.driver.SendLive(peer, probe)
}

// admitsToLinks reports whether the links to the followers that r awaits may take a write of size bytes. If so, it counts that.
func (n *Node) admitsToLinks(r *replica.Replica, size int) bool {
	isAwaited := func(peer model.NodeID) bool {
		return r.AwaitsFollower(func(follower model.NodeID, _ time.Duration) bool { return follower == peer })
	}
	links := &n.links
	if len(links.limited) == 0 || size <= maxUnlimitedWriteSize && r.GetCommitted().Decree == r.GetLastDecree() {
		return true
	}
	if slices.ContainsFunc(links.limited, func(peer model.NodeID) bool {
		return isAwaited(peer) && !links.byPeer[peer].AdmitsWrite(n.driver.Now())
	}) {
		return false
	}
	for _, peer := range links.limited {
		if isAwaited(peer) {
			links.byPeer[peer].ReserveBytes(int64(size))
		}
	}
	return true
}

// probeLimitedLinks follows the messages of a batch of events.
func (n *Node) probeLimitedLinks() {
	for _, peer := range n.links.limited {
		if now := n.driver.Now(); n.links.byPeer[peer].EndBatch(now, TickInterval) {
			n.transmitProbe(peer, &wire.PeerProbe{Run: n.identity.current.Run, SentAt: now})
		}
	}
}

func (h replicaHost) IsLinkBehind(peer model.NodeID, sentAt time.Duration) bool {
	limit := h.links.findLimit(peer)
	return limit != nil && limit.IsBehind(sentAt)
}
