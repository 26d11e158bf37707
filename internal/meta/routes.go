package meta

import "github.com/pinecrest-freight/salvor/internal/proto"

// routeTable is the routing that subscribers have been told.
type routeTable struct {
	routes []proto.Route
	// changed lists the partitions whose route may differ. It may hold duplicates.
	changed []proto.PartitionID
	// nodesIndex is the Raft entry up to which node addresses have been published.
	nodesIndex uint64
}

func (t *routeTable) markChanged(partition proto.PartitionID) {
	t.changed = append(t.changed, partition)
}

func (s *Service) markAllRoutes() {
	for partition := range s.state.Partitions {
		s.routes.markChanged(proto.PartitionID(partition))
	}
}

// GetRoutes returns the whole published routing, which later PublishRoutes calls update.
func (s *Service) GetRoutes() *proto.RoutingReply {
	return &proto.RoutingReply{PartitionCount: len(s.state.Partitions), Nodes: s.state.listAddresses(0), Routes: s.routes.routes}
}

// listAddresses returns the addresses registered after the Raft entry at index.
func (s *State) listAddresses(index uint64) (addresses []proto.NodeAddress) {
	for node := range s.Nodes {
		if s.Nodes[node].Index > index {
			addresses = append(addresses, s.Nodes[node].Address)
		}
	}
	return addresses
}

// computeRoute routes by the record alone on a follower. The leader also knows which nodes are alive.
func (s *Service) computeRoute(partition proto.PartitionID) proto.Route {
	route := proto.Route{Partition: partition, State: proto.RouteReconfiguring}
	record := s.state.Partitions[partition].Record
	server := record.FindServer()
	if s.leader != nil {
		server = s.leader.getActiveServer(partition)
		if server == nil && !s.leader.isAdvancing(partition) {
			route.State = proto.RouteUnavailable
		}
	}
	if server != nil {
		route.State, route.Node, route.Ballot = proto.RouteWritable, server.Node, record.Ballot
		if record.Sealed {
			route.State = proto.RouteReadOnly
		}
	}
	return route
}

func (s *Service) publishRoutes() {
	table := &s.routes
	if len(table.changed) == 0 && table.nodesIndex == s.state.Applied.Index {
		return
	}
	reply := proto.RoutingReply{PartitionCount: len(s.state.Partitions), Nodes: s.state.listAddresses(table.nodesIndex)}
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
	if len(reply.Routes) > 0 || len(reply.Nodes) > 0 {
		s.driver.PublishRoutes(&reply)
	}
}
