package replica

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// limitSampleCount is the number of samples that span the window of decree usage, which is two isolation timeouts.
const limitSampleCount = 16

// minRateDuration is the shortest measurement of a write rate, so that a single burst is not projected.
const minRateDuration = 250 * time.Millisecond

// limitTracker measures how many decrees a primary used recently, so that its decree limit follows that use (I4).
type limitTracker struct {
	// requested is the last limit that the primary has scheduled a request for.
	requested model.Decree
	// lowered is the limit that the primary has given back. It binds while the record has the revision loweredAt.
	lowered   model.Decree
	loweredAt model.Revision
	// samples holds the last assigned decree at evenly spaced times, oldest first.
	samples              [limitSampleCount]model.Decree
	startedAt, sampledAt time.Duration
	// The current measurement of the write rate began at rateStartedAt (zero before the first write) and decree rateStart.
	rateStart     model.Decree
	rateStartedAt time.Duration
	// measured is the last decree that measureRate has seen.
	measured model.Decree
	// projectedUse is the use of one window at the previous measurement's rate.
	projectedUse model.Decree
}

func (t *limitTracker) start(now time.Duration, last model.Decree) {
	t.startedAt, t.sampledAt, t.measured = now, now, last
	for index := range t.samples {
		t.samples[index] = last
	}
}

// measureRate takes the last assigned decree. The samples underestimate the use of the next window
// while the primary or the traffic is younger than a window, and no limit can rise during a metadata outage.
func (t *limitTracker) measureRate(now, window time.Duration, last model.Decree) {
	switch count, elapsed := last-t.rateStart, now-t.rateStartedAt; {
	case last == t.measured:
	case t.rateStartedAt == 0 || elapsed > window:
		t.rateStart, t.rateStartedAt, t.projectedUse = last, now, 0
	case count >= model.MinRateDecreeCount && elapsed >= minRateDuration:
		t.rateStart, t.rateStartedAt = last, now
		t.projectedUse = model.Decree(min(model.MaxProjectedDecreeLead, float64(count)*window.Seconds()/elapsed.Seconds()))
	}
	t.measured = last
}

// getMinLead returns the least lead of a new limit. A projection lapses with the first half of the window after it.
func (t *limitTracker) getMinLead() model.Decree {
	if t.rateStart <= t.samples[limitSampleCount/2] {
		return model.MinDecreeLead
	}
	return max(model.MinDecreeLead, t.projectedUse)
}

// computeLead returns by how much a new limit leads demand. It omits the oldest interval, so that the next sample does
// not make the limit too high, and it follows a falling rate early, so that few steps lower the limit.
func (t *limitTracker) computeLead(demand model.Decree) model.Decree {
	return max(t.getMinLead(), min(demand-t.samples[1], 2*(demand-t.samples[limitSampleCount/2])))
}

// isUrgent reports whether limit leaves less than a quarter of the lead of needed, or less than twice the decrees of the current
// measurement, which has lasted at most minRateDuration unless it has only a few.
func (t *limitTracker) isUrgent(demand, limit, needed model.Decree) bool {
	return demand+max((needed-demand)/4, 2*(demand-min(demand, t.rateStart))) > limit
}

func (r *Replica) getUsageWindow() time.Duration { return 2 * r.env.IsolationTimeout }

// getNextDecree returns the decree of the next entry. It is above every approved loss.
func (r *Replica) getNextDecree() model.Decree {
	return max(r.log.getLast().Decree, r.record.LostThrough) + 1
}

// getDemand returns the last decree that the primary's writes need, blocked ones included.
func (r *Replica) getDemand() model.Decree {
	return r.getNextDecree() - 1 + model.Decree(len(r.primary.writes.blocked))
}

// isLimitLowered reports whether the metadata service may store, or may have stored, a lower limit than the record has.
func (r *Replica) isLimitLowered() bool {
	return r.primary.limit.lowered != 0 && r.primary.limit.loweredAt == r.record.Revision
}

// getDecreeLimit returns the highest decree that the primary may assign now.
func (r *Replica) getDecreeLimit() model.Decree {
	if r.isLimitLowered() {
		return r.primary.limit.lowered
	}
	return r.record.DecreeLimit
}

// getNeededLimit returns the limit that the primary should have, and whether limit leaves less than half of its lead.
func (r *Replica) getNeededLimit(limit model.Decree) (needed model.Decree, isTooLow bool) {
	demand := r.getDemand()
	lead := r.primary.limit.computeLead(demand)
	return demand + lead, demand+lead/2 > limit
}

// maybeRequestLimit asks for a higher limit at once if writes may soon wait for it, unless an earlier such request suffices. It does
// not wait for the answer to that one, so no write waits for more than one metadata commit. Any other request is left to the next
// periodic heartbeat, so that it shares a Raft entry with those of other partitions.
func (r *Replica) maybeRequestLimit() {
	tracker := &r.primary.limit
	tracker.measureRate(r.env.Now(), r.getUsageWindow(), r.getNextDecree()-1)
	limit := max(r.getDecreeLimit(), tracker.requested)
	if needed, isTooLow := r.getNeededLimit(limit); isTooLow && tracker.isUrgent(r.getDemand(), limit, needed) {
		tracker.requested = needed
		r.env.ScheduleChanges(r)
	}
}

// tickLimit takes a sample when one is due, and then gives back a lead that exceeds the use within the window. A new
// primary keeps the lead of its predecessor until it has observed a whole window.
func (r *Replica) tickLimit(now time.Duration) {
	tracker, window := &r.primary.limit, r.getUsageWindow()
	interval := window / limitSampleCount
	if now-tracker.sampledAt < interval {
		return
	}
	copy(tracker.samples[:], tracker.samples[1:])
	tracker.samples[limitSampleCount-1], tracker.sampledAt = r.getNextDecree()-1, max(tracker.sampledAt+interval, now-interval)
	demand := r.getDemand()
	isTooHigh := r.getDecreeLimit() > demand+max(tracker.getMinLead(), demand-tracker.samples[0])
	if isTooHigh && now-tracker.startedAt >= window {
		tracker.lowered, tracker.loweredAt = demand+tracker.computeLead(demand), r.record.Revision
		tracker.requested = tracker.lowered // The next periodic heartbeat has the request.
	}
}

// getLimitRequest returns the request for the limit that the record lacks, if any.
func (r *Replica) getLimitRequest() (request wire.ChangeRequest, isNeeded bool) {
	request = wire.ChangeRequest{Kind: wire.ChangeLimit, Decree: r.getDecreeLimit()}
	if needed, isTooLow := r.getNeededLimit(request.Decree); isTooLow {
		request.Decree = needed
	} else if !r.isLimitLowered() {
		return request, false
	}
	request.LimitRevision = r.record.Revision.Index
	return request, true
}
