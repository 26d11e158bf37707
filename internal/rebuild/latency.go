package rebuild

import (
	"slices"
	"time"
)

const (
	// An interval ends once it has lasted minInterval and has intervalSampleCount samples, or has lasted
	// sparseInterval and has half as many. It ignores the samples beyond the maximum.
	minInterval, sparseInterval                 = 15 * time.Millisecond, 100 * time.Millisecond
	intervalSampleCount, maxIntervalSampleCount = 16, 256
	// A window ends once it has lasted windowDuration and has minWindowSampleCount samples.
	windowDuration       = time.Second
	minWindowSampleCount = 20
	// The baseline and the recent p99 are quantiles over this many windows, so one outage moves neither.
	baselineWindowCount, recentWindowCount = 10, 3
	// idleTimeout is how long after the last interval the node counts as having no live writes.
	idleTimeout = time.Second
)

// latencySummary is the lower quartile and the p99 of some writes.
// jitter is the highest rise of that quartile in two consecutive intervals.
type latencySummary struct{ quartile, p99, jitter time.Duration }

// latencyMonitor summarizes the latency of the live writes in which a node takes part.
type latencyMonitor struct {
	interval, window                   []time.Duration
	intervalStart, windowStart, idleAt time.Duration
	recentP99s, baselineJitters        []time.Duration
	// lastQuartile is that of the last interval. peakQuartile is the window's highest of two consecutive ones.
	lastQuartile, peakQuartile      time.Duration
	baselineQuartiles, baselineP99s []time.Duration
	// recentP99 is the median of recentP99s, or 0 while they are too few. baseline summarizes the windows without a rebuild.
	recentP99 time.Duration
	baseline  latencySummary
	// recentQuartile is that of the last window.
	recentQuartile time.Duration
}

func (m *latencyMonitor) addSample(latency time.Duration) {
	if len(m.interval) < maxIntervalSampleCount {
		m.interval = append(m.interval, max(latency, 1))
	}
}

func (m *latencyMonitor) isIdle(now time.Duration) bool { return now >= m.idleAt }

func (m *latencyMonitor) isIntervalComplete(now time.Duration) bool {
	count, elapsed := len(m.interval), now-m.intervalStart
	return count >= intervalSampleCount && elapsed >= minInterval || count >= intervalSampleCount/2 && elapsed >= sparseInterval
}

// restartWindow begins a window that excludes the intervals that end by start.
func (m *latencyMonitor) restartWindow(start time.Duration) {
	m.window, m.windowStart, m.peakQuartile = m.window[:0], start, 0
}

func (m *latencyMonitor) clearRecentP99() { m.recentP99s, m.recentP99 = m.recentP99s[:0], 0 }

// endInterval returns the lower quartile of a complete interval, and the summary of the window if that ends too.
// Each is zero otherwise. isBaseline tells that no rebuild is copying.
func (m *latencyMonitor) endInterval(now time.Duration, isBaseline bool) (quartile time.Duration, window latencySummary) {
	if !m.isIntervalComplete(now) {
		if m.isIdle(now) {
			m.clearRecentP99()
		}
		return 0, window
	}
	slices.Sort(m.interval)
	quartile = m.interval[len(m.interval)/4]
	if now > m.windowStart {
		m.window, m.peakQuartile = append(m.window, m.interval...), max(m.peakQuartile, min(quartile, m.lastQuartile))
	}
	m.lastQuartile = quartile
	m.interval, m.intervalStart, m.idleAt = m.interval[:0], now, now+idleTimeout
	if now-m.windowStart >= windowDuration && len(m.window) >= minWindowSampleCount {
		slices.Sort(m.window)
		window = latencySummary{quartile: m.window[len(m.window)/4], p99: m.window[len(m.window)*99/100]}
		window.jitter = m.peakQuartile - window.quartile
		m.recentQuartile, m.recentP99s = window.quartile, appendBounded(m.recentP99s, window.p99, recentWindowCount)
		if len(m.recentP99s) == recentWindowCount {
			m.recentP99 = getQuantile(m.recentP99s, 0.5)
		}
		if isBaseline {
			m.baselineP99s = appendBounded(m.baselineP99s, window.p99, baselineWindowCount)
			m.baselineQuartiles = appendBounded(m.baselineQuartiles, window.quartile, baselineWindowCount)
			m.baselineJitters = appendBounded(m.baselineJitters, window.jitter, baselineWindowCount)
			// Most of a tail's samples lie in its worse windows.
			m.baseline = latencySummary{getQuantile(m.baselineQuartiles, 0.5), getQuantile(m.baselineP99s, 0.75), getQuantile(m.baselineJitters, 0.5)}
		}
		m.restartWindow(now)
	}
	return quartile, window
}

func appendBounded(values []time.Duration, value time.Duration, maxCount int) []time.Duration {
	return append(slices.Delete(values, 0, max(0, len(values)+1-maxCount)), value)
}

// getQuantile requires a value, and a share below 1.
func getQuantile(values []time.Duration, share float64) time.Duration {
	return slices.Sorted(slices.Values(values))[int(share*float64(len(values)))]
}
