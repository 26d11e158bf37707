package objectstore

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/storage/archive"
)

type failingFile struct{ failureCount int }

func (f *failingFile) ReadAt(buffer []byte, _ int64) (int, error) {
	if f.failureCount--; f.failureCount >= 0 {
		return 0, syscall.EIO
	}
	return len(buffer), nil
}

func TestRepeatedEIOOfAReachableDirectoryIsDamage(t *testing.T) {
	store, buffer := &directoryStore{root: t.TempDir()}, make([]byte, 1)
	require.ErrorIs(t, store.readFile(&failingFile{2}, buffer, 0), archive.ErrUnreadable)
	require.NoError(t, store.readFile(&failingFile{1}, buffer, 0))
	require.Equal(t, syscall.EIO, (&directoryStore{root: store.root + "/unreachable"}).readFile(&failingFile{2}, buffer, 0))
}
