package reconfiguration

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/meta/liveness"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// A partition whose record has an unapproved contradiction is stopped: it refuses clients, while its copies keep their
// roles, fail over and are rebuilt.

// HandleContradictions stores the contradictions that a node reports. The node repeats each until its record has it.
func (e *Executor) HandleContradictions(session *liveness.Session, reported []model.Contradiction) {
	for _, found := range reported {
		if int(found.Partition) >= e.partitions.GetCount() || e.partitions.GetEntry(found.Partition).IsProposed() || e.IsHalted() || !e.IsSettled() {
			continue
		}
		record := e.GetRecord(found.Partition)
		if record.HasContradiction(&found) {
			e.outbox.ScheduleRecord(session, found.Partition) // The record may name no copy on the node.
			continue
		}
		next := metastate.NewEpoch(record)
		if found.IsCovered {
			next.ReturnedEnds = append(slices.Clone(record.ReturnedEnds[max(0, len(record.ReturnedEnds)-model.MaxContradictionCount+1):]), found.Last)
			e.ProposeRecord(next, metastate.NewReturnEvent(&found, e.GetNodeName(found.Node)))
			continue
		}
		next.Contradictions = append(slices.Clone(record.Contradictions), found)
		if len(next.Contradictions) > model.MaxContradictionCount {
			if !next.Contradictions[0].Approved {
				continue
			}
			next.Contradictions = next.Contradictions[1:]
		}
		e.Logger.Error("alarm", "text", e.DescribeStop(next))
		e.ProposeRecord(next, nil)
	}
}

// StopRefutedPartitions stops each partition with a seal of which marks have disqualified every witness. It reports whether
// the records have all those stops.
func (e *Executor) StopRefutedPartitions() (isDone bool) {
	if !e.IsSettled() {
		return false
	}
	isDone = true
	for partition := range model.PartitionID(e.partitions.GetCount()) {
		record := e.GetRecord(partition)
		if e.partitions.GetEntry(partition).IsProposed() && e.partitions.GetEntry(partition).Round != nil {
			isDone = false // The change in flight may add a proof.
		}
		for _, proof := range e.marks.CompleteProofs(record) {
			if !e.marks.GetVerdicts().IsRefuted(&proof) {
				continue
			}
			if found := proof.NewContradiction(partition); !record.HasContradiction(found) {
				isDone = false
				e.HandleContradictions(e.nodes.GetSession(found.Node), []model.Contradiction{*found})
			}
		}
	}
	return isDone
}

// ResumeProvenPartitions ends each stop by marks whose seal a late witness proves.
func (e *Executor) ResumeProvenPartitions() {
	for _, partition := range e.partitions.ListStopped() {
		if e.partitions.GetEntry(partition).IsProposed() || e.IsHalted() || !e.IsSettled() {
			continue
		}
		record := e.GetRecord(partition)
		for _, proof := range e.marks.CompleteProofs(record) {
			if slices.ContainsFunc(record.Contradictions, proof.IsStoppedBy) && e.marks.HasCompleteLateWitness(&proof) {
				next := metastate.NewEpoch(record)
				next.Contradictions = slices.DeleteFunc(slices.Clone(record.Contradictions), proof.IsStoppedBy)
				e.Logger.Info("a returned member proves the recovery that remote marks had refuted", "partition", partition)
				e.ProposeRecord(next, nil)
				break
			}
		}
	}
}
