package meta

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/placement"
	"github.com/pinecrest-freight/salvor/internal/proto"
)

// targetRetryInterval is the pause when no node can take a new copy.
const targetRetryInterval = 2 * time.Second

// isAvailable reports whether node can join a write set and stay in it.
func (l *Leader) isAvailable(node proto.NodeID) bool {
	return l.canStoreEntries(node) && !l.state.GetNode(node).Decommissioned && !l.isDraining(node)
}

// removeCopies forgets the copies that are deleted, or without a role on a dead, decommissioned node. It reports whether
// there was one.
func (l *Leader) removeCopies(next *proto.Record) bool {
	count := len(next.Copies)
	next.Copies = slices.DeleteFunc(next.Copies, func(holder proto.Copy) bool {
		session := l.getSession(holder.Node)
		isGone := holder.Role == proto.RoleRetired && l.partitions[next.Partition].findRequest(proto.ChangeDeleted, &holder) != nil ||
			holder.Role == proto.RoleNone && l.state.GetNode(holder.Node).Decommissioned && !session.live && !session.presumed
		if index, found := slices.BinarySearch(session.partitions, next.Partition); isGone && found {
			session.partitions = slices.Delete(session.partitions, index, index+1)
		}
		return isGone
	})
	return len(next.Copies) < count
}

// addReplacements adds nodes for the copies that are not expected back, and reports whether it did. A copy
// is expected back for ReplaceAfter, or for ReplaceLoneAfter while the partition cannot be written without it.
func (l *Leader) addReplacements(next *proto.Record) (added bool) {
	availableCount := 0
	var unavailableSince []time.Duration
	for _, holder := range next.Copies {
		switch {
		case holder.Role == proto.RoleRetired || l.state.GetNode(holder.Node).Decommissioned:
		case l.canStoreEntries(holder.Node):
			availableCount++
		default:
			unavailableSince = append(unavailableSince, l.getSession(holder.Node).unavailableSince)
		}
	}
	countExpected := func(delay time.Duration) int {
		count := availableCount
		for _, since := range unavailableSince {
			if !l.hasPassed(next.Partition, since+delay) {
				count++
			}
		}
		return count
	}
	settings := &l.cluster.Settings
	for availableCount < proto.ReplicaCount &&
		(countExpected(settings.ReplaceAfter) < proto.ReplicaCount || availableCount < 2 && countExpected(settings.ReplaceLoneAfter) < 2) {
		target := l.pickTarget(next)
		if target == nil {
			l.hasPassed(next.Partition, l.now+targetRetryInterval)
			break
		}
		// The target's load counts at once, so that one batch of replacements spreads over the nodes.
		index, _ := slices.BinarySearch(target.partitions, next.Partition)
		target.partitions = slices.Compact(slices.Insert(target.partitions, index, next.Partition))
		next.Copies, added = append(next.Copies, proto.Copy{Node: target.node}), true
		availableCount++
	}
	return added
}

// pickTarget returns the node for a new copy of next's partition, or nil.
func (l *Leader) pickTarget(next *proto.Record) *session {
	var candidates, holders []placement.Candidate
	for _, session := range l.sessions {
		candidate := placement.Candidate{Node: session.node, Rack: l.getRack(session.node), Load: len(session.partitions)}
		switch holder := next.FindCopy(session.node); {
		case holder == nil && session.live && l.isAvailable(session.node):
			candidates = append(candidates, candidate)
		case holder != nil && l.isAvailable(session.node):
			holders = append(holders, candidate)
		}
	}
	if index := placement.PickTarget(candidates, holders); index >= 0 {
		return l.sessions[candidates[index].Node]
	}
	return nil
}
