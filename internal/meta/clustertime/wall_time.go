package clustertime

import (
	"fmt"
	"math"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// getProvisionalTime returns wire.TimeAssignment.Provisional. It only dates entries, so it counts clocks that may not be independent.
func (k *Keeper) getProvisionalTime(node model.NodeID) model.ClusterTime {
	reading, isKnown := k.readings.getReading(node)
	if !isKnown {
		return 0
	}
	own := k.getOwnOffset()
	offsets := []Offset{own}
	if (reading - own).Abs() <= Tolerance {
		if !k.isOutvoted(reading) {
			return 0
		}
		offsets = nil // The leader may share the node's clock.
	}
	lower, upper := k.readings.getMedians(offsets...)
	if median := min(max(own, lower), upper); (reading - median).Abs() > Tolerance {
		return model.ClusterTime((k.Now() + median).Milliseconds())
	}
	return 0
}

// isOutvoted reports whether most readings differ from reading by more than their delay explains.
func (k *Keeper) isOutvoted(reading Offset) bool {
	agreeingCount := k.readings.countBelow(reading+Tolerance+1) - k.readings.countBelow(reading-maxClockError)
	return 2*agreeingCount < k.readings.getCount()
}

// GetCorrectedWallTime replaces the leader's wrong wall clock by the median one, as a node does for its entries. The times of
// seals, events and loss reports are compared with those of entries.
func (k *Keeper) GetCorrectedWallTime() int64 {
	wallTime := k.Driver.GetWallTime()
	own := time.Duration(wallTime) - k.Driver.Now()
	var clockError time.Duration
	if k.clock.IsAgreed() {
		clockError = k.clock.GetError(own)
	} else if k.isOutvoted(own) {
		lower, upper := k.readings.getMedians(own)
		clockError = own - min(max(own, lower), upper)
	}
	if clockError.Abs() > Tolerance {
		return wallTime - int64(clockError)
	}
	return wallTime
}

// GetLatestWallTime bounds the times of lost writes. The clocks that outvote the leader's may have become slow since those writes.
// Until the clocks agree, as while no node runs, the members' count too.
func (k *Keeper) GetLatestWallTime() int64 {
	latest := max(k.Driver.GetWallTime(), k.GetCorrectedWallTime())
	if k.clock.IsAgreed() {
		return latest
	} else if members := k.listMemberClocks(math.MaxInt64); len(members) > 0 {
		_, upper := GetMedians(members)
		return max(latest, int64(k.Driver.Now()+upper))
	}
	return latest
}

// IsAgreed reports whether two wall clocks have confirmed the time of this leadership.
func (k *Keeper) IsAgreed() bool { return k.clock.IsAgreed() }

func (k *Keeper) getOwnOffset() Offset {
	return time.Duration(k.Driver.GetWallTime()) - k.Driver.Now()
}

func (k *Keeper) ListClockConditions() (conditions []api.Condition) {
	clock, conditions := &k.clock, k.listJumpConditions()
	addCondition := func(subject, format string, difference time.Duration) {
		if difference.Abs() > maxClockError {
			conditions = append(conditions, api.NewCondition(api.ConditionClockWrong, subject, fmt.Sprintf(format, difference.Round(time.Second))))
		}
	}
	format := "the wall clock differs by %v from another, and no third one decides; until then, writes with a relative expiry are refused"
	if clock.IsAgreed() {
		format = "the wall clock differs by %v from the others, and is ignored; a second wrong one can make keys expire early"
		addCondition(api.SubjectCluster, "the cluster time is %v ahead of the wall clocks, so absolute expiries pass that much early", clock.GetLead(k.Now()))
	}
	for _, session := range k.nodes.ListSessions() {
		if offset, isKnown := k.offsets[session.GetNode()]; isKnown && session.IsLive() {
			addCondition(k.GetNodeName(session.GetNode()), format, clock.GetError(offset))
		}
	}
	return conditions
}

// ToWallTime converts a time of the leader's monotonic clock.
func (k *Keeper) ToWallTime(moment time.Duration) int64 {
	return k.GetLatestWallTime() + int64(moment-k.Driver.Now())
}
