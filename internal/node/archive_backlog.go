package node

import (
	"math"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/backlog"
	"github.com/pinecrest-freight/salvor/internal/node/replica"
	"github.com/pinecrest-freight/salvor/internal/storage/wal"
)

func logsBacklog(definition *model.Definition) bool {
	return definition.HasVersion(model.ArchiveBacklogVersion) && definition.Settings.Archive != ""
}

func (n *Node) logBacklogRemovals() {
	state, isLogged := &n.archive, logsBacklog(n.identity.current.Definition)
	var headers []*model.LogHeader
	if len(state.spool.ListPendingItems()) == 0 { // Until then only the log has them.
		headers = state.backlog.TakeRemovalRecords()
	}
	if isLogged && !state.isBacklogLogged {
		headers = append(headers, backlog.NewStartRecord())
	}
	if state.isBacklogLogged = isLogged; isLogged && !n.IsReadOnly() && n.HasSpace() {
		for _, header := range headers {
			n.appendRecord(header, nil)
		}
	}
}

func (n *Node) openSpool() {
	n.archive.spool = backlog.OpenSpool(n.options.FS, n.driver.Go, func(err error) {
		n.options.Logger.Warn("a file with entries for the archive has failed", "error", err)
	})
}

// tickSpool leaves the node more than its reserve for merges, and a whole log. Without an archive it empties the spool.
func (n *Node) tickSpool() {
	spool, definition := n.archive.spool, n.identity.current.Definition
	switch {
	case spool.IsEmpty() || n.IsReadOnly():
	case definition != nil && definition.Settings.Archive == "":
		spool.Tick(math.MinInt64)
	default:
		freeSize, _ := n.options.FS.GetFreeBytes() // A disk that fails has no free space.
		spool.Tick(freeSize - n.env.Tables.Store.GetCompleteBytes()/2 - n.getBacklogReserve(0) - int64(n.options.Settings.LogSize))
	}
}

// captureBacklog is as Replica.CaptureEntries. It omits a backlog that would take the disk space of live writes.
func (n *Node) captureBacklog() func([]wal.Record) []wal.Record {
	var items []replica.ReleasedEntries
	if logsBacklog(n.identity.current.Definition) && n.HasSpace() {
		items = append(n.archive.backlog.ListItems(), n.archive.spool.ListPendingItems()...)
	}
	return n.captureReleasedEntries(items, false)
}

func (n *Node) captureReleasedEntries(items []replica.ReleasedEntries, isFeed bool) func([]wal.Record) []wal.Record {
	minFreeSize := int64(n.options.Settings.LogSize)
	for _, item := range items {
		minFreeSize += 2 * item.Size
	}
	return func(records []wal.Record) []wal.Record {
		if len(items) == 0 {
			return records
		}
		if freeSize, err := n.options.FS.GetFreeBytes(); err != nil || freeSize < minFreeSize {
			return records
		}
		return append(records, backlog.EncodeRecords(items, isFeed)...)
	}
}
