package wire

//msgp:vartuple ArchiveStats

// ArchiveStats describes the uploads of a node's current run.
type ArchiveStats struct {
	// Lag is the nanoseconds since the archive last held everything that the node's partitions had committed.
	Lag int64
	// Error is a failure that has lasted, or empty.
	Error string
	// WrittenBytes counts the keys and values of the archived entries.
	RequestCount, UploadedBytes, WrittenBytes int64
}
