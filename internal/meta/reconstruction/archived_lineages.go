package reconstruction

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	// archiveReaderCount nodes read the archive, because one may lack its mount or its credentials.
	archiveReaderCount = 3
	// A rebuild does without the archive after archiveReadTimeout.
	archiveReadTimeout = 3 * time.Second
)

// archiveSurvey reads the archive's lineages. A forced rebuild can use an archived record only if its lineage contains that.
type archiveSurvey struct {
	id           uint64
	deadline     time.Duration
	pendingCount int
	lineages     []model.Lineage
}

// startArchiveSurvey asks no node unless the rebuild may be a forced one.
func (e *evidence) startArchiveSurvey(network Network, now time.Duration) *archiveSurvey {
	s := &archiveSurvey{deadline: now + archiveReadTimeout}
	if !e.Request.Force || e.isRepetition() {
		return s
	}
	s.id = network.NewReplyID()
	for _, held := range e.disks {
		isReader := held.Definition != nil && held.Definition.Settings.Archive != "" && held.Software.Max >= model.LineageVersion
		if isReader && s.pendingCount < archiveReaderCount {
			s.pendingCount++
			network.SendNode(network.GetConnections()[held.name], &wire.Task{ID: s.id, Kind: wire.TaskReadArchivedLineages})
		}
	}
	return s
}

// handleReply reports whether message answers the survey, which may be nil.
func (s *archiveSurvey) handleReply(message wire.Message) bool {
	reply, isReply := message.(*wire.TaskReply)
	if s == nil || s.pendingCount == 0 || !isReply || reply.ID != s.id {
		return false
	}
	s.pendingCount--
	s.lineages = append(s.lineages, reply.ArchivedLineages...)
	return true
}

func (s *archiveSurvey) isComplete(now time.Duration) bool {
	return s.pendingCount == 0 || now >= s.deadline
}

// addArchivedLineages returns kept, extended by the newest archived lineage that continues it. The nodes hold no record of any
// other archived branch, so that is omitted and reported.
func (e *evidence) addArchivedLineages(kept branch) branch {
	archived := slices.SortedFunc(slices.Values(e.archivedLineages), func(a, b model.Lineage) int { return compareRevisions(b.GetEnd(), a.GetEnd()) })
	if index := slices.IndexFunc(archived, func(lineage model.Lineage) bool {
		end := kept.lineage.GetEnd()
		return !end.Epoch.IsZero() && lineage.Contains(end) && (e.Request.Keep == "" || lineage.GetEpoch() == end.Epoch)
	}); index >= 0 && archived[index].GetLength() > kept.lineage.GetLength() {
		kept = e.newBranch(archived[index])
	}
	for _, lineage := range archived {
		if fork := kept.opened.FindFork(&lineage); !kept.opened.Contains(lineage.GetEnd()) && !kept.opened.HasReportedFrom(fork) {
			kept.addFork(fork)
		}
	}
	return kept
}
