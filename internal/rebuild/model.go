package rebuild

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/pinecrest-freight/salvor/internal/placement"
	"github.com/pinecrest-freight/salvor/internal/proto"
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
	modelMaxSampleCount = intervalSampleCount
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
	// sources is shared by the new copies of one partition.
	sources   *[]proto.NodeID
	remaining float64
	// isSecond is set for the copy that makes its partition writable.
	isSecond bool
}

// Run returns the prediction, or an error for parameters that are out of range.
func (m Model) Run() (ModelResult, error) {
	liveCount := m.NodeCount - m.LostCount
	if m.NodeCount > maxModelNodeCount || m.LostCount < 0 || liveCount < proto.ReplicaCount ||
		m.RackCount < 1 || m.PartitionCount < 1 || m.PartitionCount > maxModelPartitions {
		return ModelResult{}, fmt.Errorf(
			"expected at most %d nodes of which at least %d survive, at least one rack, and 1 to %d partitions",
			maxModelNodeCount, proto.ReplicaCount, maxModelPartitions)
	}
	// Each write enters three nodes. It leaves its primary twice, which the model rounds up to three times.
	spare := float64(m.Bandwidth) - float64(m.WriteRate)*float64(m.WriteSize)*proto.ReplicaCount/float64(liveCount)
	if spare <= 0 || m.WriteRate < 0 {
		return ModelResult{}, fmt.Errorf("%d writes/s of %d bytes leave nothing of %d bytes/s", m.WriteRate, m.WriteSize, m.Bandwidth)
	}
	spare /= 1 + modelRequestOverhead/max(modelMinRequestSize, float64(m.Bandwidth)/1000)
	nodes, result := m.assignCopies()
	var demand Demand
	random := rand.New(rand.NewPCG(1, 1))
	for elapsed := -modelWarmUp; elapsed < modelMaxDuration; elapsed += modelInterval {
		if demand == nil || elapsed%modelReportInterval == 0 {
			demand = m.getDemand(nodes, elapsed)
		}
		if !slices.ContainsFunc(nodes, func(node modelNode) bool { return len(node.copies) > 0 }) {
			for index := range nodes {
				result.LimitingBytes = max(result.LimitingBytes, int64(nodes[index].inbound.total), int64(nodes[index].outbound.total))
			}
			result.Seconds = (max(elapsed, 0) + modelControlTime).Seconds()
			result.Utilization = float64(result.LimitingBytes) / spare / result.Seconds
			return result, nil
		}
		m.updateRates(nodes, demand, elapsed, spare, random)
		if elapsed >= 0 {
			if transferInterval(nodes, float64(m.FixedRate) <= spare, random) {
				result.TwoCopiesSeconds = (elapsed + modelControlTime).Seconds()
			}
		}
	}
	return result, errors.New("the modelled rebuild does not finish within 24 hours")
}

func (m Model) getDemand(nodes []modelNode, elapsed time.Duration) Demand {
	demand := make(Demand, len(nodes))
	for index := range nodes {
		for _, pending := range nodes[index].copies {
			demand.AddCopy(proto.NodeID(index), *pending.sources, int64(pending.remaining), m.Deadline, elapsed)
		}
	}
	return demand
}

