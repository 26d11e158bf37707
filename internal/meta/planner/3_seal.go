package planner

import (
	"cmp"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// proposeSeal stores decision, and has every live copy assemble it.
func (p *Planner) proposeSeal(record *model.Record, decision *recovery.Decision, fence model.Ballot, event *metastate.Event) {
	next := p.newSealedRecord(record, decision, fence, event)
	p.markProven(decision)
	p.grantRole(next, model.RoleAssembler)
	p.proposeRecord(next, event)
}

// newSealedRecord returns the successor of record that stores decision and grants no role, and describes it in event.
func (p *Planner) newSealedRecord(
	record *model.Record, decision *recovery.Decision, fence model.Ballot, event *metastate.Event,
) *model.Record {
	next := metastate.NewEpoch(record)
	seal := model.Seal{Position: decision.Point, Fence: fence, Time: p.GetCorrectedWallTime(), Approved: event.Loss != nil}
	// A fast clock dates a seal uncorrected at the bootstrap and in cluster version 2. The correction must not reverse their order.
	seal.Time = max(seal.Time, min(p.Clock.GetWallTime(), record.LastSeal().Time+1))
	next.Seals, next.Sealed, next.Ballot, next.Rebuilt = metastate.AppendSeal(record, seal), true, fence, false
	if slices.ContainsFunc(decision.Survivors, hasDamagedEntry) {
		// The decision may count on the entries of a stale copy, which only an old seal shows to be valid.
		next.Seals = metastate.AppendSealWithoutPruning(record, seal)
	}
	if next.LastSeal().Approved {
		next.ProvenEnds = metastate.AppendProvenEnds(record, seal)
	}
	if event.Loss != nil {
		next.LostThrough, next.AcceptedBlocks = max(record.LostThrough, event.Loss.Last), AcceptBlocks(record, event.Loss.Blocks)
		// A copy that misses the oldest ranges keeps writes that were given up, until its next checkpoint.
		next.LostEntries = slices.Concat(record.LostEntries[max(0, len(record.LostEntries)-recovery.MaxLostRangeCount):], event.Loss.Entries)
	}
	if primary := record.FindServer(); decision.ReliesOnMark() || decision.Problem != recovery.ProblemNone && p.mayBeUnfenced(record, decision) {
		p.addUnfencedPrimary(next, primary)
	}
	if p.loneWitnessFence = 0; decision.ReliesOnMark() && !record.Sealed {
		witness := decision.Survivors[slices.IndexFunc(decision.Survivors, func(survivor recovery.Survivor) bool { return survivor.Witness })].Member.Node
		p.loneWitness, p.loneWitnessFence = model.WitnessRun{Node: witness, Run: record.FindCopy(witness).Run}, fence
	}
	if p.inheritedLimit = 0; !record.Rebuilt && event.Loss == nil {
		p.inheritedLimit = record.DecreeLimit
	}
	if next.FailoversSince = 0; !decision.IsFromDisks && !record.Rebuilt && event.Loss == nil {
		next.FailoversSince = cmp.Or(record.FailoversSince, record.Ballot)
	}
	p.addDiskProof(record, next, decision)
	next.ReportStart = 0
	metastate.RevokeRoles(next)
	event.Rule, event.Point, event.Evidence = string(decision.Rule), decision.Point, metastate.SummarizeSurvivors(decision.Survivors)
	return next
}

// addUnfencedPrimary makes the successors of primary await its isolation timeout.
func (p *Planner) addUnfencedPrimary(next *model.Record, primary *model.Copy) {
	next.UnfencedPrimary = &model.LeaseHolder{Member: primary.GetMember(), Run: primary.Run, Unfenced: true}
}

func hasDamagedEntry(survivor recovery.Survivor) bool {
	return slices.ContainsFunc(survivor.Spans, func(span model.Span) bool { return span.Damaged })
}

// mayBeUnfenced reports whether at most one member of an open record has answered, and from a later run.
func (p *Planner) mayBeUnfenced(record *model.Record, decision *recovery.Decision) bool {
	members := slices.DeleteFunc(slices.Clone(decision.Survivors), func(survivor recovery.Survivor) bool {
		return !slices.Contains(record.WriteSet, survivor.Member)
	})
	return !record.Sealed && !record.Rebuilt && len(members) < 2 && decision.IsFromDisks
}

// AcceptBlocks returns record's accepted blocks and blocks, sorted.
func AcceptBlocks(record *model.Record, blocks []model.LostBlock) []model.LostBlock {
	accepted := slices.Concat(record.AcceptedBlocks, blocks)
	for index := range accepted {
		accepted[index].Keys = model.KeyRange{} // The history keeps them. The record must fit in a log record.
	}
	slices.SortFunc(accepted, model.LostBlock.Compare)
	return accepted
}

// markProven remembers which runs can together assemble the sealed position.
func (p *Planner) markProven(decision *recovery.Decision) {
	// The archive may lose an object, so its proof is repeated with each answer.
	p.proven, p.provenBy, p.IsRestoring = !decision.UsesArchive(), nil, decision.UsesArchive()
	for _, survivor := range decision.ListNodeSurvivors() {
		p.provenBy = append(p.provenBy, model.Copy{
			Node: survivor.Member.Node, Role: model.RoleAssembler, Run: p.getRun(survivor.Member.Node),
		})
	}
}

// AddLeaseHolder makes record's server a lease holder in next, if it loses its role in a sealed record and is not fenced.
func (p *Progress) AddLeaseHolder(record, next *model.Record) {
	server, nextServer := record.FindServer(), next.FindServer()
	losesRole := server != nil && server.Run != 0 && (nextServer == nil || nextServer.Run != server.Run)
	if losesRole && next.Sealed && (record.Sealed || !p.Round.HasAnswered(server.Run)) {
		holder := model.LeaseHolder{
			Member: server.GetMember(), Run: server.Run, Unfenced: !record.Sealed && !p.Round.hasMemberOf(record.WriteSet),
		}
		next.LeaseHolders = append(slices.Clip(next.LeaseHolders), holder)
	}
}
