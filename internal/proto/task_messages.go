package proto

//msgp:vartuple RecordDump Task TaskReply QuarantineItem ScrubCounts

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
	// Definition is the one in the node's identity, or nil.
	Definition *Definition
	Software   Software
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
