package router

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	// AttemptDuration is how long an attempt can get a decree on an idle connection whose writes arrive in time.
	AttemptDuration = time.Second
	// latePeriod is how long after a late write the attempts to its node get model.MaxAttemptDuration.
	latePeriod = 30 * time.Second
	// maxReadingAge is the silence of a node after which a write waits for a new reading of its clock.
	maxReadingAge = time.Second
)

// ClockBound is a lower bound on the monotonic clock of one run of a node, as a function of the local one.
type ClockBound struct {
	nodeTime, localTime time.Duration
	hasReading          bool
}

// AddReading takes a reading of the node's clock that had arrived by now.
func (b *ClockBound) AddReading(nodeTime, now time.Duration) {
	if b.hasReading {
		nodeTime = max(nodeTime, b.getNodeTime(now))
	}
	*b = ClockBound{nodeTime: nodeTime, localTime: now, hasReading: true}
}

// isFresh reports whether a write may be sent without another reading.
func (b *ClockBound) isFresh(now time.Duration) bool {
	return b.hasReading && now-b.localTime < maxReadingAge
}

// getNodeTime returns a time that the node's clock has reached when the local one shows localTime.
func (b *ClockBound) getNodeTime(localTime time.Duration) time.Duration {
	elapsed := localTime - b.localTime
	return b.nodeTime + elapsed - max(elapsed, -elapsed)*model.MaxClockDriftPercent/100
}

// Attempts tracks which attempts of one write may have an effect. It has no clock and no I/O, and the simulation's
// client uses it too. An attempt counts as possibly effective until a response or a failed send proves otherwise.
type Attempts struct {
	// current is the deadline of the newest attempt, or zero if that has no effect. earlier describes the attempts
	// before it, and is immutable.
	current model.Deadline
	earlier *model.Retry
	// expiry is the local time from which no attempt can get a decree.
	expiry time.Duration
}

// MayHaveEffect reports whether the write may have a decree, or may still get one.
func (a *Attempts) MayHaveEffect() bool { return a.earlier != nil || a.current != model.Deadline{} }

// GetExpiry returns the local time from which the write has its decree or never gets one.
func (a *Attempts) GetExpiry() time.Duration { return a.expiry }

// StartAttempt makes request an attempt that the primary of ballot can apply, until the local time limit at most.
func (a *Attempts) StartAttempt(request *wire.Request, ballot model.Ballot, clock *ClockBound, now, limit time.Duration) {
	a.StartQuery(request)
	expiry := min(limit, now+model.MaxAttemptDuration)
	a.current, a.expiry = model.Deadline{Ballot: ballot, Time: int64(clock.getNodeTime(expiry))}, max(a.expiry, expiry)
	request.Deadline = a.current
}

// StartQuery makes request ask for the outcome of the earlier attempts. No node applies it.
func (a *Attempts) StartQuery(request *wire.Request) {
	a.abandonAttempt()
	request.Deadline, request.Retry = model.Deadline{}, a.earlier
}

func (a *Attempts) abandonAttempt() {
	if a.current == (model.Deadline{}) {
		return
	}
	retry := model.Retry{First: a.current, LastBallot: a.current.Ballot}
	if a.earlier != nil {
		retry.LastBallot = max(retry.LastBallot, a.earlier.LastBallot)
		if a.earlier.First.Compare(retry.First) < 0 {
			retry.First = a.earlier.First
		}
	}
	a.current, a.earlier = model.Deadline{}, &retry
}

// withdrawAttempt records that the newest attempt has no effect.
func (a *Attempts) withdrawAttempt() { a.current = model.Deadline{} }

// HandleRefusal takes the response to the newest attempt, whose status is not wire.StatusOK. The refusal of a retry
// says nothing about the earlier attempts, unless it has a finding.
func (a *Attempts) HandleRefusal(response *wire.Response) {
	if response.Status == wire.StatusUnknown || response.Status > wire.StatusForbidden {
		return
	}
	a.withdrawAttempt()
	if response.Finding == model.FindingAbsent {
		a.earlier = nil
	}
}
