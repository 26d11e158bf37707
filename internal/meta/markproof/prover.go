// Package markproof recovers, without an approval, the partitions whose best copy reaches the last decree in the remote marks of their
// write set (spec/bound.pml, journal/recovery-by-marked-decree.md).
package markproof

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/meta/commit"
	"github.com/pinecrest-freight/salvor/internal/meta/diagnosis"
	"github.com/pinecrest-freight/salvor/internal/meta/leadership"
	"github.com/pinecrest-freight/salvor/internal/meta/liveness"
	"github.com/pinecrest-freight/salvor/internal/meta/partitions"
	"github.com/pinecrest-freight/salvor/internal/meta/planner"
	"github.com/pinecrest-freight/salvor/internal/meta/reconfiguration"
	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	// Delay is how long after the primary's isolation timeout a partition waits for its own copies, which need no transfer. Safety does
	// not depend on it.
	Delay = time.Minute
	// The interval between surveys doubles from minSurveyInterval, and starts again when a node returns or a further partition is due.
	minSurveyInterval, maxSurveyInterval = time.Second, time.Minute

	sealReason = "the best copy reaches the last decree in the remote marks of the write set"
)

// Prover surveys the partitions that have been dead for Delay, and seals those that marks prove.
type Prover struct {
	*leadership.View
	nodes      *liveness.Tracker
	partitions *partitions.Table
	commits    *commit.Pipeline
	planner    *planner.Planner
	executor   *reconfiguration.Executor
	surveyor   *diagnosis.Surveyor

	// proofs has the answers of fenced holders, until the partition's next plan that has all evidence.
	proofs map[model.PartitionID]*diagnosis.Evaluation
	// surveyed lists the partitions of the last survey, which started at surveyedAt.
	surveyed                         []model.PartitionID
	surveyedAt, interval, nextScanAt time.Duration
	isSurveying                      bool
}

func NewProver(
	view *leadership.View, nodes *liveness.Tracker, partitions *partitions.Table, commits *commit.Pipeline, planner *planner.Planner,
	executor *reconfiguration.Executor, surveyor *diagnosis.Surveyor,
) *Prover {
	return &Prover{
		View: view, nodes: nodes, partitions: partitions, commits: commits, planner: planner, executor: executor, surveyor: surveyor,
		proofs: map[model.PartitionID]*diagnosis.Evaluation{},
	}
}

// TickSurveys starts a survey if one is due.
func (p *Prover) TickSurveys() {
	if p.isSurveying || p.Now() < p.nextScanAt || p.partitions.GetStateCounts()[wire.StateDead] == 0 || p.partitions.IsRecoveringMany() || !p.maySeal() {
		return
	}
	p.nextScanAt = p.Now() + minSurveyInterval
	due := slices.DeleteFunc(p.surveyor.ListDiagnosedPartitions(nil), func(partition model.PartitionID) bool {
		return p.HasProof(partition) || p.partitions.IsAdvancing(partition) || !p.isDue(p.GetRecord(partition))
	})
	isNew := func(partition model.PartitionID) bool {
		_, isFound := slices.BinarySearch(p.surveyed, partition)
		return !isFound
	}
	if p.partitions.GetNodeReturnTime() >= p.surveyedAt || slices.ContainsFunc(due, isNew) {
		p.interval = 0
	}
	if len(due) > 0 && p.Now() >= p.surveyedAt+p.interval {
		p.surveyed, p.surveyedAt, p.interval = due, p.Now(), min(max(2*p.interval, minSurveyInterval), maxSurveyInterval)
		p.startSurvey(due)
	}
}

// maySeal reports whether the cluster permits a seal by marks.
func (p *Prover) maySeal() bool {
	return p.IsSettled() && !p.IsHalted() && p.commits.IsEpochHeld() && p.GetDefinition().Recovery != config.RecoveryManual
}

// isDue reports whether record is open, and its primary has been isolated for Delay.
func (p *Prover) isDue(record *model.Record) bool {
	primary := record.FindServer()
	return !record.Sealed && !record.Rebuilt && primary != nil && p.partitions.GetActiveServer(record.Partition) == nil &&
		p.Now() >= p.nodes.GetIsolationTime(p.nodes.GetSession(primary.Node), primary.Run)+Delay
}

// startSurvey fences only the holders that have given a proof without a fence, because a fence stalls a member that reconnects.
func (p *Prover) startSurvey(due []model.PartitionID) {
	p.isSurveying = true
	p.surveyor.SurveyPartitions(due, func(findings []diagnosis.Evaluation, _ []model.NodeID, err error) {
		p.surveyor.FenceHolders(p.listProven(findings, err), func(fenced []diagnosis.Evaluation, err error) {
			p.isSurveying = false
			for _, found := range p.listProven(fenced, err) {
				p.proofs[found.Record.Partition] = &found
				p.partitions.MarkDirty(found.Record.Partition)
			}
		})
	})
}

// listProven returns those of findings that marks prove. Any live holder may know a higher decree, so each must have answered.
func (p *Prover) listProven(findings []diagnosis.Evaluation, err error) []diagnosis.Evaluation {
	return slices.DeleteFunc(findings, func(found diagnosis.Evaluation) bool {
		return err != nil || !found.Decision.IsProvenByMarks || len(found.SilentHolders) > 0 || !p.isDue(p.GetRecord(found.Record.Partition))
	})
}

// HasProof reports whether the next plan of partition must start with PlanSeal.
func (p *Prover) HasProof(partition model.PartitionID) bool { return p.proofs[partition] != nil }

// PlanSeal fences the survivors of a partition that has a proof, and seals it if their evidence still reaches the marks. It returns false
// if the planner has to plan the partition instead.
func (p *Prover) PlanSeal(record *model.Record) bool {
	found := p.proofs[record.Partition]
	if found == nil {
		return false
	}
	delete(p.proofs, record.Partition)
	if record.Epoch != found.Record.Epoch || !p.maySeal() || !p.isDue(record) {
		return false
	}
	decision, incomplete, actions := p.planner.Decide(p.executor.GetPlannerView(record), sealReason)
	p.executor.ExecuteActions(record, actions)
	if decision.Problem == recovery.ProblemNone {
		return false
	} else if incomplete {
		p.proofs[record.Partition] = found
		return false
	}
	if p.surveyor.ApplyMarks(found, &decision); !decision.IsProvenByMarks {
		return false
	}
	decision.Rule = recovery.RuleMarkedDecree
	event := &metastate.Event{Kind: metastate.EventSeal, Reason: sealReason + "; rule " + string(decision.Rule)}
	p.executor.ExecuteActions(record, p.planner.SealBestCopy(p.executor.GetPlannerView(record), &decision, event))
	return true
}
