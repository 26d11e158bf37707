package node

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	// ticksPerProbe spaces the probes of a node that sees nothing wrong. It takes its peers in turn, so the cost does not
	// depend on their number.
	ticksPerProbe = 2
	// maxUrgentProbeCount bounds the overdue peers that one tick probes. In an overload all are, and probes would add to it.
	maxUrgentProbeCount = 4
	// paddedProbeTimeout is how long a padded probe may delay the next one.
	paddedProbeTimeout = time.Second
	// largeProbeInterval spaces the probes that fill a packet. A wrong MTU stalls their connection, which the silence then shows.
	largeProbeInterval = 5 * time.Second
	// A node that the leader suspects sends up to suspectProbeCount of them in that interval, so that the silent links tell which end is at fault.
	suspectProbeCount = 3
)

// probePadding takes 300 ms there and back at 200 kB/s, and 0.5 ms at 1 Gbit/s.
var probePadding [32 << 10]byte

// pendingProbe is a peer that owes an echo. It counts as overdue.
type pendingProbe struct {
	peer model.NodeID
	// silentSince is the time of the first probe or of the last answer, and sentAt that of the newest probe.
	silentSince, sentAt time.Duration
}

type probeState struct {
	// partners lists, in order, the nodes that this one replicates with. It is valid while arePartnersKnown is set.
	partners         []model.NodeID
	arePartnersKnown bool
	// watched lists, in order, the peers for which a request has been overdue since the last tick.
	watched []model.NodeID
	pending []pendingProbe
	// lastUrgent is the overdue peer that was probed last.
	lastUrgent model.NodeID
	// turn is the peer that was last probed in turn, at turnAt.
	turn   model.NodeID
	turnAt time.Duration
	// largeCount counts the probes of wire.LargePacketSize since largeAt.
	largeCount int
	largeAt    time.Duration
	// unpaddedUntil is largeProbeInterval after an echo that took over a tick, or a large entry. Padding would add to the queue of
	// such a link, and the replication of such an entry tests the MTU as well.
	unpaddedUntil time.Duration
	// roundTrips is a ring of the last round trips, of which there have been roundTripCount.
	roundTrips     [8]time.Duration
	roundTripCount int
}

// insertNode adds node to the sorted set nodes.
func insertNode(nodes []model.NodeID, node model.NodeID) []model.NodeID {
	if index, found := slices.BinarySearch(nodes, node); !found {
		return slices.Insert(nodes, index, node)
	}
	return nodes
}

// WatchPeer reports that a replicated or forwarded request to peer is overdue. The peer may itself be waiting for
// another node, so only the probes that follow count as evidence. In a mass recovery, most requests are overdue.
func (n *Node) WatchPeer(peer model.NodeID) {
	if peer != n.env.Node && !n.IsDeferring() {
		n.health.probes.watched = insertNode(n.health.probes.watched, peer)
	}
}

// WatchPrimary is WatchPeer for a forwarded request. While the node is impaired, the leader may give its clients another primary.
func (n *Node) WatchPrimary(peer model.NodeID) {
	if n.WatchPeer(peer); n.isImpaired() {
		n.health.report.Unforwarded = insertNode(n.health.report.Unforwarded, peer)
	}
}

func (n *Node) listPartners() (partners []model.NodeID) {
	for _, r := range n.replicas {
		if r.GetRole() == model.RoleNone {
			continue
		}
		for _, holder := range r.GetRecord().Copies {
			exchangesEntries := r.GetRecord().Sealed || r.GetRole() == model.RolePrimary || holder.Role == model.RolePrimary
			if exchangesEntries && holder.Role != model.RoleNone && holder.Node != n.env.Node {
				partners = insertNode(partners, holder.Node)
			}
		}
	}
	return partners
}

func (n *Node) sendProbes(now time.Duration) {
	probes := &n.health.probes
	if !probes.arePartnersKnown {
		probes.partners, probes.arePartnersKnown = n.listPartners(), true
	}
	peers, urgent := slices.Clone(probes.partners), slices.Clone(probes.watched)
	for _, peer := range n.health.check.Peers {
		peers = insertNode(peers, peer)
	}
	probes.pending = slices.DeleteFunc(probes.pending, func(pending pendingProbe) bool {
		return !slices.Contains(peers, pending.peer) && !slices.Contains(urgent, pending.peer)
	})
	for _, pending := range probes.pending {
		urgent = insertNode(urgent, pending.peer)
	}
	if len(peers) > 0 && n.isTurnDue(now) {
		index, _ := slices.BinarySearch(peers, probes.turn+1)
		probes.turn, probes.turnAt = peers[index%len(peers)], now
		if !slices.Contains(urgent, probes.turn) {
			n.sendProbe(probes.turn, now, n.selectPaddingSize(now))
		}
	}
	first := 0
	if len(urgent) > maxUrgentProbeCount {
		first, _ = slices.BinarySearch(urgent, probes.lastUrgent+1)
	}
	for offset := range min(len(urgent), maxUrgentProbeCount) {
		probes.lastUrgent = urgent[(first+offset)%len(urgent)]
		n.sendProbe(probes.lastUrgent, now, 0)
	}
}

