package engine

import (
	"math"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/mergequeue"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	freeSpaceInterval = 100 * time.Millisecond
	// A merge leaves as much space as its output for the log and for flushes, up to 1/mergeMarginDivisor of the tables, within
	// minMergeMargin and maxMergeMargin. With more, the step that holds all newer runs would not fit in a full node's reserve.
	minMergeMargin, maxMergeMargin, mergeMarginDivisor = 8 << 20, 64 << 20, 32
	// The reserve of a small node is 1/smallReserveDivisor of the tables, and has at most 1/maxMarginDivisor of them for that margin.
	maxMarginDivisor, smallReserveDivisor = 8, 4
	// The margin is still 1/minMarginDivisor of a step that takes most of that reserve.
	minMarginDivisor = 3
	// Space is low once less than 1/lowSpaceDivisor of the tables' size would be free during a full merge.
	lowSpaceDivisor = 4
	// Garbage also counts more once less than 1/lowSlackDivisor of it is free above the reserve, which is larger on a small node.
	lowSlackDivisor = 8
	// Concurrent catch-ups leave 1/catchUpMarginDivisor of the tables' size free. Those that are a small part of the node leave
	// 1/minCatchUpMarginDivisor, and catchUpMarginFactor times their own size.
	catchUpMarginDivisor, minCatchUpMarginDivisor, catchUpMarginFactor = 3, 16, 2
)

// spaceState accounts for the free space of the disk.
type spaceState struct {
	// mergeSize is the space that the running merges have reserved.
	mergeSize int64
	// slackSize is as in SetSlack.
	slackSize int64
	// freeSize is valid until expiresAt.
	freeSize  int64
	expiresAt time.Duration
}

func (e *Engine) getFreeSize() int64 {
	if now := e.Host.Now(); now >= e.space.expiresAt {
		e.space.freeSize, e.space.expiresAt = e.Store.GetFreeBytes(), now+freeSpaceInterval
	}
	return e.space.freeSize
}

// HasSpaceForMerge reports whether the disk can take size bytes of a merge's output, besides the running merges and the
// checkpoints that it is fetching. A merge that filled the disk would take the node out of its write sets.
func (e *Engine) HasSpaceForMerge(size int64) bool { return e.fitsMerge(size, math.MaxInt64) }

// fitsMerge is HasSpaceForMerge on a disk like this one that has at most maxFreeSize free bytes.
func (e *Engine) fitsMerge(size, maxFreeSize int64) bool {
	if size == 0 {
		return true
	}
	available := min(e.getFreeSize()-e.space.mergeSize-e.GetStats().BytesUnshipped, maxFreeSize)
	tableSize := e.Store.GetCompleteBytes()
	margin := min(max(tableSize/mergeMarginDivisor, minMergeMargin), maxMergeMargin, tableSize/maxMarginDivisor)
	// A step may be a large part of a small node. Its margin then takes only half of what it leaves of the reserve.
	margin = min(margin, max((tableSize/smallReserveDivisor-size)/2, size/minMarginDivisor))
	return size+min(size, margin) <= available
}

// IsMerging reports whether a compaction is writing tables.
func (e *Engine) IsMerging() bool { return e.space.mergeSize > 0 }

// GetGrowthSpace returns the free space with which a partition of tableSize bytes can grow by size, and leave the space of a step
// and its margin. The last step needs those as much as the first.
func GetGrowthSpace(size, tableSize int64) int64 {
	return size + min(max(size/2, tableSize/maxMarginDivisor), 3*minMergeMargin)
}

// HasSpaceForGrowth compares GetGrowthSpace with this disk. It is cheap enough for each write.
func (e *Engine) HasSpaceForGrowth(size, tableSize int64) bool {
	return GetGrowthSpace(size, tableSize) <= e.getFreeSize()
}

// HasSpaceForFullMerge reports whether a full merge of manifest could still start once addedSize more bytes are in use, on this disk and on one with
// otherFreeSize free bytes.
func (e *Engine) HasSpaceForFullMerge(manifest *model.Manifest, addedSize, otherFreeSize int64) bool {
	if full := e.Store.StartFullMerge(manifest); full != nil {
		addedSize += full.EstimateStepSize()
	}
	return e.fitsMerge(addedSize, otherFreeSize)
}

// HasSpaceForCatchUp reports whether the disk can take size bytes of tables beside those that they replace. While other
// copies are being fetched, it also leaves the space that their writes will need.
func (e *Engine) HasSpaceForCatchUp(size int64) bool {
	stats := e.GetStats()
	reserved, margin := stats.FetchedFileBytes, int64(0)
	if stats.IsCopying {
		margin = getCatchUpMargin(stats.TableBytes, size+reserved)
	}
	return size == 0 || size+reserved+margin <= e.getFreeSize()-e.space.mergeSize
}

// getCatchUpMargin returns the space that a node with tableSize bytes of tables keeps free while it fetches fetchedSize bytes.
func getCatchUpMargin(tableSize, fetchedSize int64) int64 {
	return min(tableSize/catchUpMarginDivisor, tableSize/minCatchUpMarginDivisor+catchUpMarginFactor*fetchedSize)
}

// HasSpaceForNewCopy reports whether the disk can take the tables of manifest that it has not begun to fetch. The margin was
// part of the copy's admission, but the free space may have shrunk since the report that the admission used.
func (e *Engine) HasSpaceForNewCopy(partition model.PartitionID, manifest *model.Manifest) bool {
	var size int64
	for index := range manifest.Files {
		if file := &manifest.Files[index]; e.Store.GetPresence(table.GetKey(partition, file)) == wire.FileAbsent {
			size += file.Size
		}
	}
	return size == 0 || size+e.GetStats().BytesRemaining <= e.getFreeSize()-e.space.mergeSize
}

// IsSpaceLow reports whether no merge of manifest that is due should be delayed.
func (e *Engine) IsSpaceLow(manifest *model.Manifest) bool {
	return e.getFreeSize()-table.GetNewerSize(manifest) < e.Store.GetCompleteBytes()/lowSpaceDivisor
}

// SetSlack sets the size of the further garbage that would make the node full, once its running copies have arrived.
func (e *Engine) SetSlack(size int64) { e.space.slackSize = size }

// GetSpace returns the pressure of this node's disk on the merges of manifest.
func (e *Engine) GetSpace(manifest *model.Manifest) mergequeue.Space {
	tableSize := e.Store.GetCompleteBytes()
	if !e.IsSpaceLow(manifest) && e.space.slackSize >= tableSize/lowSlackDivisor {
		return mergequeue.SpaceSufficient
	}
	return mergequeue.GetLowSpace(tableSize, e.space.slackSize)
}
