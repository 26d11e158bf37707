package objectstore

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/pinecrest-freight/salvor/internal/storage/archive"
)

const (
	temporaryPrefix = ".upload-"
	// abandonedUploadAge is the age at which a deletion also removes a temporary file of its directory.
	abandonedUploadAge = 24 * time.Hour
	copyBufferSize     = 256 << 10
)

// directoryStore keeps each object in a file below root.
type directoryStore struct {
	root string
	// durablePaths has the directories whose entries this process has synced.
	durablePaths sync.Map
}

func (s *directoryStore) getPath(name string) string { return filepath.Join(s.root, name) }

func (s *directoryStore) Put(name string, content *io.SectionReader) error {
	directory := filepath.Dir(s.getPath(name))
	if err := s.makeDirectory(directory); err != nil {
		return err
	}
	file, err := os.CreateTemp(directory, temporaryPrefix)
	if err != nil {
		return err
	}
	_, err = io.CopyBuffer(struct{ io.Writer }{file}, content, make([]byte, min(content.Size()+1, copyBufferSize)))
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = os.Rename(file.Name(), s.getPath(name))
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return syncDirectory(directory)
}

// makeDirectory creates path and its parents durably. The creator of an existing directory may not have synced its entry.
func (s *directoryStore) makeDirectory(path string) error {
	_, isDurable := s.durablePaths.Load(path)
	if _, err := os.Stat(path); err == nil && (isDurable || len(path) <= len(s.root)) {
		return nil
	}
	s.durablePaths.Delete(path)
	if err := s.makeDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	if err := os.Mkdir(path, 0o750); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	if err := syncDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	s.durablePaths.Store(path, true)
	return nil
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// checkAbsence returns nil if err shows that an object or its directory does not exist. The absence of the whole store does not
// show that: it may be unmounted.
func (s *directoryStore) checkAbsence(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		_, err = os.Stat(s.root)
	}
	return err
}

func (s *directoryStore) ReadAt(name string, buffer []byte, offset int64) error {
	file, err := os.Open(s.getPath(name))
	if err != nil {
		if err = s.checkAbsence(err); err == nil {
			err = archive.ErrNotFound
		}
		return err
	}
	defer file.Close()
	return s.readFile(file, buffer, offset)
}

// readFile takes EIO for a bad sector only if it repeats after the file system has answered: an unreachable mount fails with it too.
func (s *directoryStore) readFile(file io.ReaderAt, buffer []byte, offset int64) error {
	_, err := file.ReadAt(buffer, offset)
	if errors.Is(err, syscall.EIO) && syscall.Statfs(s.root, &syscall.Statfs_t{}) == nil {
		if _, err = file.ReadAt(buffer, offset); errors.Is(err, syscall.EIO) {
			return fmt.Errorf("%w: the read of %d bytes at offset %d fails with EIO", archive.ErrUnreadable, len(buffer), offset)
		}
	}
	if errors.Is(err, io.EOF) {
		return archive.ErrCorrupt
	}
	return err
}

func (s *directoryStore) List(directory string) (objects []archive.Object, err error) {
	entries, err := os.ReadDir(s.getPath(directory))
	if err != nil {
		return nil, s.checkAbsence(err)
	}
	for _, entry := range entries {
		if !entry.Type().IsRegular() || strings.HasPrefix(entry.Name(), temporaryPrefix) {
			continue
		}
		if info, err := entry.Info(); err == nil {
			objects = append(objects, archive.Object{Name: directory + "/" + entry.Name(), Size: info.Size(), StoredAt: info.ModTime().UnixNano()})
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return objects, nil
}

func (s *directoryStore) Delete(names []string) error {
	for index, name := range names {
		if err := s.checkAbsence(os.Remove(s.getPath(name))); err != nil {
			return err
		}
		if index == 0 {
			removeAbandonedUploads(filepath.Dir(s.getPath(name)))
		}
	}
	return nil
}

// removeAbandonedUploads deletes the temporary files of killed processes. The next deletion repeats what fails.
func removeAbandonedUploads(directory string) {
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), temporaryPrefix) {
			continue
		}
		if info, err := entry.Info(); err == nil && time.Since(info.ModTime()) > abandonedUploadAge {
			os.Remove(filepath.Join(directory, entry.Name()))
		}
	}
}
