package engine

import (
	"errors"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
)

// A copy applies a missed deletion as two new layers. Gaps cover the keys that it cannot decide: those of its own lost blocks, which
// a repair could restore, and those that the primary could not read. Tables above the gaps hold a delete for each other deleted
// key, and a copy of each spared record that the gaps would hide.

// maxLostKeySize bounds the gaps that one Build adds to its manifest before it makes one for each range of a deletion.
const maxLostKeySize = 512 << 10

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

// mayDelete reports whether the deletion covers the write of key at decree, and its key set has key.
func (d MissedDeletion) mayDelete(key []byte, decree model.Decree) bool {
	return d.coversWrite(key, decree) && table.IsKeyDeleted(d.Keys, key)
}

// LoseRanges makes the ranges of missed new lost blocks, above every write that it may cover. It needs no Keys.
func (r *BuildRequest) LoseRanges(missed MissedDeletion) {
	missed.ranges = model.JoinBlockKeys(missed.Blocks)
	r.Base, r.lost = table.LoseRanges(r.Base, missed.Blocks, r.GetUnusedID()), append(r.lost, missed)
	r.Entries = model.RewriteOperations(r.Entries, func(operation *model.Operation, decree model.Decree) bool {
		return !missed.coversWrite(operation.Key, decree)
	})
}

// deleteEntries replaces each write that missed covers by a delete, and omits it if its key is one of undecidedKeys.
func (r *BuildRequest) deleteEntries(missed MissedDeletion, undecidedKeys model.KeyRangeSet) {
	r.Entries = model.RewriteOperations(r.Entries, func(operation *model.Operation, decree model.Decree) bool {
		if !missed.mayDelete(operation.Key, decree) {
			return true
		}
		*operation = model.Operation{Key: operation.Key}
		return !undecidedKeys.Contains(operation.Key)
	})
}

// applyMissedDeletions adds the layers of each of missed to the base of the build, and then calls next.
func (b *build) applyMissedDeletions(missed []MissedDeletion, next func()) {
	if len(missed) == 0 {
		next()
		return
	}
	job := &deletionJob{MissedDeletion: missed[0], build: b, next: func() { b.applyMissedDeletions(missed[1:], next) }}
	job.ranges = model.JoinBlockKeys(job.Blocks)
	job.undecided = job.ranges.Intersect(job.Keys.UndecidedRanges)
	job.findUndecidedKeys()
}

// deletionJob applies one missed deletion. It starts again whenever it meets a further lost block.
type deletionJob struct {
	MissedDeletion
	*build
	// undecided is the part of ranges in which the primary had other lost blocks.
	undecided model.KeyRangeSet
	// skipped holds the sorted lost blocks of the copy that the job has met, and unreadable those of them that need a gap.
	skipped, unreadable []model.LostBlock
	// segments holds the parts of filters in skipped that a lookup can still use.
	segments []model.FilterSegment
	next     func()
}

// getReadableManifest returns the records that the copy can read.
func (j *deletionJob) getReadableManifest() *model.Manifest {
	readable := table.HideLostBlocks(j.request.Readable, j.skipped, table.GapDeleted, slices.Concat(j.request.FilterSegments, j.segments)...)
	// A stored gap needs no other above it, because no salvage supplies a key of a deletion.
	for index := range readable.Gaps {
		readable.Gaps[index].Accepted = true
	}
	return readable
}

// findUndecidedKeys calls writeLayers with the copy's undecided keys, or with their ranges if the manifest has no room for the keys.
func (j *deletionJob) findUndecidedKeys() {
	var keys []model.LostBlock
	size := j.lostKeySize
	addKey := func(key []byte, decree model.Decree) bool {
		if size <= maxLostKeySize && j.undecided.Contains(key) && j.mayDelete(key, decree) {
			keys = append(keys, model.LostBlock{Keys: table.NewSingleKeyRange(key)})
			size += keys[len(keys)-1].Msgsize()
		}
		return size <= maxLostKeySize
	}
	for index := range j.request.Entries {
		for _, operation := range j.request.Entries[index].Operations() {
			if operation.Type != model.TypeNone {
				addKey(operation.Key, j.request.Entries[index].Decree)
			}
		}
	}
	j.engine.visitRanges(j.partition.id, j.getReadableManifest(), j.undecided, addKey, func(isComplete bool, err error) {
		switch {
		case err != nil:
			j.handleError(err)
		case isComplete && size <= maxLostKeySize:
			j.writeLayers(model.JoinBlockKeys(keys))
		default:
			j.writeLayers(j.undecided)
		}
	})
}

