package meta

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta/planner"
	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	"github.com/pinecrest-freight/salvor/internal/meta/report"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
)

const (
	// recoverTimeout bounds one recover request. The tool repeats it.
	recoverTimeout = time.Second
	// storeTimeout bounds how long an operator's change waits to be stored.
	storeTimeout = 5 * time.Second
	// maxAcceptedBlockCount keeps a record within one record of a node's log.
	maxAcceptedBlockCount = 65536
)

// Recover permits the proven recovery of partition, or of all if that is nil, for as long as the request runs.
func (l *Leader) Recover(partition *model.PartitionID, done func(api.Recovery, error)) {
	first, end := l.getPartitionRange(partition)
	for id := first; id < end; id++ {
		if l.getActiveServer(id) == nil {
			l.partitions[id].awaited = true
			l.markDirty(id)
		}
	}
	isInProgress := func(id model.PartitionID) bool { return l.partitions[id].awaited && l.isAdvancing(id) }
	// Flushes are frequent, so the scan resumes where it last found work.
	next := first
	// A server that only seems to be alive is not awaited, so the tool must ask again.
	wasViewCurrent := l.IsViewCurrent()
	l.startOperation(recoverTimeout, &operation{
		recovers: true, partition: partition,
		isComplete: func() bool {
			for range end - first {
				if isInProgress(next) {
					return false
				}
				next++
				if next == end {
					next = first
				}
			}
			return wasViewCurrent || l.IsViewCurrent()
		},
		finish: func(err error) {
			result := api.Recovery{Recovered: []api.Recovered{}, Unrecovered: []model.PartitionID{}, ArchiveError: l.findArchiveReadError()}
			for id := first; id < end; id++ {
				if isInProgress(id) {
					result.InProgress++
				}
				if state := &l.partitions[id]; l.getActiveServer(id) == nil {
					result.Unrecovered = append(result.Unrecovered, id)
				} else if state.awaited {
					state.awaited = state.Phase.IsAdvancing()
					result.Recovered = append(result.Recovered, api.Recovered{
						ID: id, RecoveryPoint: report.ToPoint(l.getRecord(id).LastSeal().Position),
					})
				}
			}
			result.Unconfirmed = l.explainUnconfirmedWrites(partition)
			if !wasViewCurrent {
				result.InProgress = max(result.InProgress, 1)
			}
			if partition != nil && err == nil && len(result.Unrecovered) == 0 && (len(l.getRecord(first).AcceptedBlocks) > 0 || l.hasLostBlocks(first)) {
				l.checkApprovedBlocks(first, result, done)
			} else {
				done(result, err)
			}
		},
	})
}

// checkApprovedBlocks completes result with whether a replica that serves partition may still have an approved lost
// block. Only a primary can delete one, so a read-only partition is not in progress.
func (l *Leader) checkApprovedBlocks(partition model.PartitionID, result api.Recovery, done func(api.Recovery, error)) {
	l.surveyPartitions([]model.PartitionID{partition}, func(findings []finding, silent []model.NodeID, err error) {
		record, survivors := findings[0].record, findings[0].decision.Survivors
		result.ApprovalPending = slices.ContainsFunc(record.Copies, func(holder model.Copy) bool {
			return (holder.Role.IsMember() || holder.Role.IsServer()) && !slices.ContainsFunc(survivors, func(survivor recovery.Survivor) bool {
				return survivor.Member.Node == holder.Node && !slices.Contains(silent, holder.Node) &&
					!slices.ContainsFunc(survivor.LostBlocks, record.IsAccepted)
			})
		})
		result.ApprovalEnded = l.hasEndedApproval(&findings[0])
		hasLostBlocks := func(survivor recovery.Survivor) bool { return len(survivor.LostBlocks) > 0 }
		if result.ApprovalPending && !record.Sealed {
			result.InProgress = 1
		} else if !result.ApprovalPending && !slices.ContainsFunc(survivors, hasLostBlocks) {
			l.partitions[partition].LostBlocksUntil = l.now // The next status agrees with this answer.
		}
		done(result, err)
	})
}

// approval is an operator's acceptance of one loss report, until it is stored or refused.
type approval struct {
	token, operator string
	// surveyed is the unfenced finding that had the token.
	surveyed finding
	// stored is set once the approval has been proposed.
	stored  bool
	refusal error
}

var errStaleToken = errors.New("the token does not match the partition's present loss report")

const errNoArchiveReader = WaitError("no live node can read the archive, so the approval is not stored: start a node, and repeat it")

var errArchiveReadOverdue = errors.New(api.ArchiveReadOverdueMessage + ", so the approval is not stored: check the nodes' access to the store, and repeat it")

// findApproval returns the stored approval of token, or nil.
func (l *Leader) findApproval(partition model.PartitionID, token string) *metastate.Event {
	history := l.state.Partitions[partition].GetEvents()
	if index := slices.IndexFunc(history, func(event metastate.Event) bool {
		return event.Loss != nil && event.Loss.Token == token
	}); index >= 0 {
		return &history[index]
	}
	return nil
}

