package resp

import (
	"context"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/network/router"
	"github.com/pinecrest-freight/salvor/internal/platform/sleep"
)

const (
	// failoverWait bounds the wait for the end of a failover, after which a client would have to ask for the slots again.
	// ioredis waits 1 s for them.
	failoverWait, failoverPollInterval = 600 * time.Millisecond, 10 * time.Millisecond
)

// connectivity says whose view decides that a node is live.
type connectivity uint8

const (
	// routedConnectivity follows the routes, on which all nodes agree.
	routedConnectivity connectivity = iota
	// ownConnectivity also omits a node that this one has just lost, because redis-py uses up its retries long before the routes change.
	ownConnectivity
)

// topology is the slots of a cluster at one time. It is immutable.
type topology struct {
	nodes []router.NodeState
	// self is the index of this node, or -1.
	self   int
	owners slotMap
	// servers is that of router.Router.ListNodes, and isLive tells which nodes can own slots.
	servers []int
	isLive  []bool
	keyMap  model.KeyMap
	// definition has the cluster ports. It may be nil.
	definition *model.Definition
	// advertisedPort is the port that CLUSTER SLOTS and MOVED name: the cluster port once every serving node has one.
	advertisedPort portKind
	// isFailingOver means that the owner of a slot only substitutes for a primary that is about to be replaced.
	isFailingOver, isIsolated bool
}

// readTopology returns nil if no node serves. If the routes outlast a failover, or this node is isolated, the fault is this
// node's, and it must not claim the slots of all others.
func (s *Server) readTopology(view connectivity) *topology { return s.updateTopology(nil, view) }

// updateTopology is readTopology, which reuses the owners of previous if they cannot have changed. previous may be nil.
func (s *Server) updateTopology(previous *topology, view connectivity) *topology {
	nodes, servers := s.router.ListNodes()
	t := &topology{nodes: nodes, servers: servers, isIsolated: s.router.IsIsolated(), definition: s.definition.Load(), advertisedPort: clusterPort}
	t.self = slices.IndexFunc(nodes, func(node router.NodeState) bool { return node.Name == s.nodeName })
	reachesServer := slices.ContainsFunc(nodes, func(node router.NodeState) bool { return node.IsServing && !node.IsUnreachable })
	isLive := make([]bool, len(nodes))
	for index, node := range nodes {
		if node.IsServing && t.definition.GetClusterClientPort(model.NodeID(index)) == 0 {
			t.advertisedPort = proxyPort
		}
		switch {
		case t.isIsolated:
			isLive[index] = node.IsServing && node.Name != s.nodeName
		case view == routedConnectivity:
			isLive[index] = node.IsServing
		case reachesServer:
			isLive[index] = node.IsServing && !node.IsUnreachable
		default:
			isLive[index] = node.IsServing && node.FailureDuration >= s.getRequestTimeout()
		}
	}
	if !slices.Contains(isLive, true) {
		return nil
	}
	t.isLive = isLive
	if t.keyMap, _ = s.router.GetKeyMap(); t.hasSameInputs(previous) {
		t.owners, t.isFailingOver = previous.owners, previous.isFailingOver
		return t
	}
	t.owners = spreadSlots(isLive)
	t.isFailingOver = t.owners.assignToServers(t.keyMap, servers, isLive) && !t.isIsolated
	return t
}

// hasSameInputs reports whether everything that decides the owners is as in other, which may be nil.
func (t *topology) hasSameInputs(other *topology) bool {
	return other != nil && t.self == other.self && t.keyMap == other.keyMap && t.isIsolated == other.isIsolated &&
		slices.Equal(t.isLive, other.isLive) && slices.Equal(t.servers, other.servers)
}

// getAddress returns the address of a port of node. That of the proxy port stands in for a cluster port that node lacks.
func (t *topology) getAddress(node int, port portKind) string {
	listed := config.Node{ClientAddress: t.nodes[node].ClientAddress, ClusterClientPort: t.definition.GetClusterClientPort(model.NodeID(node))}
	if port == proxyPort || listed.ClusterClientPort == 0 {
		return listed.ClientAddress
	}
	return listed.GetClusterClientAddress()
}

// waitForTopology is readTopology after a wait for the first routes and for the end of a failover.
func (s *Server) waitForTopology(view connectivity) *topology {
	ctx, cancel := context.WithTimeout(s.readCtx, failoverWait)
	defer cancel()
	_ = s.router.WaitForRoutes(ctx) // Without routes, no node serves.
	for {
		if t := s.readTopology(view); t == nil || !t.isFailingOver || sleep.ForDuration(ctx, failoverPollInterval) != nil {
			return t
		}
	}
}

func (t *topology) isServing(node int) bool { return node < len(t.nodes) && t.nodes[node].IsServing }

// hasFurtherOwner reports whether a node has slots in t, and does not serve in other.
func (t *topology) hasFurtherOwner(other *topology) bool {
	return slices.ContainsFunc(t.owners, func(owner int) bool { return !other.isServing(owner) })
}
