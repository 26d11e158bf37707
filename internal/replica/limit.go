package replica

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/proto"
)

// limitSampleCount is the number of samples that span the window of decree usage.
const limitSampleCount = 8

// limitTracker measures how many decrees a primary used recently, to keep its decree limit tight (I4).
type limitTracker struct {
	// samples holds the last assigned decree at evenly spaced times, oldest first.
	samples   [limitSampleCount]proto.Decree
	sampledAt time.Duration
	// requestedAt is the recorded limit that the primary last asked to raise.
	requestedAt proto.Decree
}

func (t *limitTracker) start(now time.Duration, last proto.Decree) {
	t.sampledAt = now
	for index := range t.samples {
		t.samples[index] = last
	}
}

func (t *limitTracker) sample(now time.Duration, last proto.Decree, window time.Duration) {
	if now-t.sampledAt >= window/limitSampleCount {
		copy(t.samples[:], t.samples[1:])
		t.samples[limitSampleCount-1], t.sampledAt = last, now
	}
}

// getNextDecree returns the decree of the next entry. It is above every approved loss.
func (r *Replica) getNextDecree() proto.Decree {
	return max(r.log.getLast().Decree, r.record.LostThrough) + 1
}

// getNeededLimit returns the limit that the primary should have, and whether less than half of that lead
// is left.
func (r *Replica) getNeededLimit() (proto.Decree, bool) {
	demand := r.getNextDecree() - 1 + proto.Decree(len(r.primary.writes.blocked))
	lead := max(proto.MinDecreeLead, demand-r.primary.limit.samples[0])
	return demand + lead, demand+lead/2 > r.record.DecreeLimit
}

// maybeRequestLimit asks once for each recorded limit to have it raised. Heartbeats repeat the request.
func (r *Replica) maybeRequestLimit() {
	if tracker := &r.primary.limit; tracker.requestedAt != r.record.DecreeLimit {
		if _, needed := r.getNeededLimit(); needed {
			tracker.requestedAt = r.record.DecreeLimit
			r.env.ScheduleChanges(r)
		}
	}
}
