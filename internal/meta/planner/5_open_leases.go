package planner

import (
	"math"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// AddDrift returns when a period that a node started by start has certainly ended on the node's clock.
func AddDrift(start, period time.Duration) time.Duration {
	return start + period + period*model.MaxClockDriftPercent/100
}

// GetServiceEnd returns the time from which holder, which view.Record no longer names as its server, certainly
// serves nothing.
func (c *Cluster) GetServiceEnd(view *View, holder model.LeaseHolder) time.Duration {
	node, lease := c.State.GetNode(holder.Member.Node), c.GetLease(holder.Member.Node)
	period := view.Definition.Settings.Lease
	if holder.Unfenced {
		period = view.Definition.Settings.IsolationTimeout
	}
	switch {
	case holder.Run != 0 && holder.Run == lease.StoppedRun:
		return 0
	case node.Address.Run != holder.Run && node.Generation == holder.Member.Generation:
		// The node has restarted, or else a copy of its directory has registered while the run still has its lease.
		return AddDrift(lease.FormerRenewedAt, view.Definition.Settings.Lease)
	case node.Address.Run != holder.Run:
		// The run may still exist on a machine that was replaced.
		return AddDrift(lease.FormerRenewedAt, period)
	case lease.IsStopped || lease.Applied >= view.Record.Revision.Index:
		return 0
	default:
		// A renewal granted since the record changed counts only once the node has applied the change.
		return AddDrift(min(lease.RenewedAt, view.ChangedAt), period)
	}
}

// awaitLeases reports whether an earlier primary or lone reader, other than the run successor, can still serve. If so,
// it has the partition planned when that may have changed.
func (p *Planner) awaitLeases(record *model.Record, successor model.RunID) (isWaiting bool) {
	for _, holder := range record.LeaseHolders {
		if end := p.GetServiceEnd(&p.View, holder); holder.Run != successor && p.Now < end {
			p.awaitServiceEnd(end)
			p.actions.AwaitedNodes = append(p.actions.AwaitedNodes, holder.Member.Node)
			return true
		}
	}
	return false
}

func (p *Planner) awaitServiceEnd(end time.Duration) {
	p.FormerServiceEnd = max(p.FormerServiceEnd, end)
	p.setDeadline(end)
}

// The only member that answers a fence may be a copy of a running process. The old write set then has no fenced member, and
// serves until its primary's isolation timeout, or until that process has lost its mark holders.

// awaitUnfencedPrimary reports whether the primary in Record.UnfencedPrimary may still serve beside the copies in writable.
// If so, the partition is planned again when that ends.
func (p *Planner) awaitUnfencedPrimary(record *model.Record, writable []*model.Copy) bool {
	primary := record.UnfencedPrimary
	if primary == nil {
		return false
	}
	fencedCount := 0
	for _, member := range record.WriteSet {
		if p.State.HasGeneration(member) && slices.ContainsFunc(writable, func(holder *model.Copy) bool {
			return holder.Node == member.Node
		}) {
			fencedCount++
		}
	}
	lease := p.GetLease(primary.Member.Node)
	renewedAt := min(lease.RenewedAt, p.ChangedAt)
	if primary.Run != p.getRun(primary.Member.Node) {
		renewedAt = min(renewedAt, lease.FormerRenewedAt)
	}
	if fencedCount >= 2 {
		return false
	}
	serviceEnd := min(AddDrift(renewedAt, p.Definition.Settings.IsolationTimeout), p.getWitnessServiceEnd(record))
	if p.Now >= serviceEnd {
		return false
	}
	p.awaitServiceEnd(serviceEnd)
	return true
}

// getWitnessServiceEnd returns the time from which the former run of record's lone witness certainly confirms no read, or
// math.MaxInt64. While its holders may still supply that time, the partition is planned again periodically.
func (p *Planner) getWitnessServiceEnd(record *model.Record) time.Duration {
	if p.loneWitnessFence != record.Ballot {
		return math.MaxInt64
	}
	run := p.State.GetNode(p.loneWitness.Node).FindMarkedRun(p.loneWitness.Run)
	if run == nil {
		return math.MaxInt64
	}
	fencedAt, isFenced := p.FindMarkFenceTime(run)
	if !isFenced {
		p.setDeadline(p.Now + FenceRetryInterval)
		return math.MaxInt64
	}
	renewedAt := p.GetLease(p.loneWitness.Node).FormerRenewedAt
	return max(AddDrift(renewedAt, p.Definition.Settings.Lease), AddDrift(max(fencedAt, renewedAt), model.HolderPingTimeout))
}
