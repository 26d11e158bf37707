package router

import (
	"cmp"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/platform/clock"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// unreachablePeriod is how long a failed connection or dial counts against a node. The routes follow sooner.
const unreachablePeriod = 2 * time.Second

// NodeState is what a Router knows of one node.
type NodeState struct {
	Name, ClientAddress string
	// IsServing means that a route names the node.
	IsServing bool
	// LastChange is the route that last changed IsServing. Routers that follow the same leader agree on it.
	LastChange RouteID
	// ChangeCount counts the changes of IsServing after the first routes.
	ChangeCount int
	// IsUnreachable means that the Router's own connection to the node has just failed.
	IsUnreachable bool
	// FailureDuration is how long its connections have failed while routes named the node. It is valid if IsUnreachable is set.
	FailureDuration time.Duration
}

// RouteID identifies one grant of a partition to a node.
type RouteID struct {
	Partition model.PartitionID
	Ballot    model.Ballot
}

// servingState is the part of a nodeLink from which its NodeState derives.
type servingState struct {
	clientAddress string
	routeCount    int
	lastChange    RouteID
	changeCount   int
	// unreachableUntil is unreachablePeriod after the last failed connection or dial.
	unreachableUntil time.Duration
	// failingSince is the first such failure since the last successful dial or change of IsServing, or 0.
	failingSince time.Duration
	// undeliverableAt is the last noteUndeliverable for the node.
	undeliverableAt time.Duration
}

func (s *servingState) noteFailure() {
	now := clock.Now()
	s.unreachableUntil, s.failingSince = now+unreachablePeriod, cmp.Or(s.failingSince, now)
}

// countRoute adds change, which is 1 or -1, to the route count of the node of counted, if it has one.
func (r *Router) countRoute(partition model.PartitionID, counted *route, change int) {
	if counted.link == nil {
		return
	}
	serving := &counted.link.serving
	if serving.routeCount += change; serving.routeCount == max(change, 0) && r.hasRoutes() {
		serving.changeCount++
		serving.failingSince = 0
		serving.lastChange = RouteID{partition, counted.ballot}
	}
}

// GetRouteChanges returns a channel, for one receiver, that is ready after a change of any route.
func (r *Router) GetRouteChanges() <-chan struct{} { return r.routeChanges }

// Elements of the servers of ListNodes, for a partition that no node serves.
const (
	ServerNone    = -1
	ServerPending = -2
)

// ListNodes returns the nodes, indexed by model.NodeID, and the index of the server of each partition. An unused ID has the zero NodeState.
func (r *Router) ListNodes() (nodes []NodeState, servers []int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := clock.Now()
	for id, link := range r.links {
		nodes = append(nodes, make([]NodeState, max(0, int(id)+1-len(nodes)))...)
		nodes[id] = NodeState{
			Name: link.name, ClientAddress: link.serving.clientAddress, IsServing: link.serving.routeCount > 0,
			LastChange: link.serving.lastChange, ChangeCount: link.serving.changeCount,
			IsUnreachable:   link.connection == nil && now < link.serving.unreachableUntil,
			FailureDuration: now - cmp.Or(link.serving.failingSince, now),
		}
	}
	return nodes, r.listServers()
}

// listServers returns a slice that never changes.
func (r *Router) listServers() []int {
	if r.servers != nil || r.routes == nil {
		return r.servers
	}
	r.servers = make([]int, len(r.routes))
	for index := range r.routes {
		if route := &r.routes[index]; route.link != nil {
			r.servers[index] = int(route.link.node)
		} else if r.servers[index] = ServerNone; route.state == wire.RouteReconfiguring {
			r.servers[index] = ServerPending
		}
	}
	return r.servers
}
