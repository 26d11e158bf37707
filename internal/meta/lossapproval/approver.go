// Package lossapproval is `salvor recover`: an operator's permission to recover partitions, and to accept a reported loss.
package lossapproval

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta/archiveread"
	"github.com/pinecrest-freight/salvor/internal/meta/commit"
	"github.com/pinecrest-freight/salvor/internal/meta/diagnosis"
	"github.com/pinecrest-freight/salvor/internal/meta/leadership"
	"github.com/pinecrest-freight/salvor/internal/meta/liveness"
	"github.com/pinecrest-freight/salvor/internal/meta/operation"
	"github.com/pinecrest-freight/salvor/internal/meta/partitions"
	"github.com/pinecrest-freight/salvor/internal/meta/planner"
	"github.com/pinecrest-freight/salvor/internal/meta/proposal"
	"github.com/pinecrest-freight/salvor/internal/meta/reconfiguration"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/meta/status"
	"github.com/pinecrest-freight/salvor/internal/model"
)

const (
	// recoverTimeout bounds one recover request. The tool repeats it.
	recoverTimeout = time.Second
	// maxAcceptedBlockCount keeps a record within one record of a node's log.
	maxAcceptedBlockCount = 65536
)

var errStaleToken = errors.New("the token does not match the partition's present loss report")

const errNoArchiveReader = leadership.WaitError("no live node can read the archive, so the approval is not stored: start a node, and repeat it")

var errArchiveReadOverdue = errors.New(api.ArchiveReadOverdueMessage + ", so the approval is not stored: check the nodes' access to the store, and repeat it")

// Approver holds the running recover requests and approvals.
type Approver struct {
	*leadership.View
	proposals     *proposal.Queue
	nodes         *liveness.Tracker
	partitions    *partitions.Table
	operations    *operation.Runner
	commits       *commit.Pipeline
	planner       *planner.Planner
	archiveReader *archiveread.Coordinator
	executor      *reconfiguration.Executor
	status        *status.Collector
	surveyor      *diagnosis.Surveyor

	approvals map[model.PartitionID]*approval
	// isAwaited has the partitions that a recover request follows.
	isAwaited map[model.PartitionID]bool
}

func NewApprover(
	view *leadership.View, proposals *proposal.Queue, nodes *liveness.Tracker, partitions *partitions.Table, operations *operation.Runner,
	commits *commit.Pipeline, planner *planner.Planner, archiveReader *archiveread.Coordinator, executor *reconfiguration.Executor,
	status *status.Collector, surveyor *diagnosis.Surveyor,
) *Approver {
	return &Approver{
		View: view, proposals: proposals, nodes: nodes, partitions: partitions, operations: operations, commits: commits, planner: planner,
		archiveReader: archiveReader, executor: executor, status: status, surveyor: surveyor, approvals: map[model.PartitionID]*approval{},
		isAwaited: map[model.PartitionID]bool{},
	}
}

// approval is an operator's acceptance of one loss report, until it is stored or refused.
type approval struct {
	token, operator string
	// surveyed is the unfenced finding that had the token.
	surveyed diagnosis.Evaluation
	// stored is set once the approval has been proposed.
	stored  bool
	refusal error
}

// AwaitsApproval reports whether the next plan of partition must be PlanApproval.
func (a *Approver) AwaitsApproval(partition model.PartitionID) bool {
	pending := a.approvals[partition]
	return pending != nil && !pending.stored
}

// findApproval returns the stored approval of token, or nil.
func (a *Approver) findApproval(partition model.PartitionID, token string) *metastate.Event {
	history := a.State.Partitions[partition].GetEvents()
	if index := slices.IndexFunc(history, func(event metastate.Event) bool {
		return event.Loss != nil && event.Loss.Token == token
	}); index >= 0 {
		return &history[index]
	}
	return nil
}

// isApprovalProposed reports whether an entry that is not applied yet has an approval of partition. It may outlast its request.
func (a *Approver) isApprovalProposed(partition model.PartitionID) bool {
	return slices.ContainsFunc(a.proposals.ListPendingCommands(), func(command *metastate.Command) bool {
		return slices.ContainsFunc(command.Changes, func(change metastate.Change) bool {
			return change.Event != nil && change.Event.Kind == metastate.EventApproval && change.Record.Partition == partition
		})
	})
}

