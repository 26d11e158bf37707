package state

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

//go:generate go tool msgp -file stored.go -o stored_gen.go -io=false -tests=false

//msgp:vartuple UnheardDisks ReturnedDisk KnownRun HeardDisk HeardCopy HaltedLog
//msgp:vartuple FormerDisk NodeRecord State Change LimitChange HolderChange Command RebuildPolicy NodeZone
//msgp:replace model.NodeID with:uint32
//msgp:replace model.PartitionID with:uint32
//msgp:replace model.Generation with:uint32
//msgp:replace model.RunID with:uint64
//msgp:replace model.Epoch with:uint64
//msgp:replace model.Ballot with:uint64
//msgp:replace model.Decree with:uint64
//msgp:replace model.ClusterTime with:int64

// FormatVersion is the first byte of every Raft command and snapshot. The types in this file are encoded as
// arrays in field order: append new fields, and never reorder or remove one. Version 1 lacks the newest fields.
const FormatVersion = 2

// NodeRecord is a node's registration. Address.Run is 0 until the node has registered.
type NodeRecord struct {
	Address wire.NodeAddress
	// ExpelledRun is a run that lost a copy without being told, so it must never get a lease again.
	ExpelledRun    model.RunID
	Generation     model.Generation
	Decommissioned bool
	// Index is the Raft entry that last changed Address.
	Index uint64
	// DrainingRun is the run that is being prepared for a restart.
	DrainingRun model.RunID
	// HighestGeneration exceeds Generation after a former disk has returned.
	HighestGeneration model.Generation
	// FormerDisks lists the earlier generations, oldest first.
	FormerDisks []FormerDisk
	// Software is the program of Address.Run.
	Software model.Software
	// Zone is the node's power domain, or empty. Address lacks it, because clients decode that.
	Zone string
	// MarkedRuns lists the newest runs that have mark holders, oldest first.
	MarkedRuns []model.MarkedRun
	// Silences lists the newest runs that get no renewal, oldest first.
	Silences []model.Silence
	// UnchangedDisk is nonzero while Address.Run is not known to be stored on its disk. Until then the run writes no log record,
	// so a disk that names the previous run lacks nothing.
	UnchangedDisk FormerDisk
	// ForeignRevision is that of the wire.Register of Address.Run. It needs model.LineageVersion.
	ForeignRevision *model.Revision
}

// NodeZone sets NodeRecord.Zone.
type NodeZone struct {
	Node model.NodeID
	Zone string
}

// FormerDisk is a generation that another disk ended.
type FormerDisk struct {
	Generation model.Generation
	LastRun    model.RunID
	// MinEnd is an LSN that the log of LastRun reached, and that an image of it did not, or 0.
	MinEnd uint64
}

// UnheardDisks is what the last metadata rebuild lacks.
type UnheardDisks struct {
	// Nodes lists the nodes that were gone, empty or known to have lost data, and whose disks have not returned.
	Nodes []model.NodeID
	// Quorum is the lowest relocation quorum of the disks that were heard.
	Quorum int
	// DefinitionRevision is the revision that the rebuild's definition had on its node.
	DefinitionRevision model.Revision
	// KnownRuns lists the runs that the rebuild knew the unheard nodes to have had.
	KnownRuns []KnownRun
	// HeardDisks, which is indexed by node, and HaltedLog let a returning disk expose an image that was heard.
	HeardDisks []HeardDisk
	HaltedLog  *HaltedLog
}

// HeardDisk is what a disk knew when a rebuild heard it, or when it returned.
type HeardDisk struct {
	Generation model.Generation
	// Newest is the newest revision that it had seen.
	Newest model.Revision
	// Runs lists its runs that its identity or its records named, and Peers the other nodes in those records.
	Runs  []model.RunID
	Peers []model.NodeID
	// Copies is emptied once IsImage is set and each of the partitions has a loss report.
	Copies  []HeardCopy
	IsImage bool
	// EarlierRuns is that of its identity, and the last runs of the other generations that it has followed.
	EarlierRuns []model.RunID
	// ForgottenThrough and Leaderships are as in wire.RecordDump.
	ForgottenThrough model.Revision
	Leaderships      []model.Revision
	// FormerDisks and ShortDisks are those of its definition, for every node.
	FormerDisks []model.RetainedDisk
	ShortDisks  []model.RetainedDisk
}

