package detector

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// One broken link impairs one of its ends, which goes on forwarding the requests of its standalone clients. Those fail for each
// partition whose primary is the other end, the far end. Once one of them has been overdue, that should be no primary either. There is at
// most one at a time, because its primaries move to the other nodes.

// farEnd is the only peer that the impaired node does not reach, if isKnown.
type farEnd struct {
	isKnown        bool
	node, impaired model.NodeID
}

// updateFarEnd keeps the far end for as long as the impairment lasts, so that a link that comes and goes moves no primary back.
func (d *Detector) updateFarEnd(links []silentLink) {
	if known := d.farEnd; known.isKnown && !d.reachesAllBut(known.impaired, known.node, links) {
		d.farEnd = farEnd{}
	}
	for _, link := range links {
		for _, ends := range []nodePair{{link.reporter, link.peer}, {link.peer, link.reporter}} {
			if d.farEnd.isKnown || link.silence < d.getSilenceTimeout()+splitDelay || !slices.Contains(d.nodes[ends[0]].unforwarded, ends[1]) {
				continue
			}
			if d.isWorking(ends[1]) && d.reachesAllBut(ends[0], ends[1], links) && len(d.nodes[ends[0]].echoes) > 0 {
				d.farEnd = farEnd{true, ends[1], ends[0]}
			}
		}
	}
}

// reachesAllBut reports whether node is impaired as unreachable, and has no broken link except the one to peer.
func (d *Detector) reachesAllBut(node, peer model.NodeID, links []silentLink) bool {
	state := d.nodes[node]
	return state.impairment == wire.ImpairmentUnreachable && state.isConnected && !slices.ContainsFunc(links, func(link silentLink) bool {
		return link.hasEnd(node) && !link.hasEnd(peer) && link.silence >= d.getSilenceTimeout()
	})
}

// GetFarEnd returns the only node that an impaired one does not reach.
func (d *Detector) GetFarEnd() (node model.NodeID, isKnown bool) {
	return d.farEnd.node, d.farEnd.isKnown
}
