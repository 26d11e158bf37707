package meta

import (
	"slices"
	"strings"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// A report of lost blocks that warns of an unread archive has api.ArchiveWaiverSuffix in its token. Only such a token lets
// the primary delete the blocks without the archive's answer, whatever has happened to the store since the report.

// isArchiveReadPending reports whether the archive's first answer for found, or a newer one for a served partition, is outstanding.
func (l *Leader) isArchiveReadPending(found *finding) bool {
	answer := l.partitions[found.record.Partition].GetArchiveAnswer(found.record)
	return answer == nil || !l.needsArchive(found) && answer.Error == "" && l.archiveReads.isPending[found.record.Partition]
}

// needsArchiveWaiver reports whether found has lost blocks, and its reason says that no node has read the archive.
func (l *Leader) needsArchiveWaiver(found *finding) bool {
	if loss := found.decision.Loss; loss == nil || len(loss.Blocks) == 0 {
		return false
	}
	if !l.mayBenefitFromArchive(found) || found.decision.UsesArchive() || l.checkServerArchiveAccess(found) != nil {
		return false
	}
	return l.isArchiveReadPending(found) || l.partitions[found.record.Partition].GetArchiveAnswer(found.record).Error != "" || l.isDirectoryEmpty(found)
}

// isDirectoryEmpty reports whether the store is a directory in which no node has found a position of the partition of found.
// An empty mount point cannot be told from an empty archive.
func (l *Leader) isDirectoryEmpty(found *finding) bool {
	answer := l.partitions[found.record.Partition].GetArchiveAnswer(found.record)
	return answer != nil && answer.Error == "" && answer.Evidence == nil && !answer.IsDamaged && l.hasDirectoryStore()
}

// lacksDirectoryWaiver reports whether token would delete the lost blocks of found on the answer of an empty directory, although
// its report had no such warning. The primary takes an empty listing for an answer, so Record.AwaitsArchive would not stop it.
func (l *Leader) lacksDirectoryWaiver(found *finding, token string) bool {
	return l.needsArchiveWaiver(found) && l.isDirectoryEmpty(found) && !strings.HasSuffix(token, api.ArchiveWaiverSuffix)
}

// matchesToken reports whether token, with or without a waiver, identifies loss.
func matchesToken(loss *recovery.Loss, token string) bool {
	return loss.Token == token || len(loss.Blocks) > 0 && loss.Token+api.ArchiveWaiverSuffix == token
}

// mustAwaitArchive returns Record.AwaitsArchive for the successor of record that stores the approval of decision by token.
func (l *Leader) mustAwaitArchive(record *model.Record, decision *recovery.Decision, token string) bool {
	if len(decision.Loss.Blocks) == 0 {
		return record.AwaitsArchive
	}
	if !l.cluster.HasArchive(record) {
		return false
	}
	// A waiver does not extend to the blocks of an earlier approval.
	undeleted := record.ListApprovalsWithoutDeletion()
	hasEarlierBlock := func(survivor recovery.Survivor) bool {
		return slices.ContainsFunc(survivor.LostBlocks, func(block model.LostBlock) bool { return block.IsIn(undeleted) })
	}
	return !strings.HasSuffix(token, api.ArchiveWaiverSuffix) || record.AwaitsArchive && slices.ContainsFunc(decision.Survivors, hasEarlierBlock)
}

// hasEndedApproval reports whether found has a block of the partition's last approval in its loss report again.
func (l *Leader) hasEndedApproval(found *finding) bool {
	loss := found.decision.Loss
	if loss == nil || !found.record.AwaitsArchive {
		return false
	}
	for _, event := range slices.Backward(l.state.Partitions[found.record.Partition].GetEvents()) {
		if event.Kind == metastate.EventApproval && event.Loss != nil {
			return slices.ContainsFunc(event.Loss.Blocks, func(block model.LostBlock) bool { return block.IsIn(loss.Blocks) })
		}
	}
	return false
}
