package meta

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// routeTable is the routing that subscribers have been told.
type routeTable struct {
	routes []wire.Route
	// changed lists the partitions whose route may differ. It may hold duplicates.
	changed []model.PartitionID
	// nodesIndex is the Raft entry up to which node addresses have been published.
	nodesIndex uint64
	// ownIndex is the argument of listOwnAddresses.
	ownIndex uint64
	// isWithheld is set while a subscriber may have been sent no routes.
	isWithheld bool
}

func (t *routeTable) markChanged(partition model.PartitionID) {
	t.changed = append(t.changed, partition)
}

func (s *Service) markAllRoutes() {
	for partition := range s.state.Partitions {
		s.routes.markChanged(model.PartitionID(partition))
	}
}

// withholdsRoutes reports whether the records may have been rolled back, so that the routes which clients have cached may be
// newer.
func (s *Service) withholdsRoutes() bool {
	l := s.leader
	return s.state.Rollback != "" || l != nil && (l.halted || l.awaitsContradiction())
}

// awaitsContradiction reports whether a running node may yet reveal a rollback, which it does within settleTimeout.
func (l *Leader) awaitsContradiction() bool { return !l.settled && l.now-l.startedAt < settleTimeout }

// GetRoutes returns the whole published routing, which later PublishRoutes calls update.
func (s *Service) GetRoutes() *wire.RoutingReply {
	reply := &wire.RoutingReply{PartitionCount: len(s.state.Partitions)}
	if s.routes.isWithheld = s.routes.isWithheld || s.withholdsRoutes(); !s.routes.isWithheld {
		reply.Nodes, reply.Routes = s.listOwnAddresses(0, new(uint64)), s.routes.routes
	}
	return reply
}

// computeRoute routes by the record alone on a follower. The leader also knows which nodes are alive.
func (s *Service) computeRoute(partition model.PartitionID) wire.Route {
	route := wire.Route{Partition: partition, State: wire.RouteReconfiguring}
	record := s.state.Partitions[partition].Record
	server := record.FindServer()
	if s.leader != nil {
		server = s.leader.getActiveServer(partition)
		if server == nil && !s.leader.isAdvancing(partition) {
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

// hasNewRoute reports whether the published route is outdated. That is cheap to check while the partition is in the CPU's cache.
func (s *Service) hasNewRoute(partition model.PartitionID) bool {
	return int(partition) >= len(s.routes.routes) || s.routes.routes[partition] != s.computeRoute(partition)
}

func (s *Service) publishRoutes() {
	table := &s.routes
	isCurrent := len(table.changed) == 0 && table.nodesIndex == s.state.Applied.Index && table.ownIndex == s.addresses.firstOwnIndex
	if isCurrent && !table.isWithheld || s.withholdsRoutes() {
		return
	}
	reply := wire.RoutingReply{PartitionCount: len(s.state.Partitions), Nodes: s.listOwnAddresses(table.nodesIndex, &table.ownIndex)}
	for _, partition := range table.changed {
		route := s.computeRoute(partition)
		if int(partition) == len(table.routes) {
			table.routes = append(table.routes, route)
		} else if table.routes[partition] == route {
			continue
		}
		table.routes[partition], reply.Routes = route, append(reply.Routes, route)
	}
	table.changed, table.nodesIndex = table.changed[:0], s.state.Applied.Index
	if table.isWithheld {
		table.isWithheld, reply.Nodes, reply.Routes = false, s.listOwnAddresses(0, &table.ownIndex), slices.Clone(table.routes)
	}
	if len(reply.Routes) > 0 || len(reply.Nodes) > 0 {
		s.driver.PublishRoutes(&reply)
	}
}
