package clustertime

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	// maxExpiryDelay is the most by which a jump may lengthen a time to live. Beyond it, writes with one are refused. It exceeds the
	// error of a clock that was set to any local time.
	maxExpiryDelay = 15 * time.Hour
	// The stored trusted time is replaced at maxStoredAge, or from minStoredAge on during a dispute or by an entry that is proposed anyway.
	// A start with clocks that are slow by less than its age and the outage contradicts nothing.
	minStoredAge, maxStoredAge = time.Second, time.Minute
)

func toDuration(milliseconds model.ClusterTime) time.Duration {
	return time.Duration(milliseconds) * time.Millisecond
}

func toClusterTime(duration time.Duration) model.ClusterTime {
	return model.ClusterTime(duration.Milliseconds())
}

// updateClocks takes the arguments of Clock.Update.
func (k *Keeper) updateClocks(votes []Offset, own Offset) {
	trusted := &k.trusted
	if len(votes) >= 2 {
		// No delay of a vote explains such a step back, so it is a jump even if the leader's wall clock stays ahead.
		if _, upper := GetMedians(votes); upper < k.clock.offset-maxFollowedStep {
			own = upper
		}
	}
	k.clock.Update(votes, own)
	if k.isMedianDecisive = IsDecisive(votes); len(votes) < 2 {
		return
	}
	wall := k.clock.offset
	k.isMedianDecisive = k.isMedianDecisive && (k.clock.upper-wall).Abs() <= maxFollowedStep
	members := k.listMemberClocks(maxReadingDelay)
	k.isMedianShared = isSharedByTwo(votes, wall) || isSharedByTwo(members, wall)
	if trusted.isStarted {
		trusted.followWallClock(wall, k.isMedianDecisive, k.Now())
		k.reviewOrigin(wall)
	} else {
		k.startTrustedClock(wall, votes)
	}
}

// lacksUpperBound reports whether the true time may be later than both the wall clocks and the trusted time.
func (k *Keeper) lacksUpperBound() bool {
	return k.trusted.isBelowFloor() || k.trusted.IsTentative && !k.isMedianShared
}

// isTimeDisputed reports whether the wall clocks need a correction or a confirmation.
func (k *Keeper) isTimeDisputed() bool {
	return k.trusted.isStarted && (k.trusted.getJump() != 0 || k.lacksUpperBound())
}

// maybeStoreTrustedTime proposes the trusted time if the last proposal would mislead a leader that hears no witness.
func (k *Keeper) maybeStoreTrustedTime() {
	isProposed := slices.ContainsFunc(k.proposals.ListInFlight(), func(command *metastate.Command) bool { return command.TrustedTime != nil })
	if isProposed || k.proposals.Next.Rebuild != nil || !k.trusted.isStarted || !k.HasSupportedDefinition() || k.IsHalted() {
		return
	}
	present, stored, jump := k.trusted.getTrustedTime(k.Now()), cmp.Or(k.State.TrustedTime, &model.TrustedTime{}), k.trusted.getJump()
	age := toDuration(present.Time - stored.Time).Abs()
	isDue := age > minStoredAge && (k.isTimeDisputed() || !k.proposals.Next.IsEmpty()) ||
		age > maxStoredAge && (k.State.TrustedTime != nil || k.Now()-k.StartedAt > maxStoredAge)
	if isDue || (jump-k.State.ClockJump).Abs() > maxFollowedStep ||
		present.ConfirmationCount != stored.ConfirmationCount || present.IsTentative != stored.IsTentative || present.HasFloor != stored.HasFloor {
		k.proposals.Next.TrustedTime, k.proposals.Next.ClockJump = present, jump
	}
}

// getEarlierTime returns the time that may be committed.
func (k *Keeper) getEarlierTime() model.ClusterTime {
	if k.awaitsWitness {
		return k.clock.getTimeAt(0, k.Now())
	}
	return k.clock.getTimeAt(k.clock.offset-max(k.trusted.getJump(), 0), k.Now())
}

// getLaterTime returns the time from which a time to live counts.
func (k *Keeper) getLaterTime() model.ClusterTime {
	return k.clock.getTimeAt(k.clock.offset-min(k.trusted.getJump(), 0), k.Now())
}

// GetTrustedTime returns the present trusted time, or nil if no other process may have it yet.
func (k *Keeper) GetTrustedTime() *model.TrustedTime {
	if !k.trusted.isStarted || !k.HasSupportedDefinition() {
		return nil
	}
	return k.trusted.getTrustedTime(k.Now())
}

