package server

import "time"

const (
	// packetCost is the inverse of the rate of messages to peers above which a node with fullCostPeerCount peers runs
	// cycles, and cyclePeriod is their length.
	packetCost  = 500 * time.Microsecond
	cyclePeriod = 13 * time.Millisecond
	// With fewer peers than fullCostPeerCount, a packet costs less in proportion, and a cycle has fewer of them. The
	// clients of a small cluster are often few, so latency limits their throughput.
	fullCostPeerCount = 18
	// markedCyclePeriod replaces cyclePeriod with remote marks. A write then waits for five cycles instead of three, and
	// this divides that cost between latency and CPU time (journal/remote-marks.md).
	markedCyclePeriod = 7 * time.Millisecond
	// maxPacketCredit is the unused budget that a node can save for a burst.
	maxPacketCredit = 32 * time.Millisecond
	// Cycles end once maxSparseCycleCount in a row have each used less than one part in sparseDivisor of their budget.
	maxSparseCycleCount, sparseDivisor = 4, 3
)

// packetBudget decides whether a node's messages to its peers need cycles. A token bucket, whose unit is time, starts
// them. It cannot end them, because every delay of the process would refill it.
type packetBudget struct {
	isUnlimited bool
	// emptyAt is the time at which the bucket holds exactly no token.
	emptyAt time.Duration
	// peerCount counts the nodes that the node has sent to.
	peerCount int
	// cycleCost is the cost of the packets since cycleEndedAt.
	cycleCost, cycleEndedAt time.Duration
	sparseCycleCount        int
}

func (b *packetBudget) scaleByPeerCount(duration time.Duration) time.Duration {
	return duration * time.Duration(min(b.peerCount, fullCostPeerCount)) / fullCostPeerCount
}

func (b *packetBudget) getCyclePeriod(hasMarkHolders bool) time.Duration {
	period := cyclePeriod
	if hasMarkHolders {
		period = markedCyclePeriod
	}
	return b.scaleByPeerCount(b.scaleByPeerCount(period))
}

func (b *packetBudget) chargePacket(now time.Duration) {
	cost := b.scaleByPeerCount(packetCost)
	b.emptyAt, b.cycleCost = max(b.emptyAt, now-maxPacketCredit)+cost, b.cycleCost+cost
}

func (b *packetBudget) isExceeded(now time.Duration) bool { return !b.isUnlimited && b.emptyAt > now }

// endCycle leaves the bucket half full, and reports whether another cycle is needed.
func (b *packetBudget) endCycle(now time.Duration) (isNeeded bool) {
	if b.sparseCycleCount++; sparseDivisor*b.cycleCost >= now-b.cycleEndedAt {
		b.sparseCycleCount = 0
	}
	isNeeded = b.sparseCycleCount < maxSparseCycleCount
	b.emptyAt, b.cycleCost, b.cycleEndedAt = now-maxPacketCredit/2, 0, now
	b.sparseCycleCount %= maxSparseCycleCount
	return isNeeded
}
