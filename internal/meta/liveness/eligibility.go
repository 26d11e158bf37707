package liveness

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// IsDraining reports whether node's run is being prepared for a restart.
func (t *Tracker) IsDraining(node model.NodeID) bool {
	stored := t.State.GetNode(node)
	return stored.Address.Run != 0 && (stored.DrainingRun == stored.Address.Run || t.GetSession(node).drainingRun == stored.Address.Run)
}

func (t *Tracker) IsImpaired(node model.NodeID) bool {
	return t.GetSession(node).health == healthImpaired
}

// CanStoreEntries reports whether node is alive and has disk space.
func (t *Tracker) CanStoreEntries(node model.NodeID) bool {
	session := t.GetSession(node)
	return session.MayBeAlive() && !session.GetStats().DiskUnusable
}

// isAvailable reports whether node's copies can be in write sets and stay in them, now or once it works well again.
func (t *Tracker) isAvailable(node model.NodeID) bool {
	return t.CanStoreEntries(node) && !t.State.GetNode(node).Decommissioned && !t.IsDraining(node)
}

// Every choice of a node uses one of the next four predicates. A node that fails one of the first three is still chosen
// when the partition has no alternative.

// MayBePrimary reports whether node should serve clients.
func (t *Tracker) MayBePrimary(node model.NodeID) bool {
	return !t.State.GetNode(node).Decommissioned && !t.IsDraining(node) && !t.IsImpaired(node) && !t.MustKeepReserve(node)
}

// MayBeBackup reports whether node should join a write set, or become a learner in order to.
func (t *Tracker) MayBeBackup(node model.NodeID) bool {
	return t.isAvailable(node) && !t.IsImpaired(node)
}

// MayBeSource reports whether node should supply a new copy.
func (t *Tracker) MayBeSource(node model.NodeID) bool {
	return t.GetSession(node).MayBeAlive() && !t.IsImpaired(node)
}

// MayBeTarget reports whether node may be given a new copy.
func (t *Tracker) MayBeTarget(node model.NodeID) bool {
	return t.GetSession(node).IsLive() && t.MayBeBackup(node)
}

// ProposeDrain marks the run of address as draining, or ends the drain of its node if the run is 0.
func (t *Tracker) ProposeDrain(address wire.NodeAddress) {
	t.GetSession(address.Node).drainingRun, t.proposals.Next.Drains = address.Run, append(t.proposals.Next.Drains, address)
}

// FindRunFailure returns why the run of member cannot stay in a write set, and since when, or "".
func (t *Tracker) FindRunFailure(member model.Copy) (cause string, since time.Duration) {
	session := t.GetSession(member.Node)
	switch {
	case member.Run != t.GetRun(member.Node):
		cause = "restarted"
	case session.health == healthStopped:
		cause = "stopped"
	case !t.HoldsRole(&member):
		cause = "is down"
	case session.GetStats().LocalError != "":
		cause = "has a local error: " + session.GetStats().LocalError
	case session.GetStats().DiskUnusable:
		cause = "has a full or stalled disk"
	}
	return cause, session.unavailableSince
}

// HoldsRole reports whether grant's run is the registered one, and is not known to be dead.
func (t *Tracker) HoldsRole(grant *model.Copy) bool {
	session := t.GetSession(grant.Node)
	return grant.Role != model.RoleNone && grant.Run != 0 && grant.Run == t.GetRun(grant.Node) && session.MayBeAlive()
}

// MayHaveLiveNode reports whether any node is not known to be dead. Every phase needs one, if only to read the archive.
func (t *Tracker) MayHaveLiveNode() bool {
	for index := range t.sessions {
		if t.sessions[index].MayBeAlive() {
			return true
		}
	}
	return false
}
