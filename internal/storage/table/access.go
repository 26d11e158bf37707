package table

import (
	"errors"
	"io/fs"
	"maps"
	"slices"
	"syscall"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

// probePath is the file that CheckAccess creates and removes.
const probePath = directory + "/write-probe"

// IsLocalError reports whether err is a failure of this node's file system that time alone does not end,
// such as EACCES or EROFS. It is no evidence about any block.
func IsLocalError(err error) bool {
	_, isErrno := errors.AsType[syscall.Errno](err)
	return isErrno && !vfs.IsFull(err) && !vfs.IsExhausted(err) && !isMissing(err)
}

// isMissing reports whether err means that no file has the name.
func isMissing(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EISDIR)
}

// CheckAccess returns the first error in opening every file and in creating one, or a failed sync that has
// taken the store out of service. Calls to it and to CheckNextFiles must not overlap.
func (s *Store) CheckAccess() error {
	return s.runOpen(func() error {
		// The file that failed last is first in the queue.
		if err := s.openQueuedFiles(1); err != nil {
			return err
		}
		s.uncheckedKeys = s.listAllFiles()
		if err := s.openQueuedFiles(len(s.uncheckedKeys)); err != nil {
			return err
		}
		file, err := s.disk.create(probePath)
		if err == nil {
			err = errors.Join(file.Close(), s.disk.fs.Remove(probePath))
		}
		if err != nil && !vfs.IsFull(err) {
			return err
		}
		return s.disk.syncDirectory()
	})
}

// CheckNextFiles opens the next fileCount of the store's files in rotation, and returns the first error.
func (s *Store) CheckNextFiles(fileCount int) error {
	return s.runOpen(func() error {
		if len(s.uncheckedKeys) == 0 {
			s.uncheckedKeys = s.listAllFiles()
		}
		return s.openQueuedFiles(fileCount)
	})
}

func (s *Store) listAllFiles() (keys []FileKey) {
	s.mutex.Lock()
	partitions := slices.Sorted(maps.Keys(s.catalog))
	s.mutex.Unlock()
	for _, partition := range partitions {
		keys = append(keys, slices.SortedFunc(slices.Values(s.ListFiles(partition)), FileKey.Compare)...)
	}
	return keys
}

func (s *Store) openQueuedFiles(fileCount int) error {
	for range min(fileCount, len(s.uncheckedKeys)) {
		key := s.uncheckedKeys[0]
		if state := s.getState(key); state == statePartial || state == stateComplete {
			size, err := s.getFileSize(key.GetPath(state == stateComplete))
			if err != nil && !isMissing(err) {
				return err
			}
			if state == stateComplete && size < key.Size && s.getState(key) == stateComplete {
				s.changedKeys = append(s.changedKeys, key)
			}
		}
		s.uncheckedKeys = s.uncheckedKeys[1:]
	}
	return nil
}

func (s *Store) getFileSize(path string) (int64, error) {
	file, err := s.disk.fs.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	return file.Size()
}

// TakeChangedFiles returns the complete files that the checks since the last call have found deleted or
// truncated. It must not overlap a check.
func (s *Store) TakeChangedFiles() []FileKey {
	keys := s.changedKeys
	s.changedKeys = nil
	return keys
}

// FindRestoredFile makes an absent or partial file complete if someone has put it under its complete name,
// and reports whether it did. The file's blocks are not verified.
func (s *Store) FindRestoredFile(key FileKey) (isFound bool, err error) {
	err = s.runOpen(func() error {
		defer s.lockName(key).Unlock()
		if state := s.getState(key); state != stateAbsent && state != statePartial {
			return nil
		}
		file, err := s.disk.fs.Open(key.GetPath(true))
		if err != nil {
			return err
		}
		defer file.Close()
		if size, err := file.Size(); err != nil || size != key.Size {
			return err
		}
		s.disk.changeCount.Add(1)
		syncFile := func() error { return vfs.SyncInheritedFile(file) }
		if err := errors.Join(s.disk.runSync(syncFile), s.disk.syncDirectory()); err != nil {
			return err
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		// Detach takes no name lock.
		if entry := s.catalog[key.Partition][key]; entry == nil || entry.state == statePartial {
			s.handles.Remove(key)
			s.setStateLocked(key, stateComplete)
			isFound = true
		}
		return nil
	})
	if isMissing(err) {
		err = nil
	}
	return isFound, err
}
