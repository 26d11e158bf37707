package transfer

import (
	"cmp"
	"math"
	"time"
)

// WorkKind is a kind of background work on the node's own disk. A lower one gets the budget first, after any rebuild.
type WorkKind uint8

// Kinds of work.
const (
	TierMergeWork WorkKind = iota
	FullMergeWork
	// BulkWork is the requests of exports and imports.
	BulkWork
	// RequestedScrubWork is a scrub that an operator awaits.
	RequestedScrubWork
	// VerificationWork reads the tables that replace a former copy.
	VerificationWork
	ScrubWork
	workKindCount
)

const (
	// During a rebuild each kind gets its floor, or 1/rebuildShareDivisor of the rebuild's rate.
	rebuildShareDivisor = 16
	// maxWorkLag is how much of a delay a kind makes up for.
	maxWorkLag = 100 * time.Millisecond
	// A kind keeps its part of the budget for workTimeout after its pause.
	workTimeout = 250 * time.Millisecond
	// Beside live writes, a requested scrub or bulk work starts at its floor and doubles its rate in scrubDoublingTime. It starts on all
	// nodes at once, and the latency limit takes seconds to fall from an unlimited rate.
	scrubDoublingTime = time.Second
	// minWorkRate is the least floor.
	minWorkRate = 64 << 10
)

// WorkStep is one finished step of background work.
type WorkStep struct {
	Kind WorkKind
	// Size is the bytes that the step has read or written, whichever is more.
	Size int64
	// Rate is the most bytes per second that all work of Kind needs together, or 0 for no limit. It gets Floor of that, whatever
	// else runs and whatever the write latency.
	Rate, Floor int64
	// MinPause is the least time until the next step.
	MinPause time.Duration
}

// workPacer spaces the steps of one WorkKind.
type workPacer struct {
	// rate applied to the last step, whose pause ends at readyAt. totalBytes counts all steps.
	rate, totalBytes int64
	readyAt          time.Duration
	// startedAt is the first step after scrubDoublingTime without any.
	startedAt time.Duration
}

// PaceWork charges step to the budget, and calls next when that permits a further step.
func (m *Manager) PaceWork(step WorkStep, next func()) {
	b, now := &m.budget, m.Host.Now()
	freeRate := cmp.Or(b.WorkRate, math.MaxInt64)
	for _, other := range b.work[:step.Kind] {
		if now < other.readyAt+workTimeout {
			freeRate = max(freeRate-other.rate, 0)
		}
	}
	if m.IsRebuilding() {
		freeRate = min(freeRate, b.Rate/rebuildShareDivisor)
	}
	pacer := &b.work[step.Kind]
	if pacer.totalBytes == 0 || now > pacer.readyAt+scrubDoublingTime {
		pacer.startedAt = now
	}
	if (step.Kind == RequestedScrubWork || step.Kind == BulkWork) && b.HasLiveWrites {
		if ramp := float64(step.Floor) * math.Exp2(float64(now-pacer.startedAt)/float64(scrubDoublingTime)); ramp < float64(freeRate) {
			freeRate = int64(ramp)
		}
	}
	pacer.rate = min(max(freeRate, step.Floor, minWorkRate), cmp.Or(step.Rate, math.MaxInt64))
	pacer.totalBytes += step.Size
	// The step has already used part of its interval.
	pacer.readyAt = max(pacer.readyAt+GetTransferTime(step.Size, pacer.rate), now-maxWorkLag)
	m.chargeRate(&b.outbound, step.Size)
	if step.Kind <= FullMergeWork {
		m.chargeRate(&b.inbound, step.Size)
	}
	m.Host.RunAfter(max(pacer.readyAt-now, step.MinPause), func() {
		if delay := b.QuietUntil - m.Host.Now(); delay > 0 {
			m.Host.RunAfter(delay, next)
		} else {
			next()
		}
	})
}

// GetWorkDelay returns how long the earlier steps of kind delay a further one.
func (m *Manager) GetWorkDelay(kind WorkKind) time.Duration {
	return m.budget.work[kind].readyAt - m.Host.Now()
}

// GetWorkBytes returns the total Size of all steps.
func (m *Manager) GetWorkBytes() (total int64) {
	for _, pacer := range m.budget.work {
		total += pacer.totalBytes
	}
	return total
}
