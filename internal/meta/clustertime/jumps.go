package clustertime

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// maxExpiryDelay is the most by which a jump may lengthen a time to live. Beyond it, writes with one are refused. It exceeds the
// error of a clock that was set to any local time.
const maxExpiryDelay = 15 * time.Hour

func toDuration(milliseconds model.ClusterTime) time.Duration {
	return time.Duration(milliseconds) * time.Millisecond
}

func toClusterTime(duration time.Duration) model.ClusterTime {
	return model.ClusterTime(duration.Milliseconds())
}

// noteWitness takes a recent report. Only a node's first counts, because it later gets the trusted clock of this leader.
func (k *Keeper) noteWitness(node model.NodeID, report wire.TimeReport) {
	if !k.isWitnessHeard[node] && report.Trusted != 0 {
		k.trusted.addWitness(witness{toDuration(report.Trusted) - k.Now(), k.Now() - report.TrustedAge})
	}
	k.isWitnessHeard[node] = true
}

// updateClocks takes the arguments of Clock.Update.
func (k *Keeper) updateClocks(votes []Offset, own Offset) {
	trusted := &k.trusted
	if trusted.getJump() > 0 {
		own = min(own, trusted.offset) // The monotonic clock confirms a return, even if the leader's wall clock stays ahead.
	}
	k.clock.Update(votes, own)
	if k.isMedianDecisive = IsDecisive(votes); len(votes) < 2 {
		return
	}
	wall := k.clock.offset
	k.isMedianDecisive = k.isMedianDecisive && (k.clock.upper-wall).Abs() <= maxFollowedStep
	if trusted.isStarted {
		trusted.followWallClock(wall, k.isMedianDecisive, k.Now())
		k.reviewMemberDispute(wall)
	} else {
		k.startTrustedClock(wall, votes)
	}
	// The part of a jump that the committed time has passed is beyond dispute. A lead that a followed step explains does not count,
	// or each commit would admit another step.
	if committed := toDuration(k.getEarlierTime()) - k.Now(); trusted.getJump() > 0 && committed-trusted.offset > 2*maxFollowedStep {
		trusted.offset = min(committed, wall)
	}
}

// startTrustedClock trusts no median of votes that all differ, unless an earlier leader has left a time.
func (k *Keeper) startTrustedClock(wall Offset, votes []Offset) {
	trusted := &k.trusted
	storedJump := k.getRemainingJump(wall)
	lead, _ := k.measureLeadOverMembers(wall)
	trusted.startAt(wall, cmp.Or(storedJump, lead), k.Now())
	k.isDisputedByMembers = storedJump == 0 && lead != 0
	isInherited := len(trusted.witnesses) > 0 || trusted.getJump() != 0
	closeVotes := slices.DeleteFunc(slices.Clone(votes), func(vote Offset) bool { return (vote - wall).Abs() > Tolerance })
	if k.clock.IsAgreed() && (isInherited || len(closeVotes) >= 2) {
		if k.isRestart && !isInherited {
			trusted.correctionEndsAt = k.Now() + correctionPeriod
		}
		trusted.isStarted, trusted.isUnwitnessed, trusted.witnesses = true, len(trusted.witnesses) == 0, nil
	}
}

// measureLeadOverMembers returns how far wall is ahead of the members' clocks, if those of two machines agree on another time.
// After a restart of every node, they are the only second opinion.
func (k *Keeper) measureLeadOverMembers(wall Offset) (lead time.Duration, isKnown bool) {
	members := k.listMemberClocks(maxReadingDelay)
	if !IsDecisive(members) {
		return 0, false
	}
	if lower, upper := GetMedians(members); wall < lower-maxFollowedStep || wall > upper+maxFollowedStep {
		return wall - lower, true
	}
	return 0, true
}

// reviewMemberDispute ends a jump that only the members' clocks have shown, once those agree with wall.
func (k *Keeper) reviewMemberDispute(wall Offset) {
	k.isDisputedByMembers = k.isDisputedByMembers && k.trusted.isUnwitnessed && k.trusted.getJump() != 0
	if lead, isKnown := k.measureLeadOverMembers(wall); k.isDisputedByMembers && isKnown && lead == 0 {
		k.trusted.offset = wall
	}
}

