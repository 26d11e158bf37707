package node

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/ioscheduler"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	// measureInterval is the period at which the node measures its partitions' sizes.
	measureInterval = time.Second
	// A partition's size is reported again once it has changed by 1/sizeChangeDivisor.
	sizeChangeDivisor = 32
	// maxSharedLatencyCount bounds the latency samples in one message.
	maxSharedLatencyCount = 4
)

// budgetState connects the node's ioscheduler.Scheduler to the metadata leader.
type budgetState struct {
	// assigned is the newest budget from the leader, and applied the one that the scheduler has.
	assigned, applied wire.Budget
	freeBytes         int64
	measureAt         time.Duration
	// reportedSizes holds the sizes that the current leader has been sent.
	reportedSizes map[model.PartitionID]int64
	copies        copyReportState
}

func (n *Node) tickBudget() {
	tables := n.env.Tables
	n.budget.applied = n.budget.assigned
	tables.SetBudget(ioscheduler.Settings{
		Budget: n.budget.assigned, WallTime: n.driver.GetWallTime(), ShippingRate: tables.Merges.GetShippingRate(n.driver.Now()),
		SharesLink: n.options.SharesHost,
	})
	n.env.CatchUpWindow = 0
	if tables.Scheduler.IsRebuilding() || tables.Scheduler.IsFixed() {
		n.env.CatchUpWindow = tables.Scheduler.Outbound.GetRequestSize()
	}
}

// updateBudgetIfDue makes the rebuild yield to the newest live bytes, and applies a new setting before the next tick.
func (n *Node) updateBudgetIfDue() {
	if n.options.TakeLiveByteCounts != nil {
		inbound, outbound := n.options.TakeLiveByteCounts()
		n.env.Tables.Scheduler.Inbound.ChargeLive(inbound)
		n.env.Tables.Scheduler.Outbound.ChargeLive(outbound)
	}
	if n.budget.assigned != n.budget.applied && n.isActive() {
		n.tickBudget()
	}
}

// shareLatency gives a write's latency to the scheduler of each member of its write set, with the next message
// to that member. A node with a full link then sees all its samples rise, and its peers only some of theirs.
func (n *Node) shareLatency(partition model.PartitionID, latency time.Duration) {
	n.env.Tables.Scheduler.AddWriteLatency(latency)
	if r := n.byPartition[partition]; r != nil {
		for _, member := range r.GetRecord().WriteSet {
			if message := n.outboxes.PeekMessage(member.Node); message != nil && len(message.Latencies) < maxSharedLatencyCount {
				message.Latencies = append(message.Latencies, int64(latency))
			}
		}
	}
}

func (n *Node) newRebuildReport(now time.Duration) *wire.RebuildReport {
	state, scheduler := &n.budget, n.env.Tables.Scheduler
	inbound, outbound := scheduler.Inbound.GetTraffic(), scheduler.Outbound.GetTraffic()
	report := &wire.RebuildReport{
		Copies: n.env.Tables.ListCopies(), BytesReceived: inbound.RebuildBytes, BytesSent: outbound.RebuildBytes,
		Rate: scheduler.GetCopyRate(), LiveP99: int64(scheduler.GetWriteP99()), InConflict: scheduler.IsInConflict(),
	}
	isMeasuring := now >= state.measureAt
	if isMeasuring {
		state.measureAt, report.Sizes = now+measureInterval, n.collectSizes()
	}
	// The leader admits copies by this figure, so it is never older than its heartbeat.
	state.freeBytes, _ = n.options.FS.GetFreeBytes() // A disk that fails has no free space.
	report.FreeBytes = state.freeBytes
	report.ReclaimableBytes = n.reserve.reclaimableBytes
	n.describeCopies(report, now, isMeasuring)
	return report
}

// collectSizes returns the sizes of the served partitions that have changed since they were last reported.
func (n *Node) collectSizes() (changed []wire.PartitionBytes) {
	if n.budget.reportedSizes == nil {
		n.budget.reportedSizes = make(map[model.PartitionID]int64)
	}
	for _, r := range n.replicas {
		if !r.GetRole().IsServer() {
			continue
		}
		size, reported := r.GetMemorySize()+r.GetManifest().GetSize(), n.budget.reportedSizes[r.GetPartition()]
		if max(size-reported, reported-size) > reported/sizeChangeDivisor {
			n.budget.reportedSizes[r.GetPartition()] = size
			changed = append(changed, wire.PartitionBytes{Partition: r.GetPartition(), Bytes: size})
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
