package clustertime

import (
	"maps"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
)

// The members' wall clocks decide the time where the racks' cannot: one rack votes, or the votes disagree.
//
// Invariant: they vote only for a time on which members of two machines agree. A member and a node may share a clock even
// under different addresses, so their agreement is no evidence against a third clock.

// memberReadingLifetime is how long a reading of a member's wall clock counts.
const memberReadingLifetime = 2 * time.Second

// memberReading is a member's wall clock, which may be behind by up to receivedAt - requestedAt.
type memberReading struct {
	offset                  Offset
	requestedAt, receivedAt time.Duration
}

// NeedsMemberClocks reports whether the driver must call HandleMemberClock, several times in each memberReadingLifetime.
func (k *Keeper) NeedsMemberClocks() bool {
	return k.needsMemberClocks || (k.readings.getCount() == 0 || !k.trusted.isStarted || k.trusted.IsTentative) && k.hasMembersOnTwoMachines()
}

// NeedsMemberWitness reports whether the driver must call HandleMemberClock for the named member, whatever NeedsMemberClocks returns.
func (k *Keeper) NeedsMemberWitness(name string) bool {
	return k.State.TrustedTime != nil && len(k.File.Metas) > 1 && !k.isMemberHeard[name]
}

// HandleMemberClock records that the wall clock of the named member, which may be this one, showed wallTime (Unix nanoseconds) after
// requestedAt. trusted is the result of its MemberWitness.
func (k *Keeper) HandleMemberClock(name string, wallTime int64, trusted *model.TrustedTime, requestedAt time.Duration) {
	now := k.Driver.Now()
	if !k.isMemberHeard[name] && now-requestedAt <= maxReadingDelay {
		k.isMemberHeard[name] = true
		k.AddWitness(name, trusted)
	}
	k.memberReadings[name] = memberReading{offset: time.Duration(wallTime) - now, requestedAt: requestedAt, receivedAt: now}
}

// listMemberClocks returns one wall clock for each machine with a member whose reading took at most maxDelay.
func (k *Keeper) listMemberClocks(maxDelay time.Duration) []Offset {
	machines := make(map[string]Offset)
	for _, member := range k.File.Metas {
		reading, isKnown := k.memberReadings[member.Name]
		if isKnown && k.Now()-reading.receivedAt <= memberReadingLifetime && reading.receivedAt-reading.requestedAt <= maxDelay {
			machines[getMachine(member.Address)] = reading.offset
		}
	}
	return slices.Collect(maps.Values(machines))
}

// addMemberVotes returns the votes that count if rackVotes are not decisive. isOnlyRack tells that no other rack can vote.
func (k *Keeper) addMemberVotes(rackVotes []Offset, isOnlyRack bool) []Offset {
	switch members := k.listMemberClocks(maxReadingDelay); {
	case isOnlyRack && len(members) >= 2:
		k.outvoted = rackVotes
		return members // If they agree, they outvote the rack. If not, the rack may share the wrong clock.
	case len(rackVotes) >= 2 && len(members) > 0:
		if lower, _ := GetMedians(members); isSharedByTwo(members, lower) {
			return append(rackVotes, lower)
		}
	}
	return rackVotes
}

func (k *Keeper) hasMembersOnTwoMachines() bool {
	return slices.ContainsFunc(k.File.Metas, func(member config.Meta) bool {
		return getMachine(member.Address) != getMachine(k.File.Metas[0].Address)
	})
}