// HeardCopy is what a HeardDisk held of one partition.
type HeardCopy struct {
	Partition model.PartitionID
	// Ballot is the highest of its record and its entries.
	Ballot    model.Ballot
	Committed model.Decree
	// IsVerified is set for model.TailVerified.
	IsVerified bool
	// NextDecree, if nonzero, is the first decree that its log lacked.
	NextDecree model.Decree
	// Last is its last entry that may have been acknowledged. LastTime is at or after the Time of that entry.
	Last     model.Position
	LastTime int64
}

// HaltedLog identifies the entries of the log that a rebuild has replaced. Its fields are those of State.
type HaltedLog struct {
	Applied     model.Revision
	Leaderships []model.Revision
	TermOffset  uint64
}

// KnownRun is a run of the disk Member. Term and Index are upper bounds on those of the entry that registered it.
// They are zero if it is only known that another disk has replaced Member after Run.
type KnownRun struct {
	Member model.Member
	Run    model.RunID
	Term   uint64
	Index  uint64
	// NamedAt, if nonzero, is the earliest entry that is known to name Run.
	NamedAt model.Revision
	// Source is the node whose record has NamedAt, unless the halted log has that entry.
	Source model.NodeID
}

// ReturnedDisk is the disk of an element of UnheardDisks.Nodes. Quorum replaces UnheardDisks.Quorum.
type ReturnedDisk struct {
	Node   model.NodeID
	Disk   FormerDisk
	Quorum int
	// Heard and KnownRuns are added to UnheardDisks.
	Heard     HeardDisk
	KnownRuns []KnownRun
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
	Applied model.Revision
	// Leaderships holds the first revision of each leadership, in order.
	Leaderships []model.Revision
	// Rollback, when not empty, is the evidence that the log has lost entries. The service then decides nothing.
	Rollback   string
	Nodes      []NodeRecord
	Partitions []Partition
	// TermOffset is added to each Raft term. A rebuild raises it above every term of the cluster's past.
	TermOffset uint64
	Policy     RebuildPolicy
	// Definition is nil before the bootstrap, and in format version 1.
	Definition *model.Definition
	// Unheard is zero before cluster version 3.
	Unheard UnheardDisks
	// Time is the committed cluster time.
	Time model.ClusterTime
	// Lineage ends at Applied. It is empty before model.LineageVersion.
	Lineage model.Lineage
	// Roster is nil before model.ConfirmedLogVersion. RosterRevision is the entry that stored it, or that started the epoch.
	Roster         *model.Roster
	RosterRevision model.Revision
	// HolderRevision is the last entry that changed the roster or replaced a disk. Earlier data may have too few holders.
	HolderRevision model.Revision
	// Confirmed is the newest Command.Confirmed of the epoch.
	Confirmed model.Revision
}

// Change replaces the record whose epoch precedes Record's.
type Change struct {
	Record *model.Record
	Event  *Event
	// Seal precedes Event if Record both seals and opens.
	Seal *Event
}

// LimitChange changes a decree limit within one epoch.
type LimitChange struct {
	Partition model.PartitionID
	Epoch     model.Epoch
	Limit     model.Decree
	// Revision, if it is the record's revision index, permits a lower Limit.
	Revision uint64
}

// HolderChange replaces the mark holders of Run, unless another run of Node has registered since.
type HolderChange struct {
	Node    model.NodeID
	Run     model.RunID
	Holders []model.MarkHolder
}

// Command is one Raft entry.
type Command struct {
	Stamp         uint64
	Rollback      string
	Registrations []wire.Register
	Decommissions []model.NodeID
	// Changes of epoch 1 create the partitions, in order.
	Changes  []Change
	Limits   []LimitChange
	Progress []wire.Progress
	// Rebuild replaces a state that was rolled back.
	Rebuild    *State
	Drains     []wire.NodeAddress
	Policy     *RebuildPolicy
	Definition *model.Definition
	// Addresses locates nodes that have never registered.
	Addresses     []wire.NodeAddress
	Recommissions []model.NodeID
	Zones         []NodeZone
	ReturnedDisk  *ReturnedDisk
	Holders       []HolderChange
	Donations     []model.Donation
	Silences      []model.Silence
	// Time raises State.Time.
	Time model.ClusterTime
	// TermOffset raises State.TermOffset.
	TermOffset uint64
	// Images lists heard disks that are exposed, and ReportedImages those whose partitions all have a loss report.
	Images         []model.NodeID
	ReportedImages []model.NodeID
	// Start makes this the first entry of a model.Leadership. It needs model.LineageVersion.
	Start *model.LeadershipStart
	// Roster replaces State.Roster.
	Roster *model.Roster
	// Confirmed is a confirmed revision, or zero. The next leader sends the holders what follows it.
	Confirmed model.Revision
}
