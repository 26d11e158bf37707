package objectstore

import (
	"context"
	"fmt"
	"io"

	"golang.org/x/sync/semaphore"

	"github.com/pinecrest-freight/salvor/internal/storage/archive"
)

// limitedStore bounds the running requests. Each holds a descriptor, and on a hung mount also a thread.
type limitedStore struct {
	ctx   context.Context
	store archive.Store
	slots *semaphore.Weighted
}

func newLimitedStore(ctx context.Context, store archive.Store, requestCount int) *limitedStore {
	return &limitedStore{ctx, store, semaphore.NewWeighted(int64(requestCount))}
}

func (s *limitedStore) runRequest(request func() error) error {
	ctx, cancel := context.WithTimeout(s.ctx, requestTimeout)
	defer cancel()
	if err := s.slots.Acquire(ctx, 1); err != nil {
		return fmt.Errorf("wait for earlier requests to the store: %w", err)
	}
	defer s.slots.Release(1)
	return request()
}

func (s *limitedStore) Put(name string, content *io.SectionReader) error {
	return s.runRequest(func() error { return s.store.Put(name, content) })
}

func (s *limitedStore) ReadAt(name string, buffer []byte, offset int64) error {
	return s.runRequest(func() error { return s.store.ReadAt(name, buffer, offset) })
}

func (s *limitedStore) List(directory string) (objects []archive.Object, err error) {
	err = s.runRequest(func() (err error) {
		objects, err = s.store.List(directory)
		return err
	})
	return objects, err
}

func (s *limitedStore) Delete(names []string) error {
	return s.runRequest(func() error { return s.store.Delete(names) })
}
