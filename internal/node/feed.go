package node

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/backlog"
	"github.com/pinecrest-freight/salvor/internal/node/feedsource"
	"github.com/pinecrest-freight/salvor/internal/node/replica"
	"github.com/pinecrest-freight/salvor/internal/storage/wal"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// A node retains flushed entries only for feedIdleTimeout after a poll or an export, so a cluster without a consumer pays
// nothing. The log stores them as it does the archive's backlog, after a start record (journal/change-feed.md).

const feedIdleTimeout = 24 * time.Hour

type feedState struct {
	*feedsource.Source
	// retainsUntil is 0 while the node retains nothing.
	retainsUntil time.Duration
	// isLogged is set once the log has a start record.
	isLogged bool
}

// feedHost implements feedsource.Host.
type feedHost struct {
	Driver
	node *Node
}

func (h feedHost) HasLease() bool { return h.node.HasLease() }

func (h feedHost) FindFeedReplica(partition model.PartitionID) *replica.Replica {
	if n := h.node; n.isActive() {
		return n.byPartition[partition]
	}
	return nil
}

// HandleFeedRequest starts a consumer's poll, which gets one response.
func (n *Node) HandleFeedRequest(connection uint64, request *wire.FeedRequest) {
	n.extendFeedRetention()
	n.feed.HandleRequest(connection, request, n.options.PartitionCount)
}

// HandleClientClose reports the end of a client's connection.
func (n *Node) HandleClientClose(connection uint64) { n.feed.CloseSession(connection) }

func (n *Node) extendFeedRetention() {
	n.feed.retainsUntil = n.driver.Now() + feedIdleTimeout
	n.logFeedStart()
}

func (n *Node) logFeedStart() {
	if !n.feed.isLogged && n.isActive() && !n.IsReadOnly() && n.HasSpace() {
		n.feed.isLogged = true
		n.appendRecord(newFeedStartRecord(), nil)
	}
}

func newFeedStartRecord() *model.LogHeader {
	return &model.LogHeader{Backlog: &model.BacklogHeader{IsFeed: true}}
}

func (n *Node) getFeedRetentionSize() int64 { return 2 * int64(n.options.Settings.MemoryTableSize) }

// keepReleasedEntries is replica.Environment.OnRelease.
func (n *Node) keepReleasedEntries(released replica.ReleasedEntries) {
	if n.archive.archiver != nil {
		n.archive.archiver.KeepEntries(released)
	}
	if n.feed.retainsUntil != 0 {
		n.feed.Retention.AddEntries(released, n.getFeedRetentionSize())
	}
}

func (n *Node) tickFeed(now time.Duration) {
	if state := &n.feed; now < state.retainsUntil {
		n.logFeedStart()
	} else if state.retainsUntil != 0 {
		state.retainsUntil, state.isLogged, state.Retention = 0, false, feedsource.Retention{}
	}
}

// appendFeedStart appends the start record that a side file must hold.
func (n *Node) appendFeedStart(records []wal.Record) []wal.Record {
	if !n.feed.isLogged {
		return records
	}
	return append(records, wal.Record{Header: model.Append(nil, newFeedStartRecord())})
}

// captureFeedRetention is as captureBacklog. Each reclamation writes these entries again, so it takes only the newest.
func (n *Node) captureFeedRetention() func([]wal.Record) []wal.Record {
	var runs []replica.ReleasedEntries
	if settings := &n.options.Settings; n.feed.isLogged && n.HasSpace() {
		runs = n.feed.Retention.ListNewestRuns(int64(min(settings.MemoryTableSize, settings.LogSize/4)))
	}
	return n.captureReleasedEntries(runs, true)
}

// feedReplay collects the retained entries during a replay.
type feedReplay struct {
	backlog.Replay
	isStarted bool
}

func (f *feedReplay) replayRecord(record wal.Record, header *model.BacklogHeader) {
	if header.IsStart() {
		f.isStarted = true
	} else if !record.Damaged {
		f.ReplayRecord(header, record.Payload)
	}
}

func (p *logReplayer) restoreFeedRetention() {
	if n := p.node; p.feed.isStarted {
		found := p.feed.BuildBacklog()
		n.feed.Retention = feedsource.RestoreRetention(found.ListItems(), n.getFeedRetentionSize())
		n.feed.retainsUntil, n.feed.isLogged = n.driver.Now()+feedIdleTimeout, true
	}
}
