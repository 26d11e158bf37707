// Package replica is the PacificA state machine of one copy of one partition.
//
// It has no goroutine, clock or I/O of its own. Its node calls every method from one event loop, and
// supplies the outside world through Host.
package replica

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/proto"
	"github.com/pinecrest-freight/salvor/internal/transfer"
	"github.com/pinecrest-freight/salvor/internal/wal"
)

// Host is the node that holds a replica. No method blocks or calls back into the replica.
type Host interface {
	// Now returns monotonic time.
	Now() time.Duration
	// GetWallTime returns Unix nanoseconds.
	GetWallTime() int64
	// Go runs work on another goroutine, and then done on the event loop.
	Go(work, done func())

	// Append adds a record to the shared log, and calls replica.HandleDurable once it is prepared.
	Append(replica *Replica, header *proto.LogHeader, payload []byte) wal.LSN
	// HasSpace reports whether the log accepts entries.
	HasSpace() bool
	// Quarantine keeps the data that the truncation record at lsn removed.
	Quarantine(lsn wal.LSN, data *proto.Quarantined)
	// RetainTables deletes the partition's tables that neither keep nor the quarantine lists.
	RetainTables(partition proto.PartitionID, keep []*proto.Manifest)

	// GetOutbox returns the next message to node, for the caller to add payloadBytes of entries to.
	GetOutbox(node proto.NodeID, payloadBytes int64) *proto.Replication
	// ScheduleFlush calls replica.Flush after the current batch of events.
	ScheduleFlush(replica *Replica)
	// ScheduleChanges sends the result of replica.AppendChanges after the current batch of events.
	ScheduleChanges(replica *Replica)
	Respond(caller Caller, response proto.Response)

	// HasLease reports whether the node's lease is valid now.
	HasLease() bool
	// IsIsolated reports whether the isolation timeout has passed since the last renewal.
	IsIsolated() bool

	// RaiseAlarm reports evidence of a fault outside the fault model, or of a lossy recovery's extent.
	RaiseAlarm(text string)
	// ReportError reports a failure that the replica will retry, unless it takes the node out of service.
	ReportError(partition proto.PartitionID, err error)
	// CountCopied adds to the entry bytes received for assembly and catch-up.
	CountCopied(bytes int64)
}

// Environment is what all replicas of one run of a node share.
type Environment struct {
	Host
	Tables *transfer.Manager
	Node   proto.NodeID
	// Identity supplies the run ID and the tail epoch.
	Identity *proto.Identity
	// StallTimeout is how long a primary waits for a follower's progress before it asks to drop it.
	StallTimeout     time.Duration
	IsolationTimeout time.Duration

	// TickCount is the number of the node's ticks.
	TickCount uint64
	// CatchUpWindow, if positive, lowers the entry bytes in flight to a learner, to leave the link to live writes.
	CatchUpWindow int64

	// salvageCount makes the file identifiers of each salvage unique within the run.
	salvageCount uint64
	retries      retrySet
	// replicatedAt is when a replica last accepted entries, or learned that a follower has prepared some.
	replicatedAt time.Duration
	// scratch spares an allocation for each stored entry.
	scratch struct {
		header proto.LogHeader
		entry  proto.EntryHeader
	}
}

// Caller identifies a client request that awaits its response.
type Caller struct {
	Connection uint64
	ID         uint64
	// Size is the request's share of the node's bound on pending bytes.
	Size int
	// SampledAt is the arrival time of a write whose latency the node measures, and otherwise 0.
	SampledAt time.Duration
	Partition proto.PartitionID
}
