package table

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

func TestOnlyOneLongReadCountsAsStalled(t *testing.T) {
	var monitor ReadMonitor
	running := monitor.StartRead()
	for range 10 { // Some read is running at every tick.
		next := monitor.StartRead()
		running.Add(-1)
		running = next
		require.Zero(t, monitor.Tick())
	}
	for tickCount := 1; tickCount <= 10; tickCount++ {
		monitor.StartRead().Add(-1)
		require.Equal(t, tickCount, monitor.Tick())
	}
	running.Add(-1)
	require.Zero(t, monitor.Tick())
}

// observedFS calls onRead during each read of a file that it has opened.
type observedFS struct {
	vfs.FS
	onRead func()
}

type observedFile struct {
	vfs.File
	fs *observedFS
}

func (f *observedFS) Open(name string) (vfs.File, error) {
	file, err := f.FS.Open(name)
	if err != nil {
		return nil, err
	}
	return observedFile{file, f}, nil
}

func (f observedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.fs.onRead()
	return f.File.ReadAt(buffer, offset)
}

func TestMonitorCoversEachReadOfALookup(t *testing.T) {
	memory := vfs.NewMemory()
	manifest := flushEntries(t, openStore(t, memory, Options{}), &model.Manifest{}, generateEntries(0, 1000, 256, 1), 1)
	observed, readCount := &observedFS{FS: memory}, 0
	store := openStore(t, observed, Options{})
	observed.onRead = func() {
		readCount++
		store.Reads.Tick()
		require.Positive(t, store.Reads.Tick())
	}
	_, isFound, err := store.Get(testPartition, manifest, formatKey(7))
	require.NoError(t, err)
	require.True(t, isFound)
	require.Positive(t, readCount)
	require.Zero(t, store.Reads.Tick())
}
