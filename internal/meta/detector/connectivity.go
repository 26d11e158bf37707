package detector

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// echo is a round trip to peer, which a heartbeat reported at reportedAt.
type echo struct {
	peer       model.NodeID
	reportedAt time.Duration
}

// addEchoes keeps the round trips of the last silence timeout.
func (d *Detector) addEchoes(state *nodeState, roundTrips []wire.PeerDelay) {
	oldest := d.now - d.lease - retransmissionTimeout
	state.echoes = slices.DeleteFunc(state.echoes, func(known echo) bool { return known.reportedAt < oldest })
	for _, roundTrip := range roundTrips {
		state.echoes = append(state.echoes, echo{roundTrip.Node, d.now})
	}
}

// findConnectedMajority returns the nodes that recent echoes connect, if they are a majority of the steady ones, or nil.
func (d *Detector) findConnectedMajority() map[model.NodeID]bool {
	neighbours := make([][]model.NodeID, len(d.nodes))
	for index, state := range d.nodes {
		for _, known := range state.echoes {
			if node := model.NodeID(index); d.isSteady(node) && d.isSteady(known.peer) {
				neighbours[node], neighbours[known.peer] = append(neighbours[node], known.peer), append(neighbours[known.peer], node)
			}
		}
	}
	steadyCount := d.countNodes(d.isSteady)
	for first := range model.NodeID(len(d.nodes)) {
		component := map[model.NodeID]bool{}
		for queue := []model.NodeID{first}; len(queue) > 0; queue = queue[1:] {
			node := queue[0]
			component[node], queue, neighbours[node] = true, append(queue, neighbours[node]...), nil
		}
		if 2*len(component) > steadyCount {
			return component
		}
	}
	return nil
}

// findReconnected marks the impaired nodes that explain none of links: they are in the connected majority, and each of their silent
// links ends outside it, at a node that another working one does not reach either. Their verdicts must not hide that newer fault.
func (d *Detector) findReconnected(links []silentLink) {
	isSuspected := make(map[model.NodeID]bool)
	for _, link := range links {
		isSuspected[link.peer] = isSuspected[link.peer] || !d.IsImpaired(link.reporter)
		isSuspected[link.reporter] = isSuspected[link.reporter] || !d.IsImpaired(link.peer)
	}
	var majority map[model.NodeID]bool
	if len(links) > 0 {
		majority = d.findConnectedMajority()
	}
	for index, state := range d.nodes {
		state.isReconnected = majority[model.NodeID(index)]
	}
	for _, link := range links {
		for _, ends := range []nodePair{{link.reporter, link.peer}, {link.peer, link.reporter}} {
			if majority[ends[1]] || !isSuspected[ends[1]] {
				d.nodes[ends[0]].isReconnected = false
			}
		}
	}
}

// IsCutOff reports whether node is impaired, and not known to be on the majority's side of the silent links.
func (d *Detector) IsCutOff(node model.NodeID) bool {
	return d.IsImpaired(node) && !d.nodes[node].isReconnected
}

func (d *Detector) isReachable(node model.NodeID) bool { return d.isSteady(node) && !d.IsCutOff(node) }
