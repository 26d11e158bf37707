package wire

import "github.com/pinecrest-freight/salvor/internal/model"

//msgp:vartuple Offer Prepare Ack EntryRequest EntryReply Replication

// Offer lists tables that every backup must fetch before the primary installs them.
type Offer struct {
	// ID is unique within a ballot.
	ID       uint64
	Manifest *model.Manifest
}

// Prepare is a primary's message to one backup or learner.
type Prepare struct {
	Partition model.PartitionID
	Ballot    model.Ballot
	Entries   []model.Entry
	Committed model.Decree
	// Check is echoed in an Ack, to confirm that the receiver had not been fenced when Check was sent.
	Check uint64
	// Probe asks for an immediate Ack with Resend set.
	Probe bool
	// Offers, when not empty, replaces the receiver's earlier offers.
	Offers []Offer
	// Checkpoint replaces entries that the receiver lacks and that the primary no longer has.
	Checkpoint *model.Manifest
	// LiveSize estimates the size of the primary's tables after a full merge, or is 0. It accompanies Checkpoint, Probe and changed Offers.
	LiveSize int64
}

// Ack is the state of a backup or learner.
type Ack struct {
	Partition model.PartitionID
	Ballot    model.Ballot
	// Since identifies the sender's grant.
	Since model.Epoch
	// Prepared is the end of the intact, durable prefix of the log.
	Prepared model.Decree
	// Received is the end of the intact prefix, durable or not.
	Received model.Decree
	// Resend asks for the entries after Received, through DamagedThrough if that is nonzero.
	Resend         bool
	DamagedThrough model.Decree
	Check          uint64
	// Fetched lists the IDs of the offers whose tables the sender holds.
	Fetched []uint64
	// Damaged lists the IDs of the offers with a new table that no copy could supply whole.
	Damaged []uint64
	// Flush asks for a checkpoint, because the sender is short of memory.
	Flush bool
	// LowSpace asks that no merge is delayed.
	LowSpace bool
	// SpaceLevel is the sender's mergequeue.Space, or 0.
	SpaceLevel uint8
	// FreeBytes is the free space of the sender's disk, or 0 if that is unknown.
	FreeBytes int64
	// Declined is the ID of an offer for which the sender has no space, or 0.
	Declined uint64
}

// EntryRequest asks any holder for the entries after After, up to Through.
type EntryRequest struct {
	Partition model.PartitionID
	Epoch     model.Epoch
	After     model.Decree
	Through   model.Decree
	// ID is nonzero in a salvage. Candidate then selects one of the donor's checkpoints
	// that reach Through, oldest first.
	ID        uint64
	Candidate int
}

// EntryReply donates intact entries, or the checkpoint that replaced them. The receiver verifies both.
type EntryReply struct {
	Partition  model.PartitionID
	Epoch      model.Epoch
	Entries    []model.Entry
	Checkpoint *model.Manifest
	// Last is the end of the donor's log, and Committed is its settled decree. They prove entries whose seals were pruned.
	Last      model.Position
	Committed model.Decree
	// ID repeats the request's. The fields below are zero unless it is nonzero.
	ID uint64
	// HasLaterCandidate is set if the request's Candidate is not the last.
	HasLaterCandidate bool
	// Damaged lists, in order, the decrees of the Entries that have lost their values.
	Damaged []model.Decree
}

// Replication batches the messages of all partitions from one node to another.
type Replication struct {
	// Run is the sender's run.
	Run           model.RunID
	Prepares      []Prepare
	Acks          []Ack
	EntryRequests []EntryRequest
	EntryReplies  []EntryReply
	// Latencies samples, in nanoseconds, the recent writes that the sender replicated to the receiver.
	Latencies []int64
	Marks     MarkExchange
}
