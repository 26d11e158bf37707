package planner

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
)

const (
	// handoffDelay is how long a healthy partition keeps a primary that is not its preferred one.
	handoffDelay = 30 * time.Second
	// handoffTimeout is how long a partition that is being handed off is not reported as dead.
	handoffTimeout = 2 * time.Second
)

// HandoffPhase is a partition's progress towards a handoff to its preferred primary.
type HandoffPhase uint8

// A plan queues a partition. The leader admits it to a batch, and resets the phase at the end of the batch.
const (
	HandoffNone HandoffPhase = iota
	HandoffQueued
	HandoffAdmitted
)

// Handoff is a recovery that began although the primary worked.
type Handoff struct {
	From model.NodeID
	// TimeoutAt is 0 unless one has begun since the partition last opened.
	TimeoutAt time.Duration
}

// planHandoff takes the role of a working primary. It uses the path of a failover.
func (p *Planner) planHandoff(record *model.Record, reason string) {
	p.Handoff = Handoff{From: record.FindServer().Node, TimeoutAt: p.Now + handoffTimeout}
	p.planRecovery(record, reason)
}

// planRemoval takes the role of a working member, whose node is in the given condition.
func (p *Planner) planRemoval(record *model.Record, member *model.Copy, condition string) {
	if member.Role == model.RolePrimary {
		p.planHandoff(record, "the primary is "+condition)
	} else {
		p.proposeDrop(record, []*model.Copy{member}, "the backup is "+condition)
	}
}

// planEviction moves one role off an impaired node, and reports whether it did. The write set keeps two members, so an
// impaired primary may stay as a backup.
func (p *Planner) planEviction(record *model.Record, primary *model.Copy) bool {
	var impaired *model.Copy
	hasSuccessor := false
	for index := range record.Copies {
		switch holder := &record.Copies[index]; {
		case holder.Role != model.RoleBackup:
		case p.IsImpaired(holder.Node):
			impaired = holder
		default:
			hasSuccessor = hasSuccessor || p.GetLease(holder.Node).IsConnected && p.MayBePrimary(holder.Node)
		}
	}
	if p.IsImpaired(primary.Node) {
		impaired = primary
	}
	if impaired == nil || !hasSuccessor {
		return false
	}
	p.planRemoval(record, impaired, "impaired: "+p.DescribeImpairment(impaired.Node))
	return true
}

// isFitPrimary reports whether node should serve clients, and those of every other node can reach it.
func (p *Planner) isFitPrimary(record *model.Record, node model.NodeID) bool {
	return p.MayBePrimary(node) && !p.IsFarEnd(node) && (!p.HasExpiredCertificate(node) || p.countConnectableCopies(record) < 2)
}

// countConnectableCopies counts the live copies whose nodes can open new connections. With fewer than two, a handoff could end
// the writes that a primary with an expired certificate still commits over its open ones.
func (p *Planner) countConnectableCopies(record *model.Record) (count int) {
	for _, holder := range record.Copies {
		if p.IsLive(holder.Node) && p.HasLastingCertificate(holder.Node) {
			count++
		}
	}
	return count
}

// planFarEndHandoff makes a backup of a primary that an impaired node does not reach, and reports whether it did.
func (p *Planner) planFarEndHandoff(record *model.Record, primary *model.Copy) bool {
	isSuccessor := func(holder model.Copy) bool {
		return holder.Role == model.RoleBackup && p.GetLease(holder.Node).IsConnected && p.isFitPrimary(record, holder.Node) &&
			p.GetRecentDelay(holder.Node) <= EvidenceTimeout
	}
	if !p.IsFarEnd(primary.Node) || !slices.ContainsFunc(record.Copies, isSuccessor) {
		return false
	}
	p.planHandoff(record, "the primary is the only node that an impaired one does not reach")
	return true
}

// planDrain moves one role off a draining node, if two members remain without it. It reports whether it did.
func (p *Planner) planDrain(record *model.Record) bool {
	index := slices.IndexFunc(record.Copies, func(holder model.Copy) bool {
		return p.State.GetNode(holder.Node).DrainingRun == holder.Run && holder.Run != 0 && holder.Role.IsMember()
	})
	if index < 0 || len(p.ListRemaining(p.Progress, record, nil)) < 2 {
		return false
	}
	p.planRemoval(record, &record.Copies[index], "draining")
	return true
}

// planReserve moves one role off a node that must keep its reserve, if two members remain without it. It reports whether it did.
func (p *Planner) planReserve(record *model.Record) bool {
	index := slices.IndexFunc(record.Copies, func(holder model.Copy) bool { return holder.Role.IsMember() && p.MustKeepReserve(holder.Node) })
	if index < 0 {
		return false
	}
	remaining := p.ListRemaining(p.Progress, record, []model.NodeID{record.Copies[index].Node})
	if len(slices.DeleteFunc(remaining, func(node model.NodeID) bool { return !p.MayBePrimary(node) || !p.GetLease(node).IsConnected })) < 2 {
		return false
	}
	p.planRemoval(record, &record.Copies[index], "short of disk space, which it keeps for partitions with two members")
	return true
}

// ListRemaining returns the members of an open partition's write set that are working and are neither
// impaired, draining nor in excluded.
func (c *Cluster) ListRemaining(progress *Progress, record *model.Record, excluded []model.NodeID) (remaining []model.NodeID) {
	if record.Sealed || progress.Round != nil {
		return nil
	}
	for _, member := range record.WriteSet {
		if cause, _ := c.FindFailure(progress, record.FindCopy(member.Node)); cause == "" &&
			c.IsLive(member.Node) && !c.IsImpaired(member.Node) && !c.IsDraining(member.Node) && !slices.Contains(excluded, member.Node) {
			remaining = append(remaining, member.Node)
		}
	}
	return remaining
}

// requestHandoff queues a healthy partition whose primary should give way to a preferred backup, and reports whether
// the handoff may start now.
func (p *Planner) requestHandoff(record *model.Record, primary *model.Copy) (isAdmitted bool) {
	preferred := slices.IndexFunc(record.Copies, func(holder model.Copy) bool {
		return holder.Role.IsMember() && !holder.Leaving && p.isFitPrimary(record, holder.Node)
	})
	if preferred < 0 || record.Copies[preferred].Node == primary.Node || len(record.WriteSet) < model.ReplicaCount {
		return false
	}
	if p.State.GetNode(primary.Node).Decommissioned {
		return len(record.WriteSet) > model.ReplicaCount
	}
	if slices.ContainsFunc(record.Copies, func(holder model.Copy) bool { return holder.Leaving }) {
		return false // The seal would cancel the move.
	}
	if p.HasExpiredCertificate(record.Copies[preferred].Node) {
		return false // It is fit to keep the role, but a new primary needs new connections.
	}
	if dueAt := p.ChangedAt + handoffDelay; p.Now < dueAt {
		p.setDeadline(dueAt)
		return false
	}
	if p.GetRecentDelay(record.Copies[preferred].Node) > EvidenceTimeout {
		p.setDeadline(p.Now + handoffDelay)
		return false // Its evidence would come too late, and the partition would reopen without it.
	}
	p.actions.QueuesHandoff = p.HandoffPhase == HandoffNone
	return p.HandoffPhase == HandoffAdmitted
}
