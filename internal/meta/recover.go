package meta

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/admin"
	"github.com/pinecrest-freight/salvor/internal/proto"
	"github.com/pinecrest-freight/salvor/internal/recovery"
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
func (l *Leader) Recover(partition *proto.PartitionID, done func(admin.Recovery, error)) {
	first, end := proto.PartitionID(0), proto.PartitionID(len(l.partitions))
	if partition != nil {
		first, end = *partition, *partition+1
	}
	for id := first; id < end; id++ {
		if l.getActiveServer(id) == nil {
			l.partitions[id].awaited = true
			l.markDirty(id)
		}
	}
	isInProgress := func(id proto.PartitionID) bool { return l.partitions[id].awaited && l.isAdvancing(id) }
	// Flushes are frequent, so the scan resumes where it last found work.
	next := first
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
			return true
		},
		finish: func(err error) {
			result := admin.Recovery{Recovered: []admin.Recovered{}, Unrecovered: []proto.PartitionID{}}
			for id := first; id < end; id++ {
				if isInProgress(id) {
					result.InProgress++
				}
				if state := &l.partitions[id]; l.getActiveServer(id) == nil {
					result.Unrecovered = append(result.Unrecovered, id)
				} else if state.awaited {
					state.awaited = state.advancing
					result.Recovered = append(result.Recovered, admin.Recovered{
						ID: id, RecoveryPoint: toPoint(l.getRecord(id).LastSeal().Position),
					})
				}
			}
			done(result, err)
		},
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

// findApproval returns the stored approval of token, or nil.
func (l *Leader) findApproval(partition proto.PartitionID, token string) *Event {
	history := l.state.Partitions[partition].GetEvents()
	if index := slices.IndexFunc(history, func(event Event) bool { return event.Loss != nil && event.Loss.Token == token }); index >= 0 {
		return &history[index]
	}
	return nil
}

// Approve accepts the loss report that has token, stores that, and then recovers the partition. Repeating a
// stored approval changes nothing, and succeeds unless the partition has a new loss.
func (l *Leader) Approve(partition proto.PartitionID, token, operator string, done func(admin.Recovery, error)) {
	refuse := func(err error) { done(admin.Recovery{}, fmt.Errorf("partition %d: %w", partition, err)) }
	resume := func() {
		l.partitions[partition].awaited = true
		l.Recover(&partition, done)
	}
	l.surveyPartitions([]proto.PartitionID{partition}, func(findings []finding, silent []proto.NodeID, err error) {
		state, loss := &l.partitions[partition], findings[0].decision.Loss
		switch {
		case err != nil:
			refuse(err)
		case (loss == nil || loss.Token == token) && l.findApproval(partition, token) != nil:
			resume()
		case loss == nil:
			refuse(errors.New("there is no loss to accept: the partition is proven complete"))
		case state.approval != nil:
			refuse(fmt.Errorf("another approval is being stored: %w", ErrNotLeader))
		case loss.Token != token && len(silent) > 0:
			refuse(fmt.Errorf("the nodes %v sent no evidence: %w", l.getNodeNames(silent), ErrNotLeader))
		case loss.Token != token:
			refuse(errStaleToken)
		case len(findings[0].record.AcceptedBlocks)+len(loss.Blocks) > maxAcceptedBlockCount:
			refuse(fmt.Errorf("a partition can have at most %d approved lost blocks", maxAcceptedBlockCount))
		default:
			pending := &approval{token: token, operator: operator, surveyed: findings[0]}
			state.approval = pending
			if state.round != nil {
				state.round.answers = nil // The report must hold for evidence that is no older than the approval.
			}
			l.markDirty(partition)
			l.startOperation(storeTimeout, &operation{
				isComplete: func() bool { return pending.refusal != nil || l.findApproval(partition, token) != nil },
				finish: func(err error) {
					l.partitions[partition].approval = nil
					l.markDirty(partition)
					switch {
					case pending.refusal != nil:
						refuse(pending.refusal)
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
func (l *Leader) planApproval(record *proto.Record) {
	state := &l.partitions[record.Partition]
	pending := state.approval
	decision := pending.surveyed.decision
	sameEpoch := record.Epoch == pending.surveyed.record.Epoch
	if sameEpoch && decision.Problem != recovery.ProblemNone && l.getActiveServer(record.Partition) == nil {
		var incomplete bool
		decision, _, incomplete = l.collectEvidence(record, "an operator approved a loss")
		if incomplete {
			return
		}
	} else if !sameEpoch || decision.Problem != recovery.ProblemNone {
		decision.Loss = nil
	}
	if decision.Loss == nil || decision.Loss.Token != pending.token {
		pending.refusal = errStaleToken
		return
	}
	pending.stored = true
	event := &Event{
		Kind: EventApproval, Reason: l.explainDecision(record, &decision),
		Operator: pending.operator, Loss: l.completeLoss(record, decision.Loss),
	}
	switch {
	case decision.Problem == recovery.ProblemNone:
		next := newEpoch(record)
		next.AcceptedBlocks = acceptBlocks(record, decision.Loss.Blocks)
		event.Point, event.Evidence = decision.Point, summarizeSurvivors(decision.Survivors)
		l.proposeRecord(next, event)
	case record.Sealed:
		l.proposeSeal(record, &decision, l.issueBallot(record), event)
	default:
		l.proposeSeal(record, &decision, state.round.ballot, event)
	}
}

// acceptBlocks returns record's accepted blocks and blocks, sorted.
func acceptBlocks(record *proto.Record, blocks []proto.LostBlock) []proto.LostBlock {
	accepted := slices.Concat(record.AcceptedBlocks, blocks)
	for index := range accepted {
		accepted[index].Keys = proto.KeyRange{} // The history keeps them. The record must fit in a log record.
	}
	slices.SortFunc(accepted, proto.LostBlock.Compare)
	return accepted
}