// Approve accepts the loss report that has token, stores that, and then recovers the partition. Repeating a
// stored approval changes nothing, and succeeds. A refusal is final only while no request can still store token.
func (a *Approver) Approve(partition model.PartitionID, token, operator string, done func(api.Recovery, error)) {
	refuse := func(err error) { done(api.Recovery{}, fmt.Errorf("partition %d: %w", partition, err)) }
	resume := func(hasNewReport bool) {
		a.isAwaited[partition] = true
		a.Recover(&partition, func(result api.Recovery, err error) {
			result.HasNewReport = hasNewReport
			done(result, err)
		})
	}
	a.surveyor.SurveyForApproval(partition, token, func(findings []diagnosis.Evaluation, silent []model.NodeID, err error) {
		state, loss := a.partitions.GetEntry(partition), findings[0].Decision.Loss
		switch {
		case err != nil:
			refuse(err)
		case a.findApproval(partition, token) != nil:
			resume(loss != nil && !matchesToken(loss, token) && a.surveyor.HasLossReport(&findings[0]))
		case a.approvals[partition] != nil || a.isApprovalProposed(partition):
			refuse(leadership.WaitError("another approval is being stored"))
		case loss == nil && len(silent) > 0:
			refuse(leadership.WaitError(fmt.Sprintf("the nodes %v sent no complete evidence", a.GetNodeNames(silent))))
		case loss == nil:
			refuse(errors.New("there is no loss to accept: the partition is proven complete"))
		case !a.commits.IsEpochHeld():
			refuse(errors.New("no node has stored the last `meta rebuild`, so another rebuild could omit this approval; " +
				"`salvor status` names the nodes to start or repair"))
		case !a.commits.CanHoldApproval():
			refuse(errors.New("too few nodes can store the approval, so a proven `meta rebuild` without them could undo it; " +
				"`salvor status` names the nodes to start or repair"))
		case !matchesToken(loss, token) && len(silent)+len(findings[0].SilentHolders) > 0:
			refuse(leadership.WaitError(fmt.Sprintf("the nodes %v sent no evidence", a.GetNodeNames(slices.Concat(silent, findings[0].SilentHolders)))))
		case !matchesToken(loss, token) && a.surveyor.NeedsArchive(&findings[0]) && a.surveyor.IsArchiveReadPending(&findings[0]) && a.nodes.MayHaveLiveNode():
			refuse(fmt.Errorf("%s, so the token cannot be compared with the loss report: repeat the approval", api.ArchiveReadOverdueMessage))
		case !matchesToken(loss, token):
			refuse(errStaleToken)
		case a.surveyor.CheckServerArchiveAccess(&findings[0]) != nil:
			refuse(a.surveyor.CheckServerArchiveAccess(&findings[0]))
		case a.surveyor.LacksDirectoryWaiver(&findings[0], token):
			refuse(errors.New(api.ArchiveNotFoundWarning + ", and may hold the lost keys: check that its directory is mounted, and diagnose again"))
		case len(findings[0].Record.AcceptedBlocks)+len(loss.Blocks) > maxAcceptedBlockCount:
			refuse(fmt.Errorf("a partition can have at most %d approved lost blocks", maxAcceptedBlockCount))
		default:
			pending := &approval{token: token, operator: operator, surveyed: findings[0]}
			a.approvals[partition] = pending
			if state.Round != nil {
				state.Round.ClearAnswers() // The report must hold for evidence that is no older than the approval.
			}
			a.partitions.MarkDirty(partition)
			a.operations.StartOperation(operation.StoreTimeout, &operation.Operation{
				IsComplete: func() bool {
					return pending.refusal != nil ||
						a.findApproval(partition, token) != nil && (!loss.IsContradiction() || a.isAppliedByServer(partition))
				},
				Finish: func(err error) {
					delete(a.approvals, partition)
					a.partitions.MarkDirty(partition)
					switch {
					case pending.refusal != nil:
						refuse(pending.refusal)
					case err == nil && !pending.stored && a.surveyor.NeedsArchive(&pending.surveyed) && a.archiveReader.IsReadOverdue(partition):
						refuse(errArchiveReadOverdue)
					case err == nil && !pending.stored && a.surveyor.NeedsArchive(&pending.surveyed) && !a.nodes.MayHaveLiveNode():
						refuse(errNoArchiveReader)
					case err != nil || a.findApproval(partition, token) == nil:
						refuse(leadership.ErrNotLeader)
					default:
						resume(false)
					}
				},
			})
		}
	})
}

// isAppliedByServer reports whether partition has no server that may still act on an earlier record.
func (a *Approver) isAppliedByServer(partition model.PartitionID) bool {
	server := a.partitions.GetActiveServer(partition)
	return server == nil || a.nodes.GetSession(server.Node).GetAppliedIndex() >= a.GetRecord(partition).Revision.Index
}
