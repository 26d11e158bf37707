package state

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

//go:generate go tool msgp -file stored.go -o stored_gen.go -io=false -tests=false

//msgp:vartuple ReturnedDisk PriorEvidence RunStart Dispute DisputeList
//msgp:vartuple FormerDisk NodeRecord State Change LimitChange HolderChange EndedRun Command RebuildPolicy NodeZone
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
	// ForeignRevision is the last that a wire.Register has had.
	ForeignRevision *model.Revision
	// Prior is nil until a forced rebuild.
	Prior *PriorEvidence
	// Host is the node's machine, or empty.
	Host string
	// MinLogEnd is an LSN that the log must reach for Generation to continue. It is 0 unless Address.Run is read-only, and so could not show that.
	MinLogEnd uint64
}

// PriorEvidence is what a node's disk could tell about the log before the last forced rebuild, and forgets once it registers.
// A stored PriorEvidence is immutable.
type PriorEvidence struct {
	// Newest is the newest revision that the disk had applied when the rebuilt service first heard it, or zero.
	Newest model.Revision
	// Starts lists the first runs that the rebuilt service has learned of.
	Starts []RunStart
	// Generation is that of the disk that the rebuild has heard, or 0.
	Generation model.Generation
}

// RunStart has the wire.Register.LastRunEnd of Run.
type RunStart struct {
	Run        model.RunID
	LastRunEnd uint64
}

// NodeZone sets NodeRecord.Zone and NodeRecord.Host.
type NodeZone struct {
	Node model.NodeID
	Zone string
	Host string
}

// FormerDisk is a generation that another disk ended.
type FormerDisk struct {
	Generation model.Generation
	LastRun    model.RunID
	// MinEnd is an LSN that the log of LastRun reached, and that an image of it did not, or 0.
	MinEnd uint64
}

// ReturnedDisk is a disk that a metadata rebuild of cluster version 3 did not hear. Only the logs of that version have it.
type ReturnedDisk struct {
	Node             model.NodeID
	Disk             FormerDisk
	Quorum           model.RetiredNumber
	Heard, KnownRuns model.RetiredList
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
	Unheard    model.RetiredList
	// Time is the committed cluster time.
	Time model.ClusterTime
	// Lineage ends at Applied. It is empty before model.LineageVersion.
	Lineage model.Lineage
	// Roster is nil before model.LineageVersion. RosterRevision is the entry that stored it, or that started the epoch.
	Roster         *model.Roster
	RosterRevision model.Revision
	// HolderRevision is the last entry that changed the roster or replaced a disk. Earlier data may have too few holders.
	HolderRevision model.Revision
	// Confirmed is the newest Command.Confirmed of the epoch.
	Confirmed model.Revision
	// ForcedDefinition is the Definition that the last forced rebuild has stored, or nil.
	ForcedDefinition *model.Definition
	// ClockJump is the unconfirmed jump ahead of the wall clocks at TrustedTime, which may be nil.
	ClockJump   time.Duration
	TrustedTime *model.TrustedTime
	// Disputes is sorted by name.
	Disputes []Dispute
	// UnheldApproval is the newest entry with an approval or a deletion, unless it is known to be confirmed or held by more nodes than a proof may
	// leave unheard. Otherwise it is zero.
	UnheldApproval model.Revision
}

// Dispute is a node that has accepted the epoch of a rebuild, which the service has been unable to pass.
type Dispute struct {
	Name  string
	Epoch model.ServiceEpoch
	Kind  DisputeKind
}

// DisputeKind tells what the disk of a Dispute has of the epochs above the log's.
type DisputeKind uint8

const (
	// DisputePromise has no entry.
	DisputePromise DisputeKind = iota
	// DisputeIntactDisk has had entries, and passing them costs it no copy.
	DisputeIntactDisk
	// DisputeChangedDisk has entries, and would start a new generation.
	DisputeChangedDisk
	// DisputeOtherSource has had entries, and does not show that a single rebuild of this log has made them.
	DisputeOtherSource
)

// DisputeList replaces State.Disputes.
type DisputeList struct {
	Disputes []Dispute
}

// Change replaces the record whose epoch precedes Record's.
type Change struct {
	Record *model.Record
	Event  *Event
	// Seal precedes Event if Record both seals and opens.
	Seal *Event
	// Page is the page that Record adds to StagedKeySets, or nil.
	Page *model.KeySetPage
	// Proven, unless nil, replaces the history, the donations, the deletions and any pages of a suspended partition. A
	// repeated rebuild has read them from the log that Record continues. It has no Record.
	Proven *Partition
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

// EndedRun sets the model.MarkedRun.PeerRuns of Run.
type EndedRun struct {
	Node     model.NodeID
	Run      model.RunID
	PeerRuns []model.RunID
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
	TermOffset             uint64
	Images, ReportedImages model.RetiredList
	// Start makes this the first entry of a model.Leadership.
	Start *model.LeadershipStart
	// Roster replaces State.Roster.
	Roster *model.Roster
	// Confirmed is a confirmed revision, or zero. The next leader sends the holders what follows it.
	Confirmed model.Revision
	// Lineage replaces State.Lineage before Start applies. A repeated rebuild inserts the leaderships that a forced one has missed.
	Lineage *model.Lineage
	// EndedRuns accompanies Registrations.
	EndedRuns []EndedRun
	// ClockJump and TrustedTime replace those of State if TrustedTime is not nil. Earlier programs have stored ClockJump with Time.
	ClockJump   time.Duration
	TrustedTime *model.TrustedTime
	Disputes    *DisputeList
	// HeldApproval, if it is State.UnheldApproval, ends that.
	HeldApproval *model.Revision
	// SwappedNodes is empty, or has two IDs whose names Definition exchanges.
	SwappedNodes []model.NodeID
}
