package wire

import "github.com/pinecrest-freight/salvor/internal/model"

//msgp:vartuple HoldRequest HoldReply HeldLogRequest HeldLogReply HeldLogListing

// HoldRequest asks one run of a node to sync a part of the metadata log.
type HoldRequest struct {
	Run model.RunID
	// Committed is the end of the leader's log, and has its epoch.
	Committed model.Revision
	// Confirmed is a confirmed revision. So is Base, whose snapshot a quorum holds: the node may delete older data.
	Confirmed, Base model.Revision
	// KeepsEarlierEpochs exempts the data of the epochs before that of Base, with which a repeated rebuild may yet find a proof.
	KeepsEarlierEpochs bool
	// Entries is consecutive.
	Entries []model.HeldEntry
	Chunk   *model.SnapshotChunk
	// Origin is model.Definition.Origin.
	Origin uint64
}

// HoldReply answers a HoldRequest once its content is durable, or else has only Run and a Failure.
type HoldReply struct {
	Run     model.RunID
	Failure string
	// The request's entries lead from After to Through.
	After, Through model.Revision
	// The request's chunk has the bytes of Snapshot from ChunkOffset to ChunkEnd.
	Snapshot              model.HeldSnapshot
	ChunkOffset, ChunkEnd uint64
	// Base is the newest HoldRequest.Base that the node has stored.
	Base model.Revision
	// NeedsSnapshot asks for a later Base, because the node has filled its reserved space or has lost data.
	NeedsSnapshot bool
}

// HeldLogRequest reads what a node holds of the metadata log, whether or not its run is registered. Without Entries and
// Snapshot it asks for the listing. The answer reflects every HoldRequest that the node accepted before it.
type HeldLogRequest struct {
	ID uint64
	// Entries asks for the entries with these revisions.
	Entries []model.Revision
	// Snapshot asks for its chunk at Offset, which is 0 or the end of an earlier chunk.
	Snapshot *model.HeldSnapshot
	Offset   uint64
}

// HeldLogReply answers a HeldLogRequest.
type HeldLogReply struct {
	ID uint64
	// Failure, when not empty, tells why the node cannot supply the data.
	Failure string
	Listing *HeldLogListing
	// Entries has the first of the requested entries: at least one, and otherwise a few MiB at most.
	Entries []model.HeldEntry
	Chunk   *model.SnapshotChunk
}

// HeldLogListing describes all that a node can read of the metadata log.
type HeldLogListing struct {
	// Confirmed is the newest revision that the node knows to be confirmed.
	Confirmed model.Revision
	// EarlierConfirmed has the same for each earlier epoch whose data the node keeps.
	EarlierConfirmed []model.Revision
	// Snapshots lists the complete snapshots.
	Snapshots []model.HeldSnapshot
	// Entries lacks each Command.
	Entries []model.HeldEntry
	// Loss, when not empty, tells of data that the node may have acknowledged and no longer has.
	Loss string
}
