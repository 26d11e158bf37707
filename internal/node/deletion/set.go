// Package deletion applies approved deletions to the reads and flushes of a replica.
//
// An approved lost block takes effect as a model.Deletion in the record. A replica with the checkpoint that the deletion
// names reads the block's keys as absent at once, and its next flush removes them.
//
// A replica whose checkpoint lacks the block's file refuses the keys of the deletion's key set while it fetches the tables of its
// pending install. If it has none, or no copy supplies them, its flush deletes those keys. Without a key set it refuses the
// block's whole range, and its flush makes that a new lost block.
//
// A record holds only the newest deletions whole. A server that has missed others first fetches them from the metadata leader.
// Key sets that exceed a page are never in the record: the metadata stores their pages before the deletion.
package deletion

import (
	"bytes"
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/component"
	"github.com/pinecrest-freight/salvor/internal/node/install"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// Set holds the deletions of a replica's record that its checkpoint does not include.
type Set struct {
	// PageSize is the size of a model.KeySetPage. Only tests lower it.
	PageSize int

	env       *component.Shared
	partition model.PartitionID
	replica   component.View
	installer *install.Installer
	cache     deletionCache
	fetch     fetchState
}

// NewSet returns the set of replica.
func NewSet(env *component.Shared, replica component.View, installer *install.Installer) Set {
	return Set{PageSize: maxKeySetSize, env: env, partition: replica.GetPartition(), replica: replica, installer: installer}
}

// HasPending reports whether the set has a deletion.
func (s *Set) HasPending() bool { return len(s.listDeletions()) > 0 }

// HasPendingAfter reports whether a deletion may cover a write after decree.
func (s *Set) HasPendingAfter(decree model.Decree) bool {
	return slices.ContainsFunc(s.listDeletions(), func(pending deletion) bool { return pending.through > decree })
}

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
	// nextQuery names the first deletion or page to fetch, or is nil.
	nextQuery *wire.DeletionQuery
	// readable, unless it is nil, is the result of GetReadManifest while FindCommittedInstall returns installed.
	readable, installed *model.Manifest
}

// listDeletions returns the deletions that the checkpoint does not include.
func (s *Set) listDeletions() []deletion {
	cache, record, own := &s.cache, s.replica.GetRecord(), s.replica.GetManifest()
	if cache.record != record || cache.manifest != own {
		*cache = deletionCache{record: record, manifest: own}
		if s.fetch.answers != nil && (s.fetch.ballot != record.Ballot || own.DeletionSequence+1 >= record.GetNextDeletionSequence()) {
			s.fetch = fetchState{}
		}
		for _, stored := range record.Deletions {
			if stored.Sequence > own.DeletionSequence {
				for _, missed := range s.expandDeletion(&stored) {
					s.addPagedKeySets(&missed)
					cache.deletions = s.appendDeletion(cache.deletions, &missed)
				}
			}
		}
	}
	if installed := s.installer.FindCommittedInstall(); installed != nil {
		return s.appendUnrecordedDeletions(slices.Clip(cache.deletions), installed.AcceptedBlocks, installed.Position.Decree)
	}
	return cache.deletions
}

func (s *Set) appendDeletion(deletions []deletion, stored *model.Deletion) []deletion {
	if stored.IsRetroactive {
		return s.appendUnrecordedDeletions(deletions, stored.Blocks, stored.Through)
	}
	return append(deletions, deletion{
		blocks: stored.Blocks, through: stored.Through, isApplicable: s.isApplicable(stored), kind: getGapKind(stored),
		segments: stored.FilterSegments, keySets: stored.KeySets,
	})
}

// isApplicable reports whether the checkpoint shows which keys stored deletes.
func (s *Set) isApplicable(stored *model.Deletion) bool {
	return stored.Checkpoint == s.replica.GetManifest().GetDigest() ||
		stored.AppliesByFile && !slices.ContainsFunc(stored.Blocks, func(block model.LostBlock) bool { return !s.holdsOnlyInFile(block) })
}

