package proto

//msgp:vartuple Startup Register Registered Redirect Progress NodeStats Heartbeat ChangeRequest Assignment
//msgp:vartuple RecordDump FenceItem Fence FenceReply Task TaskReply QuarantineItem ScrubCounts
//msgp:vartuple PartitionBytes RebuildReport Budget

// Startup tells when a run passed each step of its start, in Unix nanoseconds.
type Startup struct {
	// Started precedes the replay of the log, and Replayed follows it.
	Started, Replayed int64
}

// Register is a node's idempotent compare-and-swap of its run (I5).
type Register struct {
	// Address has the new run.
	Address NodeAddress
	LastRun RunID
	// Replaces is the registered run that a disk without continuity ends. It is learned from Registered, so
	// the late message of a dead process cannot end its successor.
	Replaces RunID
	// Stored marks the completion of a registration that an earlier run stored. It never starts a
	// generation.
	Stored bool
	// Newest is the newest revision on the node's disk.
	Newest  Revision
	Startup Startup
}

// Registered answers Register, and a Heartbeat of a run that is not the registered one.
type Registered struct {
	Run        RunID
	Generation Generation
	// Current is the registered run. It is Run when the registration was stored.
	Current RunID
	// Refusal, when not empty, tells why the run must end.
	Refusal string
}

// Redirect tells who leads the metadata service. A member sends it to each node when that connects, and
// whenever the member gains or loses the leadership.
type Redirect struct {
	// Leader is the leader's name, or empty when it is unknown.
	Leader string
	// Term is nonzero when the sender is the leader.
	Term uint64
}

// Progress is a primary's committed point, which the metadata service saves lazily.
type Progress struct {
	Partition PartitionID
	Ballot    Ballot
	Committed Decree
}

// NodeStats are counters of a node's current run.
type NodeStats struct {
	// BytesCopied counts the entry and table bytes received to assemble, catch up or repair a replica.
	BytesCopied int64
	// BytesRemaining counts the table bytes that such transfers still have to fetch.
	BytesRemaining int64
	TableBytes     int64
	// DiskUnusable is set while the disk is full or stalled.
	DiskUnusable bool
	// Alarms describes the late survivors that contradicted a decision.
	Alarms []string
}

// PartitionBytes is a number of bytes of one partition.
type PartitionBytes struct {
	Partition PartitionID
	Bytes     int64
}

