package table

import (
	"errors"
	"io/fs"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/pinecrest-freight/salvor/internal/proto"
	"github.com/pinecrest-freight/salvor/internal/vfs"
)

// handle is an open file. The store's LRU list holds one reference, and each running call holds one.
type handle struct {
	store          *Store
	file           vfs.File
	partition      proto.PartitionID
	descriptor     proto.TableFile
	layout         Layout
	cacheNumber    uint64
	referenceCount atomic.Int32
	unsyncedBytes  atomic.Int64
	reader         atomic.Pointer[sstable.Reader]
}

func (h *handle) release() {
	if h.referenceCount.Add(-1) == 0 {
		_ = h.file.Close() // Durability rests on Sync.
	}
}

func (h *handle) newCorruption(block int64) error {
	return &CorruptionError{Partition: h.partition, File: h.descriptor, Block: block}
}

// useFile runs call with the file open. An absent file is created if create is set, and is otherwise a
// CorruptionError for its root.
func (s *Store) useFile(partition proto.PartitionID, file *proto.TableFile, create bool, call func(*handle) error) error {
	return s.runOpen(func() error {
		h, err := s.acquireHandle(partition, file, create)
		if err != nil {
			return err
		}
		defer h.release()
		return call(h)
	})
}

func (s *Store) acquireHandle(partition proto.PartitionID, file *proto.TableFile, create bool) (*handle, error) {
	key := GetKey(partition, file)
	if h := s.acquireOpenHandle(key, file); h != nil {
		return h, nil
	}
	layout, err := NewLayout(file)
	if err != nil {
		return nil, err
	}
	defer s.lockName(key).Unlock()
	if h := s.acquireOpenHandle(key, file); h != nil {
		return h, nil
	}
	h := &handle{store: s, partition: partition, descriptor: *file, layout: layout}
	h.file, err = s.openFile(key)
	if errors.Is(err, fs.ErrNotExist) {
		if !create {
			return nil, h.newCorruption(layout.BlockCount - 1)
		}
		h.file, err = s.createFile(key)
	}
	if err != nil {
		return nil, err
	}
	h.referenceCount.Store(2)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	h.cacheNumber = s.catalog[partition][key].cacheNumber
	s.handles.Remove(key)
	s.handles.Add(key, h)
	return h, nil
}

func (s *Store) acquireOpenHandle(key FileKey, file *proto.TableFile) *handle {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	h, ok := s.handles.Get(key)
	if !ok || h.descriptor != *file || s.catalog[key.Partition][key].state == stateDetached {
		return nil
	}
	h.referenceCount.Add(1)
	return h
}

// openFile requires the key's name lock.
func (s *Store) openFile(key FileKey) (vfs.File, error) {
	state := s.getState(key)
	if state == stateAbsent || state == stateDetached {
		return nil, fs.ErrNotExist
	}
	file, err := s.disk.fs.Open(key.GetPath(state != statePartial))
	if errors.Is(err, fs.ErrNotExist) {
		s.setState(key, stateAbsent)
	}
	return file, err
}

// createFile requires the key's name lock.
func (s *Store) createFile(key FileKey) (vfs.File, error) {
	if err := s.removeDetached(key); err != nil {
		return nil, err
	}
	file, err := s.disk.create(key.GetPath(false))
	if err == nil {
		s.setState(key, statePartial)
	}
	return file, err
}
