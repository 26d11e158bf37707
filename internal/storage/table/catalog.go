package table

import (
	"errors"
	"io/fs"
	"sync"
	"sync/atomic"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

type fileState uint8

const (
	stateAbsent fileState = iota
	statePartial
	// stateRenamed is a file whose complete name is not yet durable.
	stateRenamed
	stateComplete
	// stateDetached is a file that counts as absent and is still on the disk.
	stateDetached
)

type catalogEntry struct {
	state fileState
	// digest names the file in the cache. It is zero until the file has been opened.
	digest      model.Digest
	filterUsage filterUsage
	// hasHadDamage is set once a block of the complete file was bad. Lookups then skip neither its digest pages nor its
	// filter, so that the keys that fail are exactly those of a loss report.
	hasHadDamage atomic.Bool
	// hasFailedRebuild is set once the payload has failed to give a page above the leaves.
	hasFailedRebuild atomic.Bool
	// hasLostWrites is set when a sync fails, or the file is closed with writes whose failure nobody would
	// learn of. A verification of the whole file clears it.
	hasLostWrites atomic.Bool
	// repairMutex covers a write to a complete file and its sync. It precedes syncMutex, which covers a sync
	// and its effect on hasLostWrites.
	repairMutex, syncMutex sync.Mutex
}

func (s *Store) getState(key FileKey) fileState {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if entry := s.catalog[key.Partition][key]; entry != nil {
		return entry.state
	}
	return stateAbsent
}

func (s *Store) hasLostWrites(key FileKey) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entry := s.catalog[key.Partition][key]
	return entry != nil && entry.hasLostWrites.Load()
}

func (s *Store) setState(key FileKey, state fileState) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.setStateLocked(key, state)
}

// setStateLocked requires s.mutex.
func (s *Store) setStateLocked(key FileKey, state fileState) {
	entries := s.catalog[key.Partition]
	if entries == nil {
		entries = map[FileKey]*catalogEntry{}
		s.catalog[key.Partition] = entries
	}
	entry := entries[key]
	if entry == nil {
		entry = &catalogEntry{}
		entries[key] = entry
		s.partitionBytes[key.Partition] += key.Size
	}
	if entry.state == stateComplete {
		s.completeBytes -= key.Size
	} else {
		entry.hasHadDamage.Store(false) // The blocks that a partial file lacks are no damage.
	}
	entry.state = state
	switch state {
	case stateComplete:
		s.completeBytes += key.Size
	case stateAbsent:
		s.handles.Remove(key)
		s.cache.removeFile(entry.digest)
		delete(entries, key)
		s.partitionBytes[key.Partition] -= key.Size
	}
}

func (s *Store) lockName(key FileKey) *sync.Mutex {
	lock := &s.nameLocks[key.DigestPrefix%uint64(len(s.nameLocks))]
	lock.Lock()
	return lock
}

// GetPresence tells how much of a file the store holds. It performs no I/O.
func (s *Store) GetPresence(key FileKey) wire.Presence {
	switch s.getState(key) {
	case stateComplete:
		return wire.FileComplete
	case statePartial, stateRenamed:
		return wire.FilePartial
	default:
		return wire.FileAbsent
	}
}

// ListFiles returns a partition's complete and partial files in no particular order. It performs no I/O.
func (s *Store) ListFiles(partition model.PartitionID) []FileKey {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var keys []FileKey
	for key, entry := range s.catalog[partition] {
		if entry.state != stateDetached {
			keys = append(keys, key)
		}
	}
	return keys
}

// GetCompleteBytes returns the total size of the complete files. It performs no I/O.
func (s *Store) GetCompleteBytes() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.completeBytes
}

// GetPartitionBytes returns the final size of all files of partition on the disk. It performs no I/O.
func (s *Store) GetPartitionBytes(partition model.PartitionID) int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.partitionBytes[partition]
}

// Detach makes a file absent at once, with no I/O. No write to the file may be running. Purge frees its
// space.
func (s *Store) Detach(key FileKey) { s.setState(key, stateDetached) }

// Purge deletes a detached file, unless it has been written again since.
func (s *Store) Purge(key FileKey) error {
	return s.runOpen(func() error {
		defer s.lockName(key).Unlock()
		return s.removeDetached(key)
	})
}

// removeDetached requires the key's name lock.
func (s *Store) removeDetached(key FileKey) error {
	if s.getState(key) != stateDetached {
		return nil
	}
	s.setState(key, stateAbsent)
	for _, complete := range [...]bool{true, false} {
		if err := s.disk.fs.Remove(key.GetPath(complete)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			s.setState(key, stateDetached)
			return err
		}
	}
	return nil
}

// publishFile durably gives the synced file at partialPath the complete name of key.
func (s *Store) publishFile(partialPath string, key FileKey) error {
	lock := s.lockName(key)
	err := s.removeDetached(key)
	if err == nil && s.getState(key) < stateRenamed {
		if err = s.disk.rename(partialPath, key.GetPath(true)); err == nil {
			s.setState(key, stateRenamed)
		}
	} else if err == nil && partialPath != key.GetPath(false) {
		// A writer has produced an existing file again.
		err = s.disk.fs.Remove(partialPath)
	}
	lock.Unlock()
	if err == nil {
		err = s.disk.syncDirectory()
	}
	if err == nil {
		s.setState(key, stateComplete)
	}
	return err
}
