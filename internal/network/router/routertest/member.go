package routertest

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/transport"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// Member is a fake metadata member.
type Member struct {
	*process
	// subscribers maps each subscribed connection to its request's LeaderOnly.
	subscribers   map[*transport.Conn]bool
	redirectCount int
	isFrozen      bool
	isIsolated    bool
}

func startMember(cluster *Cluster, name string) *Member {
	member := &Member{subscribers: map[*transport.Conn]bool{}}
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	member.process = startProcess(cluster, name, member.serveSubscriber)
	return member
}

func (m *Member) serveSubscriber(conn *transport.Conn) {
	message, err := conn.Receive()
	if _, isList := message.(*model.MemberList); isList {
		message, err = conn.Receive()
	}
	if err != nil {
		return
	}
	cluster := m.cluster
	m.answerRequest(conn, message.(*wire.RoutingRequest).LeaderOnly)
	closed := make(chan struct{})
	go func() {
		defer close(closed)
		for message, err := conn.Receive(); err == nil; message, err = conn.Receive() {
			m.answerRequest(conn, message.(*wire.RoutingRequest).LeaderOnly)
		}
	}()
	for isOpen := true; isOpen; {
		select {
		case <-closed:
			isOpen = false
		case <-time.After(500 * time.Millisecond):
		}
		cluster.mutex.Lock()
		if _, isSubscribed := m.subscribers[conn]; isSubscribed && !m.sendMessage(conn, &wire.RoutingReply{}) || !isOpen {
			delete(m.subscribers, conn)
		}
		cluster.mutex.Unlock()
	}
}

// answerRequest sends no routes unasked after a redirect, as a member of the last release.
func (m *Member) answerRequest(conn *transport.Conn, leaderOnly bool) {
	cluster := m.cluster
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	if leaderOnly && m.isIsolated {
		m.sendMessage(conn, &wire.Redirect{})
	} else if leaderOnly && cluster.leader != m.name {
		m.redirectCount++
		m.sendMessage(conn, &wire.Redirect{Leader: cluster.leader})
	} else {
		m.subscribers[conn] = leaderOnly
		m.sendMessage(conn, &wire.RoutingReply{PartitionCount: len(cluster.routes), KeyHash: cluster.Config.KeyHash, Nodes: cluster.addresses, Routes: cluster.routes})
	}
}

// sendMessage returns false if conn is closed.
func (m *Member) sendMessage(conn *transport.Conn, message wire.Message) bool {
	return m.isFrozen || conn.Send(message)
}

// Freeze makes the member silent.
func (m *Member) Freeze() {
	m.cluster.mutex.Lock()
	defer m.cluster.mutex.Unlock()
	m.isFrozen = true
}

// Isolate cuts a follower off from the other members: it names no leader and publishes no change, but still sends keepalives.
func (m *Member) Isolate() {
	m.cluster.mutex.Lock()
	defer m.cluster.mutex.Unlock()
	m.isIsolated = true
}

// GetCounts returns the number of current subscribers, and of all redirected requests.
func (m *Member) GetCounts() (subscriberCount, redirectCount int) {
	m.cluster.mutex.Lock()
	defer m.cluster.mutex.Unlock()
	return len(m.subscribers), m.redirectCount
}

// SetLeader makes name the leader. An empty name means that there is none.
func (c *Cluster) SetLeader(name string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.leader = name
	for _, member := range c.Members {
		for conn, leaderOnly := range member.subscribers {
			if leaderOnly && member.name != name {
				member.sendMessage(conn, &wire.Redirect{Leader: name})
				delete(member.subscribers, conn)
			}
		}
	}
}

// SetRoutes changes routes, and publishes them with the addresses of nodes.
func (c *Cluster) SetRoutes(routes []wire.Route, nodes ...wire.NodeAddress) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, route := range routes {
		c.routes[route.Partition] = route
	}
	for _, node := range nodes { // A client that subscribes again gets the new addresses too.
		c.addresses = append(slices.DeleteFunc(c.addresses, func(known wire.NodeAddress) bool { return known.Node == node.Node }), node)
	}
	for _, member := range c.Members {
		if member.isIsolated {
			continue
		}
		for conn := range member.subscribers {
			member.sendMessage(conn, &wire.RoutingReply{PartitionCount: len(c.routes), KeyHash: c.Config.KeyHash, Nodes: nodes, Routes: routes})
		}
	}
}

// SetRoute changes and publishes one route.
func (c *Cluster) SetRoute(partition model.PartitionID, state wire.RouteState, node model.NodeID) {
	c.SetRoutes([]wire.Route{{Partition: partition, State: state, Node: node}})
}
