package router

import (
	"fmt"
	"time"

	"github.com/pinecrest-freight/salvor/internal/proto"
)

// formerPrimaryTimeout is how long a write in flight still waits for a node that has lost the partition.
// A live node answers well within it, and a frozen one does not hold the caller until the deadline.
const formerPrimaryTimeout = 250 * time.Millisecond

// route is the cached route of one partition, with all its pending calls.
type route struct {
	state proto.RouteState
	// link is nil unless a node serves the partition.
	link  *nodeLink
	calls callList
}

// checkCall returns the error with which the route refuses call, or nil.
func (r *route) checkCall(call *Call) error {
	switch {
	case r.state == proto.RouteUnavailable:
		return call.newError(ErrUnavailable, nil)
	case r.state == proto.RouteReadOnly && call.isWrite():
		return call.newError(ErrReadOnly, nil)
	}
	return nil
}

func (r *Router) hasRoutes() bool {
	select {
	case <-r.routesReceived:
		return true
	default:
		return false
	}
}

// checkReply refuses routes that do not fit the cluster file.
func (r *Router) checkReply(reply *proto.RoutingReply) error {
	if reply.PartitionCount != 0 && reply.PartitionCount != r.cluster.Partitions {
		return fmt.Errorf("reply has %d partitions, cluster file has %d", reply.PartitionCount, r.cluster.Partitions)
	}
	for _, update := range reply.Routes {
		if int64(update.Partition) >= int64(r.cluster.Partitions) || update.State > proto.RouteWritable {
			return fmt.Errorf("invalid route: partition %d, state %d", update.Partition, update.State)
		}
	}
	return nil
}

// applyReply applies a reply that has passed checkReply. The caller holds the mutex.
func (r *Router) applyReply(reply *proto.RoutingReply) {
	now := r.readClock()
	for _, node := range reply.Nodes {
		r.getLink(node.Node).setAddress(node.Name, node.Address)
	}
	for _, update := range reply.Routes {
		route := &r.routes[update.Partition]
		route.state, route.link = update.State, nil
		if update.State == proto.RouteReadOnly || update.State == proto.RouteWritable {
			route.link = r.getLink(update.Node)
			route.link.interruptBackoff()
		}
		for element := route.calls.head; element != nil; {
			call := element.call
			element = element.next
			r.rerouteCall(call, route, now)
		}
	}
	if len(reply.Routes) > 0 && !r.hasRoutes() {
		close(r.routesReceived)
	}
}

// rerouteCall adapts call to the new state of its route.
func (r *Router) rerouteCall(call *Call, route *route, now time.Duration) {
	call.attemptsStart = now
	switch {
	case call.connection != nil && (route.link == call.link || route.state == proto.RouteReconfiguring):
		// No other node can answer, so the attempt in flight continues.
	case call.connection != nil && call.isWrite():
		call.deadline = min(call.deadline, now+formerPrimaryTimeout)
		r.setWakeTime(call, call.deadline, now)
	default:
		r.redispatchCall(call, now)
	}
}

// redispatchCall starts a new attempt on the current route. call is not a write in flight.
func (r *Router) redispatchCall(call *Call, now time.Duration) {
	call.detach()
	route := &r.routes[call.request.Partition]
	if err := route.checkCall(call); err != nil {
		r.failCall(call, err)
		return
	}
	if call.wakeTime != call.deadline {
		r.setWakeTime(call, call.deadline, now)
	}
	if route.link != nil {
		route.link.enqueueCall(call, now)
	}
}

// getLink returns the link to node, whose address comes from the cluster file until a reply names one.
func (r *Router) getLink(node proto.NodeID) *nodeLink {
	link := r.links[node]
	if link == nil {
		link = &nodeLink{router: r, redial: make(chan struct{}, 1)}
		if int64(node) < int64(len(r.cluster.Nodes)) {
			link.setAddress(r.cluster.Nodes[node].Name, r.cluster.Nodes[node].Address)
		}
		r.links[node] = link
	}
	return link
}
