package commit

import "slices"

// An approval makes acknowledged writes absent, even for a lone reader under an unconfirmed assignment. Invariant: a node learns of
// it only once every proof hears that node or a holder of the approval. A proven rebuild therefore brings back no write that has
// read as absent. Up to eight nodes, a proof hears all, so one suffices.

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

// CanHoldApproval reports whether every live node could learn of a new approval. Any other would get no further assignment.
func (p *Pipeline) CanHoldApproval() bool {
	if p.State.Roster == nil {
		return true
	}
	live := slices.DeleteFunc(p.State.Roster.ListNames(), func(name string) bool { return p.GetLiveRun(name) == 0 })
	usable := slices.DeleteFunc(slices.Clone(live), func(name string) bool { return p.tracker.GetFailure(name) != "" })
	return !p.mayOmitNodes(usable) || !slices.ContainsFunc(live, func(name string) bool { return p.mayOmitNodes(append(slices.Clone(usable), name)) })
}
