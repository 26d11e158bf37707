package reconstruction

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	// archiveReaderCount nodes read the archive at once, because one may lack its mount or its credentials.
	archiveReaderCount = 3
	// After archiveReadTimeout, a rebuild that has a lineage of the archive awaits no further reader, and any other one asks more nodes.
	archiveReadTimeout = 3 * time.Second
	// archiveRefusalTimeout ends the wait for a node that can read the archive.
	archiveRefusalTimeout = time.Minute
)

// archiveSurvey reads the archive's lineages. A forced rebuild can use an archived record only if its lineage contains that, and no
// later step can add it. An error or a timeout therefore refuses the rebuild, unless isOptional is set.
type archiveSurvey struct {
	network    Network
	id         uint64
	isOptional bool
	startedAt  time.Duration
	// unasked names the readers that have no request yet. The next ones get theirs at askAt, or once pending is empty.
	unasked   []string
	askAt     time.Duration
	batchSize int
	// pending has the connection of each unanswered request, by name.
	pending map[string]uint64
	// isRead is set once a node has answered without an error. failure is the first error.
	isRead   bool
	failure  string
	lineages []model.Lineage
}

// newArchiveSurvey returns the survey of the archive in the newest definition, or in that of the node in Request.Keep.
func (e *evidence) newArchiveSurvey(network Network, now time.Duration) *archiveSurvey {
	s := &archiveSurvey{network: network, id: network.NewReplyID(), isOptional: e.Request.IgnoresArchiveErrors, startedAt: now, pending: map[string]uint64{}}
	definition := e.mergeDefinitions(&model.Lineage{}, nil)
	if kept := e.findDisk(e.Request.Keep); kept != nil {
		definition = cmp.Or(kept.Definition, definition)
	}
	for _, held := range e.disks {
		if url := definition.Settings.Archive; url != "" && held.Definition != nil && held.Definition.Settings.Archive == url {
			s.unasked = append(s.unasked, held.name)
		}
	}
	if s.isRead, s.batchSize = len(s.unasked) == 0, archiveReaderCount; definition.Settings.Archive.IsDirectory() {
		s.batchSize = len(s.unasked) // Each node may see another directory under that path.
	}
	return s
}

// handleReply reports whether message, from the named node, answers the survey, which may be nil.
func (s *archiveSurvey) handleReply(name string, message wire.Message) bool {
	reply, isReply := message.(*wire.TaskReply)
	if s == nil || !isReply || reply.ID != s.id {
		return false
	}
	delete(s.pending, name)
	if s.lineages = append(s.lineages, reply.ArchivedLineages...); reply.Error != "" {
		s.failure = cmp.Or(s.failure, fmt.Sprintf("%s: %s", name, reply.Error))
	} else {
		s.isRead = true
	}
	return true
}

// advance sends the requests that are due, and reports whether no further answer is awaited.
func (s *archiveSurvey) advance(now time.Duration) (isComplete bool, err error) {
	connections, elapsed := s.network.GetConnections(), now-s.startedAt
	if !s.isRead && (len(s.pending) == 0 || now >= s.askAt) {
		count := min(s.batchSize, len(s.unasked))
		for _, name := range s.unasked[:count] {
			s.pending[name] = 0
		}
		s.unasked, s.askAt = s.unasked[count:], now+archiveReadTimeout
	}
	for _, name := range slices.Sorted(maps.Keys(s.pending)) {
		if connection := connections[name]; connection != 0 && connection != s.pending[name] {
			s.pending[name] = connection
			s.network.SendNode(connection, &wire.Task{ID: s.id, Kind: wire.TaskReadArchivedLineages})
		}
	}
	switch {
	case elapsed >= archiveReadTimeout && (s.isRead && len(s.lineages) > 0 || s.isOptional):
		return true, nil
	case len(s.pending) > 0 && elapsed < archiveRefusalTimeout:
		return false, nil
	case s.isRead || s.isOptional:
		return true, nil
	default:
		return false, fmt.Errorf("%w (%s). Repair the access to it, and repeat the command. If the archive is lost, add --force --ignore-archive-errors: "+
			"the rebuild and its approvals can then lose writes that only the archive has", api.ErrArchiveUnread, cmp.Or(s.failure, fmt.Sprintf("no answer within %v", archiveRefusalTimeout)))
	}
}

// mayOmitForcedRebuild reports whether the unheard nodes that logged has decommissioned may be a quorum of an earlier roster. They
// could then have confirmed a forced rebuild, which no heard node holds.
func (e *evidence) mayOmitForcedRebuild(logged *metastate.State) bool {
	unheardCount := 0
	for node, name := range logged.Definition.NodeNames {
		if held := e.findDisk(name); logged.GetNode(model.NodeID(node)).Decommissioned && (held == nil || held.isEmpty()) {
			unheardCount++
		}
	}
	return unheardCount >= model.MinQuorum
}

func (e *evidence) hasArchivedRebuildAfter(epoch model.ServiceEpoch) bool {
	return slices.ContainsFunc(e.archivedLineages, func(lineage model.Lineage) bool {
		return slices.ContainsFunc(lineage.ListForcedRebuilds(), func(rebuild model.Leadership) bool { return rebuild.Epoch.IsAfter(epoch) })
	})
}

// addArchivedLineages returns kept, extended by the newest archived lineage that continues it. The nodes hold no record of any
// other archived branch, so that is omitted and reported.
func (e *evidence) addArchivedLineages(kept branch) branch {
	archived := slices.SortedFunc(slices.Values(e.archivedLineages), func(a, b model.Lineage) int { return compareRevisions(b.GetEnd(), a.GetEnd()) })
	if index := slices.IndexFunc(archived, func(lineage model.Lineage) bool {
		end := kept.lineage.GetEnd()
		return !end.Epoch.IsZero() && lineage.Contains(end) && e.mayKeep(&lineage)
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
