package pacing

import "time"

// Usage describes a node's traffic. The counts are totals since its start.
type Usage struct {
	// InboundBytes counts the paced blocks that are written, and OutboundBytes those that are sent.
	InboundBytes, OutboundBytes int64
	// LiveInboundBytes and LiveOutboundBytes count all other bytes on the network.
	LiveInboundBytes, LiveOutboundBytes int64
	// WorkBytes counts the merges, verifications and scrubs.
	WorkBytes int64
	// SharesLink is set if other nodes run on the same host.
	SharesLink bool
	// WallTime is in Unix nanoseconds.
	WallTime int64
	// IsShippingMerge is set while the node sends or receives the output of a large merge.
	IsShippingMerge bool
	// ShippingRate is the bytes per second that this output needs to keep a disk from filling, or 0.
	ShippingRate int64
	// HasSecondCopy is set while the node sends or receives the second copy of a partition that refuses writes.
	HasSecondCopy bool
	// WriteBacklog is how long received blocks queue for the disk.
	WriteBacklog time.Duration
}

// usageMark is the Usage at one time.
type usageMark struct {
	Usage
	time time.Duration
}

// getTrafficSince takes into account that the last outbound bytes stay in a queue for queueDelay.
func (m usageMark) getTrafficSince(start usageMark, queueDelay time.Duration) traffic {
	elapsed := max(m.time-start.time, 1)
	divide := func(rebuildBytes, liveBytes int64, duration time.Duration) throughput {
		return throughput{float64(rebuildBytes) / duration.Seconds(), float64(liveBytes) / duration.Seconds()}
	}
	return traffic{
		divide(m.InboundBytes-start.InboundBytes, m.LiveInboundBytes-start.LiveInboundBytes, elapsed),
		divide(m.OutboundBytes-start.OutboundBytes, m.LiveOutboundBytes-start.LiveOutboundBytes, elapsed+min(queueDelay, elapsed/4)),
	}
}

// getBackgroundRateSince returns the bytes per second of the busier direction of the paced blocks, and of the other work.
func (m usageMark) getBackgroundRateSince(start usageMark) float64 {
	size := max(m.InboundBytes-start.InboundBytes, m.OutboundBytes-start.OutboundBytes) + m.WorkBytes - start.WorkBytes
	return float64(size) / max(m.time-start.time, 1).Seconds()
}

// throughput is the bytes per second of one direction.
type throughput struct{ rebuild, live float64 }

func (t throughput) getTotal() float64 { return t.rebuild + t.live }

// traffic is the throughput of both directions.
type traffic [2]throughput

const inbound, outbound = 0, 1

func (t *traffic) getRebuildRate() float64 { return max(t[inbound].rebuild, t[outbound].rebuild) }

func (t *traffic) getBusier() throughput {
	if t[inbound].getTotal() > t[outbound].getTotal() {
		return t[inbound]
	}
	return t[outbound]
}

func (t *traffic) moveTowards(sample traffic, weight float64) {
	for index := range t {
		t[index].rebuild += weight * (sample[index].rebuild - t[index].rebuild)
		t[index].live += weight * (sample[index].live - t[index].live)
	}
}
