package rebuild

import (
	"slices"
	"time"
)

const (
	// An interval yields a lower quartile once it has minIntervalSampleCount samples. It ignores those beyond the maximum.
	minIntervalSampleCount, maxIntervalSampleCount = 5, 128
	// A window yields a p99 once it has lasted windowDuration and has minWindowSampleCount samples.
	windowDuration       = time.Second
	minWindowSampleCount = 20
	// The baseline and the recent p99 are quantiles over this many windows, so one outage moves neither.
	baselineWindowCount, minBaselineWindowCount, recentWindowCount = 15, 2, 3
	// idleTimeout is how long after the last interval the node counts as having no live writes.
	idleTimeout = time.Second
)

// latencyMonitor summarizes a node's live write latency.
type latencyMonitor struct {
	interval, window                []time.Duration
	windowStart, idleAt             time.Duration
	recentP99s                      []time.Duration
	baselineQuartiles, baselineP99s []time.Duration
}

func (m *latencyMonitor) addSample(latency time.Duration) {
	if len(m.interval) < maxIntervalSampleCount {
		m.interval = append(m.interval, max(latency, 1))
	}
}

func (m *latencyMonitor) isIdle(now time.Duration) bool { return now >= m.idleAt }

func (m *latencyMonitor) hasBaseline() bool { return len(m.baselineP99s) >= minBaselineWindowCount }

// getBaselineP99 takes the upper quartile, because most of a tail's samples lie in its worse windows.
func (m *latencyMonitor) getBaselineP99() time.Duration { return getQuantile(m.baselineP99s, 0.75) }

// endInterval returns the lower quartile since the last result, or 0 for too few samples. isBaseline tells that no
// rebuild is copying.
func (m *latencyMonitor) endInterval(now time.Duration, isBaseline bool) time.Duration {
	if len(m.interval) < minIntervalSampleCount {
		if m.isIdle(now) {
			m.recentP99s = m.recentP99s[:0]
		}
		return 0
	}
	quartile := getQuantile(m.interval, 0.25)
	m.window, m.interval, m.idleAt = append(m.window, m.interval...), m.interval[:0], now+idleTimeout
	if now-m.windowStart >= windowDuration && len(m.window) >= minWindowSampleCount {
		slices.Sort(m.window)
		p99 := m.window[len(m.window)*99/100]
		m.recentP99s = appendBounded(m.recentP99s, p99, recentWindowCount)
		if isBaseline || !m.hasBaseline() {
			m.baselineP99s = appendBounded(m.baselineP99s, p99, baselineWindowCount)
			m.baselineQuartiles = appendBounded(m.baselineQuartiles, m.window[len(m.window)/4], baselineWindowCount)
		}
		m.window, m.windowStart = m.window[:0], now
	}
	return quartile
}

func appendBounded(values []time.Duration, value time.Duration, maxCount int) []time.Duration {
	return append(slices.Delete(values, 0, max(0, len(values)+1-maxCount)), value)
}

// getQuantile returns 0 for no values. share is below 1.
func getQuantile(values []time.Duration, share float64) time.Duration {
	if len(values) == 0 {
		return 0
	}
	sorted := slices.Clone(values)
	slices.Sort(sorted)
	return sorted[int(share*float64(len(sorted)))]
}
