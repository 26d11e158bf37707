package resp

import (
	"crypto/sha256"
	"fmt"
	"net"
	"slices"
	"strconv"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/router"
)

// shard is a node that is advertised to cluster clients.
type shard struct {
	// id has the 40 hexadecimal digits of a Redis node ID.
	id, host string
	port     int
	isSelf   bool
	ranges   []slotRange
}

var clusterSubcommands = []subcommand{
	{"SLOTS", 0, 0, refuseIfIsolated(describeSlots)},
	{"SHARDS", 0, 0, refuseIfIsolated(describeShards)},
	{"NODES", 0, 0, refuseIfIsolated(describeNodes)},
	{"INFO", 0, 0, describeCluster},
	{"KEYSLOT", 1, 1, func(_ *connection, arguments [][]byte) (any, error) { return model.ComputeSlot(arguments[0]), nil }},
	{"MYID", 0, 0, func(c *connection, _ [][]byte) (any, error) { return c.server.computeNodeID(c.server.nodeName), nil }},
}

func (s *Server) computeNodeID(name string) string {
	return fmt.Sprintf("%.20x", sha256.Sum256([]byte(s.cluster.ID+"/"+name)))
}

// getAdvertisedTopology returns the slots for a client, or nil if no node serves.
func (s *Server) getAdvertisedTopology() *topology {
	current := s.waitForTopology(ownConnectivity)
	if current != nil && current.advertisedPort == clusterPort {
		// A substitute for a node that only this one has lost would redirect to that node, and its SCAN would omit these slots.
		return s.updateTopology(current, routedConnectivity)
	}
	return current
}

// getOwnShard returns this node without slots, by its port of the given kind if it has that.
func (s *Server) getOwnShard(port portKind) shard {
	id, _ := s.cluster.FindNode(s.nodeName)
	node := s.cluster.Nodes[id]
	if port == clusterPort && node.ClusterClientPort != 0 {
		return s.newShard(s.nodeName, node.GetClusterClientAddress())
	}
	return s.newShard(s.nodeName, node.ClientAddress)
}

func (s *Server) newShard(name, address string) shard {
	host, portText, _ := net.SplitHostPort(address) // A valid cluster file supplied the address.
	port, _ := strconv.Atoi(portText)
	return shard{id: s.computeNodeID(name), host: host, port: port, isSelf: name == s.nodeName}
}

// listShards returns the nodes that have slots, and this one in any case. If no node serves, this one has all slots.
func (s *Server) listShards() []shard {
	current := s.getAdvertisedTopology()
	if current == nil {
		port, definition := proxyPort, s.definition.Load()
		if id, isDefined := definition.FindNode(s.nodeName); isDefined && definition.GetClusterClientPort(id) != 0 {
			port = clusterPort
		}
		own := s.getOwnShard(port)
		own.ranges = []slotRange{{last: model.SlotCount - 1}}
		return []shard{own}
	}
	shards := make([]shard, len(current.nodes))
	for index, node := range current.nodes {
		shards[index] = s.newShard(node.Name, current.getAddress(index, current.advertisedPort))
	}
	for _, slots := range current.owners.listRanges(includeAll) {
		shards[slots.owner].ranges = append(shards[slots.owner].ranges, slots)
	}
	if current.self < 0 {
		shards = append(shards, s.getOwnShard(current.advertisedPort))
	}
	return slices.DeleteFunc(shards, func(shard shard) bool { return len(shard.ranges) == 0 && !shard.isSelf })
}

func (s *Server) listSlotOwners() []shard {
	return slices.DeleteFunc(s.listShards(), func(shard shard) bool { return len(shard.ranges) == 0 })
}

// refuseIfIsolated makes a library ask another node for the slots, and keep those that it has if none answers.
func refuseIfIsolated(describe func(*connection, [][]byte) (any, error)) func(*connection, [][]byte) (any, error) {
	return func(c *connection, arguments [][]byte) (any, error) {
		if c.server.router.IsIsolated() {
			return nil, errIsolated
		}
		c.paceSlotRequests()
		return describe(c, arguments)
	}
}

func describeSlots(c *connection, _ [][]byte) (any, error) {
	var reply [][]any
	for _, shard := range c.server.listShards() {
		for _, slots := range shard.ranges {
			reply = append(reply, []any{slots.first, slots.last, []any{shard.host, shard.port, shard.id}})
		}
	}
	slices.SortFunc(reply, func(a, b []any) int { return a[0].(int) - b[0].(int) })
	return reply, nil
}

func describeShards(c *connection, _ [][]byte) (any, error) {
	var reply []any
	portField := "port"
	if c.server.endpoint.Credential != nil {
		portField = "tls-port"
	}
	for _, shard := range c.server.listSlotOwners() {
		var bounds []any
		for _, slots := range shard.ranges {
			bounds = append(bounds, slots.first, slots.last)
		}
		node := mapReply{
			"id", shard.id, portField, shard.port, "ip", shard.host, "endpoint", shard.host, "role", "master", "replication-offset", 0, "health", "online",
		}
		reply = append(reply, mapReply{"slots", bounds, "nodes", []any{node}})
	}
	return reply, nil
}

func describeNodes(c *connection, _ [][]byte) (any, error) {
	var text []byte
	for _, shard := range c.server.listShards() {
		flags := "master"
		if shard.isSelf {
			flags = "myself,master"
		}
		text = fmt.Appendf(text, "%s %s:%d@0 %s - 0 0 0 connected", shard.id, shard.host, shard.port, flags)
		for _, slots := range shard.ranges {
			text = fmt.Appendf(text, " %d-%d", slots.first, slots.last)
		}
		text = append(text, '\n')
	}
	return string(text), nil
}

// describeCluster reports the state ok while any partition has a server. With another, ioredis would stop using those that serve.
func describeCluster(c *connection, _ [][]byte) (any, error) {
	shardCount := len(c.server.listSlotOwners())
	_, servers := c.server.router.ListNodes()
	keyMap, _ := c.server.router.GetKeyMap()
	state, failedCount := "fail", model.SlotCount
	if slices.ContainsFunc(servers, func(server int) bool { return server != router.ServerNone }) {
		state, failedCount = "ok", countFailedSlots(keyMap, servers)
	}
	return fmt.Sprintf("cluster_state:%s\r\ncluster_slots_assigned:%d\r\ncluster_slots_ok:%d\r\ncluster_slots_pfail:0\r\n"+
		"cluster_slots_fail:%d\r\ncluster_known_nodes:%[5]d\r\ncluster_size:%[5]d\r\ncluster_current_epoch:0\r\ncluster_my_epoch:0\r\n",
		state, model.SlotCount, model.SlotCount-failedCount, failedCount, shardCount), nil
}

// countFailedSlots counts the slots with keys in a partition that has no server. Under model.KeyHashCRC32, each slot has keys in all.
func countFailedSlots(keyMap model.KeyMap, servers []int) (count int) {
	if !slices.ContainsFunc(servers, func(server int) bool { return server < 0 }) {
		return 0
	} else if keyMap.Hash != model.KeyHashSlot {
		return model.SlotCount
	}
	for slot := range model.SlotCount {
		for partition := range keyMap.ListSlotShares(slot) {
			if servers[partition] < 0 {
				count++
				break
			}
		}
	}
	return count
}
