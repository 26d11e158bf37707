package engine

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
)

// The primary that requests a deletion describes its keys without reference to a table. A copy with other tables then deletes
// exactly those of its own keys.

// hashSize bounds the encoding of one hash.
const hashSize = 9

// DescribeDeletedKeys returns the key sets of blocks. In readable, those blocks are hidden.
// It omits each set that it cannot read.
func (e *Engine) DescribeDeletedKeys(
	partition model.PartitionID, readable *model.Manifest, blocks []model.LostBlock, done func([]model.DeletedKeySet),
) {
	if len(blocks) == 0 {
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
			sets = append(sets, set)
		}
		e.DescribeDeletedKeys(partition, readable, others, func(later []model.DeletedKeySet) { done(append(sets, later...)) })
		unpin()
	}
	ranges := model.JoinBlockKeys(own)
	e.fillKeySet(partition, readable, ranges, &set, func(isComplete bool) {
		if isComplete {
			finish(true)
			return
		}
		overlapping := slices.DeleteFunc(e.GetLocatedBlocks(partition, readable), func(lost model.LostBlock) bool {
			return lost.IsIn(readable.AcceptedBlocks) || !ranges.Overlaps(lost.Keys)
		})
		set = model.DeletedKeySet{File: set.File, UndecidedRanges: model.JoinBlockKeys(overlapping)}
		e.fillKeySet(partition, table.HideLostBlocks(readable, overlapping, table.GapDeleted), ranges, &set, finish)
	})
}

func getKeySetSize(set *model.DeletedKeySet) int {
	return len(set.Filter) + hashSize*len(set.SparedHashes)
}

// fillKeySet gives set the smaller of its two forms. The block of a large table spans few other keys, and a small table has a
// small filter.
func (e *Engine) fillKeySet(
	partition model.PartitionID, readable *model.Manifest, ranges []model.KeyRange, set *model.DeletedKeySet, done func(isComplete bool),
) {
	filtered := *set
	e.RunWithRepair(&e.buildPool, func() (err error) {
		filtered.Filter, err = e.Store.ReadGapFilter(partition, readable, set.File)
		return err
	}, func(error) { // An unreadable filter is empty.
		e.visitRanges(partition, readable, ranges, func(key []byte, _ model.Decree) bool {
			keyHash := table.HashKey(key)
			for _, form := range [...]*model.DeletedKeySet{set, &filtered} {
				if table.PassesFilter(form.Filter, keyHash) {
					form.SparedHashes = append(form.SparedHashes, keyHash)
				}
			}
			return true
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
