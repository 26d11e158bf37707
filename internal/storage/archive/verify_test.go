package archive

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// failingStore fails its first failureCount reads with err.
type failingStore struct {
	Store
	err          error
	failureCount int
}

func (s *failingStore) ReadAt(name string, buffer []byte, offset int64) error {
	if s.failureCount--; s.failureCount >= 0 {
		return s.err
	}
	return s.Store.ReadAt(name, buffer, offset)
}

func TestFailedReadMakesNoIntactObjectRemovable(t *testing.T) {
	stores := map[string]*failingStore{
		"unmounted directory": {err: ErrNotFound, failureCount: 10},
		"EIO":                 {err: ErrUnreadable, failureCount: 10},
		"one corrupt reply":   {err: ErrCorrupt, failureCount: 1},
	}
	for name, store := range stores {
		t.Run(name, func(t *testing.T) {
			store.Store = NewMemoryStore(func() int64 { return 1 })
			archive := New(store, "cluster", 1)
			require.NoError(t, archive.PutBatch(1, 1, 0, &LogHeader{}, nil))
			var result Verification
			require.False(t, IsDamage(archive.VerifyBatches(1, &result)))
			for _, problem := range result.Problems {
				require.Empty(t, problem.RemovableNames)
			}
		})
	}
}
