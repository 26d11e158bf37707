// Package component has what a replica and its components share. A component owns one part of a replica's state, reads the
// rest through View, and has no goroutine, clock or I/O of its own.
package component

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/kv"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// Runtime is the node's event loop. No method blocks or calls back.
type Runtime interface {
	// Now returns monotonic time.
	Now() time.Duration
	// GetWallTime returns Unix nanoseconds.
	GetWallTime() int64
	// Go runs work on another goroutine, and then done on the event loop.
	Go(work, done func())
	// ReportError reports a failure that the replica will retry, unless it takes the node out of service.
	ReportError(partition model.PartitionID, err error)
}

// Shared is the state of one run of a node that its replicas' components read.
type Shared struct {
	Runtime
	kv.Environment
	Node model.NodeID
	// Identity supplies the run ID, the tail epoch and the cluster's definition.
	Identity         *model.Identity
	IsolationTimeout time.Duration
	// FullNodes is the newest wire.Assignment.FullNodes.
	FullNodes []model.NodeID
	// LoneFullNodes is the newest wire.Assignment.LoneFullNodes.
	LoneFullNodes []model.NodeID
	// DownNodes is the newest wire.Assignment.DownNodes.
	DownNodes []model.NodeID
	// MemoryTableSize is the part of the setting memory_table_size for which the node has memory.
	MemoryTableSize int64
	// FreeBytes is the last measurement of the disk's free space.
	FreeBytes int64
	// RestoreFlushSize is the size of entries from the archive at which an assembler writes a table.
	RestoreFlushSize int64
}

// IsRunning reports whether the copy of record on node counts as running.
func (s *Shared) IsRunning(record *model.Record, node model.NodeID) bool {
	return node == s.Node || record.FindCopy(node) != nil && !slices.Contains(s.DownNodes, node)
}

// RetryInterval is how long a replica waits for an answer before it repeats a message.
const RetryInterval = 300 * time.Millisecond

// View is a component's read access to its replica.
type View interface {
	GetPartition() model.PartitionID
	// GetRecord returns the newest known record, or nil.
	GetRecord() *model.Record
	// GetGrant returns the role that the replica holds now, under GetBallot.
	GetGrant() model.Copy
	GetBallot() model.Ballot
	// GetManifest returns the current checkpoint.
	GetManifest() *model.Manifest
	GetCommittedDecree() model.Decree
	GetLastDecree() model.Decree
	// GetEntriesThrough returns the entries after the checkpoint, up to decree.
	GetEntriesThrough(decree model.Decree) []model.Entry
	// HasDataThrough reports whether a checkpoint at decree replaces tables or writes of the replica.
	HasDataThrough(decree model.Decree) bool
}
