package table

import (
	"testing"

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
