package node

import "time"

// Each sample moves a runningMedian by its value divided by medianStepDivisor, and each tick lowers it as much.
const medianStepDivisor = 64

// runningMedian estimates the median of recent durations without storing them. It falls to 0 without samples.
type runningMedian struct{ value time.Duration }

func (m *runningMedian) addSample(sample time.Duration) {
	if step := m.value/medianStepDivisor + time.Microsecond; sample > m.value {
		m.value += step
	} else {
		m.value = max(m.value-step, 0)
	}
}

func (m *runningMedian) tick() { m.value -= m.value / medianStepDivisor }

// GetWriteLatency estimates the median time from the arrival of a recent write to its response.
func (n *Node) GetWriteLatency() time.Duration { return n.writeLatency.value }
