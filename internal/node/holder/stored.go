package holder

import "github.com/pinecrest-freight/salvor/internal/model"

// The encoding rules of package model apply to the types in this file.

//msgp:vartuple catalog segment batch Owner

// catalog is the content of the catalog file.
type catalog struct {
	// Confirmed, Base and Newest are as in Summary. Frames of the last segment may be newer.
	Confirmed, Base, Newest model.Revision
	// Segments is in the order of writing. Frames are appended to the last one.
	Segments []segment
	// FileCount is the number of segment files, in use or not.
	FileCount int
	// EntrySize is the space that frames with entries have taken since Base was raised. SnapshotSize is that of the last snapshot.
	EntrySize, SnapshotSize int64
	// Loss tells of acknowledged data that may be missing. LossEnd is zero, or a revision that is not before that data.
	Loss    string
	LossEnd model.Revision
	// EarlierConfirmed is as in wire.HeldLogListing. EarlierLoss is a Loss that now concerns only those epochs.
	EarlierConfirmed []model.Revision
	EarlierLoss      string
	// Owner is nil before cluster version 5.
	Owner *Owner
}

// Owner identifies the bootstrap whose metadata log a directory holds.
type Owner struct {
	ClusterID string
	// Origin is model.Definition.Origin.
	Origin uint64
}

type segment struct {
	FileIndex int
	Salt      uint64
	// End is the offset after the last frame, and Newest the newest revision of an entry or a snapshot before it.
	End    int64
	Newest model.Revision
	// FirstEpoch is the epoch of its first entry or snapshot.
	FirstEpoch model.ServiceEpoch
}

// batch is the payload of a frame.
type batch struct {
	Confirmed model.Revision
	Entries   []model.HeldEntry
	Chunks    []model.SnapshotChunk
}
