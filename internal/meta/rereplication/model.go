package rereplication

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/pinecrest-freight/salvor/internal/meta/placement"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/ioscheduler"
)

const (
	modelInterval = 20 * time.Millisecond
	// The floors change once in each modelReportInterval, as they do with the heartbeats.
	modelReportInterval = 300 * time.Millisecond
	// modelControlTime is a tick until the nodes apply the budget, and another until the last learner is promoted.
	modelControlTime = 200 * time.Millisecond
	// modelRequestOverhead is the bytes of a request and of its reply's header, for each modelMinRequestSize of blocks
	// or each millisecond of the link.
	modelRequestOverhead, modelMinRequestSize = 160, 16 << 10
	// modelMaxBacklog is the queue that the transfer windows allow on one link.
	modelMaxBacklog    = 100 * time.Millisecond
	modelMaxDuration   = 24 * time.Hour
	maxModelNodeCount  = 10_000
	maxModelPartitions = 1 << 20
)

// Model is a fluid model of a rebuild that runs the leader's scheduler. Each node uses ioscheduler.HoldShare of its bottleneck, or
// its floor, and the write latency is assumed to permit that.
type Model struct {
	// LostCount nodes are lost, rack by rack unless IsScattered selects them at random.
	NodeCount, RackCount, LostCount, PartitionCount int
	IsScattered                                     bool
	// SingleCopy leaves every partition with one copy, spread over the surviving nodes.
	SingleCopy               bool
	PartitionSize, Bandwidth int64
	// DiskRate is the bytes per second that a node's disk reads and writes together, or 0 for no limit.
	DiskRate int64
	// Each node spares CoreCount cores. Copying a GB takes CPUSecondsPerGB, half at each end, which is 0 for no limit.
	CoreCount, CPUSecondsPerGB float64
	// WriteRate is the cluster's writes per second, each of WriteSize bytes on the wire.
	WriteRate, WriteSize int64
	Deadline             time.Duration
	// FixedRate, if positive, replaces the nodes' own rates.
	FixedRate int64
}

// ModelResult is a Model's prediction.
type ModelResult struct {
	BytesMoved int64 `json:"bytes_moved"`
	// DeadCount counts the partitions without a surviving copy, which are not rebuilt.
	DeadCount   int     `json:"dead_partitions"`
	SingleCount int     `json:"single_copy_partitions"`
	Seconds     float64 `json:"seconds"`
	// TwoCopiesSeconds is when the last partition with one copy got its second.
	TwoCopiesSeconds float64 `json:"two_copies_seconds"`
	// LimitingBytes is the traffic of the busiest link, and Utilization its share of that link's spare bandwidth.
	LimitingBytes int64   `json:"limiting_node_bytes"`
	Utilization   float64 `json:"limiting_node_utilization"`
}

// modelLink is a resource with a queue.
type modelLink struct{ allowance, used, backlog, total float64 }

// drainQueue ends an interval in which the resource served rate bytes per second.
func (l *modelLink) drainQueue(rate float64) {
	l.backlog, l.total, l.used = max(0, l.backlog+l.used-rate*modelInterval.Seconds()), l.total+l.used, 0
	l.allowance = rate*(modelInterval+modelMaxBacklog).Seconds() - l.backlog
}

func (l *modelLink) getFreeBytes() float64 { return l.allowance - l.used }

type modelNode struct {
	// machine is the slower of the disk and the processors, which both directions share.
	inbound, outbound, machine modelLink
	copies                     []*modelCopy
}

type modelCopy struct {
	Admission
	remaining float64
}

// modelQueue is the scheduler's state.
type modelQueue struct {
	view     Cluster
	requests []*Request
}

