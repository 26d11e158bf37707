package meta

import (
	"maps"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// A partition whose record has an unapproved contradiction is stopped: it refuses clients, while its copies keep their
// roles, fail over and are rebuilt.

const (
	// maxContradictionCount bounds Record.Contradictions. The approved ones make room first.
	maxContradictionCount = 8
	// maxStopAlarmCount bounds the stopped partitions that a status names.
	maxStopAlarmCount = 16
)

// handleContradictions stores the contradictions that a node reports. The node repeats each until its record has it.
func (l *Leader) handleContradictions(session *session, reported []model.Contradiction) {
	for _, found := range reported {
		if int(found.Partition) >= len(l.partitions) || l.partitions[found.Partition].proposed || l.halted || !l.settled {
			continue
		}
		record := l.getRecord(found.Partition)
		if record.HasContradiction(&found) {
			l.scheduleRecord(session, found.Partition) // The record may name no copy on the node.
			continue
		}
		next := metastate.NewEpoch(record)
		next.Contradictions = append(slices.Clone(record.Contradictions), found)
		if len(next.Contradictions) > maxContradictionCount {
			if !next.Contradictions[0].Approved {
				continue
			}
			next.Contradictions = next.Contradictions[1:]
		}
		l.logger.Error("alarm", "text", l.DescribeStop(next))
		l.proposeRecord(next, nil)
	}
}

// planContradictionApproval stores pending, if its token is that of record's contradictions.
func (l *Leader) planContradictionApproval(record *model.Record, pending *approval) {
	loss := recovery.ReportContradictions(record)
	if loss == nil || loss.Token != pending.token {
		pending.refusal = errStaleToken
		return
	}
	pending.stored = true
	next, decision := metastate.NewEpoch(record), &pending.surveyed.decision
	next.Contradictions = slices.Clone(record.Contradictions)
	for index := range next.Contradictions {
		next.Contradictions[index].Approved, next.Contradictions[index].Keys = true, nil // The history keeps the keys.
	}
	l.proposeRecord(next, &metastate.Event{
		Kind: metastate.EventApproval, Reason: l.ExplainContradictions(record), Operator: pending.operator,
		Loss:  l.completeLoss(record, &recovery.Decision{Loss: loss}),
		Point: decision.Point, Evidence: metastate.SummarizeSurvivors(decision.Survivors),
	})
}

// isAppliedByServer reports whether partition has no server that may still act on an earlier record.
func (l *Leader) isAppliedByServer(partition model.PartitionID) bool {
	server := l.getActiveServer(partition)
	return server == nil || l.getSession(server.Node).applied >= l.getRecord(partition).Revision.Index
}

// trackStopped brings l.stopped up to date with record.
func (l *Leader) trackStopped(record *model.Record) {
	if !record.IsStopped() {
		delete(l.stopped, record.Partition)
	} else if l.stopped == nil {
		l.stopped = map[model.PartitionID]struct{}{record.Partition: {}}
	} else {
		l.stopped[record.Partition] = struct{}{}
	}
}

// listStopAlarms returns an alarm for each of the first stopped partitions.
func (l *Leader) listStopAlarms() (alarms []string) {
	for _, partition := range slices.Sorted(maps.Keys(l.stopped))[:min(len(l.stopped), maxStopAlarmCount)] {
		alarms = append(alarms, l.DescribeStop(l.getRecord(partition)))
	}
	return alarms
}