// addTrustedTime completes an assignment for node that has a current time.
func (k *Keeper) addTrustedTime(assignment *wire.TimeAssignment, node model.NodeID) {
	earlier, later := k.getEarlierTime(), k.getLaterTime()
	assignment.Lag = max(assignment.Lag, later-assignment.Current)
	assignment.Disputed = assignment.Current - earlier
	assignment.RefusesTimeToLive = toDuration(later-earlier) > maxExpiryDelay || k.lacksUpperBound()
	if k.isWitnessHeard[node] {
		assignment.Trusted = k.GetTrustedTime()
	}
}

// estimateDisputedTime returns wire.TimeAssignment.Disputed before the trusted clock has started. The node dates its entries by
// provisional, or by its own wall clock if that is 0.
func (k *Keeper) estimateDisputedTime(node model.NodeID, provisional model.ClusterTime) model.ClusterTime {
	jump := max(k.State.ClockJump, 0)
	wall, isKnown := k.readings.getReading(node)
	if !isKnown {
		return toClusterTime(jump)
	} else if provisional != 0 {
		wall = toDuration(provisional) - k.Now()
	}
	// Until the clocks agree, any of them may be right that is not behind the stored time.
	earliest, storedWall := wall-jump, k.getStoredWall()
	for _, clock := range slices.Concat(k.listMemberClocks(maxReadingDelay), []Offset{k.getOwnOffset()}, k.readings.listLowestFrom(storedWall-maxFollowedStep)) {
		if clock >= storedWall-maxFollowedStep {
			earliest = min(earliest, clock-jump)
		}
	}
	for _, witness := range k.witnesses {
		earliest = min(earliest, witness.offset)
	}
	if wall-earliest <= maxFollowedStep {
		return 0
	}
	return toClusterTime(wall - earliest)
}

// ConfirmClockJump is `salvor clock confirm`. present is the operator's time: readings that precede a correction of the clocks by
// a moment must not be confirmed. The confirmation is durable once IsConfirmationStored holds.
func (k *Keeper) ConfirmClockJump(present time.Time) (api.ClockJump, error) {
	trusted := &k.trusted
	if !trusted.isStarted || !k.isMedianDecisive {
		return api.ClockJump{}, fmt.Errorf("nothing was changed: most wall clocks, and after a jump back the metadata leader's, must first agree within %v", Tolerance)
	}
	if !k.isTimeDisputed() {
		return api.ClockJump{}, nil
	}
	jump, wallTime := trusted.getJump(), time.Unix(0, int64(k.Now()+trusted.wall))
	if clockError := wallTime.Sub(present); clockError.Abs() > maxClockError || (clockError-jump).Abs() < clockError.Abs() {
		return api.ClockJump{}, fmt.Errorf("nothing was changed: the cluster's wall clocks show %s, and your time is %s; correct the clocks, or pass the present time as --time",
			wallTime.UTC().Format(time.RFC3339), present.UTC().Format(time.RFC3339))
	}
	confirmed := model.TrustedTime{ConfirmationCount: trusted.ConfirmationCount + 1, Origin: k.GetBallotBase()}
	trusted.setTimeline(timeline{confirmed, trusted.wall}, trusted.wall, k.Now())
	return api.ClockJump{Seconds: jump.Seconds(), IsConfirmed: true}, nil
}

// IsConfirmationStored reports whether the metadata has the last confirmation, or cannot store one.
func (k *Keeper) IsConfirmationStored() bool {
	stored := k.State.TrustedTime
	return !k.HasSupportedDefinition() || stored != nil && stored.ConfirmationCount >= k.trusted.ConfirmationCount
}

func (k *Keeper) listJumpConditions() []api.Condition {
	if !k.isTimeDisputed() {
		return nil
	}
	var cause string
	switch jump := k.trusted.getJump(); {
	case k.trusted.isBelowFloor():
		cause = fmt.Sprintf("most wall clocks have gone back by at least %v while the cluster was stopped, so writes with a relative expiry answer TRYAGAIN",
			(k.trusted.offset + k.trusted.FloorLead - k.trusted.wall).Round(time.Second))
	case k.lacksUpperBound():
		cause = "no two wall clocks have agreed since the restart, so keys expire by the earliest, and writes with a relative expiry answer TRYAGAIN"
	case jump > 0:
		cause = fmt.Sprintf("most wall clocks have jumped ahead by %v, so keys that are due only by them answer TRYAGAIN", jump.Round(time.Second))
	default:
		cause = fmt.Sprintf("most wall clocks have jumped back by %v, so new relative expiries pass up to that much late", -jump.Round(time.Second))
	}
	return []api.Condition{api.NewCondition(api.ConditionClockJumped, api.SubjectCluster, cause+"; correct the clocks, or confirm them if they are right now")}
}
