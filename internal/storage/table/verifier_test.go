package table

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

// badCacheFS has an intact device, and a page cache in which the first byte of each file is wrong.
type badCacheFS struct{ vfs.FS }

type badCacheFile struct{ vfs.File }

func (f badCacheFS) Open(name string) (vfs.File, error) {
	file, err := f.FS.Open(name)
	return badCacheFile{file}, err
}

func (f badCacheFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(buffer, offset)
	if offset == 0 {
		buffer[0]++
	}
	return count, err
}

// A scrub reads the device, so it would neither repair nor report such a block.
func TestBadCachedPageDoesNotHideAnIntactBlock(t *testing.T) {
	memory, entries := vfs.NewMemory(), generateEntries(0, 100, 256, 1)
	manifest := flushEntries(t, openStore(t, memory, Options{}), &model.Manifest{}, entries, 1)
	requireEntries(t, openStore(t, badCacheFS{memory}, Options{}), manifest, entries)
}

// readCountingFS counts the reads of the device.
type readCountingFS struct {
	vfs.FS
	readCount *int
}

type readCountingFile struct {
	vfs.File
	readCount *int
}

func (f readCountingFS) Open(name string) (vfs.File, error) {
	file, err := f.FS.Open(name)
	return readCountingFile{file, f.readCount}, err
}

func (f readCountingFile) ReadDeviceAt(buffer []byte, offset int64) (int, error) {
	*f.readCount++
	return f.File.ReadDeviceAt(buffer, offset)
}

func TestSourceDoesNotReadTheSentPagesAgain(t *testing.T) {
	memory, readCount := vfs.NewMemory(), 0
	file := &flushEntries(t, openStore(t, memory, Options{}), &model.Manifest{}, generateEntries(0, 1000, 4000, 1), 1).Files[0]
	store, layout := openStore(t, readCountingFS{memory, &readCount}, Options{}), computeLayout(file)
	payload := layout.levels[0]
	for _, span := range []Span{{First: payload.Count, Count: layout.BlockCount - payload.Count}, {Count: maxDeviceRequestSize / file.BlockSize}} {
		readCount = 0
		_, bad, err := store.ReadExtentsInBackground(testPartition, file, span, make([]byte, span.Count*file.BlockSize))
		require.NoError(t, err)
		require.Empty(t, bad)
	}
	require.Equal(t, 1, readCount)
}
