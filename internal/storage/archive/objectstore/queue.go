package objectstore

import (
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/pinecrest-freight/salvor/internal/storage/archive"
)

const (
	// maxRunningReadSize bounds the reads that share the link, so that each ends within its timeout from about 3 MB/s on.
	maxRunningReadSize = 32 << 20
	// minReadWeight leaves a third of MaxRequestCount to the other requests.
	minReadWeight = maxRunningReadSize / (MaxRequestCount * 2 / 3)
)

// queuedStore delays a read until earlier ones have ended. Its timeouts begin only then, so a long queue is no failure.
type queuedStore struct {
	archive.Store
	ctx         context.Context
	runningSize *semaphore.Weighted
}

func newQueuedStore(ctx context.Context, store archive.Store) *queuedStore {
	return &queuedStore{store, ctx, semaphore.NewWeighted(maxRunningReadSize)}
}

func (s *queuedStore) ReadAt(name string, buffer []byte, offset int64) error {
	weight := int64(min(max(len(buffer), minReadWeight), maxRunningReadSize))
	if err := s.runningSize.Acquire(s.ctx, weight); err != nil {
		return err
	}
	defer s.runningSize.Release(weight)
	return s.Store.ReadAt(name, buffer, offset)
}