// getRemainingJump returns the part of the stored jump that wall may still have. The rest of its distance from the committed time
// counts as an outage. If the clocks have gone back by most of the jump, that was either their correction or another slow start, so
// the result is a jump back from the later time. A jump beyond maxExpiryDelay, which would refuse writes, counts as corrected.
func (k *Keeper) getRemainingJump(wall Offset) time.Duration {
	jump, distance := k.State.ClockJump, k.Now()+wall-toDuration(k.State.Time)
	if distance < jump/2 {
		if jump > 0 && jump <= maxExpiryDelay {
			return distance - jump
		}
		return 0
	}
	return min(jump, distance)
}

// getJumpToStore returns the next State.ClockJump. It keeps the stored one while that is close, so that drift causes no commit.
func (k *Keeper) getJumpToStore() time.Duration {
	jump := max(k.trusted.getJump(), 0)
	if !k.trusted.isStarted || !k.GetDefinition().HasVersion(model.ClockJumpVersion) || (jump-k.State.ClockJump).Abs() <= maxFollowedStep {
		return k.State.ClockJump
	}
	return jump
}

// getEarlierTime returns the time that may be committed.
func (k *Keeper) getEarlierTime() model.ClusterTime {
	return k.clock.getTimeAt(k.clock.offset-max(k.trusted.getJump(), 0), k.Now())
}

// getLaterTime returns the time from which a time to live counts.
func (k *Keeper) getLaterTime() model.ClusterTime {
	return k.clock.getTimeAt(k.clock.offset-min(k.trusted.getJump(), 0), k.Now())
}

// addTrustedTime completes an assignment for node that has a current time.
func (k *Keeper) addTrustedTime(assignment *wire.TimeAssignment, node model.NodeID) {
	later := k.getLaterTime()
	assignment.Lag = max(assignment.Lag, later-assignment.Current)
	if k.GetDefinition().HasVersion(model.ClockJumpVersion) {
		assignment.RefusesTimeToLive = toDuration(later-k.getEarlierTime()) > maxExpiryDelay
		if k.trusted.isStarted && k.isWitnessHeard[node] {
			assignment.Trusted = toClusterTime(k.Now() + k.trusted.offset)
		}
	}
}

// ConfirmClockJump is `salvor clock confirm`. present is the operator's time: readings that precede a correction of the clocks by
// a moment must not be confirmed.
func (k *Keeper) ConfirmClockJump(present time.Time) (api.ClockJump, error) {
	trusted := &k.trusted
	if !trusted.isStarted || !k.isMedianDecisive {
		return api.ClockJump{}, fmt.Errorf("nothing was changed: most wall clocks, and after a jump back the metadata leader's, must first agree within %v", Tolerance)
	}
	jump := trusted.getJump()
	if jump == 0 {
		return api.ClockJump{}, nil
	}
	if wallTime := time.Unix(0, int64(k.Now()+trusted.wall)); wallTime.Sub(present).Abs() > maxClockError {
		return api.ClockJump{}, fmt.Errorf("nothing was changed: the cluster's wall clocks show %s, and your time is %s; correct the clocks, or pass the present time as --time",
			wallTime.UTC().Format(time.RFC3339), present.UTC().Format(time.RFC3339))
	}
	trusted.offset, trusted.correctionEndsAt, trusted.isUnwitnessed = trusted.wall, 0, false
	return api.ClockJump{Seconds: jump.Seconds()}, nil
}

func (k *Keeper) listJumpConditions() []api.Condition {
	jump := k.trusted.getJump()
	if jump == 0 || !k.trusted.isStarted {
		return nil
	}
	effect := "ahead by %v, so keys that are due only by them answer TRYAGAIN"
	if jump < 0 {
		effect = "back by %v, so new relative expiries pass up to that much late"
	}
	return []api.Condition{api.NewCondition(api.ConditionClockJumped, api.SubjectCluster, fmt.Sprintf(
		"most wall clocks have jumped "+effect+"; correct the clocks, or confirm the jump if they are right now", jump.Abs().Round(time.Second)))}
}
