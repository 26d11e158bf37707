package diagnosis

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

// TickTableVerification leaves the disks to a mass recovery while one runs.
func (s *Surveyor) TickTableVerification() {
	if s.Now() >= s.nextTableVerificationAt && s.IsSettled() && !s.partitions.IsRecoveringMany() {
		s.nextTableVerificationAt = s.Now() + tableVerificationInterval
		s.RequestTableVerification(nil)
	}
}

// RequestTableVerification has the tables read on which a loss report depends: those of partition, ahead of all others, or those
// of every partition if that is nil.
func (s *Surveyor) RequestTableVerification(partition *model.PartitionID) {
	areAllWritable := s.partitions.GetStateCounts()[wire.StateHealthy]+s.partitions.GetStateCounts()[wire.StateDegraded] == s.partitions.GetCount()
	if s.IsHalted() || areAllWritable && s.Now() >= s.partitions.GetAnyLostBlocksUntil() {
		return
	}
	first, end := s.partitions.GetRange(partition)
	var requested []model.PartitionID
	for id := first; id < end; id++ {
		if s.needsTableVerification(id) {
			requested = append(requested, id)
		}
	}
	s.sendTableVerification(requested, partition != nil, 0)
}

// sendTableVerification asks the server of each of requested, or every copy if it has none, to read its tables.
func (s *Surveyor) sendTableVerification(requested []model.PartitionID, isUrgent bool, lookupID uint64) {
	partitionsByNode := make([][]model.PartitionID, len(s.nodes.ListSessions()))
	for _, id := range requested {
		server := s.partitions.GetActiveServer(id)
		for _, holder := range s.GetRecord(id).Copies {
			if server == nil || server.Node == holder.Node {
				partitionsByNode[holder.Node] = append(partitionsByNode[holder.Node], id)
			}
		}
	}
	for _, session := range s.nodes.ListSessions() {
		if partitions := partitionsByNode[session.GetNode()]; len(partitions) > 0 && session.IsLive() {
			s.Driver.SendNode(session.GetConnection(), &wire.VerifyTables{Partitions: partitions, IsUrgent: isUrgent, LookupID: lookupID})
		}
	}
}

// needsTableVerification reports whether partition may have a loss report, or has yet to reopen after the approval of one.
func (s *Surveyor) needsTableVerification(partition model.PartitionID) bool {
	record, state := s.GetRecord(partition), s.partitions.GetEntry(partition)
	isStalled := state.Phase == planner.PhaseBlocked || state.Phase == planner.PhaseFencing && s.Now() >= state.Stages.FencedAt+planner.FenceRetryInterval
	return s.partitions.HasLostBlocks(partition) || isSealedByApproval(record) || isStalled && s.partitions.GetActiveServer(partition) == nil
}

func isSealedByApproval(record *model.Record) bool {
	return record.Sealed && record.LastSeal().Approved
}

// isVerifyingApprovedCopy reports whether found was approved before its tables were verified, and they still are not.
func isVerifyingApprovedCopy(found *Evaluation) bool {
	if !isSealedByApproval(found.Record) {
		return false
	}
	return found.Decision.NeedsArchive() || slices.ContainsFunc(found.Decision.Survivors, func(survivor recovery.Survivor) bool {
		server := found.Record.FindServer()
		mayServe := server == nil || server.Node == survivor.Member.Node
		return mayServe && survivor.Tables != nil && survivor.Tables.VerifiedBytes < survivor.Tables.TotalBytes
	})
}
