// Package rereplication decides which copies to create or move, where, and in which order. It is pure.
//
// The metadata leader runs one Scheduler. Nodes report what they hold and lack, so a new leader loses nothing. Each node
// finds its own rate (package pacing).
package rereplication

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/meta/assignment"
	"github.com/pinecrest-freight/salvor/internal/meta/leadership"
	"github.com/pinecrest-freight/salvor/internal/meta/liveness"
	"github.com/pinecrest-freight/salvor/internal/meta/partitions"
	metastate "github.com/pinecrest-freight/salvor/internal/meta/state"
	"github.com/pinecrest-freight/salvor/internal/model"
)

// DefaultDeadline and DefaultLatencyFactor apply until an operator sets others.
const (
	DefaultDeadline      = time.Hour
	DefaultLatencyFactor = 1.5
)

// Scheduler is one leadership's view of the incomplete and the missing copies.
type Scheduler struct {
	leader        *leadership.View
	runs          *liveness.Tracker
	table         *partitions.Table
	outbox        *assignment.Outbox
	proposeRecord func(next *model.Record)

	state      *metastate.State
	nodes      []*nodeState
	partitions []partitionState

	// queue holds the queued requests, and some withdrawn ones. active lists the partitions whose copies may be running.
	queue    []*Request
	isSorted bool
	active   []model.PartitionID
	// hasChanged is set when a pass over the queue may admit a copy. The next one waits until nextAdmissionAt.
	hasChanged      bool
	nextAdmissionAt time.Duration

	view          Cluster
	viewExpiresAt time.Duration
	budget        budgetState
	balance       balanceState
}

// NewScheduler returns a Scheduler without nodes and partitions.
func NewScheduler(
	leader *leadership.View, runs *liveness.Tracker, table *partitions.Table, outbox *assignment.Outbox, proposeRecord func(*model.Record),
) *Scheduler {
	return &Scheduler{leader: leader, runs: runs, table: table, outbox: outbox, proposeRecord: proposeRecord, state: leader.State}
}

// AddNode adds the node with the next identifier.
func (s *Scheduler) AddNode() {
	s.nodes = append(s.nodes, &nodeState{node: model.NodeID(len(s.nodes))})
}

// AddPartition adds the partition with the next identifier.
func (s *Scheduler) AddPartition() { s.partitions = append(s.partitions, partitionState{}) }
