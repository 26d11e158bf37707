package cli

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/operator/triage"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// recoveryPreview is the JSON of `salvor recover --dry-run`.
type recoveryPreview struct {
	WouldRecover []api.Recovered     `json:"would_recover"`
	Unrecovered  []model.PartitionID `json:"unrecovered"`
	// WouldAccept is the loss report that --accept-loss identifies.
	WouldAccept *api.Loss `json:"would_accept,omitempty"`
	// ApprovalPending is set if the partition is read-only, and so could not delete the keys of the approved blocks.
	ApprovalPending bool `json:"approval_pending,omitempty"`
}

// previewRecovery prints what recover would do with the present evidence. It sends only a diagnosis request.
func previewRecovery(o operation, partition *model.PartitionID, token *string) error {
	diagnosis, err := diagnoseSelection(o, partition)
	if err != nil {
		return err
	}
	var status *api.Status
	if slices.ContainsFunc(diagnosis.Partitions, func(found api.PartitionDiagnosis) bool { return len(found.Survivors) == 0 }) {
		if status, err = o.client.GetStatus(o.Context()); err != nil {
			return err
		}
	}
	var preview recoveryPreview
	for _, found := range diagnosis.Partitions {
		point := found.RecoveryPoint
		if token != nil {
			if found.Loss == nil || !matchesLossToken(&found, *token) {
				return fmt.Errorf("token %q does not match the present loss report of partition %d\nRead the current report: %s",
					*token, found.ID, o.formatCommand("diagnose --partition %d", found.ID))
			}
			preview.WouldAccept, point = found.Loss, &found.Loss.BestCopy
			preview.ApprovalPending = found.State == wire.StateReadOnly.String() && len(found.Loss.KeyRanges) > 0
		}
		switch {
		case found.State != stateDead:
		case triage.IsBlockedByLocalErrors(diagnosis, found.Survivors) || found.AwaitsResume || found.AwaitsRestore:
			preview.Unrecovered = append(preview.Unrecovered, found.ID)
		case point != nil && (len(found.Survivors) > 0 || point.Decree > 0 || slices.ContainsFunc(status.Nodes, acceptsCopies)):
			preview.WouldRecover = append(preview.WouldRecover, api.Recovered{ID: found.ID, RecoveryPoint: *point})
		default:
			preview.Unrecovered = append(preview.Unrecovered, found.ID)
		}
	}
	return printAssessment(o.Command, &preview, len(preview.Unrecovered) == 0 && !preview.ApprovalPending, func(output io.Writer) {
		fmt.Fprintf(output, "Dry run: nothing was changed. Would recover %s.\n", formatCount(len(preview.WouldRecover), "partition"))
		printRecovered(output, preview.WouldRecover)
		if preview.WouldAccept != nil {
			fmt.Fprintln(output, "Would accept this loss:")
			printLoss(output, preview.WouldAccept)
		}
		if preview.ApprovalPending {
			fmt.Fprintln(output, "The approval would take effect only once the partition is writable.")
		}
		printUnrecovered(output, "Would stay dead", preview.Unrecovered, o.suggester)
	})
}

// matchesLossToken reports whether the leader would accept token for the loss of found. Only a report of blocks takes the
// waiver's suffix, and one of an empty directory needs it.
func matchesLossToken(found *api.PartitionDiagnosis, token string) bool {
	plainToken, hasWaiver := strings.CutSuffix(found.Loss.Token, api.ArchiveWaiverSuffix)
	if token == plainToken {
		return !hasWaiver || !strings.Contains(found.Reason, api.ArchiveNotFoundWarning)
	}
	return len(found.Loss.KeyRanges) > 0 && token == plainToken+api.ArchiveWaiverSuffix
}

// acceptsCopies reports whether node can restart a partition that has no survivor.
func acceptsCopies(node api.NodeStatus) bool {
	return node.Alive && !node.Decommissioned && !node.Draining
}

// diagnoseSelection diagnoses partition, or the whole cluster if that is nil.
func diagnoseSelection(o operation, partition *model.PartitionID) (*api.Diagnosis, error) {
	if partition != nil {
		return o.client.Diagnose(o.Context(), partition)
	}
	state, err := triage.Run(o.Context(), o.client, o.cluster)
	if err != nil {
		return nil, err
	}
	return state.Diagnosis, nil
}
