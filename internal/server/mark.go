package server

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"unsafe"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/storage/wal"
)

const (
	markFile     = "mark-v1"
	bootIDFile   = "/proc/sys/kernel/random/boot_id"
	markSize     = int(unsafe.Sizeof(markLayout{}))
	markSlotSize = int(unsafe.Sizeof(markSlot{}))
)

// markSlot is the mark of one run.
type markSlot struct{ run, lsn, logID atomic.Uint64 }

// markLayout is the start of the mark file, in native byte order, with the newest mark of each log. The first release wrote
// its first 24 bytes. One slot for each start follows it.
type markLayout struct {
	// boot is a hash of the kernel's boot ID.
	boot  atomic.Uint64
	slots [8]markSlot
	// lastSlot is the index of the slot that was assigned last.
	lastSlot atomic.Uint64
}

// SharedMark is a node.HighWaterMark in a shared memory file.
type SharedMark struct {
	layout *markLayout
	// former holds the marks whose slots in layout later runs have taken. Its last element is for this process.
	former []markSlot
	boot   uint64
	// lock is nil for a read-only mark.
	lock io.Closer
	// foreignRuns lists the runs that had another address than this process.
	foreignRuns []model.RunID
}

// OpenHighWaterMark maps the mark in directory, which it locks until Close, for one run. If readOnly is set, it creates
// nothing, and Store changes no file.
func OpenHighWaterMark(directory string, readOnly bool) (*SharedMark, error) {
	bootID, err := os.ReadFile(bootIDFile)
	if err != nil {
		return nil, err
	}
	mark := &SharedMark{boot: xxh3.Hash(bootID)}
	path := filepath.Join(directory, markFile)
	if readOnly {
		data, err := os.ReadFile(path)
		mark.setContent(append(data, make([]byte, getGrownMarkSize(len(data))-len(data))...))
		if errors.Is(err, fs.ErrNotExist) {
			return mark, nil
		}
		if err := cmp.Or(err, checkSharedMemory(directory)); err != nil {
			return nil, err
		}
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
	data, err := mapMark(path)
	if err != nil {
		return nil, errors.Join(err, mark.Close())
	}
	mark.setContent(data)
	return mark, nil
}

// getGrownMarkSize returns the size of a mark file of size bytes with one more former slot.
func getGrownMarkSize(size int) int { return max(size, markSize) + markSlotSize }

func (m *SharedMark) setContent(data []byte) {
	m.layout = (*markLayout)(unsafe.Pointer(&data[0]))
	m.former = unsafe.Slice((*markSlot)(unsafe.Pointer(&data[markSize])), (len(data)-markSize)/markSlotSize)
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

// mapMark adds a former slot to the file at path, and maps it.
func mapMark(path string) ([]byte, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	size := getGrownMarkSize(int(info.Size()))
	if err := unix.Fallocate(int(file.Fd()), 0, 0, int64(size)); err != nil {
		return nil, fmt.Errorf("allocate %s: %w", path, err)
	}
	data, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map %s: %w", path, err)
	}
	return data, nil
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

// Load implements node.HighWaterMark.
func (m *SharedMark) Load(run model.RunID) (lsn wal.LSN, isEnd bool) {
	if run == 0 || m.layout.boot.Load() != m.boot {
		return 0, false
	}
	for _, slots := range [][]markSlot{m.layout.slots[:], m.former} {
		for index := range slots {
			if slot := &slots[index]; slot.run.Load() == uint64(run) {
				return wal.LSN(slot.lsn.Load()), !slices.Contains(m.foreignRuns, run)
			}
		}
	}
	return 0, false
}

// Store sets the mark of run in the slot of logID, or for a new log in the oldest slot. The mark of another run first moves
// from there to a former slot. A kill at any point loses no mark of another run.
func (m *SharedMark) Store(logID uint64, run model.RunID, lsn wal.LSN) {
	layout := m.layout
	if layout.boot.Load() != m.boot {
		for index := range layout.slots {
			layout.slots[index].run.Store(0)
		}
		clear(m.former)
		layout.boot.Store(m.boot)
	}
	slot := m.findSlot(logID)
	if slot == nil {
		slot = &layout.slots[layout.lastSlot.Add(1)%uint64(len(layout.slots))]
	}
	if displaced := slot.run.Load(); displaced != 0 && displaced != uint64(run) {
		m.former[len(m.former)-1].storeMark(slot.logID.Load(), displaced, slot.lsn.Load())
	}
	slot.storeMark(logID, uint64(run), uint64(lsn))
}

// storeMark leaves the old mark, the new one or none after a kill at any point.
func (s *markSlot) storeMark(logID, run, lsn uint64) {
	if s.run.Load() != run || s.logID.Load() != logID {
		s.run.Store(0)
		s.logID.Store(logID)
	}
	s.lsn.Store(lsn)
	s.run.Store(run)
}
