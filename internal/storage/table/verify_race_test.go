package table

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

// cachedReadHookFS calls beforeRead before each read through the page cache.
type cachedReadHookFS struct {
	vfs.FS
	beforeRead func()
}

type cachedReadHookFile struct {
	vfs.File
	beforeRead func()
}

func (f cachedReadHookFS) Open(name string) (vfs.File, error) {
	file, err := f.FS.Open(name)
	return cachedReadHookFile{file, f.beforeRead}, err
}

func (f cachedReadHookFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.beforeRead()
	return f.File.ReadAt(buffer, offset)
}

// Another task repairs the root page after the pass over the device, and before the second read of the suspect blocks.
func TestVerificationReadsTheBlocksBelowAConcurrentlyRepairedPage(t *testing.T) {
	memory := vfs.NewMemory()
	descriptor := flushEntries(t, openStore(t, memory, Options{}), &model.Manifest{}, generateEntries(0, 200, 256, 1), 1).Files[0]
	layout, err := NewLayout(&descriptor)
	require.NoError(t, err)
	file, err := memory.Open(GetKey(testPartition, &descriptor).GetPath(true))
	require.NoError(t, err)
	writeBlock := func(block int64, data []byte) {
		for _, offset := range layout.GetOffsets(block) {
			_, err := file.WriteAt(data, offset)
			require.NoError(t, err)
		}
	}
	root, page, zeros := layout.BlockCount-1, make([]byte, layout.BlockSize), make([]byte, layout.BlockSize)
	_, err = file.ReadAt(page, root*layout.BlockSize)
	require.NoError(t, err)
	writeBlock(root, zeros)
	writeBlock(3, zeros)

	store := openStore(t, cachedReadHookFS{memory, func() { writeBlock(root, page) }}, Options{})
	bad, _, err := store.VerifyBlocks(testPartition, &descriptor, Span{Count: layout.BlockCount})
	require.NoError(t, err)
	require.Equal(t, []int64{3}, bad)
}