// Run returns the prediction, or an error for parameters that are out of range.
func (m Model) Run() (ModelResult, error) {
	liveCount := m.NodeCount - m.LostCount
	if m.NodeCount > maxModelNodeCount || m.LostCount < 0 || liveCount < model.ReplicaCount ||
		m.RackCount < 1 || m.PartitionCount < 1 || m.PartitionCount > maxModelPartitions {
		return ModelResult{}, fmt.Errorf(
			"expected at most %d nodes of which at least %d survive, at least one rack, and 1 to %d partitions",
			maxModelNodeCount, model.ReplicaCount, maxModelPartitions)
	}
	if !(m.CPUSecondsPerGB == 0 || m.CPUSecondsPerGB > 0 && m.CoreCount > 0) {
		return ModelResult{}, fmt.Errorf("%g cores and %g CPU seconds per GB, expected positive numbers", m.CoreCount, m.CPUSecondsPerGB)
	}
	// Each write enters three nodes. It leaves its primary twice, which the model rounds up to three times.
	spare := float64(m.Bandwidth) - float64(m.WriteRate)*float64(m.WriteSize)*model.ReplicaCount/float64(liveCount)
	if spare <= 0 || m.WriteRate < 0 {
		return ModelResult{}, fmt.Errorf("%d writes/s of %d bytes leave nothing of %d bytes/s", m.WriteRate, m.WriteSize, m.Bandwidth)
	}
	spare /= 1 + modelRequestOverhead/max(modelMinRequestSize, float64(m.Bandwidth)/1000)
	queue, result := m.queueCopies()
	nodes := make([]modelNode, liveCount)
	var demand Demand
	random := rand.New(rand.NewPCG(1, 1))
	for elapsed := time.Duration(0); elapsed < modelMaxDuration; elapsed += modelInterval {
		if demand == nil || elapsed%modelReportInterval == 0 {
			demand = m.getDemand(nodes, queue, elapsed)
		}
		if len(queue.requests) == 0 && !slices.ContainsFunc(nodes, func(node modelNode) bool { return len(node.copies) > 0 }) {
			for index := range nodes {
				result.LimitingBytes = max(result.LimitingBytes, int64(nodes[index].inbound.total), int64(nodes[index].outbound.total))
			}
			result.Seconds = (elapsed + modelControlTime).Seconds()
			result.Utilization = float64(result.LimitingBytes) / spare / result.Seconds
			return result, nil
		}
		m.updateRates(nodes, demand, spare)
		finished := transferInterval(nodes, float64(m.FixedRate) <= spare, random)
		for _, ended := range finished {
			if result.BytesMoved += ended.Size; ended.Kind == SecondCopy {
				result.TwoCopiesSeconds = (elapsed + modelControlTime).Seconds()
				queue.addRequest(ended.Partition, append(ended.Holders, ended.Target), ended.Size)
			}
		}
		if len(finished) > 0 || elapsed%modelReportInterval == 0 {
			queue.admitCopies(nodes)
		}
	}
	return result, errors.New("the modelled rebuild does not finish within 24 hours")
}

// getMachineRate returns the bytes per second that a node's disk and processors can send and receive together.
func (m Model) getMachineRate() float64 {
	rate := float64(cmp.Or(m.DiskRate, math.MaxInt64))
	if m.CPUSecondsPerGB > 0 {
		rate = min(rate, m.CoreCount/(m.CPUSecondsPerGB/2)*1e9)
	}
	return rate
}

func (m Model) getDemand(nodes []modelNode, queue *modelQueue, elapsed time.Duration) Demand {
	demand, all := make(Demand, len(nodes)), make([]model.NodeID, len(nodes))
	// A third copy is requested only after the second.
	var laterBytes int64
	for index := range nodes {
		all[index] = model.NodeID(index)
		for _, pending := range nodes[index].copies {
			size := int64(pending.remaining)
			demand.AddInbound(all[index:index+1], size, GetDeadlineRate(size, m.Deadline, elapsed))
			demand.AddOutbound(pending.Sources, size, GetDeadlineRate(size, m.Deadline, elapsed))
			laterBytes += toInteger(pending.Kind == SecondCopy) * pending.Size
		}
	}
	for _, request := range queue.requests {
		laterBytes += toInteger(request.Kind == SecondCopy) * request.Size
	}
	demand.AddRequests(queue.requests, all, func(request *Request) float64 { return GetDeadlineRate(request.Size, m.Deadline, elapsed) })
	demand.AddInbound(all, laterBytes, GetDeadlineRate(laterBytes, m.Deadline, elapsed))
	demand.AddOutbound(all, laterBytes, GetDeadlineRate(laterBytes, m.Deadline, elapsed))
	return demand
}

// queueCopies returns the scheduler's state after the loss.
func (m Model) queueCopies() (queue *modelQueue, result ModelResult) {
	locations := make([]placement.Location, m.NodeCount)
	for index := range locations {
		locations[index].Rack = strconv.Itoa(index * m.RackCount / m.NodeCount)
	}
	if m.IsScattered {
		rand.New(rand.NewPCG(1, 1)).Shuffle(len(locations), func(a, b int) { locations[a], locations[b] = locations[b], locations[a] })
	}
	view := make(Cluster, m.NodeCount-m.LostCount)
	for index := range view {
		view[index] = Node{Location: locations[index], Available: true, FreeBytes: math.MaxInt64}
	}
	view.SetShares(m.PartitionCount)
	if m.SingleCopy {
		locations = locations[:len(view)]
	}
	queue = &modelQueue{view: view}
	for partition, holders := range placement.Place(locations, m.PartitionCount) {
		live := slices.DeleteFunc(holders[:], func(holder model.NodeID) bool { return int(holder) >= len(view) })
		if m.SingleCopy {
			live = live[:1]
		}
		for _, holder := range live {
			view[holder].AddCopy(m.PartitionSize, false)
		}
		view.AddPeers(live)
		switch len(live) {
		case 0:
			result.DeadCount++
		case 1:
			result.SingleCount++
		}
		queue.addRequest(model.PartitionID(partition), live, m.PartitionSize)
	}
	SortRequests(queue.requests)
	return queue, result
}

