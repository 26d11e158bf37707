package node

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/proto"
	"github.com/pinecrest-freight/salvor/internal/rebuild"
)

const (
	// measureInterval is the period at which the node measures its free space and its partitions' sizes.
	measureInterval = time.Second
	// A partition's size is reported again once it has changed by 1/sizeChangeDivisor.
	sizeChangeDivisor = 32
	// maxSharedLatencyCount bounds the latency samples in one message.
	maxSharedLatencyCount = 4
)

// budgetState sets the rate of the node's background transfers.
type budgetState struct {
	controller rebuild.Controller
	// assigned is the newest budget from the metadata leader, and rate the controller's result.
	assigned  proto.Budget
	rate      int64
	freeBytes int64
	measureAt time.Duration
	// reportedSizes holds the sizes that the current leader has been sent.
	reportedSizes map[proto.PartitionID]int64
}

func (n *Node) tickBudget(now time.Duration) {
	state := &n.budget
	// The leader learns of a rebuild only from the next heartbeat.
	budget := state.assigned
	budget.Active = budget.Active || n.env.Tables.IsRebuilding()
	inbound, outbound := n.env.Tables.GetBackgroundBytes()
	state.rate = state.controller.UpdateRate(now, budget, rebuild.Usage{InboundBytes: inbound, OutboundBytes: outbound})
	n.env.Tables.SetBudget(state.rate, max(budget.Floor, budget.FixedRate))
	n.env.CatchUpWindow = 0
	if budget.Active && !budget.Paused {
		n.env.CatchUpWindow = n.env.Tables.GetRequestSize()
	}
}

// updateBudgetIfDue lets the controller answer a queue before the next tick.
func (n *Node) updateBudgetIfDue() {
	if now := n.driver.Now(); n.budget.controller.IsUpdateDue(now) && n.isActive() {
		n.tickBudget(now)
	}
}

// shareLatency gives a write's latency to the controller of each member of its write set, with the next message
// to that member. A node with a full link then sees all its samples rise, and its peers only some of theirs.
func (n *Node) shareLatency(partition proto.PartitionID, latency time.Duration) {
	n.budget.controller.AddSample(latency)
	if r := n.byPartition[partition]; r != nil {
		for _, member := range r.GetRecord().WriteSet {
			if box := n.outboxes.byPeer[member.Node]; box != nil && len(box.message.Latencies) < maxSharedLatencyCount {
				box.message.Latencies = append(box.message.Latencies, int64(latency))
			}
		}
	}
}

func (n *Node) newRebuildReport(now time.Duration) *proto.RebuildReport {
	state, tables := &n.budget, n.env.Tables.GetStats()
	rate := state.rate
	if rate > 0 && state.assigned.FixedRate == 0 {
		rate = max(rate, state.assigned.Floor) // A probe's pause would otherwise multiply the estimated time.
	}
	report := &proto.RebuildReport{
		Copies: n.env.Tables.ListCopies(), BytesReceived: tables.RebuildBytesReceived, BytesSent: tables.RebuildBytesSent,
		Rate: rate, LiveP99: int64(state.controller.GetP99()), InConflict: state.controller.IsInConflict(),
	}
	if now >= state.measureAt {
		state.measureAt, report.Sizes = now+measureInterval, n.collectSizes()
		state.freeBytes, _ = n.options.FS.GetFreeBytes() // A disk that fails has no free space.
	}
	report.FreeBytes = state.freeBytes
	return report
}

// collectSizes returns the sizes of the served partitions that have changed since they were last reported.
func (n *Node) collectSizes() (changed []proto.PartitionBytes) {
	if n.budget.reportedSizes == nil {
		n.budget.reportedSizes = make(map[proto.PartitionID]int64)
	}
	for _, r := range n.replicas {
		if !r.GetRole().IsServer() {
			continue
		}
		size, reported := r.GetMemorySize()+r.GetManifest().GetSize(), n.budget.reportedSizes[r.GetPartition()]
		if max(size-reported, reported-size) > reported/sizeChangeDivisor {
			n.budget.reportedSizes[r.GetPartition()] = size
			changed = append(changed, proto.PartitionBytes{Partition: r.GetPartition(), Bytes: size})
		}
	}
	return changed
}

func (h replicaHost) RunAfter(delay time.Duration, callback func()) {
	h.driver.RunAfter(delay, func() {
		if !h.exited {
			callback()
		}
	})
}
