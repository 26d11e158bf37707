// Package replica is the PacificA state machine of one copy of one partition.
//
// It has no goroutine, clock or I/O of its own. Its node calls every method from one event loop, and
// supplies the outside world through Host.
package replica

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/kv"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/checkpoint"
	"github.com/pinecrest-freight/salvor/internal/node/component"
	"github.com/pinecrest-freight/salvor/internal/storage/wal"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// Host is the node that holds a replica. No method blocks or calls back into the replica.
type Host interface {
	// Append adds a record to the shared log, and calls replica.HandleReleased once it may be acknowledged.
	Append(replica *Replica, header *model.LogHeader, payload []byte) wal.LSN
	// RunAfter runs callback on the event loop after delay.
	RunAfter(delay time.Duration, callback func())
	// HasSpace reports whether the log accepts entries.
	HasSpace() bool
	// IsLogOutOfSpace reports whether the log prepares no record at all.
	IsLogOutOfSpace() bool
	// Quarantine keeps the data that the truncation record at lsn removed.
	Quarantine(lsn wal.LSN, data *model.Quarantined)
	// QuarantineMaskedRecords is as in approval.SearchHost.
	QuarantineMaskedRecords(id uint64, item *model.Quarantined)
	// ReadQuarantine calls done with the partition's items, oldest first, without those that are damaged. After any
	// other error it does not call done, since no answer would be evidence. The caller must not change the items.
	ReadQuarantine(partition model.PartitionID, done func([]*model.Quarantined))
	// ReleaseQuarantine removes the item of the truncation record at lsn, and alarm. After false, the caller tries again.
	ReleaseQuarantine(lsn wal.LSN, truncation *model.Truncation, alarm string) bool
	// RetainTables deletes the partition's tables that neither keep nor the quarantine lists.
	RetainTables(partition model.PartitionID, keep []*model.Manifest)

	// GetOutbox returns the next message to node, for the caller to add payloadBytes of entries to.
	GetOutbox(node model.NodeID, payloadBytes int64) *wire.Replication
	// ScheduleFlush calls replica.Flush after the current batch of events.
	ScheduleFlush(replica *Replica)
	// ScheduleChanges sends the result of replica.AppendChanges after the current batch of events.
	ScheduleChanges(replica *Replica)
	// ScheduleCommitReport sends the result of replica.GetProgress to the metadata leader soon.
	ScheduleCommitReport(replica *Replica)
	Respond(caller Caller, response wire.Response)
	// AddPendingBytes counts size more bytes of a Caller.Size. It returns false if the node is then overloaded.
	AddPendingBytes(size int) bool

	// WatchPeer reports that an acknowledgement of node is overdue.
	WatchPeer(node model.NodeID)
	// IsLinkBehind reports whether a late probe shows that entries from before sentAt may still be on their way to node.
	IsLinkBehind(node model.NodeID, sentAt time.Duration) bool
	// GetDisputedTime returns the model.Entry.Disputed of a new entry.
	GetDisputedTime() model.ClusterTime
	// HasLease reports whether the node's lease is valid now.
	HasLease() bool
	// IsIsolated reports whether the isolation timeout has passed since the last renewal.
	IsIsolated() bool
	// HasLostHolders reports whether the node has had neither a lease nor enough mark holders for model.HolderPingTimeout.
	HasLostHolders() bool

	// RaiseAlarm reports, until the run ends, a refused entry or a copy that awaits a salvage.
	RaiseAlarm(text string)
	// RaiseLastingAlarm reports, across restarts, writes in quarantine that the partition may lack.
	RaiseLastingAlarm(partition model.PartitionID, text string)
	// StoreContradiction has the partition stopped, and calls done once a restart would not forget found.
	StoreContradiction(found *model.Contradiction, done func())
	// CountCopied adds to the entry bytes received for assembly and catch-up.
	CountCopied(bytes int64)
}

// Environment is what all replicas of one run of a node share.
type Environment struct {
	Host
	component.Shared
	// StallTimeout is how long a primary waits for a follower's progress before it asks to drop it.
	StallTimeout time.Duration
	// LastCommitDuration is how long the node's last group commit was awaited, in whole ticks and with an upper bound.
	// It decays while the log is idle.
	LastCommitDuration time.Duration

	// Confirmed is the revision of the newest confirmed assignment. IsUnconfirmed is set from a later one until the node has synced
	// that it is confirmed too. Meanwhile no replica accepts, acknowledges or commits a write.
	Confirmed     model.Revision
	IsUnconfirmed bool
	// MemoryShare is the memory table size for each of the node's replicas, or 0 before the first tick.
	MemoryShare int
	// TickCount is the number of the node's ticks.
	TickCount uint64
	// CatchUpWindow, if positive, lowers the entry bytes in flight to a learner, to leave the link to live writes.
	CatchUpWindow int64
	// OnRelease, if not nil, receives the entries that a checkpoint replaces.
	OnRelease func(ReleasedEntries)

	transactions transactionQueue
	// restoreFlushCount makes the file identifiers of each assembler's flush unique within the run.
	restoreFlushCount uint64
	retries           retrySet
	mergeTurn         checkpoint.MergeTurn
	// retainers includes each primary that retains entries for a learner.
	retainers []*Replica
	// scratch spares an allocation for each stored entry.
	scratch struct {
		header model.LogHeader
		entry  model.EntryHeader
	}
}

// Caller identifies a client request that awaits its response.
type Caller struct {
	Connection uint64
	ID         uint64
	// Size is the request's share of the node's bound on pending bytes.
	Size      int
	ArrivedAt time.Duration
	Key       []byte
	Partition model.PartitionID
	Operation wire.Operation
	// IsSampled is set for a write whose latency paces the background work.
	IsSampled  bool
	expiryWait kv.ExpiryWait
}
