package planner

import (
	"slices"
	"time"

	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// dropDelay is how long after a backup's failure the other members must still be alive for it to be
// dropped. Members that fail together all stay witnesses.
const dropDelay = 25 * time.Millisecond

// planServing keeps a partition with a primary at three members, or starts its recovery.
func (p *Planner) planServing(record *model.Record) {
	primary := record.FindServer()
	var failed, healthy []*model.Copy
	var failedAt time.Duration
	var reason string
	for index := range record.Copies {
		holder := &record.Copies[index]
		if holder.Role != model.RoleBackup {
			continue
		}
		if cause, since := p.FindFailure(p.Progress, holder); cause != "" {
			failed, failedAt, reason = append(failed, holder), max(failedAt, since), cause
		} else {
			healthy = append(healthy, holder)
		}
	}
	switch cause, _ := p.FindFailure(p.Progress, primary); {
	case cause != "":
		p.planRecovery(record, "the primary "+cause)
	case p.Round != nil:
		p.planRecovery(record, p.Round.Reason)
	case slices.ContainsFunc(p.Requests, func(request Request) bool { return request.Kind == wire.ChangeNoRole }):
		p.planRecovery(record, "a replica was fenced by a recovery that did not finish")
	case len(healthy) == 0:
		p.planRecovery(record, "the last backup "+reason)
	case len(failed) > 0:
		p.planDrop(record, failed, append(healthy, primary), failedAt, "the backup "+reason)
	case slices.ContainsFunc(record.Copies, p.isPresumed):
		// Each step below counts on the members and learners being alive. A limit is the primary's own request.
		p.actions.ChangesLimit = p.FindLimitChange(record) != nil
	case p.planEviction(record, primary), p.planDeletion(record, primary), p.planDrain(record), p.planReserve(record),
		p.planFarEndHandoff(record, primary), p.dropLeavingBackups(record):
	default:
		p.actions.Step = StepLearners
	}
}

// planLimitOrHandoff follows a StepLearners that has proposed nothing.
func (p *Planner) planLimitOrHandoff(record *model.Record) {
	switch primary := record.FindServer(); {
	case p.FindLimitChange(record) != nil:
		p.actions.ChangesLimit = true
	case p.requestHandoff(record, primary):
		p.planHandoff(record, "planned handoff to the preferred primary")
	}
}

// isPresumed reports whether a new leader has neither heard from the run that holds grant, nor declared it down. Either
// event has the partition planned again.
func (p *Planner) isPresumed(grant model.Copy) bool {
	return !p.IsLive(grant.Node) && p.HoldsRole(grant)
}

// FindFailure returns why a member of the write set must leave it, and since when, or "".
func (c *Cluster) FindFailure(progress *Progress, member *model.Copy) (cause string, since time.Duration) {
	if request := progress.FindRequest(wire.ChangeDrop, member); request != nil {
		return "stopped answering the primary", request.ReceivedAt
	}
	return c.FindRunFailure(*member)
}

// planDrop drops failed once each of remaining has been heard from since dropDelay after failedAt.
func (p *Planner) planDrop(record *model.Record, failed, remaining []*model.Copy, failedAt time.Duration, reason string) {
	probeAt := failedAt + dropDelay
	silent := slices.DeleteFunc(remaining, func(member *model.Copy) bool { return p.GetLease(member.Node).HeardAt >= probeAt })
	switch {
	case len(silent) == 0:
		p.proposeDrop(record, failed, reason)
	case p.Now < probeAt:
		p.setDeadline(probeAt)
	default:
		for _, member := range silent {
			p.actions.AwaitedNodes, p.actions.ProbesNodes = append(p.actions.AwaitedNodes, member.Node), true
		}
	}
}

func (p *Planner) proposeDrop(record *model.Record, backups []*model.Copy, reason string) {
	next := metastate.NewEpoch(record)
	for _, backup := range backups {
		*next.FindCopy(backup.Node) = model.Copy{Node: backup.Node}
		if p.HoldsRole(*backup) {
			p.actions.DroppedNodes = append(p.actions.DroppedNodes, backup.Node)
		}
	}
	metastate.SetWriteSet(next)
	p.proposeRecord(next, &metastate.Event{Kind: metastate.EventDrop, Reason: reason})
}

// FindLimitChange returns the decree limit that the primary of record asks for and lacks, or nil.
func (p *Progress) FindLimitChange(record *model.Record) *metastate.LimitChange {
	if request := p.FindRequest(wire.ChangeLimit, record.FindServer()); request != nil {
		change := metastate.LimitChange{Partition: record.Partition, Epoch: record.Epoch, Limit: request.Decree, Revision: request.LimitRevision}
		if change.AppliesTo(record) {
			return new(change)
		}
	}
	return nil
}

// dropLeavingBackups drops the leaving backups of a write set that is complete without them, and reports whether it did.
func (p *Planner) dropLeavingBackups(record *model.Record) bool {
	var leaving []*model.Copy
	stayingCount := 0
	for index := range record.Copies {
		if holder := &record.Copies[index]; holder.Role.IsMember() && !p.State.IsLeaving(holder) {
			stayingCount++
		} else if holder.Role == model.RoleBackup {
			leaving = append(leaving, holder)
		}
	}
	if len(leaving) == 0 || stayingCount < model.ReplicaCount {
		return false
	}
	reason := "the backup was decommissioned"
	if leaving[0].Leaving {
		reason = "the backup was moved to a better location"
	}
	p.proposeDrop(record, leaving, reason)
	return true
}
