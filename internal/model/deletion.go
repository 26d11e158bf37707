package model

import (
	"bytes"
	"slices"
	"time"
)

//msgp:vartuple Deletion FilterSegment DeletedKeySet PagedKeySets KeySetPage

// DeleteRetention is how long after an approval the tables keep every delete, so that a replay from quarantine can tell a deleted key.
const DeleteRetention = 14 * 24 * time.Hour

// Deletion makes the keys of approved lost blocks absent. It is part of the record, so it binds every copy, however
// stale, until the copy's checkpoint includes it.
type Deletion struct {
	// Sequence numbers a partition's deletions from 1. A checkpoint that includes one includes all earlier ones.
	Sequence uint64
	Blocks   []LostBlock
	// Checkpoint is the digest of the manifest from which the blocks are deleted. It is zero for a summary of several
	// deletions, which has one block with a range that covers them all.
	Checkpoint Digest
	// Through is the decree of that manifest. Later writes are not deleted.
	Through Decree
	// UsesFilter spares the keys that the filter of a block's table excludes. Without it, the block's whole range is deleted.
	// It and the next fields are zero in a deletion from before cluster version 3.
	UsesFilter bool
	// IsRetroactive is set for the approvals of cluster version 1, which were applied without a Deletion. Checkpoint is zero,
	// and the Keys of a block are only bounds.
	IsRetroactive bool
	// FilterSegments holds the parts of filters that lie in Blocks, and that the primary could still read.
	FilterSegments []FilterSegment
	// AppliesByFile is set if no gap of that manifest lies above one of Blocks. No newer table then has a copy of the
	// block's records, so an older checkpoint with the block's file deletes the same keys.
	AppliesByFile bool
	// KeySets tells any other checkpoint which keys are deleted. It lacks the files whose set was unreadable.
	KeySets []DeletedKeySet
	// Paged replaces KeySets that are too large for a record.
	Paged *PagedKeySets
	// LastWrites has one element for each file of Blocks, and Time is the primary's wall time. Both need MaskVersion.
	LastWrites []LastWrite
	Time       int64
}

// PagedKeySets names the pages whose concatenation encodes a Deletion that has only KeySets.
type PagedKeySets struct {
	// ID is a hash of that encoding, of the deletion's sequence and of its primary's ballot. It is not 0.
	ID        uint64
	PageCount int
}

// KeySetPage is one page of the PagedKeySets with ID.
type KeySetPage struct {
	ID    uint64
	Index int
	Data  []byte
}

// CountStagedPages returns how many pages of the PagedKeySets with id the metadata has stored for the next deletion.
func (r *Record) CountStagedPages(id uint64) int {
	if r.StagedKeySets == nil || r.StagedKeySets.ID != id {
		return 0
	}
	return r.StagedKeySets.PageCount
}

// DeletedKeySet describes the keys that a deletion makes absent within the ranges of its blocks of File: those that Filter may
// contain, except for SparedHashes. Every other key of those ranges keeps its record.
type DeletedKeySet struct {
	File FileID
	// Filter holds all segments of a Bloom filter. If it is empty, it excludes no key.
	Filter []byte
	// SparedHashes holds the sorted XXH3 hashes of keys.
	SparedHashes []uint64
	// UndecidedRanges holds the ranges of the primary's other lost blocks. In those, a key of the set is either absent or DAMAGED.
	UndecidedRanges []KeyRange
}

// FilterSegment is one segment of a table's Bloom filter.
type FilterSegment struct {
	File  FileID
	Index int64
	Data  []byte
}

// GetNextDeletionSequence returns the Sequence that the record's next deletion must have.
func (r *Record) GetNextDeletionSequence() uint64 {
	if len(r.Deletions) == 0 {
		return 1
	}
	return r.Deletions[len(r.Deletions)-1].Sequence + 1
}

// HasApprovalWithoutDeletion reports whether Deletions lacks an approved block, as it does those of cluster version 1.
func (r *Record) HasApprovalWithoutDeletion() bool { return len(r.ListApprovalsWithoutDeletion()) > 0 }

// ListApprovalsWithoutDeletion returns a copy of AcceptedBlocks without the blocks of Deletions.
func (r *Record) ListApprovalsWithoutDeletion() []LostBlock {
	var deleted []LostBlock
	for _, deletion := range r.Deletions {
		deleted = append(deleted, deletion.Blocks...)
	}
	slices.SortFunc(deleted, LostBlock.Compare)
	return slices.DeleteFunc(slices.Clone(r.AcceptedBlocks), func(block LostBlock) bool { return block.IsIn(deleted) })
}

// IsSummary reports whether the deletion replaces several others.
func (d Deletion) IsSummary() bool { return d.Checkpoint == Digest{} && !d.IsRetroactive }

// ListUndescribedBlocks returns a copy of Blocks without those whose file has a key set.
func (d Deletion) ListUndescribedBlocks() []LostBlock {
	return slices.DeleteFunc(slices.Clone(d.Blocks), func(block LostBlock) bool {
		return slices.ContainsFunc(d.KeySets, func(set DeletedKeySet) bool { return set.File == block.File })
	})
}

// AddUpperBound returns the same keys as a range that has an End.
func (r KeyRange) AddUpperBound() KeyRange {
	if len(r.End) == 0 {
		r.End = bytes.Repeat([]byte{0xff}, MaxKeySize)
	}
	return r
}
