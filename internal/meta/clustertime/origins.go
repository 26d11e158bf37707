package clustertime

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/meta/liveness"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
)

// witnessTimeout is how long after its first two votes a leader without a witness waits for the other nodes and for the members.
const witnessTimeout = 500 * time.Millisecond

// getStoredTime returns the stored trusted time, or nil. The metadata of earlier programs has only a jump ahead of the committed time.
func (k *Keeper) getStoredTime() *model.TrustedTime {
	if k.State.TrustedTime == nil && k.State.ClockJump != 0 {
		return &model.TrustedTime{Time: k.State.Time}
	}
	return k.State.TrustedTime
}

// getStoredWall returns the offset of a clock that shows the stored time of the wall clocks now, or the time 0 if there is none.
func (k *Keeper) getStoredWall() Offset {
	return toDuration(cmp.Or(k.getStoredTime(), &model.TrustedTime{}).Time) + k.State.ClockJump - k.Now()
}

// AddWitness takes the present trusted time of a process, or nil. source is a node's address, a member's name, or "" for the leader.
func (k *Keeper) AddWitness(source string, trusted *model.TrustedTime) {
	stored := k.getStoredTime()
	if trusted == nil || stored != nil && (trusted.ConfirmationCount < stored.ConfirmationCount || trusted.IsTentative && !stored.IsTentative) {
		return // An operator, or the agreement of the clocks, has replaced it.
	}
	k.witnesses[source] = newTimeline(trusted, k.Now())
}

// noteWitness takes the trusted time of a node's report. After the first recent one, the node gets this leader's, which then tells
// something only if the leader's monotonic clock has stopped. A late report can show that too.
func (k *Keeper) noteWitness(node model.NodeID, trusted *model.TrustedTime, isRecent bool) {
	if trusted != nil {
		isNew := isRecent && (!k.isWitnessHeard[node] || trusted.CompareRank(&k.trusted.TrustedTime) > 0)
		isAhead := k.trusted.isStarted && trusted.CompareRank(&k.trusted.TrustedTime) == 0 &&
			toDuration(trusted.Time)-k.Now() > k.trusted.offset+maxFollowedStep
		if isNew || isAhead {
			k.AddWitness(k.State.GetNode(node).Address.Address, trusted)
		}
	}
	k.isWitnessHeard[node] = k.isWitnessHeard[node] || isRecent
}

// findBestWitness returns the witness that no other replaces, or nil.
func (k *Keeper) findBestWitness(wall Offset) (best *timeline) {
	for _, name := range slices.Sorted(maps.Keys(k.witnesses)) {
		if witness := k.witnesses[name]; best == nil || witness.replaces(best, wall) {
			best = &witness
		}
	}
	return best
}

// startTrustedClock derives the trusted clock from the best witness, or else makes a new origin.
func (k *Keeper) startTrustedClock(wall Offset, votes []Offset) {
	if k.witnessDeadline == 0 {
		k.witnessDeadline = k.Now() + witnessTimeout
	}
	best := k.findBestWitness(wall)
	k.awaitsWitness = best == nil && k.getStoredTime() != nil && k.Now() < k.witnessDeadline && k.hasUnheardProcess()
	if best == nil {
		best = k.newOrigin(wall, votes)
	}
	k.trusted.setTimeline(*best, wall, k.Now())
	if k.trusted.isStarted = k.clock.IsAgreed() && !k.awaitsWitness && k.HasBallotBase(); k.trusted.isStarted {
		clear(k.witnesses)
	}
}

func (k *Keeper) hasUnheardProcess() bool {
	hasUnheardMember := slices.ContainsFunc(k.File.Metas, func(member config.Meta) bool { return k.NeedsMemberWitness(member.Name) })
	return hasUnheardMember || slices.ContainsFunc(k.nodes.ListSessions(), func(session *liveness.Session) bool {
		return session.MayBeAlive() && !k.isWitnessHeard[session.GetNode()]
	})
}

// newOrigin returns the trusted time after an outage that only the wall clocks have measured. They are taken to have kept their
// error during it, unless other clocks or the stored time contradict that.
func (k *Keeper) newOrigin(wall Offset, votes []Offset) *timeline {
	origin, storedWall := &timeline{offset: wall}, k.getStoredWall()
	stored := k.getStoredTime()
	if stored != nil {
		*origin = newTimeline(stored, k.Now())
	}
	origin.Origin = k.GetBallotBase()
	isSlow := func(offset Offset) bool { return offset < storedWall-maxFollowedStep }
	if k.State.ClockJump == 0 && !origin.HasFloor {
		if other, isDisputed := k.findDissentingClock(wall, votes, isSlow); isDisputed {
			origin.offset, origin.IsTentative, origin.TentativeJump = other, true, wall-other
			origin.raiseFloor(storedWall)
			return origin
		}
	}
	if stored != nil && isSlow(wall) {
		origin.IsTentative, origin.TentativeJump = false, 0
		origin.raiseFloor(max(origin.offset, storedWall))
	} else {
		origin.offset = wall - k.State.ClockJump
	}
	return origin
}

// findDissentingClock returns the members' time if it differs from wall, or that of the only rack if it is earlier and not slow.
// If no two clocks agree, it returns the earliest that is not slow.
func (k *Keeper) findDissentingClock(wall Offset, votes []Offset, isSlow func(Offset) bool) (other Offset, isFound bool) {
	if lead, _ := k.measureLeadOverMembers(wall); lead != 0 {
		return wall - lead, true
	}
	if k.isOnlyRackBehind(wall) && !isSlow(k.outvoted[0]) {
		return k.outvoted[0], true
	}
	if k.isMedianShared {
		return 0, false
	}
	if plausible := slices.DeleteFunc(slices.Clone(votes), isSlow); len(plausible) > 0 {
		return slices.Min(plausible), true
	}
	return 0, false
}

// isOnlyRackBehind reports whether wall is the members' time, and ahead of the only rack's.
func (k *Keeper) isOnlyRackBehind(wall Offset) bool {
	return len(k.outvoted) > 0 && k.outvoted[0] < wall-maxFollowedStep
}

// measureLeadOverMembers returns how far wall is ahead of the median of the members' clocks, or 0 if that is no jump.
// After a restart of every process, they are the only second opinion.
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

// reviewOrigin follows each update of a started trusted clock. It takes a late witness, and ends a tentative origin once the clocks
// agree on one of the two times that they showed at it.
func (k *Keeper) reviewOrigin(wall Offset) {
	trusted := &k.trusted
	if best := k.findBestWitness(wall); best != nil && best.replaces(&trusted.timeline, wall) &&
		(trusted.getJump() != 0 || best.CompareRank(&trusted.TrustedTime) > 0) {
		trusted.setTimeline(*best, wall, k.Now())
	}
	clear(k.witnesses)
	if !trusted.IsTentative || !k.isMedianDecisive || !k.isMedianShared {
		return
	}
	lead, areMembersKnown := k.measureLeadOverMembers(wall)
	isUndisputed := !k.hasMembersOnTwoMachines() || areMembersKnown && lead == 0 && !k.isOnlyRackBehind(wall)
	if jump := trusted.getJump(); jump == 0 || isUndisputed && (jump-trusted.TentativeJump).Abs() <= maxFollowedStep {
		trusted.moveTo(wall)
		trusted.Origin, trusted.IsTentative, trusted.TentativeJump = k.GetBallotBase(), false, 0
	}
}
