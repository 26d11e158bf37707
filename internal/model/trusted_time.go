package model

import (
	"cmp"
	"time"
)

//msgp:vartuple TrustedTime
//msgp:ignore TimeWitness

// MaxFollowedStep is the largest step of the wall clocks that is no jump.
const MaxFollowedStep = 3 * time.Second

// TrustedTime is a reading of the wall clocks at an origin, continued without their later jumps. An origin is a confirmation, or the
// start of a leader that has heard no TimeWitness.
type TrustedTime struct {
	Time ClusterTime
	// ConfirmationCount is the number of jumps that operators have confirmed, and Origin the ballot base of the origin's leader.
	ConfirmationCount uint64
	Origin            Ballot
	// IsTentative is set if the clocks disagreed at the origin. The median of the racks was then TentativeJump ahead of Time.
	IsTentative   bool
	TentativeJump time.Duration
	// HasFloor is set if the wall clocks at the origin may have been behind a time that was stored before it. That time, continued
	// since the origin, is FloorLead ahead of Time.
	HasFloor  bool
	FloorLead time.Duration
}

// CompareRank returns a positive number if t replaces other: it follows a later confirmation, or else has been continued for longer.
func (t *TrustedTime) CompareRank(other *TrustedTime) int {
	if t.ConfirmationCount == other.ConfirmationCount && t.IsTentative != other.IsTentative {
		if t.IsTentative {
			return -1
		}
		return 1
	}
	return cmp.Or(cmp.Compare(t.ConfirmationCount, other.ConfirmationCount), cmp.Compare(other.Origin, t.Origin))
}

// TimeWitness continues a TrustedTime in one process. The zero value has none.
type TimeWitness struct {
	trusted *TrustedTime
	// offset is the trusted time, and wallOffset the process's wall clock, less its monotonic clock at updatedAt.
	offset, wallOffset, updatedAt time.Duration
}

// NewTimeWitness takes the trusted time at now by the monotonic clock, when the wall clock was wallOffset ahead of that.
func NewTimeWitness(trusted *TrustedTime, now, wallOffset time.Duration) TimeWitness {
	return TimeWitness{trusted, time.Duration(trusted.Time)*time.Millisecond - now, wallOffset, now}
}

// ContinueTime returns the trusted time at now, or nil. It follows the drift of the wall clock, and none of its steps.
func (w *TimeWitness) ContinueTime(now, wallOffset time.Duration) *TrustedTime {
	if w.trusted == nil {
		return nil
	}
	if change := wallOffset - w.wallOffset; change.Abs() <= min((now-w.updatedAt)/100*MaxClockDriftPercent, MaxFollowedStep) {
		w.offset += change
	}
	w.wallOffset, w.updatedAt = wallOffset, now
	continued := *w.trusted
	continued.Time = ClusterTime((now + w.offset).Milliseconds())
	return &continued
}

// Outranks reports whether w has a trusted time that other does not replace.
func (w *TimeWitness) Outranks(other *TrustedTime) bool {
	return w.trusted != nil && w.trusted.CompareRank(other) > 0
}
