package marks

import "time"

// A remembered wait falls by the elapsed time divided by one of these.
const quickDecayDivisor, syncWaitDecayDivisor = 2, 16

// syncWaitHistory remembers how long the node's own records have waited for their syncs. Once the disk is fast again, one slow sync
// explains a holder's delay only briefly. Two show a disk that is slow from time to time, as equally loaded ones are too.
type syncWaitHistory struct {
	// running is the wait at the last tick, and ended the longest recent wait before that one.
	running, ended time.Duration
	// quickPeak is the longest of the last waits, and repeated the longest that two recent syncs have reached.
	quickPeak, repeated time.Duration
	// isFast is set if no tick has found a wait during or since the last sync.
	isFast bool
}

// addWait takes the wait at a tick, which follows the last by elapsed.
func (h *syncWaitHistory) addWait(wait, elapsed time.Duration) {
	if h.ended -= min(h.ended, elapsed/syncWaitDecayDivisor); wait < h.running {
		h.ended = max(h.ended, h.running)
	}
	h.running, h.isFast = wait, h.isFast && wait == 0
	h.quickPeak = max(h.quickPeak-elapsed/quickDecayDivisor, wait)
	h.repeated = max(h.repeated-elapsed/syncWaitDecayDivisor, min(wait, h.ended))
}

func (h *syncWaitHistory) endSync() { h.isFast = h.running == 0 }

// getExpectedWait returns how long a sync of an equally loaded disk may take now.
func (h *syncWaitHistory) getExpectedWait() time.Duration {
	if h.isFast {
		return max(h.quickPeak, h.repeated)
	}
	return max(h.running, h.ended)
}