// addRequest queues the next copy of a partition that has holders, if it needs one. A third copy may go last, because
// all partitions have one size.
func (q *modelQueue) addRequest(partition model.PartitionID, holders []model.NodeID, size int64) {
	kind := ThirdCopy
	if len(holders) == 1 {
		kind = SecondCopy
	}
	if len(holders) > 0 && len(holders) < model.ReplicaCount {
		q.requests = append(q.requests,
			&Request{Partition: partition, Rank: NewRank(kind, 0, size), Size: size, Sources: holders, Holders: holders, Excluded: holders})
	}
}

// admitCopies moves requests from the queue to their targets.
func (q *modelQueue) admitCopies(nodes []modelNode) {
	for index := range nodes {
		node := &q.view[index]
		node.Inbound.reset(nodes[index].inbound.used/modelInterval.Seconds(), 0)
		node.Outbound.reset(nodes[index].outbound.used/modelInterval.Seconds(), 0)
		node.IncomingBytes = 0
	}
	for index := range nodes {
		for _, pending := range nodes[index].copies {
			q.view.AddRunningCopy(pending.Source, pending.Target, RunningCopy{pending.Rank, int64(pending.remaining)})
			q.view[index].IncomingBytes += pending.Size
		}
	}
	admissions, _ := q.view.AdmitCopies(q.requests, 0)
	q.requests = slices.DeleteFunc(q.requests, func(request *Request) bool {
		if len(admissions) == 0 || admissions[0].Request != request {
			return false
		}
		target := &nodes[admissions[0].Target]
		target.copies, admissions = append(target.copies, &modelCopy{admissions[0], float64(request.Size)}), admissions[1:]
		return true
	})
}

// updateRates ends an interval: it drains the links, and sets the allowances.
func (m Model) updateRates(nodes []modelNode, demand Demand, spare float64) {
	for index := range nodes {
		node := &nodes[index]
		rate := cmp.Or(float64(m.FixedRate), max(ioscheduler.HoldShare*spare, float64(demand[index].GetFloor())))
		for _, link := range []*modelLink{&node.inbound, &node.outbound} {
			link.drainQueue(spare)
			link.allowance = min(rate*modelInterval.Seconds(), link.allowance)
		}
		if node.machine.drainQueue(m.getMachineRate()); m.FixedRate == 0 {
			node.machine.allowance = min(ioscheduler.HoldShare*m.getMachineRate()*modelInterval.Seconds(), node.machine.allowance)
		}
	}
}

// transferInterval moves the bytes of one interval, and returns the copies that finished. Second copies overtake
// only in the budgets' queues. Without a budget below the bandwidth, requests queue on the links, which all copies share.
func transferInterval(nodes []modelNode, isPaced bool, random *rand.Rand) []*modelCopy {
	order, selectAll := random.Perm(len(nodes)), func(*modelCopy) bool { return true }
	if isPaced {
		finished := transferCopies(nodes, order, func(pending *modelCopy) bool { return pending.Kind == SecondCopy })
		return append(finished, transferCopies(nodes, order, selectAll)...)
	}
	for index := range nodes {
		copies := nodes[index].copies
		random.Shuffle(len(copies), func(a, b int) { copies[a], copies[b] = copies[b], copies[a] })
	}
	return transferCopies(nodes, order, selectAll)
}

// transferCopies lets each target, in order, pull its selected copies from all their sources. It returns those
// that finished. A target's requests take turns among its sources, which two rounds of even shares approximate.
func transferCopies(nodes []modelNode, order []int, isSelected func(*modelCopy) bool) (finished []*modelCopy) {
	for _, share := range []float64{1.0 / targetCopyCount, 1.0 / targetCopyCount, 1} {
		finished = append(finished, transferShares(nodes, order, isSelected, share)...)
	}
	return finished
}

// transferShares is one round of transferCopies, in which a copy gets at most maxShare of its target's allowance.
func transferShares(nodes []modelNode, order []int, isSelected func(*modelCopy) bool, maxShare float64) (finished []*modelCopy) {
	for _, index := range order {
		target := &nodes[index]
		target.copies = slices.DeleteFunc(target.copies, func(pending *modelCopy) bool {
			if !isSelected(pending) || target.inbound.used >= target.inbound.allowance {
				return false
			}
			for position, id := range pending.Sources {
				source := &nodes[id]
				share := min(pending.remaining, maxShare*target.inbound.allowance, target.inbound.getFreeBytes()) / float64(len(pending.Sources)-position)
				size := max(0, min(share, source.outbound.getFreeBytes(), source.machine.getFreeBytes(), target.machine.getFreeBytes()))
				pending.remaining -= size
				source.outbound.used += size
				target.inbound.used += size
				source.machine.used += size
				target.machine.used += size
			}
			if pending.remaining < 1 {
				finished = append(finished, pending)
			}
			return pending.remaining < 1
		})
	}
	return finished
}
