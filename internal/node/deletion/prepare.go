package deletion

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
)

// maxDeletionSize bounds the encoding of one deletion, which stays in the record, and maxKeySetSize separately that of its key sets
// in the record, or of one of their pages.
const maxDeletionSize, maxKeySetSize = 256 << 10, 128 << 10

// PrepareDeletion calls done with a deletion of blocks from the present checkpoint, and its pages. The deletion may be nil
// if that checkpoint changes meanwhile.
func (s *Set) PrepareDeletion(blocks []model.LostBlock, done func(*model.Deletion, []model.KeySetPage, error)) {
	manifest := s.replica.GetManifest()
	s.env.Tables.ReadLostFilterSegments(s.partition, manifest, blocks, func(segments []model.FilterSegment, err error) {
		if err != nil || s.replica.GetManifest() != manifest {
			done(nil, nil, err)
			return
		}
		deletion := s.newDeletion(blocks, segments)
		deletion.LastWrites, deletion.Time = findLastWrites(manifest, deletion.Blocks), s.env.GetWallTime()
		readable := table.HideLostBlocks(manifest, deletion.Blocks, getGapKind(deletion), deletion.FilterSegments...)
		ballot := s.replica.GetBallot()
		s.env.Tables.DescribeDeletedKeys(s.partition, readable, deletion.Blocks, func(sets []model.DeletedKeySet) {
			deletion.KeySets = sets
			done(deletion, moveKeySetsToPages(deletion, ballot, s.PageSize), nil)
		})
	})
}

// newDeletion returns the deletion of as many of blocks as one can hold.
func (s *Set) newDeletion(blocks []model.LostBlock, segments []model.FilterSegment) *model.Deletion {
	deletion := &model.Deletion{
		Sequence: s.replica.GetRecord().GetNextDeletionSequence(), Blocks: blocks, Checkpoint: s.replica.GetManifest().GetDigest(), Through: s.replica.GetManifest().Position.Decree,
		UsesFilter: true, FilterSegments: segments,
	}
	for len(model.Append(nil, deletion)) > maxDeletionSize {
		blocks = blocks[:len(blocks)/2]
		deletion.Blocks = blocks
	}
	deletion.AppliesByFile = !slices.ContainsFunc(blocks, s.isBelowGap)
	return deletion
}

// isBelowGap reports whether a gap of the checkpoint hides a part of block. The files above a gap may have copies of those records.
func (s *Set) isBelowGap(block model.LostBlock) bool {
	fileIndex := s.findFileIndex(block.File)
	return fileIndex >= 0 && slices.ContainsFunc(s.replica.GetManifest().Gaps, func(gap model.Gap) bool {
		return gap.Depth <= fileIndex && gap.Lost.Keys.Overlaps(block.Keys)
	})
}

// NewRetroactiveDeletion returns the deletion of blocks that cluster version 1 has deleted without one.
func (s *Set) NewRetroactiveDeletion(blocks []model.LostBlock) *model.Deletion {
	deletion := s.newDeletion(blocks, nil)
	deletion.Checkpoint, deletion.UsesFilter, deletion.IsRetroactive = model.Digest{}, false, true
	return deletion
}
