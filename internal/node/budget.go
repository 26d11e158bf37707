package node

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/pacing"
	"github.com/pinecrest-freight/salvor/internal/storage/transfer"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	// measureInterval is the period at which the node measures its partitions' sizes.
	measureInterval = time.Second
	// A partition's size is reported again once it has changed by 1/sizeChangeDivisor.
	sizeChangeDivisor = 32
	// Bursts of live bytes, and merges, leave a rebuild 1/guaranteedRateDivisor of its rate.
	guaranteedRateDivisor = 2
	// stalledFloor is that part of the controller's initial rate. A node that stalls cannot measure a lower one.
	stalledFloor = 2 << 20
	// maxSharedLatencyCount bounds the latency samples in one message.
	maxSharedLatencyCount = 4
)

// budgetState sets the rate of the node's background transfers.
type budgetState struct {
	controller pacing.Controller
	// assigned is the newest budget from the metadata leader, and rate the controller's result for applied.
	assigned, applied wire.Budget
	rate              int64
	freeBytes         int64
	measureAt         time.Duration
	// reportedSizes holds the sizes that the current leader has been sent.
	reportedSizes map[model.PartitionID]int64
	copies        copyReportState
}

func (n *Node) tickBudget(now time.Duration) {
	state := &n.budget
	// The leader learns of a rebuild only from the next heartbeat.
	budget := state.assigned
	state.applied = budget
	if budget.Paused {
		// Only returning copies use the rate. The floor and the activity that the leader reports include the stopped copies.
		budget.Paused, budget.Active, budget.Floor = false, false, 0
	}
	isRebuilding := budget.Active || n.env.Tables.IsRebuilding()
	budget.Active = isRebuilding || n.env.Tables.IsPacing()
	inbound, outbound := n.env.Tables.GetTraffic()
	state.rate = state.controller.UpdateRate(now, budget, pacing.Usage{
		InboundBytes: inbound.PacedBytes, OutboundBytes: outbound.PacedBytes,
		LiveInboundBytes: inbound.LiveBytes, LiveOutboundBytes: outbound.LiveBytes,
		HasSecondCopy: n.env.Tables.HasSecondCopy(), WriteBacklog: n.env.Tables.GetWriteBacklog(),
		WorkBytes: n.env.Tables.GetWorkBytes(), IsShippingMerge: n.env.Tables.IsShippingMerge(), WallTime: n.driver.GetWallTime(),
		SharesLink: n.options.SharesHost, ShippingRate: n.env.Tables.Merges.GetShippingRate(now),
	})
	limits := transfer.Limits{
		Rate: state.rate, Floor: state.rate, Quantum: state.controller.GetQuantum(), Jitter: state.controller.GetJitter(),
		OnTransit: state.controller.AddTransit, IsPaused: state.assigned.Paused, IsFixed: budget.FixedRate > 0,
		WorkRate: state.controller.GetWorkRate(), QuietUntil: state.controller.GetPauseEnd(), HasLiveWrites: state.controller.GetP99() > 0,
	}
	if budget.FixedRate == 0 {
		limits.Rate, limits.Floor = state.rate+state.controller.GetLiveRate(), max(state.rate/guaranteedRateDivisor, budget.Floor)
		limits.StalledFloor = stalledFloor
		limits.PacesAll = state.assigned.Active && budget.Active && state.controller.HasCapacity()
	}
	n.env.Tables.SetBudget(limits)
	n.env.CatchUpWindow = 0
	if isRebuilding || limits.IsFixed {
		n.env.CatchUpWindow = n.env.Tables.GetRequestSize()
	}
	if !isRebuilding && state.assigned.Paused {
		state.rate = 0
	}
}

// updateBudgetIfDue makes the rebuild yield to the newest live bytes, and answers a new setting or a queue
// before the next tick.
func (n *Node) updateBudgetIfDue() {
	if n.options.TakeLiveByteCounts != nil {
		n.env.Tables.ChargeLive(n.options.TakeLiveByteCounts())
	}
	if now := n.driver.Now(); (n.budget.assigned != n.budget.applied || n.budget.controller.IsUpdateDue(now)) && n.isActive() {
		n.tickBudget(now)
	}
}

// shareLatency gives a write's latency to the controller of each member of its write set, with the next message
// to that member. A node with a full link then sees all its samples rise, and its peers only some of theirs.
func (n *Node) shareLatency(partition model.PartitionID, latency time.Duration) {
	n.budget.controller.AddSample(latency)
	if r := n.byPartition[partition]; r != nil {
		for _, member := range r.GetRecord().WriteSet {
			if message := n.outboxes.PeekMessage(member.Node); message != nil && len(message.Latencies) < maxSharedLatencyCount {
				message.Latencies = append(message.Latencies, int64(latency))
			}
		}
	}
}

func (n *Node) newRebuildReport(now time.Duration) *wire.RebuildReport {
	state := &n.budget
	inbound, outbound := n.env.Tables.GetTraffic()
	report := &wire.RebuildReport{
		Copies: n.env.Tables.ListCopies(), BytesReceived: inbound.RebuildBytes, BytesSent: outbound.RebuildBytes,
		Rate: state.rate, LiveP99: int64(state.controller.GetP99()), InConflict: state.controller.IsInConflict(),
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
