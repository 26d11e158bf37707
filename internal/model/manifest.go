package model

import (
	"bytes"
	"cmp"
	"slices"
)

//msgp:vartuple FileID TableFile Manifest KeyRange LostBlock Gap
//msgp:ignore GapFilter

// FileID names a table within its partition. One run of one primary holds each ballot, so equal
// identifiers mean equal bytes.
type FileID struct {
	Ballot   Ballot
	Sequence uint64
	// Part numbers the files that one merge writes, in key order.
	Part uint32
}

// Compare orders the file identifiers of one partition.
func (id FileID) Compare(other FileID) int {
	return cmp.Or(cmp.Compare(id.Ballot, other.Ballot), cmp.Compare(id.Sequence, other.Sequence), cmp.Compare(id.Part, other.Part))
}

// TableFile describes one immutable table.
type TableFile struct {
	ID FileID
	// Size is the file's length in bytes.
	Size int64
	// Digest covers the file's block digests, and through them every block.
	Digest Digest
	// Format is the version of the file's format.
	Format    uint8
	BlockSize int64
	// PayloadSize is the length of the sstable and its filter at the start of the file, and DataSize is the length
	// of its data blocks.
	PayloadSize int64
	DataSize    int64
	// SmallestKey and LargestKey are binary. They are strings so that TableFile is comparable.
	SmallestKey string
	LargestKey  string
	// Through is the position of the newest checkpoint that contributed to the file. Every later write is in a
	// newer file or gap. The zero Position means unknown.
	Through Position
	// SSTableSize is the part of the payload before the filter. It and the fields below are 0 in format 1.
	SSTableSize int64
	RecordCount int64
	// FilterSeed is a hash of the filter, which the checksum of each of its segments covers.
	FilterSeed uint64
	// ExpiryQuantiles holds, for 1 to ExpiryQuantileCount shares of the records' bytes, the expiry after which that many
	// have expired, or 0 if they never do.
	ExpiryQuantiles [ExpiryQuantileCount]ClusterTime
}

// Manifest is a checkpoint: the tables that hold the effect of every entry up to Position. It is
// immutable. The zero Manifest is the empty partition.
type Manifest struct {
	Position Position
	// Time is the Time of the entry at Position.
	Time int64
	// Files lists the tables, newest first.
	Files []TableFile
	// Gaps lists the key ranges that merges could not read, newest first.
	Gaps []Gap
	// AcceptedBlocks lists the approved lost blocks whose keys this manifest or a predecessor has made absent. They
	// have no Keys, and are in the order of LostBlock.Compare.
	AcceptedBlocks []LostBlock
	// Receipts answers the retries of writes up to Position. It is nil in a manifest of cluster version 1.
	Receipts *ReceiptTable
	// DeletionSequence is the Sequence of the last Deletion that the tables include, or 0.
	DeletionSequence uint64
	// ErasedBelow is above the decree of each delete that has left no record in the tables, or 0 if that is unknown.
	// KeepsDeletes makes merges keep the later deletes.
	ErasedBelow  Decree
	KeepsDeletes bool
	// LostEntries lists the newest ranges of Record.LostEntries whose writes the tables omit.
	LostEntries []DecreeRange
	// KeptDeleteSize estimates the bytes of the deletes since every copy was last in the write set.
	KeptDeleteSize int64
	// HasElements is set once a table has had an element of a collection, or an outcome.
	HasElements bool
	// OwnWriteFence is the RestoreSource.Fence of the last cluster that has added a write to restored data, or 0.
	OwnWriteFence Ballot
}

// IsEmpty reports whether every key reads as absent.
func (m *Manifest) IsEmpty() bool { return len(m.Files) == 0 && len(m.Gaps) == 0 }

// ListMissedApprovals returns the AcceptedBlocks of later that m lacks.
func (m *Manifest) ListMissedApprovals(later *Manifest) []LostBlock {
	return slices.DeleteFunc(slices.Clone(later.AcceptedBlocks), func(block LostBlock) bool { return block.IsIn(m.AcceptedBlocks) })
}

// GetSize returns the total size of the tables.
func (m *Manifest) GetSize() (size int64) {
	for index := range m.Files {
		size += m.Files[index].Size
	}
	return size
}

// Gap carries a lost block's key range forward after its file is gone. It hides that range in every
// older table and gap.
type Gap struct {
	Lost LostBlock
	// Depth is the number of the manifest's files that are newer than the gap.
	Depth int
	// Accepted is set once the loss is approved or the keys are salvaged. Keys without a newer value then read
	// as absent instead of failing.
	Accepted bool
	// Through is as in TableFile.
	Through Position
	// Filter, if set, limits the gap to the keys that the block's table may contain. It is never stored: it exists only
	// while that table does, in a merge and in the manifest that answers reads during a deletion.
	Filter *GapFilter `msg:"-"`
}

// GapFilter is the Bloom filter of a table that has lost blocks.
type GapFilter struct {
	File TableFile
	// LostBlocks lists the lost blocks that may hold a part of the filter. Of that part only Segments proves anything, even on
	// a copy that can read more.
	LostBlocks []int64
	Segments   map[int64][]byte
}

// KeyRange is the keys from Start to End, both included. An empty End means no upper bound.
type KeyRange struct {
	Start []byte
	End   []byte
}

// Contains reports whether key is in the range.
func (r KeyRange) Contains(key []byte) bool {
	return bytes.Compare(r.Start, key) <= 0 && (len(r.End) == 0 || bytes.Compare(key, r.End) <= 0)
}

// Overlaps reports whether the ranges share a key.
func (r KeyRange) Overlaps(other KeyRange) bool {
	return r.Contains(other.Start) || other.Contains(r.Start)
}

// LostBlock is a table block that no reachable copy can supply.
type LostBlock struct {
	File  FileID
	Block int64
	// Keys bounds the keys whose reads need the block.
	Keys KeyRange
}

// Compare orders lost blocks by file and index. It ignores Keys.
func (b LostBlock) Compare(other LostBlock) int {
	return cmp.Or(b.File.Compare(other.File), cmp.Compare(b.Block, other.Block))
}

// IsIn reports whether sorted, which is in the order of Compare, has the block.
func (b LostBlock) IsIn(sorted []LostBlock) bool {
	_, found := slices.BinarySearchFunc(sorted, b, LostBlock.Compare)
	return found
}
