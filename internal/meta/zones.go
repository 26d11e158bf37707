package meta

import (
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// getZone returns node's power domain, or "".
func (l *Leader) getZone(node model.NodeID) string { return l.state.GetNode(node).Zone }

// proposeZone stores the zone that a cluster file gives to node, if it is another.
func (l *Leader) proposeZone(node model.NodeID, zone string) {
	if zone != l.getZone(node) {
		l.command.Zones = append(l.command.Zones, metastate.NodeZone{Node: node, Zone: zone})
		l.scheduleBalancing()
	}
}