// RebuildReport is what the rebuild scheduler needs to know of a node's current run.
type RebuildReport struct {
	// Copies has the table bytes that each new copy lacks, and Sizes the changed sizes of served partitions.
	Copies, Sizes            []PartitionBytes
	BytesReceived, BytesSent int64
	FreeBytes                int64
	// Rate is the node's budget in bytes per second, and LiveP99 its write p99 in nanoseconds.
	Rate, LiveP99 int64
	// InConflict is set while the floor keeps the p99 above the latency budget.
	InConflict bool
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

// ChangeKind is the kind of a ChangeRequest.
type ChangeKind uint8

// Change kinds.
const (
	// ChangeAssembled reports that the sender durably holds the sealed position of the grant Since.
	ChangeAssembled ChangeKind = iota + 1
	// ChangePromote asks to add the learner Node, granted at Since, to the write set.
	ChangePromote
	// ChangeDrop asks to exclude the unresponsive backup or learner Node, granted at Since.
	ChangeDrop
	// ChangeLimit asks to raise the decree limit to Decree.
	ChangeLimit
	// ChangeNoRole reports that the sender cannot hold the role that the record grants it.
	ChangeNoRole
	// ChangeDeleted reports that the sender has deleted its retired copy.
	ChangeDeleted
	// ChangeLostBlocks reports that the sender needs a table block that no reachable copy supplies.
	ChangeLostBlocks
	// ChangeWholeCopy asks for the primary role, because the sender can rebuild tables that have a lost block.
	ChangeWholeCopy
)

// ChangeRequest is a replica's request about its record. It is repeated until the record reflects it.
type ChangeRequest struct {
	Partition PartitionID
	Kind      ChangeKind
	// Ballot is the ballot of the record that the request refers to.
	Ballot Ballot
	Node   NodeID
	Since  Epoch
	Decree Decree
}

// Heartbeat is a node's report to the metadata leader.
type Heartbeat struct {
	Node NodeID
	Run  RunID
	// Sequence identifies the lease renewal that the node asks for. Zero asks for none.
	Sequence uint64
	// Renewed is the Sequence of the newest renewal that the node has received.
	Renewed uint64
	// Applied is the revision of the newest Assignment that the node has applied.
	Applied Revision
	// Resume asks for every change after Applied, because an Assignment may have been lost.
	Resume bool
	// Leaving gives up the lease: the run will never serve again.
	Leaving  bool
	Changes  []ChangeRequest
	Progress []Progress
	Stats    NodeStats
	// Rebuild accompanies each request for a renewal.
	Rebuild *RebuildReport
}

// Assignment brings a node from revision index After to Revision.
type Assignment struct {
	Run      RunID
	After    uint64
	Revision Revision
	// Renewal is the Sequence of the Heartbeat that this message renews, or 0.
	Renewal uint64
	// Probe asks for an immediate Heartbeat.
	Probe   bool
	Nodes   []NodeAddress
	Records []*Record
	Budget  Budget
}

// FenceItem fences one partition at Ballot. Ballot 0 only asks for evidence.
type FenceItem struct {
	Partition PartitionID
	Epoch     Epoch
	Ballot    Ballot
}

// Fence asks one run of a node for evidence.
type Fence struct {
	Run RunID
	// Survey is nonzero for a diagnosis, whose items all have ballot 0.
	Survey uint64
	Items  []FenceItem
}

// FenceReply answers a Fence once its promises are durable.
type FenceReply struct {
	Run      RunID
	Survey   uint64
	Evidence []Evidence
}

// TaskKind is an operator's request to a node.
type TaskKind uint8

// Task kinds.
const (
	// TaskCheckpoint flushes every partition of which the node is the primary.
	TaskCheckpoint TaskKind = iota + 1
	// TaskScrub verifies and repairs every block of the node.
	TaskScrub
	// TaskListQuarantine lists the node's quarantine.
	TaskListQuarantine
	// TaskExportQuarantine reads one page of the quarantine item Name, from Cursor on.
	TaskExportQuarantine
	// TaskDumpRecords returns the records that the node holds. A node answers it before it is registered.
	TaskDumpRecords
)

// Task starts a task or, when its ID is known to the node, asks for its state.
type Task struct {
	ID     uint64
	Kind   TaskKind
	Name   string
	Cursor []byte
}

// ScrubCounts is the progress of a scrub.
type ScrubCounts struct {
	Total        int64
	Checked      int64
	Repaired     int64
	Unrepairable int64
}

// QuarantineItem describes data that one seal removed from one replica.
type QuarantineItem struct {
	Name      string
	Partition PartitionID
	// Time is when the data was discarded, in Unix nanoseconds.
	Time        int64
	FirstDecree Decree
	LastDecree  Decree
	// Committed is the replica's committed point before the removal.
	Committed  Decree
	EntryCount int
	// TableBytes is nonzero when the replica's checkpoint was discarded too.
	TableBytes int64
}

// RecordDump is what one node knows of the metadata service's state.
type RecordDump struct {
	// Address has the last run that the node tried to register.
	Address    NodeAddress
	Generation Generation
	// HighestTerm is at or above the term of every revision and ballot that the node has seen.
	HighestTerm uint64
	Records     []*Record
}

// TaskReply is the state of a Task.
type TaskReply struct {
	ID    uint64
	Done  bool
	Error string
	Scrub ScrubCounts
	Items []QuarantineItem
	// Entries is one page of an export. A key from a discarded checkpoint has decree 0.
	Entries []Entry
	// Cursor starts the next page, and is empty after the last.
	Cursor []byte
	Dump   *RecordDump
	// Damaged is as in Quarantined, for an export.
	Damaged []Decree
}
