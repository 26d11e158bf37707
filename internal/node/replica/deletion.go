package replica

import (
	"bytes"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/engine"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// An approved lost block takes effect as a model.Deletion in the record. A replica with the checkpoint that the deletion
// names reads the block's keys as absent at once, and its next flush removes them.
//
// A replica whose checkpoint lacks the block's file refuses the keys of the deletion's key set while it fetches the tables of its
// pending install. If it has none, or no copy supplies them, its flush deletes those keys. Without a key set it refuses the
// block's whole range, and its flush makes that a new lost block.

// deletion is a deletion that the replica's checkpoint does not include.
type deletion struct {
	// blocks is in the order of LostBlock.Compare.
	blocks []model.LostBlock
	// through is at or above the decree of every write that is deleted.
	through model.Decree
	// isApplicable is set if the checkpoint shows which keys are deleted.
	isApplicable bool
	kind         table.GapKind
	// bounds, if it has an End, contains the keys of the blocks that lack their Keys.
	bounds   model.KeyRange
	segments []model.FilterSegment
	keySets  []model.DeletedKeySet
}

func getGapKind(stored *model.Deletion) table.GapKind {
	if stored.UsesFilter {
		return table.GapDeleted
	}
	return table.GapRangeDeleted
}

// deletionCache holds the deletions of record that manifest does not include.
type deletionCache struct {
	record    *model.Record
	manifest  *model.Manifest
	deletions []deletion
	// readable, unless it is nil, is the result of getReadManifest while findCommittedInstall returns installed.
	readable, installed *model.Manifest
}

// listDeletions returns the deletions that the checkpoint does not include.
func (r *Replica) listDeletions() []deletion {
	cache, own := &r.tables.deletions, r.log.manifest
	if cache.record != r.record || cache.manifest != own {
		*cache = deletionCache{record: r.record, manifest: own}
		for _, stored := range r.record.Deletions {
			if stored.Sequence > own.DeletionSequence {
				cache.deletions = r.appendDeletion(cache.deletions, &stored)
			}
		}
	}
	if installed := r.findCommittedInstall(); installed != nil {
		return r.appendUnrecordedDeletions(slices.Clip(cache.deletions), installed.AcceptedBlocks, installed.Position.Decree)
	}
	return cache.deletions
}

func (r *Replica) appendDeletion(deletions []deletion, stored *model.Deletion) []deletion {
	if stored.IsRetroactive {
		return r.appendUnrecordedDeletions(deletions, stored.Blocks, stored.Through)
	}
	missed, bounds := []model.Deletion{*stored}, model.KeyRange{}
	if parts := stored.ListPartsAfter(r.log.manifest.DeletionSequence); parts != nil &&
		!slices.ContainsFunc(parts, func(part model.Deletion) bool { return !r.isApplicable(&part) }) {
		missed, bounds = parts, stored.Blocks[0].Keys
	}
	for _, part := range missed {
		deletions = append(deletions, deletion{
			blocks: part.Blocks, through: part.Through, isApplicable: r.isApplicable(&part), kind: getGapKind(&part), bounds: bounds,
			segments: part.FilterSegments, keySets: part.KeySets,
		})
	}
	return deletions
}

// isApplicable reports whether the checkpoint shows which keys stored deletes.
func (r *Replica) isApplicable(stored *model.Deletion) bool {
	return stored.Checkpoint == r.log.manifest.GetDigest() ||
		stored.AppliesByFile && !slices.ContainsFunc(stored.Blocks, func(block model.LostBlock) bool { return !r.holdsOnlyInFile(block) })
}

// holdsOnlyInFile reports whether the checkpoint has the file of block, and no newer file that may have the same records. The
// inputs of an unfinished full merge do, and its last step removes them.
func (r *Replica) holdsOnlyInFile(block model.LostBlock) bool {
	files, index := r.log.manifest.Files, r.findFileIndex(block.File)
	return index >= 0 && !slices.ContainsFunc(files[:index], func(newer model.TableFile) bool {
		return newer.Through.Decree <= files[index].Through.Decree && table.GetFileKeys(&newer).Overlaps(block.Keys)
	})
}

// isBelowGap reports whether a gap of the checkpoint hides a part of block. The files above a gap may have copies of those records.
func (r *Replica) isBelowGap(block model.LostBlock) bool {
	fileIndex := r.findFileIndex(block.File)
	return fileIndex >= 0 && slices.ContainsFunc(r.log.manifest.Gaps, func(gap model.Gap) bool {
		return gap.Depth <= fileIndex && gap.Lost.Keys.Overlaps(block.Keys)
	})
}

// appendUnrecordedDeletions adds the approvals of blocks that cluster version 1 has applied by the decree through. They name
// no checkpoint, so only the replica's own can tell their keys.
func (r *Replica) appendUnrecordedDeletions(deletions []deletion, blocks []model.LostBlock, through model.Decree) []deletion {
	own := r.log.manifest
	for _, block := range own.ListMissedApprovals(&model.Manifest{AcceptedBlocks: blocks}) {
		if isDeleted(deletions, block) {
			continue
		}
		gapIndex := slices.IndexFunc(own.Gaps, func(gap model.Gap) bool { return gap.Lost.Compare(block) == 0 && !gap.Accepted })
		isApplicable, bounds := gapIndex >= 0 || r.findFile(block.File) != nil, block.Keys
		switch {
		case gapIndex >= 0:
			block = own.Gaps[gapIndex].Lost
		case isApplicable:
			block.Keys = model.KeyRange{}
		default:
			block.Keys = bounds.AddUpperBound()
		}
		deletions = append(deletions, deletion{[]model.LostBlock{block}, through, isApplicable, table.GapRangeDeleted, bounds, nil, nil})
	}
	return deletions
}

func isDeleted(deletions []deletion, block model.LostBlock) bool {
	return slices.ContainsFunc(deletions, func(known deletion) bool { return block.IsIn(known.blocks) })
}

func (r *Replica) findFileIndex(id model.FileID) int {
	return slices.IndexFunc(r.log.manifest.Files, func(file model.TableFile) bool { return file.ID == id })
}

// findFile returns the checkpoint's file id, or nil.
func (r *Replica) findFile(id model.FileID) *model.TableFile {
	if index := r.findFileIndex(id); index >= 0 {
		return &r.log.manifest.Files[index]
	}
	return nil
}

func (r *Replica) hasInapplicableDeletion() bool {
	return slices.ContainsFunc(r.listDeletions(), func(pending deletion) bool { return !pending.isApplicable })
}

// getReadManifest returns the tables that answer reads: the checkpoint without the deleted blocks.
func (r *Replica) getReadManifest() *model.Manifest {
	manifest, deletions := r.log.manifest, r.listDeletions()
	cache, installed := &r.tables.deletions, r.findCommittedInstall()
	if cache.readable != nil && cache.installed == installed {
		return cache.readable
	}
	for _, pending := range deletions {
		if pending.isApplicable {
			manifest = table.HideLostBlocks(manifest, slices.DeleteFunc(slices.Clone(pending.blocks), hasUnknownKeys), pending.kind, pending.segments...)
		}
	}
	cache.readable, cache.installed = manifest, installed
	return manifest
}

// excludeDeletedKeys returns an older checkpoint that supplies no key of a later deletion.
func (r *Replica) excludeDeletedKeys(older *model.Manifest) *model.Manifest {
	result := older
	for _, stored := range r.record.Deletions {
		if stored.IsRetroactive {
			continue // A checkpoint that lacks one of its blocks salvages nothing.
		}
		if stored.Checkpoint == older.GetDigest() {
			result = table.HideLostBlocks(result, stored.Blocks, getGapKind(&stored))
		} else if stored.Sequence > older.DeletionSequence {
			result = table.LoseRanges(result, stored.Blocks, model.FileID{})
		}
	}
	return result
}

func hasUnknownKeys(block model.LostBlock) bool { return len(block.Keys.End) == 0 }

// needsDeletedRange reports whether request reads a key of which the replica cannot tell whether a deletion covers it.
func (r *Replica) needsDeletedRange(request *wire.Request) bool {
	if request.Operation == wire.OperationSet && !request.Options.ReadsKey() {
		return false
	}
	for _, pending := range r.listDeletions() {
		for _, block := range pending.blocks {
			keys := block.Keys
			if hasUnknownKeys(block) && len(pending.bounds.End) > 0 {
				keys = pending.bounds
			} else if hasUnknownKeys(block) {
				keys = table.GetFileKeys(r.findFile(block.File))
			} else if pending.isApplicable {
				continue
			}
			if keys.Contains(request.Key) && !pending.sparesKey(block.File, request.Key) ||
				request.Operation == wire.OperationScan && bytes.Compare(request.Key, keys.End) <= 0 {
				return true
			}
		}
	}
	return false
}

// sparesKey reports whether the deletion has a key set for file, and that lacks key.
func (d deletion) sparesKey(file model.FileID, key []byte) bool {
	return slices.ContainsFunc(d.keySets, func(set model.DeletedKeySet) bool { return set.File == file && !table.IsKeyDeleted(&set, key) })
}

// applyDeletions makes the flush of request include the deletions. The range of a block whose keys the replica cannot tell
// becomes a gap above every write that it may cover, unless the replica has no such write.
func (r *Replica) applyDeletions(request *engine.BuildRequest) {
	request.Base = new(*request.Base)
	request.Base.DeletionSequence = max(request.Base.DeletionSequence, r.record.GetNextDeletionSequence()-1)
	for _, pending := range r.listDeletions() {
		if pending.isApplicable || !r.log.hasDataThrough(pending.through) {
			request.Accepted = append(request.Accepted, pending.blocks...)
			request.FilterSegments = append(request.FilterSegments, pending.segments...)
			if pending.kind == table.GapRangeDeleted {
				request.WholeRanges = append(request.WholeRanges, pending.blocks...)
			}
			continue
		}
		r.addMissedDeletion(request, pending)
	}
}

func (r *Replica) addMissedDeletion(request *engine.BuildRequest, pending deletion) {
	undescribed := slices.Clone(pending.blocks)
	for _, set := range pending.keySets {
		blocks := slices.DeleteFunc(slices.Clone(pending.blocks), func(block model.LostBlock) bool { return block.File != set.File })
		undescribed = slices.DeleteFunc(undescribed, func(block model.LostBlock) bool { return block.File == set.File })
		if request.Readable == nil {
			request.Readable = r.getReadManifest()
		}
		request.Readable = table.AcceptGaps(request.Readable, blocks)
		request.Missed = append(request.Missed, engine.MissedDeletion{Blocks: blocks, Keys: &set, Through: pending.through})
	}
	if len(undescribed) > 0 {
		request.LoseRanges(engine.MissedDeletion{Blocks: undescribed, Through: pending.through})
	}
}
