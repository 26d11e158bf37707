// Package marks is a node's side of remote marks: the Sender of its own, and the Store of those that it holds for other nodes.
//
// A node's replicas learn that a record is durable only once every mark holder has stored a mark at or above it. The
// marks then show, after a power cut, whether the log has lost a record that was acknowledged (journal/remote-marks.md).
package marks

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/wal"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// Host is the node of a Sender or a Store.
type Host interface {
	Now() time.Duration
	RunAfter(delay time.Duration, callback func())
	GetIdentity() *model.Identity
	// GetDefinition may return nil.
	GetDefinition() *model.Definition
	// AppendLastDecrees appends to decrees the elements of model.MarkContent.Decrees for the replicas of scope.
	AppendLastDecrees(decrees []byte, scope model.MarkScope) []byte
	// GetOutbox returns the next message to peer.
	GetOutbox(peer model.NodeID, payloadBytes int64) *wire.Replication
	SendPing(peer model.NodeID, ping *wire.HolderPing)
	// ScheduleReport has a heartbeat sent after this batch of events.
	ScheduleReport()
	// FindSharedPartition returns a partition whose write set has the node and member. It tries hint first.
	FindSharedPartition(member model.Member, hint model.PartitionID) (partition model.PartitionID, isFound bool)

	HasSpace() bool
	AppendRecord(header *model.LogHeader) wal.LSN
	// GetPreparedLSN returns the log's last prepared record.
	GetPreparedLSN() wal.LSN
	// RunWhenDurable calls callback, at once or later, when every record appended so far is prepared.
	RunWhenDurable(callback func())
	// ReleaseRecords follows a possible rise of Sender.GetMarkedLSN.
	ReleaseRecords()
}
