package vfs

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

type osFS struct {
	root       string
	accessMode int // os.O_RDWR or os.O_RDONLY
}

// NewOS returns the FS of an operating system directory, which it durably creates if it is missing.
func NewOS(directory string) (FS, error) {
	if err := makeOSDirectory(filepath.Clean(directory)); err != nil {
		return nil, err
	}
	return &osFS{root: directory, accessMode: os.O_RDWR}, nil
}

// OpenOSReadOnly returns a read-only FS of an existing operating system directory.
func OpenOSReadOnly(directory string) (FS, error) {
	if _, err := os.ReadDir(directory); err != nil {
		return nil, err
	}
	return NewReadOnly(&osFS{root: directory, accessMode: os.O_RDONLY}), nil
}

// LockDirectory takes an exclusive lock on an existing directory. The lock is held until Close or
// process exit; the caller must keep the result reachable.
func LockDirectory(directory string) (*DirectoryLock, error) {
	file, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		if errors.Is(err, unix.EWOULDBLOCK) {
			err = errors.New("it is in use by another process")
		}
		return nil, errors.Join(fmt.Errorf("lock directory %s: %w", directory, err), file.Close())
	}
	lock := &DirectoryLock{file: file}
	if err := unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, statusMask, &lock.status); err != nil {
		return nil, errors.Join(&fs.PathError{Op: "stat", Path: directory, Err: err}, lock.Close())
	}
	return lock, nil
}

// DirectoryLock is an exclusive lock on a directory. Its descriptor keeps the directory's inode number from being reused.
type DirectoryLock struct {
	file   *os.File
	status unix.Statx_t
}

// Close unlocks explicitly, because a child between fork and exec shares the descriptor.
func (l *DirectoryLock) Close() error {
	return errors.Join(unix.Flock(int(l.file.Fd()), unix.LOCK_UN), l.file.Close())
}

func (o *osFS) getPath(name string) string { return filepath.Join(o.root, name) }

func (o *osFS) Create(name string) (File, error) { return o.openFile(name, os.O_CREATE|os.O_TRUNC) }

func (o *osFS) Open(name string) (File, error) { return o.openFile(name, 0) }

func (o *osFS) openFile(name string, flags int) (File, error) {
	file, err := os.OpenFile(o.getPath(name), o.accessMode|flags, 0o600)
	if err != nil {
		return nil, err
	}
	return NewFile(osFile{file}), nil
}

func (o *osFS) Stat(name string) (FileInfo, error) {
	status, err := statPath(o.getPath(name))
	if err == nil && status.Mode&unix.S_IFMT == unix.S_IFDIR {
		err = unix.EISDIR
	}
	if err != nil {
		return FileInfo{}, &fs.PathError{Op: "stat", Path: o.getPath(name), Err: err}
	}
	return FileInfo{Inode: status.Ino, Size: int64(status.Size)}, nil
}

// statusMask omits the timestamps. Once they have been read, Linux updates the inode at the next write, and the log's next sync
// may write it (journal/write-latency.md).
const statusMask = unix.STATX_TYPE | unix.STATX_INO | unix.STATX_SIZE

func statPath(path string) (status unix.Statx_t, err error) {
	for err = unix.EINTR; errors.Is(err, unix.EINTR); {
		err = unix.Statx(unix.AT_FDCWD, path, 0, statusMask, &status)
	}
	return status, err
}

func (o *osFS) Remove(name string) error { return os.Remove(o.getPath(name)) }

func (o *osFS) Rename(oldName, newName string) error {
	return os.Rename(o.getPath(oldName), o.getPath(newName))
}

// MakeDirectory never creates the root, whose absence means that it was moved or unmounted.
func (o *osFS) MakeDirectory(name string) error {
	if _, err := os.Stat(o.root); err != nil {
		return err
	}
	return makeOSDirectory(o.getPath(name))
}

func (o *osFS) List(directory string) ([]string, error) {
	entries, err := os.ReadDir(o.getPath(directory))
	if err != nil {
		return nil, err
	}
	var names []string
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names, nil
}

func (o *osFS) SyncDirectory(directory string) error { return syncOSDirectory(o.getPath(directory)) }

func (o *osFS) GetFreeBytes() (int64, error) {
	var status unix.Statfs_t
	err := unix.Statfs(o.root, &status)
	return int64(status.Bavail) * int64(status.Bsize), err //nolint:unconvert // Bsize is narrower on other systems.
}

// makeOSDirectory creates path and its missing parents, and syncs the parent of each.
func makeOSDirectory(path string) error {
	if _, err := os.Stat(path + "/."); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(path)
	if err := makeOSDirectory(parent); err != nil {
		return err
	}
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return syncOSDirectory(parent)
}

func syncOSDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
