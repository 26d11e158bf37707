package checkpoint

import (
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/engine"
	"github.com/pinecrest-freight/salvor/internal/storage/mergequeue"
)

// The deletes that are kept for an absent copy may take 1/keptDeleteDivisor of the tables, or minKeptDeleteSize. Each counts
// with its key and tombstoneOverhead.
const (
	keptDeleteDivisor = 16
	minKeptDeleteSize = 1 << 20
	tombstoneOverhead = 16
)

// setDeleteRetention decides whether the checkpoint of request keeps its deletes. It does after an approval, and while
// a copy is outside the write set: an approval may continue from that copy, and the quarantine then needs a record of
// each delete that it has missed. Kept deletes must never fill a disk, so both yield to any member's lack of space.
func (s *Scheduler) setDeleteRetention(request *engine.BuildRequest) {
	if len(s.replica.GetRecord().WriteSet) < max(model.ReplicaCount, len(s.replica.GetRecord().Copies)) {
		request.KeptDeleteSize = request.Base.KeptDeleteSize + estimateTombstoneSize(request.Entries)
		if request.KeptDeleteSize <= max(minKeptDeleteSize, request.Base.GetSize()/keptDeleteDivisor) {
			request.KeepsDeletes = true
		}
	}
	request.KeepsDeletes = request.KeepsDeletes && s.getSpace() == mergequeue.SpaceSufficient
}

// estimateTombstoneSize returns the bytes of the tombstones that entries leave, at once or when they expire.
func estimateTombstoneSize(entries []model.Entry) (size int64) {
	for index := range entries {
		for _, operation := range entries[index].Operations() {
			if operation.Type == model.TypeNone || operation.ExpiresAt != 0 {
				size += int64(len(operation.Key)) + tombstoneOverhead
			}
		}
	}
	return size
}
