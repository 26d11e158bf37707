package lossapproval

import (
	"slices"
	"strings"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta/planner"
	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// matchesToken reports whether token, with or without a waiver, identifies loss.
func matchesToken(loss *recovery.Loss, token string) bool {
	return loss.Token == token || len(loss.Blocks) > 0 && loss.Token+api.ArchiveWaiverSuffix == token
}

// mustAwaitArchive returns Record.AwaitsArchive for the successor of record that stores the approval of decision by token.
func (a *Approver) mustAwaitArchive(record *model.Record, decision *recovery.Decision, token string) bool {
	if len(decision.Loss.Blocks) == 0 {
		return record.AwaitsArchive
	}
	if !a.GetDefinition().HasArchive(record) {
		return false
	}
	// A waiver does not extend to the blocks of an earlier approval.
	undeleted := record.ListApprovalsWithoutDeletion()
	hasEarlierBlock := func(survivor recovery.Survivor) bool {
		return slices.ContainsFunc(survivor.LostBlocks, func(block model.LostBlock) bool { return block.IsIn(undeleted) })
	}
	return !strings.HasSuffix(token, api.ArchiveWaiverSuffix) || record.AwaitsArchive && slices.ContainsFunc(decision.Survivors, hasEarlierBlock)
}

// planContradictionApproval stores pending, if its token is that of record's contradictions.
func (a *Approver) planContradictionApproval(record *model.Record, pending *approval) {
	loss := recovery.ReportContradictions(record)
	if loss == nil || loss.Token != pending.token {
		pending.refusal = errStaleToken
		return
	}
	pending.stored = true
	next, decision := metastate.NewEpoch(record), &pending.surveyed.Decision
	next.Contradictions = slices.Clone(record.Contradictions)
	for index := range next.Contradictions {
		next.Contradictions[index].Approved, next.Contradictions[index].Keys = true, nil // The history keeps the keys.
	}
	a.executor.ProposeRecord(next, &metastate.Event{
		Kind: metastate.EventApproval, Reason: a.ExplainContradictions(record), Operator: pending.operator,
		Loss:  a.surveyor.CompleteLoss(record, &recovery.Decision{Loss: loss}),
		Point: decision.Point, Evidence: metastate.SummarizeSurvivors(decision.Survivors),
	})
}

// PlanApproval stores an approval, if fenced evidence gives the report that the operator saw.
func (a *Approver) PlanApproval(record *model.Record) {
	pending := a.approvals[record.Partition]
	decision := pending.surveyed.Decision
	if decision.Loss.IsContradiction() {
		a.planContradictionApproval(record, pending)
		return
	}
	sameEpoch := record.Epoch == pending.surveyed.Record.Epoch
	if sameEpoch && decision.Problem != recovery.ProblemNone && a.partitions.GetActiveServer(record.Partition) == nil {
		fenced, incomplete, actions := a.planner.Decide(a.executor.GetPlannerView(record), "an operator approved a loss")
		a.executor.ExecuteActions(record, actions)
		if incomplete {
			return
		}
		decision = fenced
		a.surveyor.ApplyMarks(&pending.surveyed, &decision)
	} else if !sameEpoch || decision.Problem != recovery.ProblemNone {
		decision.Loss = nil
	}
	if decision.Loss == nil || !matchesToken(decision.Loss, pending.token) {
		pending.refusal = errStaleToken
		return
	}
	pending.stored = true
	event := &metastate.Event{
		Kind: metastate.EventApproval, Reason: a.ExplainDecision(record, &decision),
		Operator: pending.operator, Loss: a.surveyor.CompleteLoss(record, &decision),
	}
	event.Loss.Token = pending.token
	awaitsArchive := a.mustAwaitArchive(record, &decision, pending.token)
	switch decision.Problem {
	case recovery.ProblemNone:
		next := metastate.NewEpoch(record)
		next.AcceptedBlocks, next.AwaitsArchive = planner.AcceptBlocks(record, decision.Loss.Blocks), awaitsArchive
		event.Point, event.Evidence = decision.Point, metastate.SummarizeSurvivors(decision.Survivors)
		a.executor.ProposeRecord(next, event)
	default:
		actions := a.planner.SealBestCopy(a.executor.GetPlannerView(record), &decision, event)
		actions.Change.Record.AwaitsArchive = awaitsArchive
		a.executor.ExecuteActions(record, actions)
	}
}
