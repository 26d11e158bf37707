package ioscheduler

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
	// EstimateWork samples the tables for garbage.
	EstimateWork
	// BulkWork is the requests of exports and imports.
	BulkWork
	// RequestedScrubWork is a scrub that an operator awaits.
	RequestedScrubWork
	// VerificationWork reads the tables that replace a former copy.
	VerificationWork
	ScrubWork
	// DeletionWork deletes the tables of a former copy.
	DeletionWork
	workKindCount
)

const (
	// During a rebuild each kind gets its floor, or 1/rebuildShareDivisor of the rebuild's rate. During a second copy only merges get the latter.
	rebuildShareDivisor = 16
	// A kind keeps its part of the budget for workTimeout after its pause.
	workTimeout = 250 * time.Millisecond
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
}

// ChargeWork delays the next step of its kind by the time of step.
func (s *Scheduler) ChargeWork(step WorkStep) {
	now, freeRate := s.clock.Now(), int64(math.MaxInt64)
	if s.HasLiveWrites() {
		freeRate = int64(s.latency.limit)
	}
	for _, other := range s.work[:step.Kind] {
		if now < other.readyAt+workTimeout {
			freeRate = max(freeRate-other.rate, 0)
		}
	}
	if s.isActive(SecondCopyPriority) && step.Kind > FullMergeWork {
		freeRate = 0
	} else if s.IsCopying() {
		freeRate = min(freeRate, s.GetCopyRate()/rebuildShareDivisor)
	}
	pacer := &s.work[step.Kind]
	pacer.rate = min(max(freeRate, step.Floor, minWorkRate), cmp.Or(step.Rate, math.MaxInt64))
	pacer.totalBytes += step.Size
	// The step has already used part of its interval.
	pacer.readyAt = max(pacer.readyAt+GetTransferTime(step.Size, pacer.rate), now-maxCredit)
}

// PaceWork charges step, and calls next when a further step may run.
func (s *Scheduler) PaceWork(step WorkStep, next func()) {
	s.ChargeWork(step)
	s.clock.RunAfter(max(s.GetWorkDelay(step.Kind), step.MinPause), func() {
		now := s.clock.Now()
		if s.advanceSlot(now); s.latency.getPauseEnd() > now {
			s.clock.RunAfter(s.latency.getPauseEnd()-now, next)
		} else {
			next()
		}
	})
}

// GetWorkDelay returns how long the earlier steps of kind delay a further one.
func (s *Scheduler) GetWorkDelay(kind WorkKind) time.Duration {
	return s.work[kind].readyAt - s.clock.Now()
}

func (s *Scheduler) getWorkBytes() (total int64) {
	for _, pacer := range s.work {
		total += pacer.totalBytes
	}
	return total
}
