package resp

import (
	"crypto/sha256"
	"errors"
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

func (s *Server) getClientAddress() string {
	id, _ := s.cluster.FindNode(s.nodeName)
	return s.cluster.Nodes[id].ClientAddress
}

// listShards returns the nodes that have slots. If no node serves, this one has all.
func (s *Server) listShards() []shard {
	nodes, ranges := []router.NodeState{{Name: s.nodeName, ClientAddress: s.getClientAddress()}}, []slotRange{{last: model.SlotCount - 1}}
	if current := s.waitForTopology(ownConnectivity); current != nil {
		nodes, ranges = current.nodes, current.owners.listRanges(includeAll)
	}
	shards := make([]shard, len(nodes))
	for index, node := range nodes {
		host, portText, _ := net.SplitHostPort(node.ClientAddress) // A valid cluster file supplied the address.
		port, _ := strconv.Atoi(portText)
		shards[index] = shard{id: s.computeNodeID(node.Name), host: host, port: port, isSelf: node.Name == s.nodeName}
	}
	for _, slots := range ranges {
		shards[slots.owner].ranges = append(shards[slots.owner].ranges, slots)
	}
	return slices.DeleteFunc(shards, func(shard shard) bool { return len(shard.ranges) == 0 })
}

// refuseIfIsolated makes a library ask another node for the slots, and keep those that it has if none answers.
func refuseIfIsolated(describe func(*connection, [][]byte) (any, error)) func(*connection, [][]byte) (any, error) {
	return func(c *connection, arguments [][]byte) (any, error) {
		if c.server.router.IsIsolated() {
			return nil, errors.New("UNAVAILABLE the slots are unknown: this node reaches no metadata leader and at most a minority of the other nodes")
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
	for _, shard := range c.server.listShards() {
		var bounds []any
		for _, slots := range shard.ranges {
			bounds = append(bounds, slots.first, slots.last)
		}
		node := mapReply{"id", shard.id, "port", shard.port}
		if c.server.endpoint.Credential != nil {
			node = append(node, "tls-port", shard.port)
		}
		node = append(node, "ip", shard.host, "endpoint", shard.host, "role", "master", "replication-offset", 0, "health", "online")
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
	shardCount := len(c.server.listShards())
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
