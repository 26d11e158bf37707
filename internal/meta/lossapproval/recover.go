package lossapproval

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta/diagnosis"
	"github.com/pinecrest-freight/salvor/internal/meta/operation"
	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	"github.com/pinecrest-freight/salvor/internal/meta/report"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// Recover permits the proven recovery of partition, or of all if that is nil, for as long as the request runs.
func (a *Approver) Recover(partition *model.PartitionID, done func(api.Recovery, error)) {
	first, end := a.partitions.GetRange(partition)
	for id := first; id < end; id++ {
		if a.partitions.GetActiveServer(id) == nil {
			a.isAwaited[id] = true
			a.partitions.MarkDirty(id)
		}
	}
	isInProgress := func(id model.PartitionID) bool { return a.isAwaited[id] && a.partitions.IsAdvancing(id) }
	// Flushes are frequent, so the scan resumes where it last found work.
	next := first
	// A server that only seems to be alive is not awaited, so the tool must ask again.
	wasViewCurrent := a.nodes.IsViewCurrent()
	a.operations.StartOperation(recoverTimeout, &operation.Operation{
		Recovers: true, Partition: partition,
		IsComplete: func() bool {
			for range end - first {
				if isInProgress(next) {
					return false
				}
				next++
				if next == end {
					next = first
				}
			}
			return wasViewCurrent || a.nodes.IsViewCurrent()
		},
		Finish: func(err error) {
			result := api.Recovery{Recovered: []api.Recovered{}, Unrecovered: []model.PartitionID{}, ArchiveError: a.status.FindArchiveReadError()}
			for id := first; id < end; id++ {
				if isInProgress(id) {
					result.InProgress++
				}
				if a.partitions.GetActiveServer(id) == nil {
					result.Unrecovered = append(result.Unrecovered, id)
				} else if a.isAwaited[id] {
					a.isAwaited[id] = a.partitions.GetEntry(id).Phase.IsAdvancing()
					result.Recovered = append(result.Recovered, api.Recovered{
						ID: id, RecoveryPoint: report.ToPoint(a.GetRecord(id).LastSeal().Position),
					})
				}
			}
			result.Unconfirmed = a.commits.ExplainUnconfirmedWrites(partition)
			if !wasViewCurrent {
				result.InProgress = max(result.InProgress, 1)
			}
			if partition != nil && err == nil && len(result.Unrecovered) == 0 && (len(a.GetRecord(first).AcceptedBlocks) > 0 || a.partitions.HasLostBlocks(first)) {
				a.checkApprovedBlocks(first, result, done)
			} else {
				done(result, err)
			}
		},
	})
}

// checkApprovedBlocks completes result with whether a replica that serves partition may still have an approved lost
// block. Only a primary can delete one, so a read-only partition is not in progress.
func (a *Approver) checkApprovedBlocks(partition model.PartitionID, result api.Recovery, done func(api.Recovery, error)) {
	a.surveyor.SurveyPartitions([]model.PartitionID{partition}, func(findings []diagnosis.Evaluation, silent []model.NodeID, err error) {
		record, survivors := findings[0].Record, findings[0].Decision.Survivors
		result.ApprovalPending = slices.ContainsFunc(record.Copies, func(holder model.Copy) bool {
			return (holder.Role.IsMember() || holder.Role.IsServer()) && !slices.ContainsFunc(survivors, func(survivor recovery.Survivor) bool {
				return survivor.Member.Node == holder.Node && !slices.Contains(silent, holder.Node) &&
					!slices.ContainsFunc(survivor.LostBlocks, record.IsAccepted)
			})
		})
		result.ApprovalEnded = a.hasEndedApproval(&findings[0])
		hasLostBlocks := func(survivor recovery.Survivor) bool { return len(survivor.LostBlocks) > 0 }
		result.AwaitsUpgrade = !a.GetDefinition().HasVersion(model.MaskVersion) && result.ApprovalPending && record.HasApprovalWithoutDeletion()
		if result.ApprovalPending && !record.Sealed && !result.AwaitsUpgrade {
			result.InProgress = 1
		} else if !result.ApprovalPending && !slices.ContainsFunc(survivors, hasLostBlocks) {
			a.partitions.GetEntry(partition).LostBlocksUntil = a.Now() // The next status agrees with this answer.
		}
		done(result, err)
	})
}

// hasEndedApproval reports whether found has a block of the partition's last approval in its loss report again.
func (a *Approver) hasEndedApproval(found *diagnosis.Evaluation) bool {
	loss := found.Decision.Loss
	if loss == nil || !found.Record.AwaitsArchive {
		return false
	}
	for _, event := range slices.Backward(a.State.Partitions[found.Record.Partition].GetEvents()) {
		if event.Kind == metastate.EventApproval && event.Loss != nil {
			return slices.ContainsFunc(event.Loss.Blocks, func(block model.LostBlock) bool { return block.IsIn(loss.Blocks) })
		}
	}
	return false
}
