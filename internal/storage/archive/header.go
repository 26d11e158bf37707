package archive

import "github.com/pinecrest-freight/salvor/internal/model"

//msgp:vartuple ChunkHeader LogHeader Cursor

// ChunkHeader describes consecutive committed entries of one partition.
type ChunkHeader struct {
	Partition model.PartitionID
	// After is the position before the first entry, and Last that of the last entry.
	After, Last model.Position
	// Time is the highest Time of the entries.
	Time int64
	// EntrySize is the size of the encoded entries.
	EntrySize int64
	// Size and Digest are those of the compressed entries.
	Size   int64
	Digest model.Digest
}

// LogHeader is the envelope of a batch or a segment. The chunks follow it, in order.
type LogHeader struct {
	Chunks []ChunkHeader
	// ClusterTime is the highest committed time that the writer of a batch has seen.
	ClusterTime model.ClusterTime
	// Served lists the partitions of which the writer of a batch was the server.
	Served []model.PartitionID
	// Cursors has an element for each of Served, or none in the batch of an earlier program.
	Cursors []Cursor
	// CompleteAt is a wall time of the writer at which it had committed no entry beyond Cursors, or 0.
	CompleteAt int64
	// Revision is that of the last assignment of the writer of a batch.
	Revision model.Revision
	// SealedEnds, in the order of partitions, and SealedAt are a wire.SealedEnds.
	SealedEnds []model.SealedEnd
	SealedAt   int64
}

// Cursor is the last entry that a server has passed to this batch or an earlier object. It reveals the loss of that object.
type Cursor struct {
	Ballot model.Ballot
	Decree model.Decree
}
