package rebuild

import (
	"slices"
	"time"
)

const (
	// An interval yields a lower quartile once it has minIntervalSampleCount samples. It ignores those beyond
	// the maximum.
	minIntervalSampleCount, maxIntervalSampleCount = 8, 256
	// A window ends once it has lasted windowDuration and has minWindowSampleCount samples.
	windowDuration       = time.Second
	minWindowSampleCount = 20
	// The baseline and the recent p99 are quantiles over this many windows, so one outage moves neither.
	baselineWindowCount, recentWindowCount = 10, 3
	// idleTimeout is how long after the last interval the node counts as having no live writes.
	idleTimeout = time.Second
)

// latencySummary is the lower quartile and the p99 of some writes.
type latencySummary struct{ quartile, p99 time.Duration }

// latencyMonitor summarizes the latency of the live writes in which a node takes part.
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

// getBaseline takes the upper quartile of the p99s, because most of a tail's samples lie in its worse windows.
func (m *latencyMonitor) getBaseline() latencySummary {
	return latencySummary{getQuantile(m.baselineQuartiles, 0.5), getQuantile(m.baselineP99s, 0.75)}
}

// restartWindow begins a window that excludes the intervals that end by start.
func (m *latencyMonitor) restartWindow(start time.Duration) {
	m.window, m.windowStart = m.window[:0], start
}

// endInterval returns the lower quartile since the last result, and the summary of the window if that ends too.
// Each is zero for too few samples. isBaseline tells that no rebuild is copying.
func (m *latencyMonitor) endInterval(now time.Duration, isBaseline bool) (quartile time.Duration, window latencySummary) {
	if len(m.interval) < minIntervalSampleCount {
		if m.isIdle(now) {
			m.recentP99s = m.recentP99s[:0]
		}
		return 0, window
	}
	quartile = getQuantile(m.interval, 0.25)
	if now > m.windowStart {
		m.window = append(m.window, m.interval...)
	}
	m.interval, m.idleAt = m.interval[:0], now+idleTimeout
	if now-m.windowStart >= windowDuration && len(m.window) >= minWindowSampleCount {
		slices.Sort(m.window)
		window = latencySummary{m.window[len(m.window)/4], m.window[len(m.window)*99/100]}
		m.recentP99s = appendBounded(m.recentP99s, window.p99, recentWindowCount)
		if isBaseline {
			m.baselineP99s = appendBounded(m.baselineP99s, window.p99, baselineWindowCount)
			m.baselineQuartiles = appendBounded(m.baselineQuartiles, window.quartile, baselineWindowCount)
		}
		m.restartWindow(now)
	}
	return quartile, window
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
