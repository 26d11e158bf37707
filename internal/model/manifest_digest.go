package model

import "github.com/zeebo/xxh3"

//msgp:vartuple DigestedFile DigestedManifest

// DigestedManifest is the input of a manifest's digest: a Manifest as cluster version 2 encodes it. Records store such
// digests, so it never gains a field.
type DigestedManifest struct {
	Position       Position
	Time           int64
	Files          []DigestedFile
	Gaps           []Gap
	AcceptedBlocks []LostBlock
	// Receipts is nil. They follow from the position, and may be large.
	Receipts         *ReceiptTable
	DeletionSequence uint64
}

// DigestedFile is the part of a TableFile that a manifest's digest covers. The other fields follow from Digest.
type DigestedFile struct {
	ID          FileID
	Size        int64
	Digest      Digest
	Format      uint8
	BlockSize   int64
	PayloadSize int64
	DataSize    int64
	SmallestKey string
	LargestKey  string
	Through     Position
}

// GetDigest returns a digest that is equal for the same checkpoint of a partition.
func (m *Manifest) GetDigest() Digest {
	input := DigestedManifest{m.Position, m.Time, make([]DigestedFile, len(m.Files)), m.Gaps, m.AcceptedBlocks, nil, m.DeletionSequence}
	for index, f := range m.Files {
		input.Files[index] = DigestedFile{
			f.ID, f.Size, f.Digest, f.Format, f.BlockSize, f.PayloadSize, f.DataSize, f.SmallestKey, f.LargestKey, f.Through,
		}
	}
	return xxh3.Hash128(Append(nil, &input)).Bytes()
}
