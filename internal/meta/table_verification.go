package meta

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/meta/planner"
	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// tableVerificationInterval is the period at which the leader repeats wire.VerifyTables.
const tableVerificationInterval = 500 * time.Millisecond

// tickTableVerification leaves the disks to a mass recovery while one runs.
func (l *Leader) tickTableVerification() {
	if l.now >= l.nextTableVerificationAt && l.settled && !l.isRecoveringMany() {
		l.nextTableVerificationAt = l.now + tableVerificationInterval
		l.requestTableVerification(nil)
	}
}

// requestTableVerification has the tables read on which a loss report depends: those of partition, ahead of all others, or those
// of every partition if that is nil.
func (l *Leader) requestTableVerification(partition *model.PartitionID) {
	areAllWritable := l.stateCounts[wire.StateHealthy]+l.stateCounts[wire.StateDegraded] == len(l.partitions)
	if l.halted || areAllWritable && l.now >= l.anyLostBlocksUntil || !l.state.Definition.HasVersion(model.TableVerificationVersion) {
		return
	}
	first, end := l.getPartitionRange(partition)
	partitionsByNode := make([][]model.PartitionID, len(l.sessions))
	for id := first; id < end; id++ {
		if !l.needsTableVerification(id) {
			continue
		}
		server := l.getActiveServer(id)
		for _, holder := range l.getRecord(id).Copies {
			if server == nil || server.Node == holder.Node {
				partitionsByNode[holder.Node] = append(partitionsByNode[holder.Node], id)
			}
		}
	}
	for _, session := range l.sessions {
		if partitions := partitionsByNode[session.node]; len(partitions) > 0 && session.isLive() {
			l.driver.SendNode(session.connection, &wire.VerifyTables{Partitions: partitions, IsUrgent: partition != nil})
		}
	}
}

// needsTableVerification reports whether partition may have a loss report, or has yet to reopen after the approval of one.
func (l *Leader) needsTableVerification(partition model.PartitionID) bool {
	record, state := l.getRecord(partition), &l.partitions[partition]
	isStalled := state.Phase == planner.PhaseBlocked || state.Phase == planner.PhaseFencing && l.now >= state.Stages.FencedAt+planner.FenceRetryInterval
	return l.hasLostBlocks(partition) || isSealedByApproval(record) || isStalled && l.getActiveServer(partition) == nil
}

func isSealedByApproval(record *model.Record) bool {
	return record.Sealed && record.LastSeal().Approved
}

// isVerifyingApprovedCopy reports whether found was approved before its tables were verified, and they still are not.
func isVerifyingApprovedCopy(found *finding) bool {
	if !isSealedByApproval(found.record) {
		return false
	}
	return found.decision.NeedsArchive() || slices.ContainsFunc(found.decision.Survivors, func(survivor recovery.Survivor) bool {
		server := found.record.FindServer()
		mayServe := server == nil || server.Node == survivor.Member.Node
		return mayServe && survivor.Tables != nil && survivor.Tables.VerifiedBytes < survivor.Tables.TotalBytes
	})
}

// getPartitionRange returns the half-open range of partition, or of all partitions if that is nil.
func (l *Leader) getPartitionRange(partition *model.PartitionID) (first, end model.PartitionID) {
	if partition != nil {
		return *partition, *partition + 1
	}
	return 0, model.PartitionID(len(l.partitions))
}
