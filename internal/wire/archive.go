package wire

import "github.com/pinecrest-freight/salvor/internal/model"

//msgp:vartuple SealedEnds ArchiveStats ArchiveProgress ArchiveCursor

// ArchiveStats describes the uploads of a node's current run.
type ArchiveStats struct {
	// Lag is the nanoseconds since the archive last held everything that the node's partitions had committed.
	Lag int64
	// Error is a failure that has lasted, or empty.
	Error string
	// WrittenBytes counts the keys and values of the archived entries.
	RequestCount, UploadedBytes, WrittenBytes int64
	// ReadError is a lasting failure to read the archive or the source of a restore.
	ReadError string
}

// ArchiveProgress asks a server for the cursors of the Requested partitions, or answers that.
type ArchiveProgress struct {
	Requested []model.PartitionID
	Cursors   []ArchiveCursor
}

// ArchiveCursor states that a server uploads every committed entry after Start, and that the archive has those up to Stored.
type ArchiveCursor struct {
	Partition     model.PartitionID
	Start, Stored model.Position
}

// SealedEnds asks a node to archive that partitions had no later entry at the wall time Time.
type SealedEnds struct {
	Time int64
	Ends []model.SealedEnd
}
