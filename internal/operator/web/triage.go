package web

import (
	"context"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/operator/observer"
	"github.com/pinecrest-freight/salvor/internal/operator/triage"
)

// maxRankedReportCount bounds the loss reports on the page.
const maxRankedReportCount = 1000

type explainedSummary struct {
	*triage.Summary
	PlanExplanation string              `json:"plan_explanation"`
	Advice          string              `json:"advice"`
	Impacts         triage.ImpactTotals `json:"impacts"`
	// Reports has the worst loss reports, in order.
	Reports []rankedReport `json:"reports"`
}

type rankedReport struct {
	ID     model.PartitionID `json:"id"`
	Impact triage.Impact     `json:"impact"`
	// LikelyCount is nil without an estimate.
	LikelyCount *int64 `json:"likely_lost"`
	Advice      string `json:"advice"`
}

func getTriage(ctx context.Context, watcher observer.Observer) (*explainedSummary, error) {
	observation, err := observeCluster(ctx, watcher, nil)
	if err != nil {
		return nil, err
	}
	result, err := triage.RunOn(ctx, observation, observation.Status)
	if err != nil {
		return nil, err
	}
	summary := &explainedSummary{Summary: result.Summary, PlanExplanation: triage.PlanExplanation, Advice: result.Summary.AdviseOnWaiting()}
	for index, partition := range triage.RankReports(result.Diagnosis) {
		loss, impact := partition.Loss, triage.ClassifyLoss(partition.Loss, partition.Survivors)
		if summary.Impacts.AddLoss(loss, impact); index < maxRankedReportCount {
			report := rankedReport{ID: partition.ID, Impact: impact, Advice: triage.AdviseOnApproval(&partition)}
			if count, isKnown := triage.CountLikelyWrites(loss); isKnown {
				report.LikelyCount = &count
			}
			summary.Reports = append(summary.Reports, report)
		}
	}
	return summary, nil
}
