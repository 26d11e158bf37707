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
