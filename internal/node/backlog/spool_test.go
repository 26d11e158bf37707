package backlog

import (
	"bytes"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/node/replica"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

// stepRecorder measures the largest read, and the most bytes that were written without a wait for the device.
type stepRecorder struct {
	vfs.FS
	queuedSize, maxSize int
}

type recordedFile struct {
	vfs.File
	recorder *stepRecorder
}

func (r *stepRecorder) Create(name string) (vfs.File, error) {
	file, err := r.FS.Create(name)
	return recordedFile{file, r}, err
}

func (r *stepRecorder) Open(name string) (vfs.File, error) {
	file, err := r.FS.Open(name)
	return recordedFile{file, r}, err
}

func (f recordedFile) WriteAt(data []byte, offset int64) (int, error) {
	f.recorder.queuedSize += len(data)
	f.recorder.maxSize = max(f.recorder.maxSize, f.recorder.queuedSize)
	return f.File.WriteAt(data, offset)
}

func (f recordedFile) WriteBack() error {
	f.recorder.queuedSize = 0
	return f.File.WriteBack()
}

func (f recordedFile) ReadAt(data []byte, offset int64) (int, error) {
	f.recorder.maxSize = max(f.recorder.maxSize, len(data))
	return f.File.ReadAt(data, offset)
}

func TestLargeSpoolFileIsWrittenAndReadInSteps(t *testing.T) {
	var released replica.ReleasedEntries
	var previous model.Position
	for index := range 40 {
		entry := model.Entry{Kind: model.EntrySet, Ballot: 1, Decree: model.Decree(index + 1), Key: []byte("key"), Value: bytes.Repeat([]byte{byte(index)}, 100_000)}
		entry.Digest = entry.ComputeDigest(0, previous.Digest)
		released.Entries, released.Size, previous = append(released.Entries, entry), released.Size+int64(entry.GetSize()), entry.Position()
	}
	disk, err := vfs.NewOS(t.TempDir())
	require.NoError(t, err)
	recorder := &stepRecorder{FS: disk}
	openSpool := func() *Spool {
		return OpenSpool(recorder, func(work, done func()) { work(); done() }, func(err error) { require.NoError(t, err) })
	}
	spool := openSpool()
	spool.AddItems([]replica.ReleasedEntries{released}, math.MaxInt64)
	spool.Tick(math.MaxInt64)

	var uploaded []model.Position
	openSpool().UploadNextFile(func(item *replica.ReleasedEntries) error {
		uploaded = append(uploaded, item.After, item.Entries[len(item.Entries)-1].Position())
		return nil
	}, func(err error) { require.NoError(t, err) })
	require.Equal(t, []model.Position{{}, previous}, uploaded)
	require.LessOrEqual(t, recorder.maxSize, spoolStepSize)
	require.True(t, openSpool().IsEmpty())
}