// holdsOnlyInFile reports whether the checkpoint has the file of block, and no newer file that may have the same records. The
// inputs of an unfinished full merge do, and its last step removes them.
func (s *Set) holdsOnlyInFile(block model.LostBlock) bool {
	files, index := s.replica.GetManifest().Files, s.findFileIndex(block.File)
	return index >= 0 && !slices.ContainsFunc(files[:index], func(newer model.TableFile) bool {
		return newer.Through.Decree <= files[index].Through.Decree && table.GetFileKeys(&newer).Overlaps(block.Keys)
	})
}

// appendUnrecordedDeletions adds the approvals of blocks that cluster version 1 has applied by the decree through. They name
// no checkpoint, so only the replica's own can tell their keys.
func (s *Set) appendUnrecordedDeletions(deletions []deletion, blocks []model.LostBlock, through model.Decree) []deletion {
	own := s.replica.GetManifest()
	for _, block := range own.ListMissedApprovals(&model.Manifest{AcceptedBlocks: blocks}) {
		if isDeleted(deletions, block) {
			continue
		}
		gapIndex := slices.IndexFunc(own.Gaps, func(gap model.Gap) bool { return gap.Lost.Compare(block) == 0 && !gap.Accepted })
		isApplicable, bounds := gapIndex >= 0 || s.findFile(block.File) != nil, block.Keys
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

func (s *Set) findFileIndex(id model.FileID) int {
	return slices.IndexFunc(s.replica.GetManifest().Files, func(file model.TableFile) bool { return file.ID == id })
}

// findFile returns the checkpoint's file id, or nil.
func (s *Set) findFile(id model.FileID) *model.TableFile {
	if index := s.findFileIndex(id); index >= 0 {
		return &s.replica.GetManifest().Files[index]
	}
	return nil
}

// HasInapplicableDeletion reports whether the checkpoint fails to show the keys of a deletion.
func (s *Set) HasInapplicableDeletion() bool {
	return slices.ContainsFunc(s.listDeletions(), func(pending deletion) bool { return !pending.isApplicable })
}

// GetReadManifest returns the tables that answer reads: the checkpoint without the deleted blocks.
func (s *Set) GetReadManifest() *model.Manifest {
	manifest, deletions := s.replica.GetManifest(), s.listDeletions()
	cache, installed := &s.cache, s.installer.FindCommittedInstall()
	if cache.readable != nil && cache.installed == installed {
		return cache.readable
	}
	for _, pending := range deletions {
		if pending.isApplicable {
			manifest = table.HideLostBlocks(manifest, slices.DeleteFunc(slices.Clone(pending.blocks), component.HasUnknownKeys), pending.kind, pending.segments...)
		}
	}
	cache.readable, cache.installed = manifest, installed
	return manifest
}

// ExcludeDeletedKeys returns an older checkpoint that supplies no key of a later deletion.
func (s *Set) ExcludeDeletedKeys(older *model.Manifest) *model.Manifest {
	result := older
	for _, stored := range s.replica.GetRecord().Deletions {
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

// NeedsDeletedRange reports whether request reads a key of which the replica cannot tell whether a deletion covers it.
func (s *Set) NeedsDeletedRange(request *wire.Request) bool {
	if request.Operation == wire.OperationSet && !request.Options.ReadsKey() {
		return false
	}
	for _, pending := range s.listDeletions() {
		for _, block := range pending.blocks {
			keys := block.Keys
			if component.HasUnknownKeys(block) && len(pending.bounds.End) > 0 {
				keys = pending.bounds
			} else if component.HasUnknownKeys(block) {
				keys = table.GetFileKeys(s.findFile(block.File))
			} else if pending.isApplicable {
				continue
			}
			if keys.Contains(request.Key) && !pending.sparesKey(block.File, request.Key) ||
				request.Operation.HasTransaction() && keys.Overlaps(model.GetOwnedRange(request.Key)) ||
				request.Operation == wire.OperationExport || request.Operation == wire.OperationScan && bytes.Compare(request.Key, keys.End) <= 0 {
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
