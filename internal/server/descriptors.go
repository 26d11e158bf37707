package server

import (
	"cmp"
	"fmt"
	"math"

	"golang.org/x/sys/unix"

	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/network/credentials"
	"github.com/pinecrest-freight/salvor/internal/network/resp"
	"github.com/pinecrest-freight/salvor/internal/network/transport"
	"github.com/pinecrest-freight/salvor/internal/storage/archive/objectstore"
)

// Descriptors that a process needs whatever its limit.
const (
	// runtimeDescriptorCount covers the standard streams, the poller, the listeners with one socket each that awaits
	// admission, the directory lock, the mark, name lookups and the fault layer.
	runtimeDescriptorCount = 32
	// nodeFileCount covers the log, the identity, the quarantine, and one direct read or directory for each table worker.
	nodeFileCount = 96
	// memberFileCount covers Raft's log, state and snapshots.
	memberFileCount = 32
	// metaLinkCount is a node's connections to one member: its link, and its router's two attempts to subscribe.
	metaLinkCount = 3
	// raftStreamCount is the streams from one member to another.
	raftStreamCount = 8
	// peerLinkCount is the connections from one node to another: live, bulk, and forwarded requests.
	peerLinkCount = 2 + transport.BulkStripeCount
)

// DescriptorBudget divides a process's file descriptors among their uses, so that no use can exhaust another's.
type DescriptorBudget struct {
	// NodeCount is the number of nodes whose connections are covered. It is at least that of the cluster file.
	NodeCount int
	// InboundPeerCount covers the connections from those nodes, and from members.
	InboundPeerCount int
	// HandshakeCount covers the connections to the first port whose purpose is not known yet.
	HandshakeCount int
	GoClientCount  int
	// HTTPCount applies to each port that serves HTTP.
	HTTPCount      int
	RESPCount      int
	TableFileCount int
	// ArchiveCount applies to the cluster's archive, and again to the source of a restore.
	ArchiveCount int
}

// maxDescriptorBudget is the budget under an ample limit.
var maxDescriptorBudget = DescriptorBudget{
	NodeCount: 2 * config.MaxNodeCount, InboundPeerCount: 2 * config.MaxNodeCount * peerLinkCount,
	HandshakeCount: 1024, HTTPCount: 1024, GoClientCount: 16384, RESPCount: resp.MaxConnectionCount, TableFileCount: 1 << 17,
	ArchiveCount: objectstore.MaxRequestCount,
}

// descriptorUse is a count of DescriptorBudget that grows with the limit.
type descriptorUse struct {
	count            *int
	minimum, maximum int
	// cost is the descriptors for each unit of count.
	cost int
	// weight is the use's share of the descriptors beyond the minimums.
	weight int
}

// PlanDescriptors returns the budget of a process under its RLIMIT_NOFILE, or an error if that is too low for cluster.
func PlanDescriptors(cluster *config.Cluster, role credentials.Role) (DescriptorBudget, error) {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		return DescriptorBudget{}, fmt.Errorf("read RLIMIT_NOFILE: %w", err)
	}
	return divideDescriptors(int(min(limit.Cur, math.MaxInt32)), role, len(cluster.Nodes), len(cluster.Metas))
}

func divideDescriptors(limit int, role credentials.Role, nodeCount, memberCount int) (DescriptorBudget, error) {
	var budget DescriptorBudget
	maximum := maxDescriptorBudget
	handshakes := descriptorUse{&budget.HandshakeCount, 32, maximum.HandshakeCount, 1, 1}
	// A use that reaches its maximum leaves the rest of its share to the later ones.
	uses := []descriptorUse{
		{&budget.ArchiveCount, 8, maximum.ArchiveCount, 2, 1},
		{&budget.RESPCount, 32, maximum.RESPCount, 1, 13},
		{&budget.HTTPCount, 16, maximum.HTTPCount, 1, 1},
		handshakes,
		{&budget.TableFileCount, 128, maximum.TableFileCount, 1, 9},
		{&budget.GoClientCount, 16, maximum.GoClientCount, 1, 2},
		{&budget.NodeCount, nodeCount, maximum.NodeCount, 2 * peerLinkCount, 2},
	}
	required := runtimeDescriptorCount + nodeFileCount + memberCount*metaLinkCount + resp.RefusalCount
	inboundPerNode, inboundRaftCount := peerLinkCount, 0
	if role == credentials.RoleMeta {
		uses = []descriptorUse{
			handshakes,
			{&budget.HTTPCount, 16, maximum.HTTPCount, 2, 2},
			{&budget.GoClientCount, 16, maximum.GoClientCount, 1, 8},
			{&budget.NodeCount, nodeCount, maximum.NodeCount, metaLinkCount, 2},
		}
		inboundPerNode, inboundRaftCount = metaLinkCount, (memberCount-1)*raftStreamCount
		required = runtimeDescriptorCount + memberFileCount + 2*inboundRaftCount
	}
	totalWeight := 0
	for _, use := range uses {
		required += use.minimum * use.cost
		totalWeight += use.weight
	}
	if limit < required {
		return DescriptorBudget{}, fmt.Errorf("the file descriptor limit (RLIMIT_NOFILE) is %d, and 'salvor %s' needs at least %d in a cluster "+
			"of %d nodes: raise the hard limit with 'ulimit -n' or LimitNOFILE", limit, role, required, nodeCount)
	}
	surplus := limit - required
	for _, use := range uses {
		added := min(use.maximum-use.minimum, surplus*use.weight/totalWeight/use.cost)
		*use.count, surplus, totalWeight = use.minimum+added, surplus-added*use.cost, totalWeight-use.weight
	}
	budget.InboundPeerCount = budget.NodeCount*inboundPerNode + inboundRaftCount
	return budget, nil
}

func (p *Process) getBudget() DescriptorBudget { return cmp.Or(p.Descriptors, maxDescriptorBudget) }

// newDialQuotas keeps bulk transfers and forwarded requests from taking the descriptors of replication when the
// cluster has outgrown NodeCount. The connections to members are few, and are always allowed.
func (b DescriptorBudget) newDialQuotas() map[transport.Channel]*transport.Quota {
	return map[transport.Channel]*transport.Quota{
		transport.ChannelLive:   transport.NewQuota(b.NodeCount),
		transport.ChannelBulk:   transport.NewQuota(b.NodeCount * transport.BulkStripeCount),
		transport.ChannelClient: transport.NewQuota(b.NodeCount),
	}
}

// reservedDescriptorCount covers a node's open tables and connections.
const reservedDescriptorCount = 32768

// reserveDescriptors grows the process's descriptor table once. Linux otherwise doubles it on demand, and each
// doubling blocks the calls that open a file for 20 to 40 ms. A rebuild opens many tables, and the log's next
// segment would wait behind them. A failure only leaves those pauses.
func reserveDescriptors() {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return
	}
	highest := int(min(limit.Cur, reservedDescriptorCount)) - 1
	if descriptor, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, highest); err == nil {
		_ = unix.Close(descriptor)
	}
}
