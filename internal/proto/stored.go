package proto

//msgp:vartuple EntryHeader ReplicaState Truncation LogHeader Quarantined Identity

// LogHeader is the header of one record of a node's log. Exactly one field is set.
type LogHeader struct {
	// Entry's value is the record's payload.
	Entry      *EntryHeader
	State      *ReplicaState
	Truncation *Truncation
	// Record is a copy of the metadata service's record, for inspection and rollback detection.
	Record *Record
	// Revision is the newest revision that the node has seen, for rollback detection.
	Revision *Revision
}

// EntryHeader identifies a log entry.
type EntryHeader struct {
	Partition PartitionID
	// Entry has no Value.
	Entry Entry
	// Committed is the replica's committed point when it stored the entry.
	Committed Decree
}

// ReplicaState is everything that a replica stores besides its entries. It replaces the earlier state.
type ReplicaState struct {
	Partition PartitionID
	Promised  Ballot
	Manifest  *Manifest
	Committed Decree
	// TailEpoch is the Identity.TailEpoch at which the replica was last assembled or made a learner.
	TailEpoch uint64
	// DamagedFiles lists the files of Manifest that have a lost block.
	DamagedFiles []FileID
}

// Truncation moves a replica's entries beyond Keep to quarantine.
type Truncation struct {
	Partition PartitionID
	Keep      Decree
	// Committed is the committed point before the truncation.
	Committed Decree
	Time      int64
	// Manifest is the replica's checkpoint, when that is discarded too.
	Manifest *Manifest
	// Retired is set when the data is a surplus copy, which is not kept.
	Retired bool
	// Replaced is set when a checkpoint with lost blocks is about to replace Manifest and the entries through
	// Keep. Those go to quarantine instead, and the log is not truncated.
	Replaced bool
}

// Quarantined is the data that one Truncation removed.
type Quarantined struct {
	Truncation Truncation
	Entries    []Entry
	// Damaged lists, in order, the decrees of the replica's entries whose values were lost.
	Damaged []Decree
}

// Identity binds a data directory to a node and to its registration (I5).
type Identity struct {
	Version   int
	ClusterID string
	Name      string
	// LastRun and Run are the stored registration.
	LastRun RunID
	Run     RunID
	// Registered is set once the metadata service is known to have stored Run.
	Registered bool
	// Generation is the node's generation as of the last registration that it knows to be stored.
	Generation Generation
	// TrustFsync is the node's setting in Run.
	TrustFsync bool
	// TailEpoch counts the starts at which the end of the log could not be verified, from 1.
	TailEpoch uint64
	// UnboundedEpoch is the TailEpoch of the last start that found the log to have lost unknown records.
	UnboundedEpoch uint64
	// Stopped is set by a clean shutdown, whose last log record was LastLSN.
	Stopped bool
	LastLSN uint64
}

// GetTail returns the tail state of a replica whose ReplicaState has tailEpoch.
func (i *Identity) GetTail(tailEpoch uint64) Tail {
	switch {
	case tailEpoch == i.TailEpoch:
		return TailVerified
	case tailEpoch < i.UnboundedEpoch:
		return TailUnbounded
	default:
		return TailUnverified
	}
}
