package consensus

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// change is one entry's difference between two configurations.
type change struct {
	// target is the server as it will be, or the one to remove.
	target    server
	isRemoval bool
	reason    string
}

// applyChange returns the configuration that follows next, with the old index.
func (c configuration) applyChange(next change) configuration {
	c.Servers = slices.Clone(c.Servers)
	switch index := slices.IndexFunc(c.Servers, func(element server) bool { return element.ID == next.target.ID }); {
	case next.isRemoval:
		c.Servers = slices.Delete(c.Servers, index, index+1)
	case index >= 0:
		c.Servers[index] = next.target
	default:
		c.Servers = append(c.Servers, next.target)
	}
	return c
}

// serverHealth is what a leader knows of one server.
type serverHealth struct {
	// location is the result of getLocation.
	location model.MetaMember
	// isCurrent is set while the server answers, and holds the committed entries. isDead is set once it has not for replaceAfter.
	isCurrent, isDead bool
	// otherID, if not empty, is the ID of another disk that answers at the server's address.
	otherID string
}

// planChange returns the next change that current needs, if any. The intent of each unfinished change is in current, so
// that any leader continues it. health is indexed by ID.
func planChange(current configuration, health map[string]serverHealth) (change, bool) {
	for _, plan := range []func(configuration, server, map[string]serverHealth) (change, bool){
		planRetirement, planPromotion, planReadmission, planReplacement,
	} {
		for _, element := range current.Servers {
			if next, found := plan(current, element, health); found {
				return next, true
			}
		}
	}
	return change{}, false
}

// planLocation stores a location that only the cluster file has.
func planLocation(current configuration, health map[string]serverHealth) (change, bool) {
	for _, element := range current.Servers {
		if location := health[element.ID].location; location.Address != "" && location != element.Location {
			element.Location = location
			return change{target: element, reason: "its address is stored"}, true
		}
	}
	return change{}, false
}

// planRetirement ends the role of a server that has a successor. A voter keeps its vote while its successor is joining.
func planRetirement(current configuration, element server, _ map[string]serverHealth) (change, bool) {
	namesakes := current.listNamed(element.getName())
	if last := namesakes[len(namesakes)-1]; last.ID != element.ID && (!element.IsVoter || !last.IsJoining) {
		return change{target: element, isRemoval: true, reason: "another disk has succeeded it"}, true
	}
	if element.Replaces == "" {
		return change{}, false
	}
	if replaced, _ := current.findServer(element.Replaces); replaced.IsVoter && element.IsVoter {
		replaced.IsVoter = false
		return change{target: replaced, reason: "a standby has replaced it"}, true
	}
	element.Replaces = ""
	return change{target: element, reason: "the replacement is complete"}, true
}

func planPromotion(_ configuration, element server, health map[string]serverHealth) (change, bool) {
	isReady := element.IsJoining && health[element.ID].isCurrent
	element.IsVoter, element.IsJoining = true, false
	return change{target: element, reason: "it has caught up"}, isReady
}

// planReadmission adds the disk that answers for the last server of a name, with that name's role.
func planReadmission(current configuration, element server, health map[string]serverHealth) (change, bool) {
	namesakes, otherID := current.listNamed(element.getName()), health[element.ID].otherID
	switch {
	case otherID == "" || namesakes[len(namesakes)-1].ID != element.ID:
		return change{}, false
	case current.hasServer(otherID):
		return change{target: element, isRemoval: true, reason: "the disk that it was to succeed has returned"}, true
	}
	successor := server{ID: otherID, Location: health[element.ID].location, IsJoining: element.IsVoter || element.IsJoining}
	return change{target: successor, reason: "it succeeds a disk that was lost or replaced"}, true
}

// planReplacement promotes a current standby for a dead voter. It prefers the zone with the fewest other voters.
func planReplacement(current configuration, element server, health map[string]serverHealth) (change, bool) {
	standbys := current.selectServers(func(other server) bool { return !other.IsVoter && !other.IsJoining && health[other.ID].isCurrent })
	if !element.IsVoter || !health[element.ID].isDead || len(standbys) == 0 {
		return change{}, false
	}
	countVoters := func(standby server) int {
		return len(current.selectServers(func(other server) bool {
			return other.IsVoter && other.ID != element.ID && health[other.ID].location.Zone == health[standby.ID].location.Zone
		}))
	}
	successor := slices.MinFunc(standbys, func(a, b server) int { return countVoters(a) - countVoters(b) })
	if namesakes := current.listNamed(element.getName()); len(namesakes) > 1 { // It would become a further voter if it returned.
		return change{target: namesakes[len(namesakes)-1], isRemoval: true, reason: "it has not caught up, and a standby is ready"}, true
	}
	successor.IsVoter, successor.Replaces = true, element.ID
	return change{target: successor, reason: "it replaces the dead voter " + element.getName()}, true
}
