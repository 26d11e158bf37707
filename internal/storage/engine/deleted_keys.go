package engine

import (
	"errors"
	"math"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
)

// The primary that requests a deletion describes its keys without reference to a table. A copy with other tables then deletes
// exactly those of its own keys.

const (
	// hashSize and keySetOverhead bound the encoding of one hash, and of the rest of a model.DeletedKeySet besides its filter.
	hashSize, keySetOverhead = 9, 40
	// maxMissedKeySize bounds the memory of the deletes that one Build adds. Each counts with its key and missedKeyOverhead.
	maxMissedKeySize, missedKeyOverhead = 256 << 20, 200
	// maxUndecidedKeySize bounds the lost blocks of single keys that one Build adds to its manifest.
	maxUndecidedKeySize = 512 << 10
	// UnlimitedKeySetSize is the maxSize of model.DeletionQueryVersion. It also permits DeletedKeySet.UndecidedRanges.
	UnlimitedKeySetSize = math.MaxInt
)

// DescribeDeletedKeys returns the key sets of blocks, up to an encoding of maxSize bytes. In readable, those blocks are hidden.
// It omits each set that it cannot read.
func (e *Engine) DescribeDeletedKeys(
	partition model.PartitionID, readable *model.Manifest, blocks []model.LostBlock, maxSize int, done func([]model.DeletedKeySet),
) {
	if len(blocks) == 0 || maxSize < keySetOverhead {
		done(nil)
		return
	}
	set := model.DeletedKeySet{File: blocks[0].File}
	var own, others []model.LostBlock
	for _, block := range blocks {
		if block.File == set.File {
			own = append(own, block)
		} else {
			others = append(others, block)
		}
	}
	unpin := e.PinManifest(partition, readable)
	finish := func(isComplete bool) {
		var sets []model.DeletedKeySet
		if isComplete {
			if sets = append(sets, set); maxSize != UnlimitedKeySetSize {
				maxSize -= keySetOverhead + getKeySetSize(&set)
			}
		}
		e.DescribeDeletedKeys(partition, readable, others, maxSize, func(later []model.DeletedKeySet) { done(append(sets, later...)) })
		unpin()
	}
	ranges := model.JoinBlockKeys(own)
	e.fillKeySet(partition, readable, ranges, &set, maxSize-keySetOverhead, func(isComplete bool) {
		if isComplete || maxSize != UnlimitedKeySetSize {
			finish(isComplete)
			return
		}
		overlapping := slices.DeleteFunc(e.GetLocatedBlocks(partition, readable), func(lost model.LostBlock) bool {
			return lost.IsIn(readable.AcceptedBlocks) || !ranges.Overlaps(lost.Keys)
		})
		set = model.DeletedKeySet{File: set.File, UndecidedRanges: model.JoinBlockKeys(overlapping)}
		e.fillKeySet(partition, table.HideLostBlocks(readable, overlapping, table.GapDeleted), ranges, &set, maxSize, finish)
	})
}

func getKeySetSize(set *model.DeletedKeySet) int {
	return len(set.Filter) + hashSize*len(set.SparedHashes)
}

// fillKeySet gives set the smaller of its two forms. The block of a large table spans few other keys, and a small table has a
// small filter.
func (e *Engine) fillKeySet(
	partition model.PartitionID, readable *model.Manifest, ranges []model.KeyRange, set *model.DeletedKeySet, maxSize int, done func(isComplete bool),
) {
	filtered := *set
	e.RunWithRepair(&e.buildPool, func() (err error) {
		filtered.Filter, err = e.Store.ReadGapFilter(partition, readable, set.File, maxSize)
		return err
	}, func(error) { // An unreadable filter is empty.
		e.visitRanges(partition, readable, ranges, func(key []byte, _ model.Decree) bool {
			keyHash := table.HashKey(key)
			for _, form := range [...]*model.DeletedKeySet{set, &filtered} {
				if getKeySetSize(form) <= maxSize && table.PassesFilter(form.Filter, keyHash) {
					form.SparedHashes = append(form.SparedHashes, keyHash)
				}
			}
			return min(getKeySetSize(set), getKeySetSize(&filtered)) <= maxSize
		}, func(isComplete bool, _ error) {
			if getKeySetSize(&filtered) < getKeySetSize(set) {
				*set = filtered
			}
			slices.Sort(set.SparedHashes)
			set.SparedHashes = slices.Compact(set.SparedHashes)
			done(isComplete)
		})
	})
}

// visitRanges calls visit on a worker, at least once for each key of ranges that has a record in manifest. It ends after the page
// in which visit returns false, or which fails.
func (e *Engine) visitRanges(
	partition model.PartitionID, manifest *model.Manifest, ranges []model.KeyRange,
	visit func([]byte, model.Decree) bool, done func(isComplete bool, err error),
) {
	if len(ranges) == 0 {
		done(true, nil)
		return
	}
	var next []byte
	mayContinue := true
	e.RunWithRepair(&e.buildPool, func() (err error) {
		next, err = e.Store.VisitKeys(partition, manifest, ranges[0], func(key []byte, decree model.Decree) {
			mayContinue = mayContinue && visit(key, decree)
		})
		return err
	}, func(err error) {
		switch {
		case err != nil || !mayContinue:
			done(false, err)
		case next == nil:
			e.visitRanges(partition, manifest, ranges[1:], visit, done)
		default:
			e.visitRanges(partition, manifest, append([]model.KeyRange{{Start: next, End: ranges[0].End}}, ranges[1:]...), visit, done)
		}
	})
}

