package detector

import (
	"cmp"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// Many slow nodes are an overload, which evicting them would worsen, unless they are one rack or one zone. The other nodes of every
// write set then lie elsewhere. The delay rule judges the nodes of such a slow domain, and takes no reference from them.

// A domain is slow if at least slowDomainPercent of its steady nodes are.
const slowDomainPercent = 75

// Location is that of a node. With one field, it names a domain.
type Location struct{ Zone, Rack string }

// domainCounts counts the steady nodes of one rack or zone.
type domainCounts struct{ nodeCount, slowCount int }

// listOwnDelays returns each node's disk delay and its shortest round trip in the current window. Unlike the median, that stays
// low beside a slow zone, in which half of a node's peers lie.
func (d *Detector) listOwnDelays() []signalDelays {
	delays := make([]signalDelays, len(d.nodes))
	for index, state := range d.nodes {
		delays[index][signalDisk] = getMedian(state.delays.samples[signalDisk])
	}
	for pair, roundTrip := range d.window.roundTrips {
		for _, node := range pair {
			delays[node][signalLink] = min(cmp.Or(delays[node][signalLink], roundTrip), roundTrip)
		}
	}
	return delays
}

// listNewlySlowNodes returns, by node, whether it is impaired as slow, or has turned slow. A zone that has always been far away has not.
func (d *Detector) listNewlySlowNodes() []bool {
	delays, exceeds := d.listOwnDelays(), make([]bool, len(d.nodes))
	for _, kind := range [...]signal{signalDisk, signalLink} {
		var samples []time.Duration
		for index := range delays {
			if delays[index][kind] > 0 {
				samples = append(samples, delays[index][kind])
			}
		}
		threshold := max(signalRules[kind].minDelay, outlierFactor*getMedian(samples))
		for index, state := range d.nodes {
			delay, wasFast := delays[index][kind], &state.wasFast[kind]
			*wasFast = *wasFast || delay > 0 && delay <= signalRules[kind].minDelay
			exceeds[index] = exceeds[index] || *wasFast && delay > threshold || state.impairment > wire.ImpairmentUnreachable
		}
	}
	return exceeds
}

// markSlowDomain sets isInSlowDomain for the nodes of the largest slow domain that is a minority, and too large for the delay rule alone.
func (d *Detector) markSlowDomain(getLocation func(model.NodeID) Location) {
	listDomains := func(node model.NodeID) [2]Location {
		location := getLocation(node)
		return [...]Location{{Zone: location.Zone}, {Rack: location.Rack}}
	}
	counts, steadyCount := map[Location]domainCounts{}, 0
	for index, isSlow := range d.listNewlySlowNodes() {
		if node := model.NodeID(index); d.isSteady(node) {
			steadyCount++
			for _, domain := range listDomains(node) {
				count := counts[domain]
				if count.nodeCount++; isSlow {
					count.slowCount++
				}
				counts[domain] = count
			}
		}
	}
	slowest, largestCount := Location{}, d.getMaxSlowCount()
	for node := range model.NodeID(len(d.nodes)) {
		for _, domain := range listDomains(node) {
			count := counts[domain]
			if count.nodeCount > largestCount && 2*count.nodeCount < steadyCount && 100*count.slowCount >= slowDomainPercent*count.nodeCount {
				slowest, largestCount = domain, count.nodeCount
			}
		}
	}
	for index, state := range d.nodes {
		domains := listDomains(model.NodeID(index))
		state.isInSlowDomain = slowest != Location{} && (domains[0] == slowest || domains[1] == slowest)
	}
}

// isReference reports whether the delays of state's node show those of the cluster.
func (s *nodeState) isReference() bool {
	return s.impairment == wire.ImpairmentNone && !s.isInSlowDomain
}
