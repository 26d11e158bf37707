package model

//msgp:vartuple HeldEntry HeldSnapshot SnapshotChunk

// HeldEntry is a committed entry of the metadata log, as its holders store it.
type HeldEntry struct {
	// Previous and Revision are the state's applied revision before and after the entry. Their indexes may differ by more than 1.
	Previous, Revision Revision
	// Command is the encoded Raft command.
	Command []byte
}

// HeldSnapshot identifies an encoding of the metadata service's state at Revision.
type HeldSnapshot struct {
	Revision Revision
	Size     uint64
	Digest   Digest
}

// SnapshotChunk is the bytes of Snapshot from Offset.
type SnapshotChunk struct {
	Snapshot HeldSnapshot
	Offset   uint64
	Data     []byte
}