// assignCopies returns the surviving nodes, with the copies that the scheduler assigns to them.
func (m Model) assignCopies() (nodes []modelNode, result ModelResult) {
	racks := make([]string, m.NodeCount)
	for index := range racks {
		racks[index] = strconv.Itoa(index * m.RackCount / m.NodeCount)
	}
	views := make([]Node, m.NodeCount-m.LostCount)
	for index := range views {
		views[index] = Node{Rack: racks[index], Available: true, FreeBytes: math.MaxInt64}
	}
	if m.SingleCopy {
		racks = racks[:len(views)]
	}
	var survivors [][]proto.NodeID
	for _, holders := range placement.Place(racks, m.PartitionCount) {
		live := slices.DeleteFunc(holders[:], func(holder proto.NodeID) bool { return int(holder) >= len(views) })
		if m.SingleCopy {
			live = live[:1]
		}
		for _, holder := range live {
			views[holder].AddCopy(m.PartitionSize, false)
		}
		survivors = append(survivors, live)
	}
	nodes = make([]modelNode, len(views))
	for _, sources := range survivors {
		switch len(sources) {
		case 0:
			result.DeadCount++
			continue
		case 1:
			result.SingleCount++
		}
		for holders := slices.Clone(sources); len(holders) < proto.ReplicaCount; {
			target, _ := PickTarget(views, holders, m.PartitionSize, func(node proto.NodeID) bool { return slices.Contains(holders, node) })
			nodes[target].copies = append(nodes[target].copies, &modelCopy{&sources, float64(m.PartitionSize), len(holders) == 1})
			holders = append(holders, target)
			result.BytesMoved += m.PartitionSize
		}
	}
	return nodes, result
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
	sampleCount := min(int(float64(m.WriteRate)*proto.ReplicaCount*modelInterval.Seconds())/len(nodes), modelMaxSampleCount)
	for index := range nodes {
		node := &nodes[index]
		for range sampleCount {
			service := time.Duration(float64(m.WriteLatency) * (1 + random.ExpFloat64()) / 2)
			node.controller.AddSample(service + delays[index] + max(delays[random.IntN(len(nodes))], delays[random.IntN(len(nodes))]))
		}
		budget := proto.Budget{Active: elapsed >= 0, FixedRate: m.FixedRate, LatencyFactor: DefaultLatencyFactor}
		if budget.Active {
			budget.Floor = demand[index].GetFloor()
		}
		rate := node.controller.UpdateRate(elapsed+modelWarmUp, budget, Usage{int64(node.inbound.total), int64(node.outbound.total)})
		for _, link := range []*modelLink{&node.inbound, &node.outbound} {
			link.allowance = min(float64(rate)*modelInterval.Seconds(), capacity+spare*modelMaxBacklog.Seconds()-link.backlog)
		}
	}
}

// transferInterval moves the bytes of one interval, and reports whether a second copy finished. Second copies overtake
// only in the budgets' queues. Without a budget below the bandwidth, requests queue on the links, which all copies share.
func transferInterval(nodes []modelNode, isPaced bool, random *rand.Rand) bool {
	order, selectAll := random.Perm(len(nodes)), func(*modelCopy) bool { return true }
	if isPaced {
		hasFinished := transferCopies(nodes, order, func(pending *modelCopy) bool { return pending.isSecond })
		return transferCopies(nodes, order, selectAll) || hasFinished
	}
	for index := range nodes {
		copies := nodes[index].copies
		random.Shuffle(len(copies), func(a, b int) { copies[a], copies[b] = copies[b], copies[a] })
	}
	return transferCopies(nodes, order, selectAll)
}

// transferCopies lets each target, in order, pull its selected copies from all their sources. It reports whether a
// second copy finished.
func transferCopies(nodes []modelNode, order []int, isSelected func(*modelCopy) bool) (hasFinished bool) {
	for _, index := range order {
		target := &nodes[index]
		target.copies = slices.DeleteFunc(target.copies, func(pending *modelCopy) bool {
			if !isSelected(pending) || target.inbound.used >= target.inbound.allowance {
				return false
			}
			for position, id := range *pending.sources {
				source := &nodes[id]
				share := min(pending.remaining, target.inbound.allowance-target.inbound.used) / float64(len(*pending.sources)-position)
				size := max(0, min(share, source.outbound.allowance-source.outbound.used))
				pending.remaining -= size
				source.outbound.used += size
				target.inbound.used += size
			}
			if pending.remaining < 1 {
				*pending.sources, hasFinished = append(*pending.sources, proto.NodeID(index)), hasFinished || pending.isSecond
			}
			return pending.remaining < 1
		})
	}
	return hasFinished
}