// Approve accepts the loss report that has token, stores that, and then recovers the partition. Repeating a
// stored approval changes nothing, and succeeds unless the partition has a new loss.
func (l *Leader) Approve(partition model.PartitionID, token, operator string, done func(api.Recovery, error)) {
	refuse := func(err error) { done(api.Recovery{}, fmt.Errorf("partition %d: %w", partition, err)) }
	resume := func() {
		l.partitions[partition].awaited = true
		l.Recover(&partition, done)
	}
	l.surveyPartitions([]model.PartitionID{partition}, func(findings []finding, silent []model.NodeID, err error) {
		state, loss := &l.partitions[partition], findings[0].decision.Loss
		switch {
		case err != nil:
			refuse(err)
		case (loss == nil || matchesToken(loss, token)) && l.findApproval(partition, token) != nil:
			resume()
		case loss == nil && len(silent) > 0:
			refuse(WaitError(fmt.Sprintf("the nodes %v sent no complete evidence", l.GetNodeNames(silent))))
		case loss == nil:
			refuse(errors.New("there is no loss to accept: the partition is proven complete"))
		case state.approval != nil:
			refuse(WaitError("another approval is being stored"))
		case !matchesToken(loss, token) && len(silent) > 0:
			refuse(WaitError(fmt.Sprintf("the nodes %v sent no evidence", l.GetNodeNames(silent))))
		case !matchesToken(loss, token) && l.needsArchive(&findings[0]) && l.isArchiveReadPending(&findings[0]) && l.mayHaveLiveNode():
			refuse(fmt.Errorf("%s, so the token cannot be compared with the loss report: repeat the approval", api.ArchiveReadOverdueMessage))
		case !matchesToken(loss, token):
			refuse(errStaleToken)
		case l.checkServerArchiveAccess(&findings[0]) != nil:
			refuse(l.checkServerArchiveAccess(&findings[0]))
		case l.lacksDirectoryWaiver(&findings[0], token):
			refuse(errors.New(api.ArchiveNotFoundWarning + ", and may hold the lost keys: check that its directory is mounted, and diagnose again"))
		case len(findings[0].record.AcceptedBlocks)+len(loss.Blocks) > maxAcceptedBlockCount:
			refuse(fmt.Errorf("a partition can have at most %d approved lost blocks", maxAcceptedBlockCount))
		default:
			pending := &approval{token: token, operator: operator, surveyed: findings[0]}
			state.approval = pending
			if state.Round != nil {
				state.Round.ClearAnswers() // The report must hold for evidence that is no older than the approval.
			}
			l.markDirty(partition)
			l.startOperation(storeTimeout, &operation{
				isComplete: func() bool {
					return pending.refusal != nil ||
						l.findApproval(partition, token) != nil && (!loss.IsContradiction() || l.isAppliedByServer(partition))
				},
				finish: func(err error) {
					l.partitions[partition].approval = nil
					l.markDirty(partition)
					switch {
					case pending.refusal != nil:
						refuse(pending.refusal)
					case err == nil && !pending.stored && l.needsArchive(&pending.surveyed) && l.isArchiveReadOverdue(partition):
						refuse(errArchiveReadOverdue)
					case err == nil && !pending.stored && l.needsArchive(&pending.surveyed) && !l.mayHaveLiveNode():
						refuse(errNoArchiveReader)
					case err != nil || l.findApproval(partition, token) == nil:
						refuse(ErrNotLeader)
					default:
						resume()
					}
				},
			})
		}
	})
}

// planApproval stores an approval, if fenced evidence gives the report that the operator saw.
func (l *Leader) planApproval(record *model.Record) {
	state := &l.partitions[record.Partition]
	pending := state.approval
	decision := pending.surveyed.decision
	if decision.Loss.IsContradiction() {
		l.planContradictionApproval(record, pending)
		return
	}
	sameEpoch := record.Epoch == pending.surveyed.record.Epoch
	if sameEpoch && decision.Problem != recovery.ProblemNone && l.getActiveServer(record.Partition) == nil {
		fenced, incomplete, actions := l.planner.Decide(l.getView(record), "an operator approved a loss")
		l.executeActions(record, actions)
		if incomplete {
			return
		}
		decision = fenced
	} else if !sameEpoch || decision.Problem != recovery.ProblemNone {
		decision.Loss = nil
	}
	if decision.Loss == nil || !matchesToken(decision.Loss, pending.token) {
		pending.refusal = errStaleToken
		return
	}
	pending.stored = true
	event := &metastate.Event{
		Kind: metastate.EventApproval, Reason: l.ExplainDecision(record, &decision),
		Operator: pending.operator, Loss: l.completeLoss(record, &decision),
	}
	event.Loss.Token = pending.token
	awaitsArchive := l.mustAwaitArchive(record, &decision, pending.token)
	switch decision.Problem {
	case recovery.ProblemNone:
		next := metastate.NewEpoch(record)
		next.AcceptedBlocks, next.AwaitsArchive = planner.AcceptBlocks(record, decision.Loss.Blocks), awaitsArchive
		event.Point, event.Evidence = decision.Point, metastate.SummarizeSurvivors(decision.Survivors)
		l.proposeRecord(next, event)
	default:
		actions := l.planner.SealApproved(l.getView(record), &decision, event)
		actions.Change.Record.AwaitsArchive = awaitsArchive
		l.executeActions(record, actions)
	}
}
