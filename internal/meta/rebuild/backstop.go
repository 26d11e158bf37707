package rebuild

import "time"

const (
	// The share falls to decreaseFactor of itself while the p99 exceeds its budget, down to minBackstopShare. It rises by
	// increaseFactor in each other window.
	decreaseFactor, increaseFactor, minBackstopShare = 0.75, 1.05, 0.25
	// A decrease has helped if it leaves at most maxRemainingExcess of the p99's excess over the baseline.
	maxRemainingExcess = 0.85
)

// backstop limits the costs of a rebuild that form no standing queue, such as its use of the processors.
type backstop struct {
	// share is the part of the spare capacity that third copies may use.
	share float64
	// excess is the p99 above the baseline before the last decrease, or 0. The p99 shows the effect of that decrease
	// after pendingWindowCount more windows.
	excess             time.Duration
	pendingWindowCount int
}

// isExhausted reports whether decreases that helped have led to the lowest share. The caller then skips endWindow
// while the p99 exceeds its budget, since a share that cannot fall shows nothing about the cause.
func (b *backstop) isExhausted() bool { return b.share <= minBackstopShare }

func (b *backstop) endWindow(latency *latencyMonitor, latencyFactor float64) {
	if b.pendingWindowCount = max(b.pendingWindowCount-1, 0); b.pendingWindowCount > 0 {
		return
	}
	switch excess := latency.recentP99 - latency.baselineP99; {
	case !latency.exceedsBaseline(latencyFactor):
		*b = backstop{share: min(b.share*increaseFactor, 1)}
	case b.excess != 0 && float64(excess) > maxRemainingExcess*float64(b.excess):
		// The latency has another cause, such as a change of the load.
		latency.raiseBaseline()
		*b = backstop{share: 1}
	default:
		*b = backstop{max(b.share*decreaseFactor, minBackstopShare), excess, recentWindowCount}
	}
}
