package web

import (
	"context"
	"fmt"
	"strings"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/operator/observer"
	"github.com/pinecrest-freight/salvor/internal/operator/triage"
)

// partitionDetail is one partition's report, with the texts that `salvor diagnose --partition` prints.
type partitionDetail struct {
	Partition   *api.PartitionDiagnosis `json:"partition"`
	Provisional bool                    `json:"provisional"`
	Facts       []triage.Fact           `json:"facts"`
	Timeline    []triage.WriteSetRow    `json:"timeline"`
	Remedy      string                  `json:"remedy"`
	// Warnings tells why the verdict may omit damage, and why the partition may refuse requests despite its state.
	Warnings []string `json:"warnings"`
	// Losses lists the approved losses, and then the present report, if any.
	Losses []lossReport `json:"losses"`
}

type lossReport struct {
	*api.Loss
	Title string        `json:"title"`
	Facts []triage.Fact `json:"facts"`
}

func getPartitionDetail(ctx context.Context, watcher observer.Observer, id model.PartitionID) (*partitionDetail, error) {
	observation, err := observeCluster(ctx, watcher, &id)
	if err != nil {
		return nil, err
	}
	diagnosis, err := observation.Diagnose(ctx, &id)
	if err != nil {
		return nil, err
	} else if len(diagnosis.Partitions) != 1 {
		return nil, fmt.Errorf("the diagnosis of partition %d lists %d partitions, expected 1", id, len(diagnosis.Partitions))
	}
	history, err := observation.GetHistory(ctx, id)
	if err != nil {
		return nil, err
	}
	partition := &diagnosis.Partitions[0]
	detail := &partitionDetail{
		Partition: partition, Provisional: diagnosis.Provisional, Remedy: triage.ExplainRemedy(partition),
		Facts: triage.ExplainVerdict(partition), Timeline: triage.ExplainWriteSet(history.DropHistory, partition.Survivors),
	}
	detail.Warnings = listWarnings(diagnosis)
	detail.Facts = append(detail.Facts, triage.ExplainDonations(history.Donations)...)
	addLoss := func(title string, loss *api.Loss) {
		if loss != nil {
			detail.Losses = append(detail.Losses, lossReport{loss, title, triage.ExplainLoss(loss)})
		}
	}
	for _, approval := range history.Approvals {
		addLoss(fmt.Sprintf("Loss approved by %s at %s", approval.Operator, triage.FormatTime(approval.Time)), approval.Loss)
	}
	addLoss("Loss report", partition.Loss)
	return detail, nil
}

// listWarnings returns what makes `salvor diagnose --partition` exit with 3, besides the partition itself.
func listWarnings(diagnosis *api.Diagnosis) (warnings []string) {
	if len(diagnosis.Unresponsive) > 0 {
		warnings = append(warnings, fmt.Sprintf("Incomplete: %s sent no complete evidence in time, so the verdict may omit damage.", strings.Join(diagnosis.Unresponsive, ", ")))
	}
	for _, cause := range diagnosis.LocalErrors {
		warnings = append(warnings, "Local error: "+cause)
	}
	if diagnosis.HasNetworkSplit() {
		warnings = append(warnings, "The network is split, so the partition may refuse requests.")
	}
	if diagnosis.Unconfirmed != "" {
		warnings = append(warnings, "Alarm: "+diagnosis.Unconfirmed)
	}
	return warnings
}
