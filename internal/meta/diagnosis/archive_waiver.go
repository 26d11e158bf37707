package diagnosis

import (
	"strings"

	"github.com/pinecrest-freight/salvor/internal/api"
)

// A report of lost blocks that warns of an unread archive has api.ArchiveWaiverSuffix in its token. Only such a token lets
// the primary delete the blocks without the archive's answer, whatever has happened to the store since the report.

// IsArchiveReadPending reports whether the archive's first answer for found, or a newer one for a served partition, is outstanding.
func (s *Surveyor) IsArchiveReadPending(found *Evaluation) bool {
	answer := s.archiveReader.GetAnswer(found.Record)
	return answer == nil || !s.NeedsArchive(found) && answer.Error == "" && s.archiveReader.IsReadPending(found.Record.Partition)
}

// needsArchiveWaiver reports whether found has lost blocks, and its reason says that no node has read the archive.
func (s *Surveyor) needsArchiveWaiver(found *Evaluation) bool {
	if loss := found.Decision.Loss; loss == nil || len(loss.Blocks) == 0 {
		return false
	}
	if !s.mayBenefitFromArchive(found) || found.Decision.UsesArchive() || s.CheckServerArchiveAccess(found) != nil {
		return false
	}
	return s.IsArchiveReadPending(found) || s.archiveReader.GetAnswer(found.Record).Error != "" || s.isDirectoryEmpty(found)
}

// isDirectoryEmpty reports whether the store is a directory in which no node has found a position of the partition of found.
// An empty mount point cannot be told from an empty archive.
func (s *Surveyor) isDirectoryEmpty(found *Evaluation) bool {
	answer := s.archiveReader.GetAnswer(found.Record)
	return answer != nil && answer.Error == "" && answer.Evidence == nil && !answer.IsDamaged && s.GetDefinition().HasDirectoryStore()
}

// LacksDirectoryWaiver reports whether token would delete the lost blocks of found on the answer of an empty directory, although
// its report had no such warning. The primary takes an empty listing for an answer, so Record.AwaitsArchive would not stop it.
func (s *Surveyor) LacksDirectoryWaiver(found *Evaluation, token string) bool {
	return s.needsArchiveWaiver(found) && s.isDirectoryEmpty(found) && !strings.HasSuffix(token, api.ArchiveWaiverSuffix)
}
