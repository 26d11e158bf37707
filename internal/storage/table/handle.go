package table

import (
	"fmt"
	"io/fs"
	"sync/atomic"
	"syscall"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

// handle is an open file. The store's LRU list holds one reference, and each running call holds one.
type handle struct {
	store          *Store
	file           vfs.File
	partition      model.PartitionID
	descriptor     model.TableFile
	layout         Layout
	entry          *catalogEntry
	referenceCount atomic.Int32
	unsyncedBytes  atomic.Int64
}

func (h *handle) release() {
	if h.referenceCount.Add(-1) == 0 {
		if h.unsyncedBytes.Load() > 0 {
			h.entry.hasLostWrites.Store(true)
		}
		h.store.closeDescriptor(h.file)
	}
}

func (h *handle) newCorruption(block int64) error {
	if h.entry != nil {
		h.entry.hasHadDamage.Store(true)
	}
	h.store.cache.invalidateDataBlocks(h.descriptor.Digest)
	return &CorruptionError{Partition: h.partition, File: h.descriptor, Block: block}
}

// useFile runs call with the file open. An absent file is created if create is set, and is otherwise a
// CorruptionError for its root.
func (s *Store) useFile(partition model.PartitionID, file *model.TableFile, create bool, call func(*handle) error) error {
	return s.runOpen(func() error {
		h, err := s.acquireHandle(partition, file, create)
		if err != nil {
			return err
		}
		defer h.release()
		return call(h)
	})
}

func (s *Store) acquireHandle(partition model.PartitionID, file *model.TableFile, create bool) (*handle, error) {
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
	if isMissing(err) {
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
	h.entry = s.catalog[partition][key]
	h.entry.digest = file.Digest
	s.handles.Remove(key)
	s.handles.Add(key, h)
	return h, nil
}

func (s *Store) acquireOpenHandle(key FileKey, file *model.TableFile) *handle {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	h, ok := s.handles.Get(key)
	if !ok || h.descriptor != *file || s.catalog[key.Partition][key].state == stateDetached {
		return nil
	}
	h.referenceCount.Add(1)
	return h
}

// closeCleanHandle makes the next call open the file by its name, which may now be that of another file.
func (s *Store) closeCleanHandle(key FileKey) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if h, ok := s.handles.Peek(key); ok && h.unsyncedBytes.Load() == 0 {
		s.handles.Remove(key)
	}
}

// openDescriptor opens a file within the store's budget. If the process has no descriptor left, it closes
// the idle files and tries once more.
func (s *Store) openDescriptor(open func(path string) (vfs.File, error), path string) (file vfs.File, err error) {
	s.mutex.Lock()
	for s.descriptorCount.Load() >= s.maxDescriptorCount && s.handles.Len() > 0 {
		s.handles.RemoveOldest()
	}
	isWithinBudget := s.descriptorCount.Add(1) <= s.maxDescriptorCount
	s.mutex.Unlock()
	if !isWithinBudget {
		err = fmt.Errorf("open %s: all %d descriptors for tables are in use: %w", path, s.maxDescriptorCount, syscall.EMFILE)
	} else if file, err = open(path); vfs.IsExhausted(err) {
		s.mutex.Lock()
		s.handles.Purge()
		s.mutex.Unlock()
		file, err = open(path)
	}
	if err != nil {
		s.descriptorCount.Add(-1)
	}
	return file, err
}

func (s *Store) closeDescriptor(file vfs.File) {
	_ = file.Close() // Durability rests on Sync.
	s.descriptorCount.Add(-1)
}

// openFile requires the key's name lock.
func (s *Store) openFile(key FileKey) (vfs.File, error) {
	state := s.getState(key)
	if state == stateAbsent || state == stateDetached {
		return nil, fs.ErrNotExist
	}
	file, err := s.openDescriptor(s.disk.fs.Open, key.GetPath(state != statePartial))
	if isMissing(err) {
		s.setState(key, stateAbsent)
	}
	if err == nil && state == statePartial && s.hasLostWrites(key) {
		// Linux reports a failed writeback of a closed descriptor or a killed process to the next sync. CompleteFile
		// finds its effect, so it must not take the disk out of service.
		_ = file.Sync()
	}
	return file, err
}

// createFile requires the key's name lock.
func (s *Store) createFile(key FileKey) (vfs.File, error) {
	if err := s.removeDetached(key); err != nil {
		return nil, err
	}
	file, err := s.openDescriptor(s.disk.create, key.GetPath(false))
	if err == nil {
		s.setState(key, statePartial)
	}
	return file, err
}
