package transfer

import "time"

// ChargeSentEntries counts size bytes of log entries for a new copy against a fixed rate, and returns how long the next ones
// must wait. At most one request's size counts: further bytes in one round trip make up for new writes.
func (m *Manager) ChargeSentEntries(size int64) time.Duration {
	return m.chargeEntries(&m.budget.outbound, size)
}

// ChargeReceivedEntries is ChargeSentEntries on the node of the new copy.
func (m *Manager) ChargeReceivedEntries(size int64) time.Duration {
	return m.chargeEntries(&m.budget.inbound, size)
}

func (m *Manager) chargeEntries(direction *pacer, size int64) time.Duration {
	if !m.budget.IsFixed {
		return 0
	}
	m.chargeFloor(direction, min(size, m.budget.getRequestSize()))
	return max(direction.floorTime-m.Host.Now(), 0)
}

// PaceArchiveEntries charges size bytes of entries to the inbound budget. It calls done once the budget has room for them, if
// isRebuild is set, and otherwise at once.
func (m *Manager) PaceArchiveEntries(size int64, isRebuild bool, done func()) {
	b, now := &m.budget, m.Host.Now()
	isPaced := isRebuild && size > minRebuildRequestSize
	// The lead covers the next read of the store, during which the budget would otherwise go unused.
	if delay := min(b.inbound.rateTime-maxRateLead/2, b.inbound.floorTime) - now; isPaced && (delay > 0 || b.Rate == 0) {
		m.Host.RunAfter(max(delay, b.Quantum), func() { m.PaceArchiveEntries(size, isRebuild, done) })
		return
	}
	// One charge counts only up to maxRateLead.
	part := size
	if isPaced {
		part = min(size, max(b.getBytesIn(maxRateLead/2), minRebuildRequestSize))
		m.chargeFloor(&b.inbound, part)
	}
	m.chargeRate(&b.inbound, part)
	if b.inbound.countBlocks(part, isPaced, isRebuild); part < size {
		m.PaceArchiveEntries(size-part, isRebuild, done)
	} else {
		done()
	}
}
