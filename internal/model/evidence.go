package model

//msgp:vartuple Span KnownKey Evidence TableVerification AwaitedCopy

// Tail tells whether the end of a replica's log is known to be its true end.
type Tail uint8

// Tail states.
const (
	// TailUnverified is a log that a lying disk may have shortened.
	TailUnverified Tail = iota
	// TailVerified is a log whose end something other than the log confirms.
	TailVerified
	// TailUnbounded is a log that is known to have lost records that it cannot identify. Its replica
	// donates data and is never a witness.
	TailUnbounded
)

// Span is a maximal run of consecutive log entries with one ballot and one damage state.
type Span struct {
	First Decree
	Last  Position
	// Time is the Time of the entry at Last.
	Time int64
	// Damaged is set when the entries' identifiers are readable and their values are not.
	Damaged bool
}

// KnownKey is the key of one log entry.
type KnownKey struct {
	Ballot Ballot
	Decree Decree
	Key    []byte
	// IsNoWrite is set for an entry of MarkContent.Keys that changes no key.
	IsNoWrite bool
}

// Evidence is what one survivor holds of one partition. It is valid for one epoch only.
type Evidence struct {
	Partition PartitionID
	Epoch     Epoch
	Member    Member
	// Promised is the highest ballot that the replica has accepted, fences included.
	Promised Ballot
	// Checkpoint is the position of the replica's manifest, and CheckpointTime is its Time.
	Checkpoint     Position
	CheckpointTime int64
	// Spans describes the log after Checkpoint, in order.
	Spans     []Span
	Committed Position
	Tail      Tail
	// PrimaryBallot is the last ballot under which the current run was the primary, or 0.
	PrimaryBallot Ballot
	// Keys lists a bounded number of the damaged entries' keys.
	Keys       []KnownKey
	LostBlocks []LostBlock
	// Run is the run that answered, or 0 for a disk that was read offline.
	Run RunID
	// AcceptedBlockCount is the length of the checkpoint's AcceptedBlocks.
	AcceptedBlockCount int
	// CanSkipDamage is set if an entry is damaged: an approval can replace it with an EntryLost.
	CanSkipDamage bool
	// IsUnprepared is set if a fetched checkpoint or a repaired entry awaits a full or stalled disk.
	IsUnprepared bool
	// Tables is nil in the answer to a fence.
	Tables *TableVerification
	// Awaited holds the position of a field that cluster version 5 has sent. It is ignored.
	Awaited []AwaitedCopy
	// HasOnlyRestoredWrites is set if the entries since a restore are known to install checkpoints only.
	HasOnlyRestoredWrites bool
}

// AwaitedCopy is an element of Evidence.Awaited.
type AwaitedCopy struct {
	Node  NodeID
	Cause string
}

// TableVerification is a copy's progress in reading its tables from the device. Once the two sizes are equal, its evidence
// has every lost block.
type TableVerification struct {
	TotalBytes, VerifiedBytes int64
	// FinishedLookups has the ID of each key lookup since whose first request the copy has read every table.
	FinishedLookups []uint64
}

// GetPrepared returns the position of the last entry, damaged or not.
func (e *Evidence) GetPrepared() Position {
	if len(e.Spans) == 0 {
		return e.Checkpoint
	}
	return e.Spans[len(e.Spans)-1].Last
}
