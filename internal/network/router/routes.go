package router

import (
	"fmt"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/platform/clock"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// route is the cached route of one partition, with all its pending calls.
type route struct {
	state wire.RouteState
	// link is nil unless a node serves the partition.
	link   *nodeLink
	ballot model.Ballot
	// calls is in the order of their sequences, of which lastSequence is the highest.
	calls        callList
	lastSequence uint64
}

func (r *route) addCall(call *Call) {
	r.lastSequence++
	call.request.Write.Sequence = r.lastSequence
	r.calls.pushBack(&call.routeElement, call)
}

// checkCall returns the error with which the route refuses call, or nil. A route proves nothing about earlier attempts.
func (r *route) checkCall(call *Call) error {
	switch {
	case call.attempts.MayHaveEffect():
	case r.state == wire.RouteUnavailable:
		return call.newError(ErrUnavailable, nil)
	case r.state == wire.RouteReadOnly && call.isWrite():
		return call.newError(ErrReadOnly, errLoneReplica)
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
func (r *Router) checkReply(reply *wire.RoutingReply) error {
	if reply.PartitionCount != 0 && reply.PartitionCount != r.cluster.Partitions {
		return fmt.Errorf("reply has %d partitions, cluster file has %d", reply.PartitionCount, r.cluster.Partitions)
	} else if !reply.KeyHash.IsKnown() {
		return fmt.Errorf("the cluster has %s, which needs a newer program", reply.KeyHash)
	}
	for _, update := range reply.Routes {
		if int64(update.Partition) >= int64(r.cluster.Partitions) || update.State > wire.RouteWritable {
			return fmt.Errorf("invalid route: partition %d, state %d", update.Partition, update.State)
		}
	}
	return nil
}

// applyReply applies a reply that has passed checkReply. The caller holds the mutex.
func (r *Router) applyReply(reply *wire.RoutingReply) {
	now := clock.Now()
	for _, node := range reply.Nodes {
		r.getLink(node.Node).setAddress(node)
	}
	if reply.PartitionCount != 0 {
		r.adoptKeyHash(reply.KeyHash, now)
	}
	reopenedCount := 0
	for _, update := range reply.Routes {
		route := &r.routes[update.Partition]
		previous := *route
		if update.State == wire.RouteWritable && previous.state != wire.RouteWritable {
			reopenedCount++
		}
		route.state, route.link, route.ballot = update.State, nil, update.Ballot
		if update.State == wire.RouteReadOnly || update.State == wire.RouteWritable {
			route.link = r.getLink(update.Node)
			route.link.interruptBackoff()
		}
		r.countRoute(update.Partition, route, 1)
		r.countRoute(update.Partition, &previous, -1)
		for element := route.calls.head; element != nil; {
			call := element.call
			element = element.next
			r.rerouteCall(call, route, now)
		}
	}
	if reopenedCount >= burstPartitionCount && r.hasRoutes() {
		r.burstEndsAt = now + burstDuration
	}
	if len(reply.Routes) == 0 {
		return
	}
	if r.servers = nil; !r.hasRoutes() {
		close(r.routesReceived)
	}
	select {
	case r.routeChanges <- struct{}{}:
	default:
	}
}

// rerouteCall adapts call to the new state of its route.
func (r *Router) rerouteCall(call *Call, route *route, now time.Duration) {
	call.attemptsStart = now
	// An attempt in flight continues while no other node can answer it.
	mustWait := route.state == wire.RouteReconfiguring || route.link == nil && call.isWrite()
	if call.connection == nil || route.link != call.link && !mustWait {
		r.redispatchCall(call, now)
	}
	if route.state == wire.RouteUnavailable && call.attempts.MayHaveEffect() {
		r.suspendWrite(call)
	}
}

// redispatchCall starts a new attempt on the current route.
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
		route.link.startFlush()
	}
}

func (r *Router) getLink(node model.NodeID) *nodeLink {
	link := r.links[node]
	if link == nil {
		link = &nodeLink{router: r, node: node, redial: make(chan struct{}, 1)}
		r.links[node] = link
	}
	return link
}
