package server

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"unsafe"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/storage/wal"
)

const (
	markFile   = "mark-v1"
	bootIDFile = "/proc/sys/kernel/random/boot_id"
	markSize   = int(unsafe.Sizeof(markLayout{}))
)

// markSlot is the mark of one log.
type markSlot struct{ run, lsn, logID atomic.Uint64 }

// markLayout is the content of the mark file, in native byte order. The released program wrote its first 24 bytes.
type markLayout struct {
	// boot is a hash of the kernel's boot ID.
	boot  atomic.Uint64
	slots [8]markSlot
	// lastSlot is the index of the slot that was assigned last.
	lastSlot atomic.Uint64
}

// SharedMark is a node.Mark in a shared memory file.
type SharedMark struct {
	layout *markLayout
	boot   uint64
	// lock is nil for a read-only mark.
	lock io.Closer
}

// OpenMark maps the mark in directory, which it locks until Close. If readOnly is set, it creates nothing,
// and Store changes no file.
func OpenMark(directory string, readOnly bool) (*SharedMark, error) {
	bootID, err := os.ReadFile(bootIDFile)
	if err != nil {
		return nil, err
	}
	mark := &SharedMark{layout: &markLayout{}, boot: xxh3.Hash(bootID)}
	path := filepath.Join(directory, markFile)
	if readOnly {
		data, err := os.ReadFile(path)
		if errors.Is(err, fs.ErrNotExist) {
			return mark, nil
		}
		if err := cmp.Or(err, checkSharedMemory(directory)); err != nil {
			return nil, err
		}
		copy(unsafe.Slice((*byte)(unsafe.Pointer(mark.layout)), markSize), data)
		return mark, nil
	}
	if err := checkSharedMemory(directory); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	if mark.lock, err = vfs.LockDirectory(directory); err != nil {
		return nil, fmt.Errorf("%w; is a second process running as this node?", err)
	}
	if mark.layout, err = mapMark(path); err != nil {
		return nil, errors.Join(err, mark.Close())
	}
	return mark, nil
}

// checkSharedMemory refuses a directory, existing or to be created, that a reboot does not empty. A mark on a disk is
// copied and restored with the log, and then confirms nothing.
func checkSharedMemory(directory string) error {
	var status unix.Statfs_t
	err := unix.Statfs(directory, &status)
	for path := filepath.Clean(directory); errors.Is(err, fs.ErrNotExist) && path != filepath.Dir(path); {
		path = filepath.Dir(path)
		err = unix.Statfs(path, &status)
	}
	if err != nil {
		return &fs.PathError{Op: "statfs", Path: directory, Err: err}
	}
	if kind := uint32(status.Type); kind != unix.TMPFS_MAGIC && kind != unix.RAMFS_MAGIC {
		return fmt.Errorf("--shared-memory-dir %s is not on tmpfs (file system type %#x): choose a directory under /dev/shm or /run",
			directory, kind)
	}
	return nil
}

// Close lets another process open the mark.
func (m *SharedMark) Close() error {
	if m.lock == nil {
		return nil
	}
	return m.lock.Close()
}

func mapMark(path string) (*markLayout, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	if err := unix.Fallocate(int(file.Fd()), 0, 0, int64(markSize)); err != nil {
		return nil, fmt.Errorf("allocate %s: %w", path, err)
	}
	data, err := unix.Mmap(int(file.Fd()), 0, markSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map %s: %w", path, err)
	}
	return (*markLayout)(unsafe.Pointer(unsafe.SliceData(data))), nil
}

// findSlot returns the slot of logID, or nil when this boot has none.
func (m *SharedMark) findSlot(logID uint64) *markSlot {
	for index := range m.layout.slots {
		if slot := &m.layout.slots[index]; slot.logID.Load() == logID && slot.run.Load() != 0 && m.layout.boot.Load() == m.boot {
			return slot
		}
	}
	return nil
}

// Load returns the mark of logID, or run 0 when this boot has none.
func (m *SharedMark) Load(logID uint64) (model.RunID, wal.LSN) {
	if slot := m.findSlot(logID); slot != nil {
		return model.RunID(slot.run.Load()), wal.LSN(slot.lsn.Load())
	}
	return 0, 0
}

// Store replaces the mark of logID. A new log takes the oldest slot. A kill at any point leaves the old mark, the new one
// or none.
func (m *SharedMark) Store(logID uint64, run model.RunID, lsn wal.LSN) {
	layout := m.layout
	if layout.boot.Load() != m.boot {
		for index := range layout.slots {
			layout.slots[index].run.Store(0)
		}
		layout.boot.Store(m.boot)
	}
	slot := m.findSlot(logID)
	if slot == nil {
		slot = &layout.slots[layout.lastSlot.Add(1)%uint64(len(layout.slots))]
	}
	if slot.run.Load() != uint64(run) || slot.logID.Load() != logID {
		slot.run.Store(0)
		slot.logID.Store(logID)
	}
	slot.lsn.Store(uint64(lsn))
	slot.run.Store(uint64(run))
}
