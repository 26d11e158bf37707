package deletion

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/component"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/storage/transfer"
)

// LateCopy is a state of the partition from before the deletion of a mask, in the ranges of that mask.
type LateCopy struct {
	Checkpoint *model.Manifest
	// Entries holds the writes to Ranges after Checkpoint.
	Entries []model.Entry
	Ranges  model.KeyRangeSet
	// LastWrite bounds the decrees of the masked records. It is 0 unless a digest proves that the copy has all their writes.
	LastWrite model.Decree
}

// NewLateCopy returns what item has in the ranges of mask, or nil if it has applied that deletion or starts within a log.
func NewLateCopy(item *model.Quarantined, mask *model.Mask) *LateCopy {
	checkpoint := transfer.ReplaceNil(item.Truncation.Manifest)
	if mask.Blocks[0].IsIn(checkpoint.AcceptedBlocks) || checkpoint.Position.Decree == 0 && len(item.Entries) > 0 && item.Entries[0].PreviousDecree() != 0 {
		return nil
	}
	late := &LateCopy{Checkpoint: checkpoint, Ranges: mask.ListOwnedRanges(), LastWrite: FindReachedDecree(checkpoint, mask)}
	end, isChained := checkpoint.Position, true
	for index := range item.Entries {
		entry := &item.Entries[index]
		if entry.Decree > mask.Through || late.LastWrite != 0 && entry.Decree > item.Truncation.Committed {
			break
		}
		_, isDamaged := slices.BinarySearch(item.Damaged, entry.Decree)
		// The copy verified the digest of a damaged entry when it stored it, and such an entry still has its keys.
		isChained = isChained && (isDamaged && !late.isWrittenBy(entry) && entry.PreviousDecree() == end.Decree ||
			!isDamaged && component.IsChained(item.Truncation.Partition, end, entry))
		if !isChained && late.LastWrite != 0 {
			break
		}
		if end = entry.Position(); isChained && end == mask.LastWrite {
			late.LastWrite = end.Decree
		}
		if !isDamaged && late.Ranges.IsWrittenBy(entry) {
			late.Entries = append(late.Entries, *entry)
		}
	}
	return late
}

// isWrittenBy reports whether entry, which may lack its value, has a key of the ranges.
func (c *LateCopy) isWrittenBy(entry *model.Entry) bool {
	for key := range entry.UserKeys() {
		if c.Ranges.Contains(key) {
			return true
		}
	}
	return false
}

// FindReachedDecree returns LateCopy.LastWrite for checkpoint without any entries.
func FindReachedDecree(checkpoint *model.Manifest, mask *model.Mask) model.Decree {
	if mask.LastWrite.Decree != 0 && checkpoint.Position == mask.LastWrite {
		return mask.LastWrite.Decree
	}
	for index := range checkpoint.Files {
		file := &checkpoint.Files[index]
		if file.Through == mask.LastWrite && file.Through.Decree != 0 || mask.LastWrite.Decree == 0 && mask.AppliesByFile && file.ID == mask.GetFile() {
			return file.Through.Decree
		}
	}
	return 0
}

// Page is a part of a LateCopy.
type Page struct {
	// Records is as in table.Store.ExportKeys, and Next starts the following page, or is nil.
	Records []model.Entry
	Next    []byte
	// Omitted lists the keys of the copy's own lost blocks.
	Omitted []model.KeyRange
}

// ReadPage reads the records from start on.
func (c *LateCopy) ReadPage(env *component.Shared, partition model.PartitionID, start []byte, done func(Page, error)) {
	index := slices.IndexFunc(c.Ranges, func(keys model.KeyRange) bool { return bytes.Compare(start, keys.End) <= 0 })
	if index < 0 {
		env.Tables.RunLater(func() { done(Page{}, nil) })
		return
	}
	keys := c.Ranges[index]
	keys.Start = slices.MaxFunc([][]byte{keys.Start, start}, bytes.Compare)
	lost := env.Tables.GetLostBlocks(partition, c.Checkpoint)
	readable := table.HideLostBlocks(c.Checkpoint, lost, table.GapDeleted)
	env.Tables.ExportKeys(partition, readable, c.Entries, keys, func(records []model.Entry, next []byte, err error) {
		if errors.Is(err, table.ErrDamaged) && len(env.Tables.GetLostBlocks(partition, c.Checkpoint)) > len(lost) {
			c.ReadPage(env, partition, start, done)
			return
		}
		page := Page{Records: records, Next: next}
		if next == nil && index+1 < len(c.Ranges) {
			page.Next = c.Ranges[index+1].Start
		}
		for _, block := range lost {
			if block.Keys.Overlaps(keys) {
				page.Omitted = append(page.Omitted, block.Keys)
			}
		}
		done(page, err)
	})
}

// findLastWrites returns model.Deletion.LastWrites for a deletion of blocks from manifest. A gap above a block may hide a later write
// or delete of the same key, so its position counts too.
func findLastWrites(manifest *model.Manifest, blocks []model.LostBlock) (lastWrites []model.LastWrite) {
	for _, mask := range (&model.Deletion{Blocks: blocks}).ListMasks() {
		var last model.Position
		for index := range manifest.Files {
			if file := &manifest.Files[index]; file.ID == mask.GetFile() {
				last = cmp.Or(file.Through, manifest.Position)
			}
		}
		keys := model.JoinBlockKeys(mask.Blocks)
		for index := range manifest.Gaps {
			if gap := &manifest.Gaps[index]; keys.Overlaps(gap.Lost.Keys) {
				last = getLaterPosition(last, cmp.Or(gap.Through, manifest.Position))
			}
		}
		lastWrites = append(lastWrites, model.LastWrite{File: mask.GetFile(), Position: cmp.Or(last, manifest.Position)})
	}
	return lastWrites
}

func getLaterPosition(a, b model.Position) model.Position {
	if b.Decree > a.Decree {
		return b
	}
	return a
}
