package proto

//msgp:vartuple NodeStats PartitionBytes RebuildReport Budget

// NodeStats are counters of a node's current run.
type NodeStats struct {
	// BytesCopied counts the entry and table bytes received to assemble, catch up or repair a replica.
	BytesCopied int64
	// BytesRemaining counts the table bytes that such transfers still have to fetch.
	BytesRemaining int64
	TableBytes     int64
	// DiskUnusable is set while the disk is full or stalled, or LocalError is set.
	DiskUnusable bool
	// Alarms describes the late survivors that contradicted a decision.
	Alarms []string
	// LocalError describes the error that keeps the node from using its files, or is empty.
	LocalError string
}

// PartitionBytes is a number of bytes of one partition.
type PartitionBytes struct {
	Partition PartitionID
	Bytes     int64
}

// RebuildReport is what the rebuild scheduler needs to know of a node's current run.
type RebuildReport struct {
	// Copies has the table bytes that each new copy lacks, and Sizes the changed sizes of served partitions.
	Copies, Sizes            []PartitionBytes
	BytesReceived, BytesSent int64
	FreeBytes                int64
	// Rate is the node's budget in bytes per second, and LiveP99 its write p99 in nanoseconds.
	Rate, LiveP99 int64
	// InConflict is set while the floor keeps the p99 above the latency budget.
	InConflict bool
}

// Budget is the metadata leader's input to a node's rate controller.
type Budget struct {
	// Active is set while any node has a copy to rebuild.
	Active, Paused bool
	// Floor is the bytes per second that meet the deadline. FixedRate, if positive, replaces the controller.
	Floor, FixedRate int64
	// LatencyFactor is the allowed write p99, as a multiple of its value without a rebuild.
	LatencyFactor float64
}
