package resp

import (
	"fmt"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/network/router"
)

// redis-py and go-redis keep a node for as long as it accepts connections. So a node that owns no slot answers their
// cluster clients with MOVED to another node. They resend only the commands that got it, none of which has started.
//
// Invariant: after one redirected command, each that has arrived with it is redirected too, so none overtakes a resend.

// checkHandover returns the redirection of command to the owner of its slot, or nil.
func (c *connection) checkHandover(command *command) error {
	tracker := &c.slots
	if command.arrivalTime >= tracker.nextCheckAt && (!tracker.hasRedirected || !command.arrivedWithPrevious) {
		current := c.server.getOwnedSlots(command.arrivalTime)
		tracker.setOwnedSlots(current.routedRanges, command.arrivalTime)
		tracker.successors = current.successors
	}
	slot := computeSlot(command.arguments[0])
	if tracker.noteSlot(slot); tracker.use != slotUseProven {
		return nil
	}
	for _, successor := range tracker.successors {
		if slices.ContainsFunc(successor.ranges, func(slots slotRange) bool { return slots.first <= slot && slot <= slots.last }) {
			tracker.hasRedirected = true
			return fmt.Errorf("MOVED %d %s:%d", slot, successor.host, successor.port)
		}
	}
	return nil
}

// listRoutedSlots returns the slots that other nodes advertise for this one while it serves. Its own failed connections
// do not change them, so a cluster client is recognized even after the node has lost its slots.
func (s *Server) listRoutedSlots() []slotRange {
	nodes := s.router.ListNodes()
	self := slices.IndexFunc(nodes, func(node router.NodeState) bool { return node.Name == s.nodeName })
	isLive := make([]bool, len(nodes))
	for index, node := range nodes {
		isLive[index] = node.IsServing || index == self
	}
	owners := assignSlots(isLive)
	return owners.listRanges(func(block int) bool { return owners[block] == self })
}
