package sim

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
)

// archivedHead is a position that was the newest in the archive at seenAt.
type archivedHead struct {
	partition model.PartitionID
	decree    model.Decree
	seenAt    time.Duration
}

// archiveMonitor reads the archive after each upload, and around each deletion.
type archiveMonitor struct {
	isCheckScheduled bool
	heads            []archivedHead
	// damagedObjects holds the former content of those that were damaged at rest. A node may have relied on them before that.
	damagedObjects map[string][]byte
}

// GetArchiveName returns the name of the cluster's archive within the store.
func (c *Cluster) GetArchiveName() string {
	return archive.FormatClusterName(c.Config.ID, c.GetState().Definition.GetOrigin())
}

// ReadArchiveIndex reads as a restore does: without a record, and without a cache. It returns nil if damage hides the partition.
func (c *Cluster) ReadArchiveIndex(partition model.PartitionID) *archive.Index {
	return c.readIndexFrom(c.Store, partition)
}

func (c *Cluster) readIndexFrom(store archive.Store, partition model.PartitionID) *archive.Index {
	index, err := archive.New(store, c.GetArchiveName(), 1).ReadIndex(partition, nil)
	if !archive.IsDamage(err) {
		c.checkError(err)
	}
	return index
}

func (c *Cluster) scheduleArchiveCheck() {
	if monitor := &c.Store.monitor; !monitor.isCheckScheduled {
		monitor.isCheckScheduled = true
		c.After(0, func() {
			monitor.isCheckScheduled = false
			for partition := range model.PartitionID(min(c.Config.Partitions, maxMonitoredPartitionCount)) {
				c.checkArchivedHistory(partition)
			}
		})
	}
}

const maxMonitoredPartitionCount = 3

// checkArchivedHistory requires that each range ends at a committed position, which no seal that the archive could know excludes.
func (c *Cluster) checkArchivedHistory(partition model.PartitionID) {
	index, truth := c.ReadArchiveIndex(partition), &c.checker.partitions[partition]
	if index == nil {
		return
	}
	for _, archived := range index.ListRanges() {
		last := archived.Last.Position
		if last.Decree > truth.highestCommitted {
			c.failf("the archive has decree %d of partition %d, which is committed through %d", last.Decree, partition, truth.highestCommitted)
		}
		for _, stored := range truth.decisions {
			source := c.GetState().Definition.GetRestoreSource()
			if source != nil && stored.fence < source.Fence && source.Fence <= index.GetRecord().Ballot {
				continue // The archive has the record of the restore that has replaced that seal.
			}
			if last.Ballot < stored.fence && stored.fence <= index.GetRecord().Ballot && last.Decree > stored.point {
				c.failf("the archive returns decree %d of partition %d, whose history was sealed at %d", last.Decree, partition, stored.point)
			}
		}
	}
	monitor := &c.Store.monitor
	head, found := index.GetHead()
	// A lost object can move the head back to a position that has expired.
	if found && !slices.ContainsFunc(monitor.heads, func(seen archivedHead) bool { return seen.partition == partition && seen.decree > head.Position.Decree }) {
		monitor.heads = append(slices.DeleteFunc(monitor.heads, func(earlier archivedHead) bool {
			return earlier.partition == partition && earlier.decree == head.Position.Decree
		}), archivedHead{partition, head.Position.Decree, c.now})
	}
}

// listRetainedHeads returns the restorable positions that are the newest, or have been within the retention.
func (c *Cluster) listRetainedHeads(store archive.Store) (retained []archivedHead) {
	cutoff := c.now - c.GetState().Definition.Settings.ArchiveRetention.GetDuration()
	for partition := range model.PartitionID(min(c.Config.Partitions, maxMonitoredPartitionCount)) {
		index := c.readIndexFrom(store, partition)
		for _, head := range c.Store.monitor.heads {
			if index == nil || head.partition != partition || head.seenAt < cutoff {
				continue
			}
			if checkpoint, _ := index.ReadCheckpoint(head.decree); checkpoint != nil {
				retained = append(retained, head)
			}
		}
	}
	return retained
}

// watchRetainedPositions precedes a deletion. Its result follows it, and requires that each retained position is still restorable.
func (c *Cluster) watchRetainedPositions() (check func()) {
	for partition := range model.PartitionID(min(c.Config.Partitions, maxMonitoredPartitionCount)) {
		c.checkArchivedHistory(partition)
	}
	before := c.listRetainedHeads(c.Store)
	return func() {
		undamaged := archive.NewMemoryStore(func() int64 { return 0 })
		for _, name := range c.Store.ListNames() {
			undamaged.SetContent(name, c.Store.GetContent(name))
		}
		for name, content := range c.Store.monitor.damagedObjects {
			undamaged.SetContent(name, content)
		}
		after := append(c.listRetainedHeads(c.Store), c.listRetainedHeads(undamaged)...)
		for _, head := range before {
			if !slices.Contains(after, head) {
				c.failf("garbage collection removed decree %d of partition %d, which was the archive's newest at %v", head.decree, head.partition, head.seenAt)
			}
		}
	}
}
