package rebuild

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/pinecrest-freight/salvor/internal/meta/placement"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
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
	// modelWarmUp is the time in which the controllers measure their baselines.
	modelWarmUp = 5 * time.Second
	// modelMaxBacklog is the queue that the transfer windows allow on one link.
	modelMaxBacklog     = 100 * time.Millisecond
	modelMaxSampleCount = 16
	modelMaxDuration    = 24 * time.Hour
	maxModelNodeCount   = 10_000
	maxModelPartitions  = 1 << 20
)

// Model is a fluid model of a rebuild that runs the scheduler and one Controller for each node. Links are its
// only bottleneck: a write takes WriteLatency on average, plus the queues of the links that it crosses.
type Model struct {
	// LostCount nodes are lost, rack by rack.
	NodeCount, RackCount, LostCount, PartitionCount int
	// SingleCopy leaves every partition with one copy, spread over the surviving nodes.
	SingleCopy               bool
	PartitionSize, Bandwidth int64
	// WriteRate is the cluster's writes per second, each of WriteSize bytes on the wire.
	WriteRate, WriteSize   int64
	WriteLatency, Deadline time.Duration
	// FixedRate, if positive, replaces the controllers.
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

// modelLink is one direction of a node's interface.
type modelLink struct{ allowance, used, backlog, total float64 }

type modelNode struct {
	controller        Controller
	inbound, outbound modelLink
	copies            []*modelCopy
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
	for elapsed := -modelWarmUp; elapsed < modelMaxDuration; elapsed += modelInterval {
		if demand == nil || elapsed%modelReportInterval == 0 {
			demand = m.getDemand(nodes, queue, elapsed)
		}
		if len(queue.requests) == 0 && !slices.ContainsFunc(nodes, func(node modelNode) bool { return len(node.copies) > 0 }) {
			for index := range nodes {
				result.LimitingBytes = max(result.LimitingBytes, int64(nodes[index].inbound.total), int64(nodes[index].outbound.total))
			}
			result.Seconds = (max(elapsed, 0) + modelControlTime).Seconds()
			result.Utilization = float64(result.LimitingBytes) / spare / result.Seconds
			return result, nil
		}
		m.updateRates(nodes, demand, elapsed, spare, random)
		if elapsed < 0 {
			continue
		}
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
		node.Inbound = Link{Copies: node.Inbound.Copies[:0], Rate: nodes[index].inbound.used / modelInterval.Seconds()}
		node.Outbound = Link{Copies: node.Outbound.Copies[:0], Rate: nodes[index].outbound.used / modelInterval.Seconds()}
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

// updateRates ends an interval: it drains the links, gives each controller its samples, and sets the allowances.
func (m Model) updateRates(nodes []modelNode, demand Demand, elapsed time.Duration, spare float64, random *rand.Rand) {
	capacity, delays := spare*modelInterval.Seconds(), make([]time.Duration, len(nodes))
	for index := range nodes {
		for _, link := range []*modelLink{&nodes[index].inbound, &nodes[index].outbound} {
			link.backlog, link.total, link.used = max(0, link.backlog+link.used-capacity), link.total+link.used, 0
			delays[index] += time.Duration(link.backlog / float64(m.Bandwidth) * float64(time.Second))
		}
	}
	sampleCount := min(int(float64(m.WriteRate)*model.ReplicaCount*modelInterval.Seconds())/len(nodes), modelMaxSampleCount)
	for index := range nodes {
		node := &nodes[index]
		for range intervalSampleCount {
			node.controller.AddTransit(delays[index])
		}
		for range sampleCount {
			service := time.Duration(float64(m.WriteLatency) * (1 + random.ExpFloat64()) / 2)
			node.controller.AddSample(service + delays[index] + max(delays[random.IntN(len(nodes))], delays[random.IntN(len(nodes))]))
		}
		budget := wire.Budget{Active: elapsed >= 0, FixedRate: m.FixedRate, LatencyFactor: DefaultLatencyFactor}
		if budget.Active {
			budget.Floor = demand[index].GetFloor()
		}
		rate := node.controller.UpdateRate(elapsed+modelWarmUp, budget, Usage{
			InboundBytes: int64(node.inbound.total - node.inbound.backlog), OutboundBytes: int64(node.outbound.total),
		})
		for _, link := range []*modelLink{&node.inbound, &node.outbound} {
			link.allowance = min(float64(rate)*modelInterval.Seconds(), capacity+spare*modelMaxBacklog.Seconds()-link.backlog)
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
				share := min(pending.remaining, maxShare*target.inbound.allowance, target.inbound.allowance-target.inbound.used) / float64(len(pending.Sources)-position)
				size := max(0, min(share, source.outbound.allowance-source.outbound.used))
				pending.remaining -= size
				source.outbound.used += size
				target.inbound.used += size
			}
			if pending.remaining < 1 {
				finished = append(finished, pending)
			}
			return pending.remaining < 1
		})
	}
	return finished
}
