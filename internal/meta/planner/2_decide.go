package planner

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// absentWitnessDelay is how long after its start a lone witness with a verified tail waits for the others, which
// have often been started with it.
const absentWitnessDelay = 2 * time.Second

// planRecovery fences an open record, and seals it as soon as the evidence proves where its history ends.
// Failover, planned handoff and the recovery of a dead partition all take this path.
func (p *Planner) planRecovery(record *model.Record, reason string) {
	hasLiveRole, hasLiveMember := false, false
	for index := range record.Copies {
		if holder := &record.Copies[index]; holder.Role.IsMember() {
			hasLiveRole = hasLiveRole || p.HoldsRole(*holder) && (p.IsLive(holder.Node) || p.MayRecover(record.Partition))
			hasLiveMember = hasLiveMember || p.IsLive(holder.Node) && p.State.HasGeneration(holder.GetMember())
		}
	}
	p.enterPhaseIf(hasLiveRole, record, PhaseFencing)
	if !hasLiveMember || !hasLiveRole && !p.MayRecover(record.Partition) {
		return
	}
	decision, waiting, incomplete := p.collectEvidence(record, reason)
	if decision.Rule == recovery.RuleVerifiedTail && decision.IsFromDisks && p.lacksLiveMember(record) {
		// The verified tails may be those of images, which that member would contradict.
		decision = recovery.DecideWithMarks(record, p.getFloor(),
			p.Round.listUnverifiedEvidence(), p.Verdicts)
	}
	if decision.Problem != recovery.ProblemNone {
		p.enterPhaseIf(incomplete, record, PhaseFencing)
		return
	}
	p.enterPhase(record, PhaseSealing)
	if isAwaited, absentUntil := p.awaitsWitness(record, &decision, waiting); isAwaited {
		p.setDeadline(absentUntil)
		return
	}
	if p.awaitLiveHolders(record, &decision) {
		return
	}
	event := &metastate.Event{Kind: metastate.EventSeal, Reason: p.Round.Reason + "; rule " + string(decision.Rule)}
	if !p.planDirectOpen(record, &decision, event, waiting) {
		p.proposeSeal(record, &decision, p.Round.Ballot, event)
	}
}

// getFloor returns the highest decree that the leader knows to be committed.
func (p *Planner) getFloor() model.Decree {
	return p.GetKnownCommitted(&p.State.Partitions[p.Record.Partition])
}

// collectEvidence decides on the result of requestEvidence.
func (p *Planner) collectEvidence(record *model.Record, reason string) (decision recovery.Decision, waiting, incomplete bool) {
	evidence, waiting, incomplete := p.requestEvidence(record, reason)
	if len(evidence) == 0 && incomplete && !p.IsRestoring {
		return recovery.Decision{Rule: recovery.RuleNone, Problem: recovery.ProblemNoWitness}, waiting, true
	}
	start, stages := p.Clock.Now(), &p.Stages
	decision = recovery.DecideWithMarks(record, p.getFloor(), evidence, p.Verdicts)
	stages.DecidedAt, stages.DecideTime = start, p.Clock.Now()-start
	if lacksOnlyData(&decision) && (!waiting || p.IsRestoring) && !p.decideWithArchive(record, &decision, evidence) {
		incomplete = true
	}
	return decision, waiting, incomplete
}

// listUnverifiedEvidence returns the answers as if no tail were verified.
func (r *Round) listUnverifiedEvidence() (list []model.Evidence) {
	for _, known := range r.answers {
		if known.evidence == nil {
			continue
		}
		evidence := *known.evidence
		if evidence.Tail == model.TailVerified {
			evidence.Tail = model.TailUnverified
		}
		list = append(list, evidence)
	}
	return list
}

// lacksLiveMember reports whether a live member of the write set has not answered the fence.
func (p *Planner) lacksLiveMember(record *model.Record) bool {
	return slices.ContainsFunc(record.WriteSet, func(member model.Member) bool {
		return p.IsLive(member.Node) && !p.Round.HasAnswered(p.getRun(member.Node))
	})
}

// awaitsWitness reports whether a proven decision must wait for a member of the write set that has not answered.
// waiting is as collectEvidence returned it. The wait for a member that is down ends at absentUntil.
func (p *Planner) awaitsWitness(
	record *model.Record, decision *recovery.Decision, waiting bool,
) (isAwaited bool, absentUntil time.Duration) {
	if decision.Rule != recovery.RuleVerifiedTail && decision.Rule != recovery.RuleRemoteMark {
		return waiting, 0 // A further witness may have a longer history.
	}
	witnesses := slices.DeleteFunc(slices.Clone(decision.Survivors), func(survivor recovery.Survivor) bool { return !survivor.Witness })
	absentUntil = max(p.StartedAt, p.GetLease(witnesses[0].Member.Node).RegisteredAt) + absentWitnessDelay
	if len(witnesses) < 2 && decision.IsFromDisks && absentUntil > p.Now && p.awaitMarkHolders(record, &witnesses[0]) {
		return true, absentUntil
	}
	return slices.ContainsFunc(record.WriteSet, func(member model.Member) bool {
		grant, isLive := record.FindCopy(member.Node), p.IsLive(member.Node)
		switch {
		case p.Round.HasAnswered(p.getRun(member.Node)):
			return false
		case !decision.IsFromDisks:
			// A live primary knows which writes it never committed, and a restarted member may contradict an image.
			return waiting && isLive && (grant.Role == model.RolePrimary || !p.HoldsRole(*grant))
		default:
			return len(witnesses) == 1 && !p.State.GetNode(member.Node).Decommissioned && p.Now < absentUntil
		}
	}), absentUntil
}

// awaitMarkHolders reports whether a holder may yet show the verified tail of witness to be that of an image. If so, the
// partition is planned again when one is heard from.
func (p *Planner) awaitMarkHolders(record *model.Record, witness *recovery.Survivor) bool {
	run := p.State.GetNode(witness.Member.Node).FindMarkedRun(record.FindCopy(witness.Member.Node).Run)
	if run == nil || witness.Mark != recovery.MarkUnknown {
		return false
	}
	unheard := p.ListUnheardHolders(run)
	for _, holder := range unheard {
		p.actions.AwaitedNodes = append(p.actions.AwaitedNodes, holder.Member.Node)
	}
	return len(unheard) > 0
}
