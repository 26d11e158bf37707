package rereplication

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
)

const (
	// deadlineShare is the part of the deadline that the floor plans to use.
	deadlineShare = 0.9
	// minTimeLeft is the time in which overdue bytes are due.
	minTimeLeft = time.Second
	// A node that is over maxRateRatio times slower than the fastest has probably just begun, or will be overtaken.
	maxRateRatio = 16
)

// Demand is the rebuild work of each node, indexed by model.NodeID.
type Demand []NodeDemand

// NodeDemand is what one node has to receive and to send.
type NodeDemand struct {
	InboundBytes, OutboundBytes int64
	// soleSourceBytes and soleTargetBytes are the parts of those that no other node can take over.
	soleSourceBytes, soleTargetBytes int64
	inboundRate, outboundRate        float64
}

// GetBytes returns the bytes of the busier direction.
func (d NodeDemand) GetBytes() int64 { return max(d.InboundBytes, d.OutboundBytes) }

// GetFloor returns the bytes per second at which the node meets every copy's deadline.
func (d NodeDemand) GetFloor() int64 { return int64(max(d.inboundRate, d.outboundRate)) }

// GetDeadlineRate returns the bytes per second at which remainingBytes meet a deadline of which elapsed has passed.
func GetDeadlineRate(remainingBytes int64, deadline, elapsed time.Duration) float64 {
	return float64(remainingBytes) / max(deadlineShare*deadline.Seconds()-elapsed.Seconds(), minTimeLeft.Seconds())
}

// AddInbound counts size bytes that need rate bytes per second, and that targets share equally.
func (d Demand) AddInbound(targets []model.NodeID, size int64, rate float64) {
	for _, target := range targets {
		d[target].InboundBytes += size / int64(len(targets))
		d[target].soleTargetBytes += size * toInteger(len(targets) == 1)
		d[target].inboundRate += rate / float64(len(targets))
	}
}

// AddOutbound is AddInbound for sources.
func (d Demand) AddOutbound(sources []model.NodeID, size int64, rate float64) {
	for _, source := range sources {
		d[source].OutboundBytes += size / int64(len(sources))
		d[source].soleSourceBytes += size * toInteger(len(sources) == 1)
		d[source].outboundRate += rate / float64(len(sources))
	}
}

// AddRequests counts the queued requests, which need the rates that getRate returns. The available nodes share the
// bytes whose target is not known yet.
func (d Demand) AddRequests(requests []*Request, available []model.NodeID, getRate func(*Request) float64) {
	var sharedSize int64
	var sharedRate float64
	for _, request := range requests {
		rate := getRate(request)
		switch {
		case request.IsBlocked():
			continue
		case request.Kind == MovedCopy:
			d.AddInbound([]model.NodeID{request.Move.To}, request.Size, rate)
		case len(request.EmptyHolders) > 0:
			d.AddInbound(request.EmptyHolders, request.Size, rate)
		default:
			sharedSize, sharedRate = sharedSize+request.Size, sharedRate+rate
		}
		d.AddOutbound(request.Sources, request.Size, rate)
	}
	d.AddInbound(available, sharedSize, sharedRate)
}

// FindLimitingNode returns the node with the most bytes in one direction.
func (d Demand) FindLimitingNode() (limiting model.NodeID) {
	for index := range d {
		if d[index].GetBytes() > d[limiting].GetBytes() {
			limiting = model.NodeID(index)
		}
	}
	return limiting
}

// EstimateSeconds returns the time that the work takes if each node can move its bytes per second in nodeRates, of which
// one is positive. A slow node delays only the bytes that no other node can take over.
func (d Demand) EstimateSeconds(nodeRates []float64) (seconds float64) {
	var totalBytes, totalRate float64
	fastestRate := slices.Max(nodeRates)
	for index, demand := range d {
		totalBytes, totalRate = totalBytes+float64(demand.InboundBytes), totalRate+nodeRates[index]
		ownBytes, ownRate := max(demand.soleSourceBytes, demand.soleTargetBytes), max(nodeRates[index], fastestRate/maxRateRatio)
		seconds = max(seconds, float64(demand.GetBytes())/fastestRate, float64(ownBytes)/ownRate)
	}
	return max(seconds, totalBytes/totalRate)
}
