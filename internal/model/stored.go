package model

//msgp:vartuple CommittedPoint EntryHeader ReplicaState Truncation LogHeader Quarantined

// LogHeader is the header of one record of a node's log. Exactly one pointer is set.
type LogHeader struct {
	// Entry's value is the record's payload.
	Entry      *EntryHeader
	State      *ReplicaState
	Truncation *Truncation
	// Record is a copy of the metadata service's record, for inspection and rollback detection.
	Record *Record
	// Revision is the newest revision that the node has seen, for rollback detection.
	Revision *Revision
	// Run is the identity of a run, which stores it before its other records. It binds the log to the identity file.
	Run  *Identity
	Mark *HeldMark
	// ClusterTime accompanies Revision. It is the highest committed time that the node has seen.
	ClusterTime ClusterTime
	Committed   *CommittedPoint
	Backlog     *BacklogHeader
	// Lineage changes the node's lineage.
	Lineage *LineageUpdate
	// Confirmed and Held accompany Revision from LineageVersion on. Confirmed is that of the newest confirmed assignment, and Held
	// the newest that the node has stored as a holder.
	Confirmed, Held *Revision
}

// CommittedPoint is a replica's committed point, if no entry has followed to store it.
type CommittedPoint struct {
	Partition PartitionID
	Decree    Decree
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
	// Replaced is the earlier checkpoint, which stays with its entries until Manifest has been read back.
	Replaced *Manifest
	// IsUnfinishedCopy is set for a copy that began empty, and has not joined the write set since.
	IsUnfinishedCopy bool
}

// Truncation moves a replica's entries beyond Keep to quarantine.
type Truncation struct {
	Partition PartitionID
	Keep      Decree
	// Committed is the committed point before the truncation, or the checkpoint's decree if the log has lost records.
	Committed Decree
	Time      int64
	// Manifest is the replica's checkpoint, when that is discarded too.
	Manifest *Manifest
	// Retired is set when the data is a surplus copy or was in flight at a failover. It is not kept.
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
	// Mask is set if no Truncation has removed the data: Entries then holds the archive's records in the ranges of Mask, without ballots.
	Mask *Mask
}
