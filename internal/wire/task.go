package wire

import "github.com/pinecrest-freight/salvor/internal/model"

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
	// TaskReportContents returns what the data directory holds. A node answers it before it is registered.
	TaskReportContents
	// TaskPurgeQuarantine deletes the quarantine items Names.
	TaskPurgeQuarantine
	// TaskSyncArchive uploads the committed entries and the tables of every served partition.
	TaskSyncArchive
	// TaskReadArchive returns the archive's evidence for Record.
	TaskReadArchive
	// TaskReadLineage returns the node's lineage. A node answers it before it is registered.
	TaskReadLineage
	// TaskReadArchivedLineages returns the lineages in the archive. A node answers it before it is registered, if it supports
	// model.LineageVersion.
	TaskReadArchivedLineages
	// TaskFindArchive returns, as Contents, an archive of the node's cluster ID in the store whose URL is Name. A node answers it
	// before it is registered.
	TaskFindArchive
	// TaskPutNonce stores a new object in the node's archive, and returns its name as Contents.
	TaskPutNonce
	// TaskFindNonce returns Name as Contents if the node's archive has that object.
	TaskFindNonce
	// TaskWithdrawEpoch undoes the TaskDumpRecords with the same Epoch, whose rebuild is refused. A node answers it before it is
	// registered. An earlier program ignores it, or answers with an error.
	TaskWithdrawEpoch
)

// The first byte of an export's cursor tells whether a key of the item's tables or an index of its entries follows.
const (
	CursorTables  = 't'
	CursorEntries = 'e'
	// CursorMasks starts the item's records in the ranges of the partition's deletions. Only the metadata leader reads it.
	CursorMasks = 'm'
)

// DumpWithLineage is the Name of a TaskDumpRecords. A node ignores that of an earlier program, whose rebuild would rely on
// fields that this one no longer stores.
const DumpWithLineage = "lineage"

// Task starts a task or, when its ID is known to the node, asks for its state.
type Task struct {
	ID     uint64
	Kind   TaskKind
	Name   string
	Cursor []byte
	Names  []string
	Record *model.Record
	// Epoch, if nonzero, is the service epoch that the node syncs before it answers a TaskDumpRecords. It keeps a higher one.
	Epoch model.ServiceEpoch
	// Mask limits a TaskExportQuarantine to the item's state in its ranges.
	Mask *model.Mask
}

// ScrubCounts is the progress of a scrub.
type ScrubCounts struct {
	Total        int64
	Checked      int64
	Repaired     int64
	Unrepairable int64
}

// AddCounts returns the sum of c and other.
func (c ScrubCounts) AddCounts(other ScrubCounts) ScrubCounts {
	return ScrubCounts{c.Total + other.Total, c.Checked + other.Checked, c.Repaired + other.Repaired, c.Unrepairable + other.Unrepairable}
}

// QuarantineItem describes data that one seal removed from one replica.
type QuarantineItem struct {
	Name      string
	Partition model.PartitionID
	// Time is when the data was discarded, in Unix nanoseconds.
	Time        int64
	FirstDecree model.Decree
	LastDecree  model.Decree
	// Committed is the replica's committed point before the removal.
	Committed  model.Decree
	EntryCount int
	// TableBytes is nonzero when the replica's checkpoint was discarded too.
	TableBytes int64
	// LastBallot is the ballot of LastDecree, and CheckpointDecree the position of a discarded checkpoint.
	LastBallot       model.Ballot
	CheckpointDecree model.Decree
	// ErasedBelow is that of the checkpoint.
	ErasedBelow model.Decree
	// IsUnreported is set while the node has a contradiction of Partition that the record lacks.
	IsUnreported bool
}

// RecordDump is what one node knows of the metadata service's state.
type RecordDump struct {
	// Address has the last run that the node tried to register.
	Address    NodeAddress
	Generation model.Generation
	// HighestTerm is at or above the term of every revision that the node has seen.
	HighestTerm uint64
	Records     []*model.Record
	// Definition is the one in the node's identity, or nil.
	Definition *model.Definition
	Software   model.Software
	// ClusterTime is the highest committed time that the node has seen.
	ClusterTime model.ClusterTime
	Evidence    model.RetiredList
	// Newest is the newest revision that the disk has seen. It and Runs are set only for a TaskDumpRecords, as are the fields from Disk on.
	Newest model.Revision
	// Runs lists, oldest first, the last runs that the disk continues without a known loss. It is empty if the disk may lack records.
	Runs []model.RunID
	// UnchangedRun and UnchangedRunEnd are Register.LastRun and Register.LastRunEnd while Address.Run is unstored, and
	// otherwise 0.
	UnchangedRun    model.RunID
	UnchangedRunEnd uint64

	EarlierRuns, ForgottenThrough, Leaderships model.RetiredList
	// Disk and Lineage are zero unless the disk has a service epoch. Disk.Epoch is durable.
	Disk    model.DiskRevisions
	Lineage model.Lineage
	// HighestBallot is the highest base, promise or ballot of a record on the disk.
	HighestBallot model.Ballot
	// StoredLastRun and StoredLastRunEnd are Register.LastRun and Register.LastRunEnd of the previous run.
	StoredLastRun    model.RunID
	StoredLastRunEnd uint64
	// Marks lists the remote marks that the node holds.
	Marks []model.RemoteMark
	// EpochRuns has earlier runs that the disk continues. It is empty if Runs is.
	EpochRuns []model.EpochRuns
	// RunEnds is as in model.Identity.
	RunEnds []model.RunEnd
}

// TaskReply is the state of a Task.
type TaskReply struct {
	ID    uint64
	Done  bool
	Error string
	Scrub ScrubCounts
	Items []QuarantineItem
	// Entries is one page of an export. A key from a discarded checkpoint has ballot 0.
	Entries []model.Entry
	// Cursor starts the next page, and is empty after the last.
	Cursor []byte
	Dump   *RecordDump
	// Damaged is as in Quarantined, for an export.
	Damaged []model.Decree
	// Contents answers TaskReportContents. It is empty for a data directory that has never belonged to a cluster.
	Contents string
	// Omitted lists the keys of an exported checkpoint's lost blocks.
	Omitted []model.KeyRange
	// Archived answers TaskSyncArchive. It lists the served partitions that are done. Done refers to the node's backlog.
	Archived []Progress
	// Evidence answers TaskReadArchive, and is nil if nothing can be restored. CheckpointSize is the size of the tables to restore.
	Evidence       *model.Evidence
	CheckpointSize int64
	// Record is the archived record that has clipped Evidence, if it is newer than that of the task.
	Record *model.Record
	// Lineage answers TaskReadLineage.
	Lineage *model.Lineage
	// ArchivedLineages answers TaskReadArchivedLineages. Each ends with the first entry of its last leadership.
	ArchivedLineages []model.Lineage
	// LastWrite answers a Task with a Mask. It bounds the masked records, and is 0 unless the item is proven to have all their writes.
	LastWrite model.Decree
}
