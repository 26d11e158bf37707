package meta

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/proto"
)

//go:generate go tool msgp -file stored.go -o stored_gen.go -io=false -tests=false

//msgp:vartuple FormerDisk NodeRecord State Change LimitChange Command RebuildPolicy
//msgp:replace proto.NodeID with:uint32
//msgp:replace proto.PartitionID with:uint32
//msgp:replace proto.Generation with:uint32
//msgp:replace proto.RunID with:uint64
//msgp:replace proto.Epoch with:uint64
//msgp:replace proto.Ballot with:uint64
//msgp:replace proto.Decree with:uint64

// formatVersion is the first byte of every Raft command and snapshot. The types in this file are encoded as
// arrays in field order: append new fields, and never reorder or remove one. Version 1 lacks the newest fields.
const formatVersion = 2

// NodeRecord is a node's registration. Address.Run is 0 until the node has registered.
type NodeRecord struct {
	Address proto.NodeAddress
	// ExpelledRun is a run that lost a copy without being told, so it must never get a lease again.
	ExpelledRun    proto.RunID
	Generation     proto.Generation
	Decommissioned bool
	// Index is the Raft entry that last changed Address.
	Index uint64
	// DrainingRun is the run that is being prepared for a restart.
	DrainingRun proto.RunID
	// HighestGeneration exceeds Generation after a former disk has returned.
	HighestGeneration proto.Generation
	// FormerDisks lists the earlier generations, oldest first.
	FormerDisks []FormerDisk
	// Software is the program of Address.Run.
	Software proto.Software
}

// FormerDisk is a generation that another disk ended.
type FormerDisk struct {
	Generation proto.Generation
	LastRun    proto.RunID
}

// RebuildPolicy is the operator's settings for the rebuild. A zero field has its default.
type RebuildPolicy struct {
	Paused        bool
	Deadline      time.Duration
	LatencyFactor float64
	// FixedRate, if positive, is each node's bytes per second, in place of the controller.
	FixedRate int64
	// RestartedAt is when the deadline of running copies last started over, in Unix nanoseconds.
	RestartedAt int64
}

// State is the replicated state of the metadata service.
type State struct {
	Applied proto.Revision
	// Leaderships holds the first revision of each leadership, in order.
	Leaderships []proto.Revision
	// Rollback, when not empty, is the evidence that the log has lost entries. The service then decides nothing.
	Rollback   string
	Nodes      []NodeRecord
	Partitions []Partition
	// TermOffset is added to each Raft term. A rebuild raises it above every term of the cluster's past.
	TermOffset uint64
	Policy     RebuildPolicy
	// Definition is nil before the bootstrap, and in format version 1.
	Definition *proto.Definition
}

// Change replaces the record whose epoch precedes Record's.
type Change struct {
	Record *proto.Record
	Event  *Event
}

// LimitChange raises a decree limit within one epoch.
type LimitChange struct {
	Partition proto.PartitionID
	Epoch     proto.Epoch
	Limit     proto.Decree
}

// Command is one Raft entry.
type Command struct {
	Stamp         uint64
	Rollback      string
	Registrations []proto.Register
	Decommissions []proto.NodeID
	// Changes of epoch 1 create the partitions, in order.
	Changes  []Change
	Limits   []LimitChange
	Progress []proto.Progress
	// Rebuild replaces a state that was rolled back.
	Rebuild    *State
	Drains     []proto.NodeAddress
	Policy     *RebuildPolicy
	Definition *proto.Definition
	// Addresses locates nodes that have never registered.
	Addresses     []proto.NodeAddress
	Recommissions []proto.NodeID
}
