package objectstore

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/storage/archive"
)

type hungStore struct {
	archive.Store
	results chan error
}

func (s hungStore) Delete([]string) error { return <-s.results }

func TestHungStoreHoldsAtMostTheRequestLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestCount = 3
		hung := hungStore{results: make(chan error)}
		store := newLimitedStore(t.Context(), hung, requestCount)
		for range requestCount {
			go func() { _ = store.Delete(nil) }()
		}
		synctest.Wait()
		require.ErrorIs(t, store.Delete(nil), context.DeadlineExceeded)
		close(hung.results)
		require.NoError(t, store.Delete(nil))
	})
}
