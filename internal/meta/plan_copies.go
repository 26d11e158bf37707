package meta

import (
	"math"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/proto"
	"github.com/pinecrest-freight/salvor/internal/rebuild"
)

const (
	// targetRetryInterval is the pause when no node can take a new copy.
	targetRetryInterval = 2 * time.Second
	viewLifetime        = time.Second
	// While 1/massOutageDivisor of the nodes, and at least minMassOutageCount, are down, a partition with two
	// copies waits massOutageFactor times as long for its third.
	massOutageDivisor, minMassOutageCount, massOutageFactor = 4, 5, 6
)

// isLeaving reports whether holder is to be replaced although it may still work.
func (l *Leader) isLeaving(holder *proto.Copy) bool {
	return holder.Leaving || l.state.GetNode(holder.Node).Decommissioned
}

// isAvailable reports whether node can join a write set and stay in it.
func (l *Leader) isAvailable(node proto.NodeID) bool {
	return l.canStoreEntries(node) && !l.state.GetNode(node).Decommissioned && !l.isDraining(node)
}

// addReplacements adds nodes for the copies that are not expected back, and reports whether it did. A copy
// is expected back for ReplaceAfter, or for ReplaceLoneAfter while the partition cannot be written without it.
func (l *Leader) addReplacements(next *proto.Record) (added bool) {
	availableCount := 0
	var unavailableSince []time.Duration
	for _, holder := range next.Copies {
		switch {
		case holder.Role == proto.RoleRetired || l.isLeaving(&holder):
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
	needsThird := func() bool {
		if countExpected(settings.ReplaceAfter) >= proto.ReplicaCount {
			return false
		}
		if availableCount >= 2 && l.isMassOutage() && countExpected(massOutageFactor*settings.ReplaceAfter) >= proto.ReplicaCount {
			return l.hasPassed(next.Partition, l.now+settings.ReplaceAfter) // The outage may have ended by then.
		}
		return true
	}
	state := &l.partitions[next.Partition]
	for availableCount < proto.ReplicaCount && (needsThird() || availableCount < 2 && countExpected(settings.ReplaceLoneAfter) < 2) {
		if l.state.Policy.Paused {
			state.heldCount = proto.ReplicaCount - availableCount
			break
		}
		hasCopy := func(node proto.NodeID) bool { return next.FindCopy(node) != nil }
		target, found := rebuild.PickTarget(l.getSchedulerNodes(), l.listStaying(next), state.size, hasCopy)
		if !found {
			l.schedulePlan(next.Partition, l.now+targetRetryInterval)
			break
		}
		l.addCopy(next, target)
		availableCount, added = availableCount+1, true
	}
	return added
}

// isMassOutage reports whether so many nodes are down that they probably share a cause, and will return together.
func (l *Leader) isMassOutage() bool {
	downCount := 0
	for _, session := range l.sessions {
		if !session.mayBeAlive() && !l.state.GetNode(session.node).Decommissioned {
			downCount++
		}
	}
	return downCount >= max(minMassOutageCount, len(l.sessions)/massOutageDivisor)
}

// getSchedulerNodes returns the scheduler's view of the nodes. It counts their bytes once in each viewLifetime.
func (l *Leader) getSchedulerNodes() []rebuild.Node {
	state := &l.copying
	if len(state.nodes) != len(l.sessions) || l.now >= state.nodesExpireAt {
		state.nodes, state.nodesExpireAt = make([]rebuild.Node, len(l.sessions)), l.now+viewLifetime
		for index, session := range l.sessions {
			for _, partition := range session.partitions {
				isMember := slices.ContainsFunc(l.getRecord(partition).WriteSet, func(member proto.Member) bool {
					return member.Node == session.node
				})
				state.nodes[index].AddCopy(l.partitions[partition].size, !isMember)
			}
		}
	}
	for index, session := range l.sessions {
		node := &state.nodes[index]
		node.Rack, node.Available, node.FreeBytes = l.getRack(session.node), session.live && l.isAvailable(session.node), math.MaxInt64
		if session.report != nil {
			node.FreeBytes = session.report.FreeBytes
		}
	}
	return state.nodes
}

// listStaying returns the available nodes whose copies of record's partition are to stay.
func (l *Leader) listStaying(record *proto.Record) (staying []proto.NodeID) {
	for _, holder := range record.Copies {
		if l.isAvailable(holder.Node) && !holder.Leaving && holder.Role != proto.RoleRetired {
			staying = append(staying, holder.Node)
		}
	}
	return staying
}

// addCopy adds target to next. It counts in the target's load from now on.
func (l *Leader) addCopy(next *proto.Record, target proto.NodeID) {
	l.getSession(target).addPartition(next.Partition)
	next.Copies = append(next.Copies, proto.Copy{Node: target})
}