// isTurnDue reports whether to probe the next peer at this tick. A node that misses an echo needs a second opinion, and
// one that misses a renewal needs its peers to tell the leader that it is alive.
func (n *Node) isTurnDue(now time.Duration) bool {
	probes := &n.health.probes
	if n.isImpaired() {
		return probes.findPending(probes.turn) < 0 || now-probes.turnAt >= paddedProbeTimeout
	}
	return n.env.TickCount%ticksPerProbe == 0 || len(probes.pending) > 0 || n.lease.renewed < n.lease.sequence
}

// selectPaddingSize returns the padding of a probe in turn, and counts it.
func (n *Node) selectPaddingSize(now time.Duration) int {
	probes := &n.health.probes
	if probes.largeAt == 0 {
		probes.largeAt, probes.largeCount = now, 1 // A start may be part of a mass recovery.
	} else if now-probes.largeAt >= largeProbeInterval {
		probes.largeAt, probes.largeCount = now, 0
	}
	switch isSuspected := len(n.health.check.Peers) > 0; {
	case n.isImpaired():
		return len(probePadding)
	case n.health.readStall > 0:
		return wire.ReadReferenceSize
	case n.needsReference():
		return 1
	case now < probes.unpaddedUntil:
		return 0
	case probes.largeCount == 0 && len(probes.pending) == 0 || isSuspected && probes.largeCount < suspectProbeCount:
		probes.largeCount++
		return wire.LargePacketSize
	default:
		return 0
	}
}

func (s *probeState) findPending(peer model.NodeID) int {
	return slices.IndexFunc(s.pending, func(pending pendingProbe) bool { return pending.peer == peer })
}

func (n *Node) sendProbe(peer model.NodeID, now time.Duration, paddingSize int) {
	probes, probe := &n.health.probes, &wire.PeerProbe{Run: n.identity.current.Run, SentAt: now}
	if paddingSize > 0 {
		probe.Padding = probePadding[:paddingSize]
	}
	if index := probes.findPending(peer); index >= 0 {
		probes.pending[index].sentAt = now
	} else {
		probes.pending = append(probes.pending, pendingProbe{peer: peer, silentSince: now, sentAt: now})
	}
	n.transmitProbe(peer, probe)
}

func (n *Node) handleProbe(from model.NodeID, probe *wire.PeerProbe) {
	probes, report, now := &n.health.probes, &n.health.report, n.driver.Now()
	report.Heard = insertNode(report.Heard, from)
	if !probe.IsEcho {
		probe.IsEcho, n.health.isReferenceDue = true, n.health.isReferenceDue || len(probe.Padding) > 0 && len(probe.Padding) != wire.LargePacketSize
		if len(probe.Padding) == wire.ReadReferenceSize {
			n.probeTables()
		}
		n.driver.SendLive(from, probe)
		return
	}
	n.noteLinkEcho(from, probe)
	index := probes.findPending(from)
	if index < 0 || probe.Run != n.identity.current.Run {
		return
	}
	if now-probe.SentAt > TickInterval {
		probes.unpaddedUntil = now + largeProbeInterval
	}
	probes.roundTrips[probes.roundTripCount%len(probes.roundTrips)] = now - probe.SentAt
	probes.roundTripCount++
	// The oldest probe has waited longest, so later echoes of the same peer add nothing to a report.
	if !slices.ContainsFunc(report.RoundTrips, func(known wire.PeerDelay) bool { return known.Node == from }) {
		report.RoundTrips = append(report.RoundTrips, wire.PeerDelay{Node: from, Delay: now - probe.SentAt})
	}
	if probes.pending[index].silentSince = now; probe.SentAt >= probes.pending[index].sentAt {
		probes.pending = slices.Delete(probes.pending, index, index+1)
	}
}

// GetRoundTrip returns the median of the recent round trips to peers. It is 0 until enough probes have been answered.
func (n *Node) GetRoundTrip() time.Duration {
	sorted := n.health.probes.roundTrips
	slices.Sort(sorted[:])
	return sorted[(len(sorted)-1)/2]
}

// showsProgress reports whether batch answers the entries that a probe queues behind, or has those that an echo queues behind.
func showsProgress(batch *wire.Replication) bool {
	return len(batch.Acks) > 0 || slices.ContainsFunc(batch.Prepares, func(prepare wire.Prepare) bool { return len(prepare.Entries) > 0 })
}

func (s *probeState) endSilence(peer model.NodeID, now time.Duration) {
	if index := s.findPending(peer); index >= 0 {
		s.pending[index].silentSince = now
	}
}

// listSilences returns the peers that have sent no echo since an earlier tick.
func (s *probeState) listSilences(now time.Duration) (silences []wire.PeerDelay) {
	for _, pending := range s.pending {
		if silence := now - pending.silentSince; silence > TickInterval/2 {
			silences = append(silences, wire.PeerDelay{Node: pending.peer, Delay: silence})
		}
	}
	return silences
}
