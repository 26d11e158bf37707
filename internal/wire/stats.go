package wire

import (
	"math"

	"github.com/pinecrest-freight/salvor/internal/model"
)

//msgp:vartuple NodeStats PartitionBytes PartitionList PartialCopy WriteRate RebuildReport Budget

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
	LocalError       string
	SyncedDefinition model.RetiredList
	// Archive is nil without an archive.
	Archive *ArchiveStats
	// UsesReserve is set while the disk has only the space that deletes need.
	UsesReserve bool
	// CredentialFailure tells why the node cannot reload its credentials or store a revocation.
	CredentialFailure string
	// HasUnsyncedDefinition is set while the disk lacks the definition that the run has applied.
	HasUnsyncedDefinition bool
	// ReserveLevel is the highest since UsesReserve began.
	ReserveLevel uint8
}

// Values of NodeStats.ReserveLevel. They matter to a node whose peers have space.
const (
	// ReserveSpare means that the disk can take further values, and still has room for deletes.
	ReserveSpare uint8 = iota
	// ReserveNeeded makes the node's write sets of two refuse values.
	ReserveNeeded
	// ReserveShrinking means that a quarter of the reserve is gone too.
	ReserveShrinking
)

// PartitionBytes is a number of bytes of one partition.
type PartitionBytes struct {
	Partition model.PartitionID
	Bytes     int64
}

// PartitionList is a sorted list of partitions.
type PartitionList struct {
	Partitions []model.PartitionID
}

// PartialCopy is a copy that has no role at Epoch, no checkpoint and no entry.
type PartialCopy struct {
	Partition model.PartitionID
	Epoch     model.Epoch
	// Files lists its complete and its partial tables.
	Files []model.FileID
}

// WriteRate is the writes per second that clients offer to one partition.
type WriteRate struct {
	Partition model.PartitionID
	Rate      float64
}

// RebuildReport is what the rebuild scheduler needs to know of a node's current run.
type RebuildReport struct {
	// Copies has the table bytes that each new copy lacks, and Sizes the changed sizes of served partitions.
	Copies, Sizes            []PartitionBytes
	BytesReceived, BytesSent int64
	FreeBytes                int64
	// Rate is the node's budget in bytes per second, and LiveP99 its write p99 in nanoseconds.
	Rate, LiveP99 int64
	// InConflict is set while the p99 exceeds the latency budget, and the rate may fall no further.
	InConflict bool
	// Zone is that of the node's line in its cluster file.
	Zone string
	// Held lists the partitions of which the node has a checkpoint or an entry. It may be nil if that has not changed.
	Held *PartitionList
	// PartialCopies lists those that await their deletion.
	PartialCopies []PartialCopy
	// WriteRates covers the partitions of which the node is the lone reader, about once a second.
	WriteRates []WriteRate
	// Host is that of the node's line in its cluster file.
	Host string
	// ReclaimableBytes is the part of the tables that counts as free space, since merges will free it.
	ReclaimableBytes int64
	// ClusterClientPort is the port on which the node serves RESP to cluster clients, or 0. It needs model.ClusterPortVersion.
	ClusterClientPort uint16
}

// GetAvailableBytes returns the space that the node can give to new copies and to its reserve.
func (r *RebuildReport) GetAvailableBytes() int64 {
	return r.FreeBytes + min(r.ReclaimableBytes, math.MaxInt64-r.FreeBytes) // A file system may report unlimited space.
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

// ExhaustionAlarmPrefix starts the alarm of a node whose disk is unusable for lack of descriptors or memory.
const ExhaustionAlarmPrefix = "the node stores no write until it has descriptors and memory: "
