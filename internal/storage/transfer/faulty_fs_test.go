package transfer_test

import (
	"slices"
	"syscall"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

// faultyFS injects errors at the points that a test chooses.
type faultyFS struct {
	vfs.FS
	// unreadableOffsets fails every read, in any file, that covers one of them. A write clears it.
	unreadableOffsets     []int64
	writeError, syncError error
	// failed fails the reads and size queries of every file.
	failed bool
}

type faultyFile struct {
	vfs.File
	fs *faultyFS
}

func newFaultyFS() *faultyFS { return &faultyFS{FS: vfs.NewMemory()} }

func (f *faultyFS) Create(name string) (vfs.File, error) {
	file, err := f.FS.Create(name)
	return faultyFile{file, f}, err
}

func (f *faultyFS) Open(name string) (vfs.File, error) {
	file, err := f.FS.Open(name)
	return faultyFile{file, f}, err
}

func matchRange(start int64, data []byte) func(int64) bool {
	return func(offset int64) bool { return start <= offset && offset < start+int64(len(data)) }
}

func (f faultyFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if f.fs.failed || slices.ContainsFunc(f.fs.unreadableOffsets, matchRange(offset, buffer)) {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(buffer, offset)
}

func (f faultyFile) ReadDeviceAt(buffer []byte, offset int64) (int, error) {
	return f.ReadAt(buffer, offset)
}

func (f faultyFile) WriteAt(data []byte, offset int64) (int, error) {
	if f.fs.writeError != nil {
		return 0, f.fs.writeError
	}
	f.fs.unreadableOffsets = slices.DeleteFunc(f.fs.unreadableOffsets, matchRange(offset, data))
	return f.File.WriteAt(data, offset)
}

func (f faultyFile) Size() (int64, error) {
	if f.fs.failed {
		return 0, syscall.EIO
	}
	return f.File.Size()
}

func (f faultyFile) Sync() error {
	if f.fs.syncError != nil {
		return f.fs.syncError
	}
	return f.File.Sync()
}
