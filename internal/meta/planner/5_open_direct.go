package planner

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// A direct opening makes members of copies that were no assemblers, because their evidence shows that they hold the
// recovery point already. It saves a Raft entry and a group commit (journal/direct-opening.md).

// listReadyCopies returns the runs that need no assembly to reach point, and that hold no role in a sealed record.
func (p *Planner) listReadyCopies(record *model.Record, point model.Position, survivors []recovery.Survivor) (ready []*model.Copy) {
	for index := range survivors {
		survivor, node := &survivors[index], survivors[index].Member.Node
		// Assembly would durably verify the tail of any other copy before that becomes a witness.
		isTailKnown := survivor.Witness || survivor.Tail == model.TailVerified
		hasRole := record.Sealed && p.HoldsRole(*record.FindCopy(node))
		if survivor.HasHistory(point) && isTailKnown && !hasRole && p.CanStoreEntries(node) && !p.IsImpaired(node) {
			ready = append(ready, &model.Copy{Node: node, Run: p.getRun(node), Generation: survivor.Member.Generation})
		}
	}
	return ready
}

// collectReadyCopies asks for evidence when a sealed record has a live copy without a role, and returns the ready ones.
// waiting is as for collectEvidence.
func (p *Planner) collectReadyCopies(record *model.Record) (ready []*model.Copy, waiting bool) {
	hasReturned := func(holder model.Copy) bool {
		return p.IsLive(holder.Node) && !p.HoldsRole(holder) && !p.LacksCopy(holder.Node, record.Partition)
	}
	seal := record.LastSeal()
	if seal.Approved || len(record.WriteSet) == 0 || !slices.ContainsFunc(record.Copies, hasReturned) {
		return nil, false
	}
	evidence, waiting, _ := p.requestEvidence(record, "")
	survivors := make([]recovery.Survivor, 0, model.ReplicaCount)
	for _, item := range evidence {
		survivors = append(survivors, recovery.NewSurvivor(record, item))
	}
	p.Stages.DecidedAt = p.Now
	return p.listReadyCopies(record, seal.Position, survivors), waiting
}

// planDirectOpen seals and opens an open record in one change, or waits for the evidence of a further member. It returns false if the
// partition has to be sealed first.
func (p *Planner) planDirectOpen(record *model.Record, decision *recovery.Decision, event *metastate.Event, waiting bool) bool {
	if record.Rebuilt || p.mayPrimaryServe(record) {
		return false
	}
	if deadline := p.Round.answeredAt + openDelay; waiting && p.Now < deadline {
		p.setDeadline(deadline)
		return true
	}
	if decision.ReliesOnMark() {
		return false // The opening awaits Record.UnfencedPrimary.
	}
	ready := p.listReadyCopies(record, decision.Point, decision.ListNodeSurvivors())
	slices.SortFunc(ready, func(a, b *model.Copy) int { return p.comparePrimaries(record, a, b) })
	if len(ready) < 2 {
		return false
	}
	if deadline := p.getThirdCopyDeadline(record, len(ready)); p.Now < deadline {
		p.setDeadline(deadline)
		return true
	}
	if primary := record.FindServer(); primary.Run == p.getRun(primary.Node) && !p.Round.HasAnswered(primary.Run) {
		p.actions.StopsRenewals = true
	}
	next := p.newSealedRecord(record, decision, p.Round.Ballot, event)
	event.Complete(record, next, p.GetCorrectedWallTime())
	p.proposeOpen(next, ready, event)
	return true
}

// mayPrimaryServe reports whether the primary of an open record may still answer reads under its lease.
func (p *Planner) mayPrimaryServe(record *model.Record) bool {
	primary := record.FindServer()
	switch lease := p.GetLease(primary.Node); {
	case p.Round.HasAnswered(primary.Run):
		return false
	case primary.Run != p.getRun(primary.Node):
		return p.Now < p.GetServiceEnd(&p.View, model.LeaseHolder{Member: primary.GetMember(), Run: primary.Run})
	default:
		return !lease.IsStopped && p.Now < AddDrift(lease.RenewedAt, p.Definition.Settings.Lease)
	}
}
