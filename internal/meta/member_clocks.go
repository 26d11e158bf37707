package meta

import (
	"maps"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/meta/clustertime"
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
	offset                  clustertime.Offset
	requestedAt, receivedAt time.Duration
}

// NeedsMemberClocks reports whether the driver must call HandleMemberClock, several times in each memberReadingLifetime.
func (l *Leader) NeedsMemberClocks() bool { return l.time.needsMemberClocks }

// HandleMemberClock records that the wall clock of the named member, which may be this one, showed wallTime (Unix nanoseconds) after requestedAt.
func (l *Leader) HandleMemberClock(name string, wallTime int64, requestedAt time.Duration) {
	now := l.driver.Now()
	l.time.memberReadings[name] = memberReading{offset: time.Duration(wallTime) - now, requestedAt: requestedAt, receivedAt: now}
}

// listMemberClocks returns one wall clock for each machine with a member whose reading took at most maxDelay.
func (l *Leader) listMemberClocks(maxDelay time.Duration) []clustertime.Offset {
	machines := make(map[string]clustertime.Offset)
	for _, member := range l.file.Metas {
		reading, isKnown := l.time.memberReadings[member.Name]
		if isKnown && l.now-reading.receivedAt <= memberReadingLifetime && reading.receivedAt-reading.requestedAt <= maxDelay {
			machines[getMachine(member.Address)] = reading.offset
		}
	}
	return slices.Collect(maps.Values(machines))
}

// addMemberVotes returns the votes that count if rackVotes are not decisive. isOnlyRack tells that no other rack can vote.
func (l *Leader) addMemberVotes(rackVotes []clustertime.Offset, isOnlyRack bool) []clustertime.Offset {
	switch members := l.listMemberClocks(maxReadingDelay); {
	case isOnlyRack && len(members) >= 2:
		return members // If they agree, they outvote the rack. If not, the rack may share the wrong clock.
	case len(rackVotes) >= 2 && clustertime.IsDecisive(members):
		lower, _ := clustertime.GetMedians(members)
		return append(rackVotes, lower)
	}
	return rackVotes
}

func (l *Leader) hasMembersOnTwoMachines() bool {
	return slices.ContainsFunc(l.file.Metas, func(member config.Meta) bool {
		return getMachine(member.Address) != getMachine(l.file.Metas[0].Address)
	})
}
