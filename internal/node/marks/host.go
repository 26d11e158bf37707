// Package marks is a node's side of remote marks: the Sender of its own, and the Store of those that it holds for other nodes.
//
// A Sender is the barrier of the commit pipeline: a record is released only once every mark holder has stored a mark at or above it. The
// marks then show, after a power cut, whether the log has lost a record that was acknowledged (journal/remote-marks.md).
package marks

import (
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/commit"
	"github.com/pinecrest-freight/salvor/internal/node/replica"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// Host is what a Sender and a Store need of their node, beyond what its replicas do.
type Host interface {
	// GetReplica returns the node's copy of partition, or nil.
	GetReplica(partition model.PartitionID) *replica.Replica
	ListReplicas(scope model.MarkScope) []*replica.Replica
	SendPing(peer model.NodeID, ping *wire.HolderPing)
	// ScheduleReport has a heartbeat sent after this batch of events.
	ScheduleReport()
}

// Environment is the node of a Sender or a Store.
type Environment struct {
	Host
	// Replicas supplies the clock, the identity and the outboxes.
	Replicas *replica.Environment
	Pipeline *commit.Pipeline
}