// newBlocks returns one block of the deletion for each range of keys, and their encoded size. They differ only in their Keys.
func (j *deletionJob) newBlocks(keys model.KeyRangeSet) (blocks []model.LostBlock, size int) {
	block := j.Blocks[0]
	for _, block.Keys = range keys {
		blocks, size = append(blocks, block), size+block.Msgsize()
	}
	return blocks, size
}

func (j *deletionJob) writeLayers(undecidedKeys model.KeyRangeSet) {
	e, request := j.engine, &j.request
	undecidedBlocks, _ := j.newBlocks(undecidedKeys)
	lostKeys := model.JoinBlockKeys(slices.Concat(undecidedBlocks, j.unreadable))
	if _, size := j.newBlocks(lostKeys); j.lostKeySize+size > maxLostKeySize {
		lostKeys = slices.DeleteFunc(slices.Clone(j.ranges), func(keys model.KeyRange) bool { return !lostKeys.Overlaps(keys) })
	}
	merge := e.Store.NewDeletion(j.partition.id, j.getReadableManifest(), j.ranges, request.Base.Position, j.rewriteID,
		func(key []byte, decree model.Decree) table.RecordAction { return j.selectAction(key, decree, lostKeys) })
	e.runMerge(&mergeJob{merge: merge, pool: &e.buildPool, gapPolicy: allowNoGaps, done: func(result table.Compaction, err error) {
		if err != nil {
			j.handleError(err)
			return
		}
		gaps, size := j.newBlocks(lostKeys)
		request.Base, _ = result.Apply(table.LoseRanges(request.Base, gaps, request.GetUnusedID()))
		request.Readable, _ = result.Apply(table.LoseRanges(request.Readable, gaps, request.GetUnusedID()))
		request.deleteEntries(j.MissedDeletion, undecidedKeys)
		j.lostKeySize += size
		j.rewriteID.Part += uint32(len(result.Output))
		j.deletedBlocks = append(j.deletedBlocks, j.Blocks...)
		j.next()
	}})
}

// selectAction decides on the copy's newest record of key. lostKeys holds the keys of the job's gaps.
func (j *deletionJob) selectAction(key []byte, decree model.Decree, lostKeys model.KeyRangeSet) table.RecordAction {
	isSpared := !j.mayDelete(key, decree)
	switch {
	case slices.ContainsFunc(j.request.lost, func(lost MissedDeletion) bool { return lost.coversWrite(key, 0) }):
		return table.RecordOmitted // That range may have taken a later write of key.
	case isSpared && lostKeys.Contains(key):
		return table.RecordCopied
	case isSpared || j.undecided.Contains(key):
		return table.RecordOmitted
	default:
		return table.RecordDeleted
	}
}

// handleError restarts the job without the lost blocks of the file that err names. If none is new, the deletion's ranges are lost.
func (j *deletionJob) handleError(err error) {
	corruption := table.AsCorruption(err)
	if corruption == nil || !errors.Is(err, table.ErrDamaged) {
		j.done(err)
		return
	}
	var further []model.LostBlock
	for _, block := range j.engine.GetLocatedBlocks(j.partition.id, &model.Manifest{Files: []model.TableFile{corruption.File}}) {
		holdsRecords := !table.HoldsOnlyFilter(&corruption.File, block.Block)
		if block.IsIn(j.skipped) || holdsRecords && !j.ranges.Overlaps(block.Keys) {
			continue
		}
		if further = append(further, block); holdsRecords && !block.IsIn(j.request.Accepted) {
			parts, _ := j.newBlocks(j.ranges.Intersect(model.KeyRangeSet{block.Keys.AddUpperBound()}))
			j.unreadable = append(j.unreadable, parts...)
		}
	}
	if len(further) == 0 {
		j.request.LoseRanges(j.MissedDeletion)
		j.next()
		return
	}
	j.skipped = table.SortBlocks(append(j.skipped, further...))
	j.engine.ReadLostFilterSegments(j.partition.id, j.request.Readable, further, func(segments []model.FilterSegment, err error) {
		if err != nil {
			j.done(err)
			return
		}
		j.segments = append(j.segments, segments...)
		j.findUndecidedKeys()
	})
}
