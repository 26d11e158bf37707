// Package routing publishes the server of each partition, and the addresses of the nodes. Followers run it too.
package routing

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/meta/leadership"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// A cluster that was cloned from its disks has the original's node addresses in its state, and the original accepts
// its connections. So a member hands out an address only if it was stored no earlier than one that is known to belong
// to this deployment: one in the member's cluster file, or that of a run which has sent it a heartbeat. A follower
// gets no heartbeat, so it also takes what its leader knows.

// During a mass recovery, publications are publishIntervalPerPartition apart for each partition of the cluster. Each costs one write
// for each subscriber, and a route that changes twice meanwhile is sent once.
const publishIntervalPerPartition = 500 * time.Nanosecond

// Publisher is the routing that subscribers have been told.
type Publisher struct {
	member *leadership.Member

	// leader is nil on a follower.
	leader Leader
	routes []wire.Route
	// changed lists the partitions whose route may differ. It may hold duplicates.
	changed []model.PartitionID
	// nodesIndex is the Raft entry up to which node addresses have been published.
	nodesIndex uint64
	// ownIndex is the argument of ListOwnAddresses.
	ownIndex uint64
	// publishedAt is the time of the last publication.
	publishedAt time.Duration
	// isWithheld is set while a subscriber may have been sent no routes.
	isWithheld bool
	// firstOwnIndex is the lowest NodeRecord.Index that is known to, or 0.
	firstOwnIndex uint64
	// comparedIndex is the applied entry at the last comparison with the cluster file, and lastAddressIndex the highest
	// NodeRecord.Index then.
	comparedIndex, lastAddressIndex uint64
	// lastAddresses is the result of ListOwnAddresses for lastQuery.
	lastQuery     addressQuery
	lastAddresses []wire.NodeAddress
}

func NewPublisher(member *leadership.Member) *Publisher {
	return &Publisher{member: member}
}

func (p *Publisher) MarkRouteChanged(partition model.PartitionID) {
	p.changed = append(p.changed, partition)
}

func (p *Publisher) MarkAllRoutes() {
	for partition := range p.member.State.Partitions {
		p.MarkRouteChanged(model.PartitionID(partition))
	}
}

// withholdsRoutes reports whether the records may have been rolled back, so that the routes which clients have cached may be
// newer.
func (p *Publisher) withholdsRoutes() bool {
	return p.member.State.Rollback != "" || p.leader != nil && p.leader.MayBeRolledBack()
}

// NewRoutingReply returns a reply without routes.
func (p *Publisher) NewRoutingReply() *wire.RoutingReply {
	return &wire.RoutingReply{PartitionCount: len(p.member.State.Partitions), KeyHash: p.member.GetDefinition().KeyHash}
}

// GetRoutes returns the whole published routing, which later PublishRoutes calls update.
func (p *Publisher) GetRoutes() *wire.RoutingReply {
	reply := p.NewRoutingReply()
	if p.isWithheld = p.isWithheld || p.withholdsRoutes(); !p.isWithheld {
		reply.Nodes, reply.Routes = p.ListOwnAddresses(0, new(uint64)), p.routes
	}
	return reply
}

// computeRoute routes by the record alone on a follower. The leader also knows which nodes are alive.
func (p *Publisher) computeRoute(partition model.PartitionID) wire.Route {
	route := wire.Route{Partition: partition, State: wire.RouteReconfiguring}
	record := p.member.State.Partitions[partition].Record
	server := record.FindServer()
	if p.leader != nil {
		server = p.leader.GetActiveServer(partition)
		if server == nil && !p.leader.IsAdvancing(partition) {
			route.State = wire.RouteUnavailable
		}
	}
	if server != nil {
		route.State, route.Node, route.Ballot = wire.RouteWritable, server.Node, record.Ballot
		if record.Sealed {
			route.State = wire.RouteReadOnly
		}
	}
	return route
}

// HasNewRoute reports whether the published route is outdated. That is cheap to check while the partition is in the CPU's cache.
func (p *Publisher) HasNewRoute(partition model.PartitionID) bool {
	return int(partition) >= len(p.routes) || p.routes[partition] != p.computeRoute(partition)
}

func (p *Publisher) PublishRoutes() {
	isCurrent := len(p.changed) == 0 && p.nodesIndex == p.member.State.Applied.Index && p.ownIndex == p.firstOwnIndex
	if isCurrent && !p.isWithheld || p.withholdsRoutes() || p.isPaced() {
		return
	}
	reply := *p.NewRoutingReply()
	reply.Nodes = p.ListOwnAddresses(p.nodesIndex, &p.ownIndex)
	for _, partition := range p.changed {
		route := p.computeRoute(partition)
		if int(partition) == len(p.routes) {
			p.routes = append(p.routes, route)
		} else if p.routes[partition] == route {
			continue
		}
		p.routes[partition], reply.Routes = route, append(reply.Routes, route)
	}
	p.changed, p.nodesIndex = p.changed[:0], p.member.State.Applied.Index
	if p.isWithheld {
		p.isWithheld, reply.Nodes, reply.Routes = false, p.ListOwnAddresses(0, &p.ownIndex), slices.Clone(p.routes)
	}
	if len(reply.Routes) > 0 || len(reply.Nodes) > 0 {
		p.publishedAt = p.member.Driver.Now()
		p.member.Driver.PublishRoutes(&reply)
	}
}

func (p *Publisher) isPaced() bool {
	return p.leader != nil && p.leader.IsRecoveringMany() &&
		p.member.Driver.Now() < p.publishedAt+(time.Duration(len(p.routes))*publishIntervalPerPartition).Truncate(time.Millisecond)
}

// GetCopies returns the copies in partition's record.
func (p *Publisher) GetCopies(partition model.PartitionID) []model.Copy {
	return p.member.State.Partitions[partition].Record.Copies
}

// Leader is what a leader knows beyond the records.
type Leader interface {
	GetActiveServer(model.PartitionID) *model.Copy
	IsAdvancing(model.PartitionID) bool
	IsRecoveringMany() bool
	MayBeRolledBack() bool
}

// SetLeader begins a leadership, or ends it if leader is nil.
func (p *Publisher) SetLeader(leader Leader) {
	p.leader = leader
	p.MarkAllRoutes()
}
