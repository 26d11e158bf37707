package transfer

import (
	"slices"
	"time"
)

const (
	// The lead is one round trip and leadJitterFactor times the jitter, or one request. A shorter one leaves the link idle while
	// requests wait at busy holders, and a longer one lets their replies arrive in bursts.
	leadJitterFactor = 4
	// A request that is unanswered after overdueFactor times the lead waits at a slow or dead holder. It then no
	// longer counts against the inbound budget, so that other holders can use it.
	overdueFactor = 2
	// Replies arrive unevenly, so near the capacity each counts 1/inboundMarginDivisor more. That also keeps the queues at
	// the holders short.
	inboundMarginDivisor = 10
	// A holder has at most minAwaitedCount unanswered requests, or as many as two round trips with jitter need.
	minAwaitedCount = 2
	// spreadCount consecutive requests go to different holders if they can. In the order of the pulls alone, all targets
	// would ask the same few sources at a time.
	spreadCount         = 6
	maxFileRequestCount = 4
	// The round trip estimate follows a lower sample at once, and rises by 1/roundTripRiseDivisor for a higher one.
	roundTripRiseDivisor = 64
	// A holder's delay moves by 1/delaySmoothingDivisor towards each sample.
	delaySmoothingDivisor = 8
)

// spreadRule restricts the next rebuild request. The rules apply in this order, for as long as budget is left.
type spreadRule uint8

const (
	// spreadOverHolders adds to spreadOverFiles that the holder had none of the last requests.
	spreadOverHolders spreadRule = iota
	// spreadOverFiles excludes a file with maxFileRequestCount requests in flight, since writes to one file are serial.
	spreadOverFiles
	spreadNone
)

// inboundWindow holds the rebuild requests that await their replies.
//
// Holders delay requests by different times, so evenly spaced requests would yield bursts of replies. A reply is
// therefore charged when it arrives, and a request is sent only if the pacer would be at most the lead ahead of the
// clock even if every awaited reply arrived now.
type inboundWindow struct {
	// awaited is in order of sendTime.
	awaited []*request
	// roundTrip is the recent minimum of the time from a request to its reply.
	roundTrip    time.Duration
	requestCount int64
	spread       spreadRule
}

func (w *inboundWindow) addRequest(r *request) {
	w.requestCount++
	w.awaited, r.holder.peer.lastRebuildRequest = append(w.awaited, r), w.requestCount
}

func (w *inboundWindow) removeRequest(r *request) {
	w.awaited = slices.DeleteFunc(w.awaited, func(other *request) bool { return other == r })
}

func (w *inboundWindow) recordRoundTrip(from *peer, sample time.Duration) {
	from.rebuildDelay += (sample - from.rebuildDelay) / delaySmoothingDivisor
	if w.roundTrip == 0 {
		w.roundTrip = sample
	}
	w.roundTrip = min(sample, w.roundTrip+w.roundTrip/roundTripRiseDivisor)
}

// getExpectedDelay ranks the holders of a block, so that a source that others depend on is spared. It falls
// while from is not asked, so an outdated estimate is renewed.
func (w *inboundWindow) getExpectedDelay(from *peer) time.Duration {
	return from.rebuildDelay * spreadCount / time.Duration(spreadCount+w.requestCount-from.lastRebuildRequest)
}

func (b *budget) addInboundMargin(size int64) int64 {
	if b.PacesAll {
		return size + size/inboundMarginDivisor
	}
	return size
}

// getInboundDelay returns how long the next rebuild request must wait for the rate, unless a reply arrives first.
func (b *budget) getInboundDelay(now time.Duration) time.Duration {
	lead := b.window.roundTrip + max(leadJitterFactor*b.Jitter, GetTransferTime(b.getRequestSize(), b.Rate))
	var awaitedTime, overdueDelay time.Duration
	for _, r := range slices.Backward(b.window.awaited) {
		delay := r.sendTime + overdueFactor*lead - now
		if delay <= 0 {
			break
		}
		awaitedTime, overdueDelay = awaitedTime+GetTransferTime(r.admission.size, b.Rate), delay
	}
	if awaitedTime > lead {
		return overdueDelay
	}
	return b.inbound.rateTime + awaitedTime - lead - now
}

// hasInboundBudget reports whether a rebuild request may be sent now. If it may later, the pulls advance then.
func (m *Manager) hasInboundBudget(now time.Duration) bool {
	return m.hasBudget(&m.budget.inbound, m.budget.getInboundDelay(now), m.advancePulls)
}

// advancePacedPulls gives the inbound budget to the pulls of urgency, in order.
func (m *Manager) advancePacedPulls(urgency Urgency, now time.Duration) {
	window := &m.budget.window
	for _, window.spread = range [...]spreadRule{spreadOverHolders, spreadOverFiles, spreadNone} {
		hasBudget, checkedCount := false, int64(-1)
		for _, p := range m.pulls {
			if p.urgency != urgency {
				continue
			}
			if checkedCount != window.requestCount {
				hasBudget, checkedCount = m.hasInboundBudget(now), window.requestCount
			}
			// Without budget, a pull can only finish.
			if hasBudget || len(p.pending) == 0 {
				m.advancePull(p, now)
			}
		}
	}
}

// isBacklogged reports whether the next rebuild request should be for another pull than p, or to another holder than from.
func (b *budget) isBacklogged(p *pull, from *peer, now time.Duration) bool {
	switch window := &b.window; {
	case window.spread <= spreadOverHolders && from.lastRebuildRequest > max(window.requestCount-spreadCount+1, 0),
		window.spread <= spreadOverFiles && p.inFlightCount >= maxFileRequestCount:
		return true
	case b.inbound.floorTime <= now:
		return false
	}
	var count, size int64
	for _, r := range b.window.awaited {
		if r.holder.peer == from {
			count, size = count+1, size+r.admission.size
		}
	}
	return count >= minAwaitedCount && size >= b.getBytesIn(2*(b.window.roundTrip+b.Jitter))
}
