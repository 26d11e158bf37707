package liveness

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// fullNodesLifetime spreads the cost of one list over many assignments.
const fullNodesLifetime = 50 * time.Millisecond

// fullNodeList has the results of ListFullNodes and ListLoneFullNodes.
type fullNodeList struct {
	nodes, loneNodes []model.NodeID
	expiresAt        time.Duration
}

// ListFullNodes returns, in order, the nodes that use their reserve and share a partition with another that does.
func (t *Tracker) ListFullNodes() []model.NodeID { return t.updateFullNodes().nodes }

// ListLoneFullNodes returns, in order, the other nodes that need their reserve. A write set of three need not refuse values for one of
// those: when its disk has no space left, the partition continues without it. A write set of two cannot.
func (t *Tracker) ListLoneFullNodes() []model.NodeID { return t.updateFullNodes().loneNodes }

func (t *Tracker) updateFullNodes() *fullNodeList {
	list := &t.fullNodes
	if t.Now() < list.expiresAt {
		return list
	}
	*list = fullNodeList{expiresAt: t.Now() + fullNodesLifetime}
	for _, session := range t.sessions {
		switch {
		case !t.usesReserve(session.node):
		case t.hasPeerThatUsesReserve(session):
			list.nodes = append(list.nodes, session.node)
		case session.stats.ReserveLevel >= wire.ReserveNeeded:
			list.loneNodes = append(list.loneNodes, session.node)
		}
	}
	return list
}

// ListRefusingMembers returns the nodes for whose disks a write set of members would refuse values, at once or after a few more.
func (t *Tracker) ListRefusingMembers(members []model.NodeID) []model.NodeID {
	return slices.DeleteFunc(slices.Clone(members), func(node model.NodeID) bool {
		return !t.usesReserve(node) || len(members) >= model.ReplicaCount && !slices.Contains(t.ListFullNodes(), node)
	})
}

// IsFullForWriteSetOfTwo reports whether node is one of ListLoneFullNodes, and a partition refuses values because of it.
func (t *Tracker) IsFullForWriteSetOfTwo(node model.NodeID) bool {
	return slices.Contains(t.ListLoneFullNodes(), node) && slices.ContainsFunc(t.GetSession(node).partitions, func(partition model.PartitionID) bool {
		record := t.GetRecord(partition)
		return !record.Sealed && record.NeedsAllMembers() && slices.ContainsFunc(record.WriteSet, func(member model.Member) bool { return member.Node == node })
	})
}

// LacksThirdDisk reports whether record refuses values for one of ListLoneFullNodes, and would accept them with a third member.
func (t *Tracker) LacksThirdDisk(record *model.Record) bool {
	return !record.Sealed && record.NeedsAllMembers() &&
		slices.ContainsFunc(record.WriteSet, func(member model.Member) bool { return slices.Contains(t.ListLoneFullNodes(), member.Node) })
}

// MustKeepReserve reports whether node must leave the write sets that can continue without it. Their values are taking the reserve
// that the deletes of a write set of two need.
func (t *Tracker) MustKeepReserve(node model.NodeID) bool { return t.GetSession(node).mustKeepReserve }

// updateMustKeepReserve has the partitions of session planned if the result of MustKeepReserve or IsFullForWriteSetOfTwo changes.
func (t *Tracker) updateMustKeepReserve(session *Session) {
	isFull := session.stats.ReserveLevel >= wire.ReserveNeeded && t.IsFullForWriteSetOfTwo(session.node)
	if mustKeep := isFull && session.stats.ReserveLevel >= wire.ReserveShrinking; mustKeep != session.mustKeepReserve || isFull != session.isFullForTwo {
		session.mustKeepReserve, session.isFullForTwo = mustKeep, isFull
		t.observer.PlanPartitions(session.partitions)
	}
}

func (t *Tracker) usesReserve(node model.NodeID) bool {
	session := t.GetSession(node)
	return session.GetStats().UsesReserve && session.IsLive()
}

func (t *Tracker) hasPeerThatUsesReserve(session *Session) bool {
	return slices.ContainsFunc(session.partitions, func(partition model.PartitionID) bool {
		return slices.ContainsFunc(t.GetRecord(partition).Copies, func(other model.Copy) bool {
			return other.Node != session.node && t.usesReserve(other.Node)
		})
	})
}
