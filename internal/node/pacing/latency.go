package pacing

import (
	"slices"
	"time"
)

const (
	// A window ends once it has lasted windowDuration and has minWindowSampleCount samples.
	windowDuration                             = time.Second
	minWindowSampleCount, maxWindowSampleCount = 20, 1 << 14
	// The baseline and the recent p99 are quantiles over this many windows, so one outage moves neither.
	baselineWindowCount, recentWindowCount = 10, 3
	// idleTimeout is how long after the last sample the node counts as having no live writes.
	idleTimeout = time.Second
)

// latencyMonitor summarizes the latency of the live writes in which a node takes part.
type latencyMonitor struct {
	window []time.Duration
	// hasNewSample is set by a sample, and cleared by endWindow.
	hasNewSample             bool
	windowStart, idleAt      time.Duration
	recentP99s, baselineP99s []time.Duration
	// recentP99 is the median of recentP99s, or 0 while they are too few.
	recentP99 time.Duration
	// baselineMedian is that of the last window without a rebuild, and baselineSpread its distance to the p99 then.
	baselineMedian, baselineSpread time.Duration
}

func (m *latencyMonitor) addSample(latency time.Duration) {
	if m.hasNewSample = true; len(m.window) < maxWindowSampleCount {
		m.window = append(m.window, max(latency, 1))
	}
}

func (m *latencyMonitor) isIdle(now time.Duration) bool { return now >= m.idleAt }

// endWindow ends the window, if it is complete. isBaseline tells that no rebuild is copying.
func (m *latencyMonitor) endWindow(now time.Duration, isBaseline bool) {
	if m.hasNewSample {
		m.hasNewSample, m.idleAt = false, now+idleTimeout
	} else if m.isIdle(now) {
		m.recentP99s, m.recentP99 = m.recentP99s[:0], 0
	}
	if now-m.windowStart < windowDuration || len(m.window) < minWindowSampleCount {
		return
	}
	slices.Sort(m.window)
	p99 := m.window[len(m.window)*99/100]
	m.recentP99s = appendBounded(m.recentP99s, p99, recentWindowCount)
	if len(m.recentP99s) == recentWindowCount {
		m.recentP99 = getQuantile(m.recentP99s, 0.5)
	}
	if isBaseline {
		m.baselineP99s = appendBounded(m.baselineP99s, p99, baselineWindowCount)
		m.baselineMedian = m.window[len(m.window)/2]
		m.baselineSpread = getQuantile(m.baselineP99s, 0.5) - m.baselineMedian
	}
	m.window, m.windowStart = m.window[:0], now
}

func appendBounded(values []time.Duration, value time.Duration, maxCount int) []time.Duration {
	return append(slices.Delete(values, 0, max(0, len(values)+1-maxCount)), value)
}

// getQuantile requires a value, and a share below 1.
func getQuantile(values []time.Duration, share float64) time.Duration {
	return slices.Sorted(slices.Values(values))[int(share*float64(len(values)))]
}