// MissedDeletion is the part of a deletion that concerns one file, for a checkpoint that cannot tell its keys.
type MissedDeletion struct {
	Blocks []model.LostBlock
	Keys   *model.DeletedKeySet
	// Through is at or above the decree of every write that is deleted.
	Through model.Decree
	// ranges holds the keys of Blocks, once the deletion is being applied.
	ranges model.KeyRangeSet
}

// coversWrite reports whether the write of key at decree is in the decrees and the ranges of the deletion.
func (d MissedDeletion) coversWrite(key []byte, decree model.Decree) bool {
	return decree <= d.Through && d.ranges.Contains(key)
}

// coversSet reports whether entry sets a value that the deletion may remove.
func (d MissedDeletion) coversSet(entry *model.Entry) bool {
	return entry.Kind == model.EntrySet && d.coversWrite(entry.Key, entry.Decree) && table.IsKeyDeleted(d.Keys, entry.Key)
}

// joinBlocks returns d with disjoint Blocks. They all name one block, and differ only in their Keys.
func (d MissedDeletion) joinBlocks() MissedDeletion {
	block, ranges := d.Blocks[0], model.JoinBlockKeys(d.Blocks)
	d.Blocks = nil
	for _, block.Keys = range ranges {
		d.Blocks = append(d.Blocks, block)
	}
	return d
}

// LoseRanges makes the ranges of missed new lost blocks, above every write that it may cover. It needs no Keys.
func (r *BuildRequest) LoseRanges(missed MissedDeletion) {
	missed.ranges = model.JoinBlockKeys(missed.Blocks)
	r.Base, r.lost = table.LoseRanges(r.Base, missed.Blocks, r.GetUnusedID()), append(r.lost, missed)
	r.Entries = slices.DeleteFunc(slices.Clone(r.Entries), func(entry model.Entry) bool { return missed.coversWrite(entry.Key, entry.Decree) })
}

// applyMissedDeletions finds the keys of each of missed, and then calls next. The ranges of one whose keys it cannot read are lost.
func (b *build) applyMissedDeletions(missed []MissedDeletion, next func()) {
	if len(missed) == 0 {
		// A lost range may have taken a later write of the key, so no delete may lie above it.
		b.deletes = slices.DeleteFunc(b.deletes, func(entry model.Entry) bool {
			return slices.ContainsFunc(b.request.lost, func(lost MissedDeletion) bool { return lost.coversWrite(entry.Key, 0) })
		})
		next()
		return
	}
	deletion, request := missed[0], &b.request
	deletion.ranges = model.JoinBlockKeys(deletion.Blocks)
	undecided := MissedDeletion{Through: deletion.Through}
	addIfUndecided := func(key []byte) bool {
		if !model.KeyRangeSet(deletion.Keys.UndecidedRanges).Contains(key) {
			return false
		}
		block := deletion.Blocks[0]
		block.Keys = table.NewSingleKeyRange(key)
		undecided.Blocks, b.undecidedSize = append(undecided.Blocks, block), b.undecidedSize+block.Msgsize()
		return true
	}
	for index := range request.Entries {
		if entry := &request.Entries[index]; len(deletion.Keys.UndecidedRanges) > 0 && deletion.coversSet(entry) {
			addIfUndecided(entry.Key)
		}
	}
	b.engine.visitRanges(b.partition.id, request.Readable, deletion.ranges, func(key []byte, decree model.Decree) bool {
		if decree <= deletion.Through && table.IsKeyDeleted(deletion.Keys, key) && !addIfUndecided(key) {
			b.deletes = append(b.deletes, model.Entry{Kind: model.EntryDelete, Decree: decree, Key: slices.Clone(key)})
			b.deleteSize += len(key) + missedKeyOverhead
		}
		return b.deleteSize <= maxMissedKeySize
	}, func(isComplete bool, err error) {
		switch {
		case err != nil && !errors.Is(err, table.ErrDamaged):
			b.done(err)
			return
		case isComplete && (len(undecided.Blocks) == 0 || b.undecidedSize <= maxUndecidedKeySize):
			if len(undecided.Blocks) > 0 {
				request.LoseRanges(undecided.joinBlocks())
			}
			b.deletedBlocks = append(b.deletedBlocks, deletion.Blocks...)
			request.deleteEntries(deletion)
		default:
			request.LoseRanges(deletion)
		}
		b.applyMissedDeletions(missed[1:], next)
	})
}

// deleteEntries replaces each set that missed covers by a delete.
func (r *BuildRequest) deleteEntries(missed MissedDeletion) {
	r.Entries = slices.Clone(r.Entries)
	for index := range r.Entries {
		if entry := &r.Entries[index]; missed.coversSet(entry) {
			entry.Kind, entry.Value, entry.ExpiresAt = model.EntryDelete, nil, 0
		}
	}
}
