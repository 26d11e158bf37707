package commit

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// An approval makes acknowledged writes absent, even for a lone reader under an unconfirmed assignment. Invariant: a node learns of
// it only once every proof hears that node or a holder of the approval. The same holds for the deletion of its blocks. A proven rebuild
// therefore brings back no write that has read as absent. Up to eight nodes, a proof hears all, so one suffices.

// mayOmitApproval reports whether a proof could lack the newest approval, although the nodes in readers have applied it.
func (p *Pipeline) mayOmitApproval(readers ...string) bool {
	approval := p.State.UnheldApproval
	return !p.IsConfirmed(approval) && p.mayOmitNodes(append(p.tracker.ListHolders(approval), readers...))
}

// mayOmitNodes is model.Roster.MayOmit for names, which may repeat one.
func (p *Pipeline) mayOmitNodes(names []string) bool {
	slices.Sort(names)
	return p.State.Roster.MayOmit(slices.Compact(names))
}

// CanHoldApproval reports whether every live node could learn of a new approval, or without one, whichever starts first. Any other
// would get no further assignment.
func (p *Pipeline) CanHoldApproval() bool {
	if p.State.Roster == nil {
		return true
	}
	readers := slices.DeleteFunc(slices.Clone(p.GetDefinition().NodeNames), func(name string) bool { return name == "" || p.GetLiveRun(name) == 0 })
	usable := slices.DeleteFunc(slices.Clone(readers), func(name string) bool { return p.tracker.GetFailure(name) != "" })
	if len(readers) == 0 {
		readers = p.State.Roster.ListNames()
	}
	return !p.mayOmitNodes(usable) || !slices.ContainsFunc(readers, func(name string) bool { return p.mayOmitNodes(append(slices.Clone(usable), name)) })
}

// IsWithholdingApproval reports whether a live node gets no assignment until further nodes run.
func (p *Pipeline) IsWithholdingApproval() bool { return p.mayOmitApproval() && !p.CanHoldApproval() }

// RecordConfirmedApproval proposes an entry once the newest approval is confirmed, unless another is in flight. A later leader
// learns of the confirmation from that entry, and would otherwise give a lone survivor no assignment.
func (p *Pipeline) RecordConfirmedApproval() {
	approval := p.State.UnheldApproval
	if approval == (model.Revision{}) || approval.IsAfter(p.tail.GetConfirmed()) || p.IsHalted() || len(p.proposals.ListInFlight()) > 0 {
		return
	}
	if roster := p.State.Roster; roster != nil && slices.ContainsFunc(roster.ListNames(), func(name string) bool { return roster.MayOmit([]string{name}) }) {
		p.ProposeProbeEntry()
	}
}

// MayRecordDeletion reports whether the nodes can confirm the deletion of approved blocks. Reads apply that at once.
func (p *Pipeline) MayRecordDeletion() bool {
	return p.State.Roster == nil || p.CanConfirm(p.State.Roster)
}
