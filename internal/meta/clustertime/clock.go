// Package clustertime derives the time that a metadata leader commits from the wall clocks of the nodes.
//
// The clock runs with the leader's monotonic clock, within the bounds on which the wall clocks agree. No single wall
// clock moves it. It is a pure state machine.
package clustertime

import (
	"cmp"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
)

const (
	// Tolerance is the difference up to which two wall clocks agree.
	Tolerance = 2 * time.Second
	// maxAheadCount is the number of consecutive updates that must find the clock ahead before it steps back. A reading
	// that was delayed looks like a slow wall clock.
	maxAheadCount = 10
	// maxDriftStep is the most by which the clock steps back unless the leader's own wall clock confirms it: the drift in the
	// second that those updates take, and a quarter more. After a network cut, every reading can be seconds old.
	maxDriftStep = 1250 * time.Millisecond / 100 * model.MaxClockDriftPercent
	// maxFirstStep is the most by which two consecutive updates differ once no readings are queued.
	maxFirstStep = 50 * time.Millisecond
)

// Offset is a wall clock less the leader's monotonic clock.
type Offset = time.Duration

// Clock is the cluster time of one leadership.
type Clock struct {
	// committed was the committed time when the leader's clock showed committedAt.
	committed   model.ClusterTime
	committedAt time.Duration
	offset      Offset
	// upper is the upper median of the last update.
	upper Offset
	// isAgreed is set once offset has been confirmed by two wall clocks. Until then it is only a lower bound.
	isAgreed   bool
	aheadCount int
}

// NoteCommitted keeps the clock running from committed, whatever the wall clocks show later.
func (c *Clock) NoteCommitted(committed model.ClusterTime, now time.Duration) {
	c.committed, c.committedAt = committed, now
}

// GetTime returns the time at now by the wall clocks, or by the committed time if that is ahead of them.
func (c *Clock) GetTime(now time.Duration) model.ClusterTime { return c.getTimeAt(c.offset, now) }

// getTimeAt is GetTime for a wall clock with offset.
func (c *Clock) getTimeAt(offset Offset, now time.Duration) model.ClusterTime {
	elapsed := now - c.committedAt
	elapsed -= getMaxDrift(elapsed)
	return max(c.committed+model.ClusterTime(elapsed.Milliseconds()), model.ClusterTime((now + offset).Milliseconds()))
}

// IsAgreed reports whether GetTime is the present time, and not only a lower bound.
func (c *Clock) IsAgreed() bool { return c.isAgreed }

// GetError returns how far the wall clock of offset is ahead of the median. It is 0 before the first two votes.
func (c *Clock) GetError(offset Offset) time.Duration { return offset - cmp.Or(c.offset, offset) }

// GetLead returns how far the committed time keeps the clock ahead of the median wall clock.
func (c *Clock) GetLead(now time.Duration) time.Duration {
	return time.Duration(c.GetTime(now))*time.Millisecond - now - c.offset
}

// GetLag returns how far the clock steps forward if the later of two medians proves right, up to Tolerance.
func (c *Clock) GetLag(now time.Duration) time.Duration {
	return min(max(c.upper-c.offset-c.GetLead(now), 0), Tolerance)
}

// GetMedians sorts offsets, which is not empty, and returns its lower and its upper median.
func GetMedians(offsets []Offset) (lower, upper Offset) {
	slices.Sort(offsets)
	return offsets[(len(offsets)-1)/2], offsets[len(offsets)/2]
}

// IsDecisive sorts votes, and reports whether they determine the time even if one of them is wrong.
func IsDecisive(votes []Offset) bool {
	if len(votes) < 2 {
		return false
	}
	lower, upper := GetMedians(votes)
	return upper-lower <= Tolerance
}

// isSharedByTwo reports whether two of clocks agree with offset. The median of an odd count is decisive without that.
func isSharedByTwo(clocks []Offset, offset Offset) bool {
	return len(slices.DeleteFunc(slices.Clone(clocks), func(clock Offset) bool { return (clock - offset).Abs() > Tolerance })) >= 2
}

// ListVotes returns the lower median of each of groups, or its upper median if only that agrees with another group.
func ListVotes(groups [][]Offset) (votes []Offset) {
	var lowers, uppers []Offset
	for _, offsets := range groups {
		lower, upper := GetMedians(offsets)
		lowers, uppers = append(lowers, lower), append(uppers, upper)
	}
	for index, vote := range lowers {
		isConfirmed := func(offset Offset) bool {
			isClose := func(other Offset) bool { return (other - offset).Abs() <= Tolerance }
			return slices.ContainsFunc(lowers[:index], isClose) || slices.ContainsFunc(lowers[index+1:], isClose)
		}
		if !isConfirmed(vote) && isConfirmed(uppers[index]) {
			vote = uppers[index]
		}
		votes = append(votes, vote)
	}
	return votes
}

// Update takes one vote for each independent wall clock. The leader's own, which may be the same clock as one of them,
// can only confirm a step back.
func (c *Clock) Update(votes []Offset, own Offset) {
	if len(votes) < 2 {
		return
	}
	lower, upper := GetMedians(votes)
	c.upper = upper
	if c.aheadCount++; c.offset <= upper {
		c.aheadCount = 0
	}
	switch {
	case !c.isAgreed:
		isConfirmed := IsDecisive(votes)
		c.offset, c.isAgreed = lower, isConfirmed && (lower-c.offset).Abs() <= maxFirstStep
	case c.offset < lower:
		c.offset = lower
	case c.aheadCount >= maxAheadCount:
		c.offset, c.aheadCount = max(upper, min(own, c.offset-maxDriftStep)), 0
	}
}
