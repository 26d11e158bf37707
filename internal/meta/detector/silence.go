package detector

import (
	"cmp"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	// retransmissionTimeout is the least that Linux uses. It doubles with each further loss of a segment.
	retransmissionTimeout = 200 * time.Millisecond
	// singleLinkDelay is the further silence after which one link suffices. It covers a second and a third timeout.
	singleLinkDelay = (2 + 4 - 1) * retransmissionTimeout
	// splitDelay is the further silence after which a link is reported although neither end is blamed.
	splitDelay = 3 * time.Second
	// splitHealingDuration is how much later than the first link of a split the last may return. Each awaits its own retransmission or dial.
	splitHealingDuration = 4 * time.Second
)

// nodePair is the two ends of a link, the lower first.
type nodePair [2]model.NodeID

func newNodePair(a, b model.NodeID) nodePair { return nodePair{min(a, b), max(a, b)} }

// silentLink is a pair of nodes that both send heartbeats, although peer sends no echo to reporter. A probe and its
// echo cross the link in both directions, so either end may be at fault.
type silentLink struct {
	reporter, peer model.NodeID
	silence        time.Duration
}

func (l silentLink) hasEnd(node model.NodeID) bool { return l.reporter == node || l.peer == node }

// getSilenceTimeout returns the silence of two links of a node for which it is blamed.
func (d *Detector) getSilenceTimeout() time.Duration {
	return d.lease + retransmissionTimeout + max(d.GetGracePeriod(d.now, d.lease), d.getToleratedSilence())
}

// listSilentLinks returns each silent link once, in a deterministic order.
func (d *Detector) listSilentLinks() (links []silentLink) {
	indexes := make(map[nodePair]int)
	for index, state := range d.nodes {
		for _, reported := range state.silences {
			link := silentLink{reporter: model.NodeID(index), peer: reported.Node}
			if !d.isSteady(link.reporter) || !d.isSteady(link.peer) {
				continue
			}
			// The time before the end of a pause does not count, nor the time since the peer's last heartbeat.
			peer := d.nodes[link.peer]
			link.silence = min(state.reportedAt, peer.reportedAt) - max(state.reportedAt-reported.Delay, state.steadySince, peer.steadySince)
			pair := newNodePair(link.reporter, link.peer)
			switch known, isKnown := indexes[pair]; {
			case link.silence < retransmissionTimeout:
			case !isKnown:
				indexes[pair], links = len(links), append(links, link)
			case link.silence > links[known].silence:
				links[known] = link
			}
		}
	}
	return links
}

func (d *Detector) isExplained(link silentLink) bool {
	return d.IsCutOff(link.reporter) || d.IsCutOff(link.peer)
}

// blameUnreachable prolongs the impairments that links confirm, and blames a minority of nodes for the other links.
func (d *Detector) blameUnreachable(links []silentLink, isRecovering bool) {
	timeout := d.getSilenceTimeout()
	for _, link := range links {
		if link.silence >= timeout && d.IsImpaired(link.reporter) != d.IsImpaired(link.peer) && d.isExplained(link) {
			d.nodes[link.reporter].symptomAt, d.nodes[link.peer].symptomAt = d.now, d.now
		}
	}
	unexplained := slices.DeleteFunc(slices.Clone(links), d.isExplained)
	if isRecovering || !slices.ContainsFunc(unexplained, func(link silentLink) bool { return link.silence >= timeout }) {
		return
	}
	cover := findVertexCover(unexplained, len(d.nodes))
	if 2*(d.countNodes(d.isReachable)-len(cover)) <= d.countNodes(d.isSteady) {
		if slices.ContainsFunc(unexplained, func(link silentLink) bool { return link.silence >= timeout+singleLinkDelay }) {
			d.splitHealsAt = d.now + splitHealingDuration
		}
		return
	}
	if d.now < d.splitHealsAt {
		return // A minority explains the links that return last, although it has no fault.
	}
	for _, suspect := range cover {
		var unreached []model.NodeID
		var longest time.Duration
		for _, link := range suspect.links {
			if longest = max(longest, link.silence); link.silence >= timeout {
				unreached = append(unreached, link.reporter^link.peer^suspect.node)
			}
		}
		if len(unreached) >= 2 || longest >= timeout+singleLinkDelay {
			d.blameNode(suspect.node, wire.ImpairmentUnreachable, 0)
			slices.Sort(unreached)
			d.nodes[suspect.node].unreached = unreached[:min(len(unreached), checkPeerCount)]
		}
	}
}

// ListUnexplainedLinks returns the ends of each link that stays silent although neither end is impaired, as when no
// minority of the nodes explains a split of the network.
func (d *Detector) ListUnexplainedLinks() (pairs [][2]model.NodeID) {
	for _, link := range d.listSilentLinks() {
		if !d.isExplained(link) && link.silence >= d.getSilenceTimeout()+splitDelay {
			pairs = append(pairs, newNodePair(link.reporter, link.peer))
		}
	}
	return pairs
}

// HasReportedSilence reports whether reporter's last report says that peer sends it no echo.
func (d *Detector) HasReportedSilence(reporter, peer model.NodeID) bool {
	return slices.ContainsFunc(d.getNode(reporter).silences, func(silence wire.PeerDelay) bool { return silence.Node == peer })
}

// suspect is a node with the links that it explains.
type suspect struct {
	node  model.NodeID
	links []silentLink
}

// findVertexCover returns few nodes that include an end of each link, by taking the node with the most links until none is
// left. Of equal ones it takes the one that was reported more often, whose roles its peers are waiting for.
func findVertexCover(links []silentLink, nodeCount int) (cover []suspect) {
	type degree struct{ linkCount, reportCount int }
	degrees := make([]degree, nodeCount)
	for len(links) > 0 {
		clear(degrees)
		for _, link := range links {
			degrees[link.reporter].linkCount++
			degrees[link.peer].linkCount++
			degrees[link.peer].reportCount++
		}
		highest := slices.MaxFunc(degrees, func(a, b degree) int { return cmp.Or(a.linkCount-b.linkCount, a.reportCount-b.reportCount) })
		taken := suspect{node: model.NodeID(slices.Index(degrees, highest))}
		var remaining []silentLink
		for _, link := range links {
			if link.hasEnd(taken.node) {
				taken.links = append(taken.links, link)
			} else {
				remaining = append(remaining, link)
			}
		}
		cover, links = append(cover, taken), remaining
	}
	return cover
}
