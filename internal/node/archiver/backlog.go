package archiver

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/replica"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	cursorRequestInterval = 450 * time.Millisecond
	// claimTimeout is how long a node waits for a server to claim entries of the backlog, before it uploads them itself.
	claimTimeout = 5 * time.Second
)

// KeepEntries takes the entries that a replica has released.
func (a *Archiver) KeepEntries(released replica.ReleasedEntries) {
	a.backlog.AddEntries(released, a.env.Now())
}

// getCursor confirms nothing without the stream's record, since only that leads a reader to the batches.
func (s *stream) getCursor() wire.ArchiveCursor {
	cursor := wire.ArchiveCursor{Partition: s.replica.GetPartition(), Start: s.start, Stored: s.start}
	if s.record != nil {
		cursor.Stored = s.cursor
	}
	return cursor
}

// trimBacklog applies the cursors of the node's own streams, and asks the other servers for theirs.
func (a *Archiver) trimBacklog(replicas []*replica.Replica) {
	now, hasItem := a.env.Now(), map[model.PartitionID]bool{}
	for _, item := range a.backlog.ListItems() {
		if isItemVoid(&item, replicas) {
			a.backlog.RemoveItem(&item)
		} else {
			hasItem[item.Partition] = true
		}
	}
	requests := map[model.NodeID][]model.PartitionID{}
	for _, r := range replicas {
		switch partition := r.GetPartition(); {
		case !hasItem[partition] || r.GetRecord() == nil:
		case a.byPartition[partition] != nil:
			a.backlog.ApplyCursor(a.byPartition[partition].getCursor(), now)
		default:
			if server := r.GetRecord().FindServer(); server != nil && server.Node != a.env.Node {
				requests[server.Node] = append(requests[server.Node], partition)
			}
		}
	}
	if now >= a.cursorsRequestedAt+cursorRequestInterval {
		a.cursorsRequestedAt = now
		for _, server := range slices.Sorted(maps.Keys(requests)) {
			a.sendMessage(server, &wire.ArchiveProgress{Requested: requests[server]})
		}
	}
	// One flush can release a whole memory table.
	excess := a.backlog.LimitSize(2*a.getBufferLimit(), func(partition model.PartitionID) bool { return a.byPartition[partition] != nil })
	a.spool.AddItems(excess, 2*a.getBufferLimit())
}

// isItemVoid reports whether a seal excludes every entry of item. A server's cursor passes those only with its next write.
// replicas is sorted by partition.
func isItemVoid(item *replica.ReleasedEntries, replicas []*replica.Replica) bool {
	index, isFound := slices.BinarySearchFunc(replicas, item.Partition, func(r *replica.Replica, partition model.PartitionID) int {
		return cmp.Compare(r.GetPartition(), partition)
	})
	if !isFound || replicas[index].GetRecord() == nil {
		return false
	}
	record := replicas[index].GetRecord()
	return !slices.ContainsFunc(item.Entries, func(entry model.Entry) bool { return !record.IsVoid(entry.Position()) })
}

// HandleProgress handles the message of another node's Archiver.
func (a *Archiver) HandleProgress(from model.NodeID, message *wire.ArchiveProgress) {
	for _, cursor := range message.Cursors {
		a.backlog.ApplyCursor(cursor, a.env.Now())
	}
	var reply wire.ArchiveProgress
	for _, partition := range message.Requested {
		if s := a.byPartition[partition]; s != nil {
			reply.Cursors = append(reply.Cursors, s.getCursor())
		}
	}
	if len(reply.Cursors) > 0 {
		a.sendMessage(from, &reply)
	}
}

// isBacklogLarge reports whether entries that await a batch might be dropped before the next interval.
func (a *Archiver) isBacklogLarge() bool {
	var size int64
	for _, item := range a.backlog.ListItems() {
		if s := a.byPartition[item.Partition]; s != nil && item.Entries[len(item.Entries)-1].Decree > s.cursor.Decree {
			size += item.Size
		}
	}
	return size > a.getBufferLimit()/4
}

// maybeUploadUnclaimedItem stores, as segments, entries that no server has: the partition is dead, or its server is a newer copy.
func (a *Archiver) maybeUploadUnclaimedItem() {
	if a.isUploadingUnclaimedItem || a.batches.failure.err != nil {
		return
	}
	item := a.backlog.TakeUnclaimedItem(a.env.Now(), claimTimeout)
	if item == nil {
		return
	}
	a.isUploadingUnclaimedItem = true
	upload := a.newItemUpload()
	a.runRequests(func() error { return upload(item) }, func() { a.backlog.RemoveItem(item) }, func(error) { a.isUploadingUnclaimedItem = false })
}

// maybeUploadSpool stores the spool's files one after another. No stream has their entries, since it continues from those in memory.
func (a *Archiver) maybeUploadSpool() {
	if a.isClosed || a.batches.isEnded || a.batches.failure.err != nil || !a.spoolFailure.isRetryDue(a.env.Now()) {
		return
	}
	a.spool.UploadNextFile(a.newItemUpload(), func(err error) {
		a.spoolFailure.setResult(err, a.env.Now())
		a.maybeUploadSpool()
	})
}

// newItemUpload returns the requests that store those entries of an item which the archive needs.
func (a *Archiver) newItemUpload() func(*replica.ReleasedEntries) error {
	checkBranch, cutoff := a.newBranchCheck(), a.getCutoff()
	return func(item *replica.ReleasedEntries) error {
		if err := checkBranch(); err != nil {
			return err
		}
		var encoder archive.ChunkEncoder
		var chunks []archive.Chunk
		for after, entries := item.After, item.Entries; len(entries) > 0; after = chunks[len(chunks)-1].Last {
			first, _ := limitEntries(entries)
			chunks, entries = append(chunks, encoder.EncodeChunk(item.Partition, after, first)), entries[len(first):]
		}
		return a.reader.PutMissingChunks(chunks, cutoff)
	}
}
