package vfs

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"

	"golang.org/x/sys/unix"
)

// BindFS returns a view of base, which is the FS of the locked directory's path, that belongs to that directory. While the
// path leads to another directory or to none, as after an unmount, every call that takes a name fails with ESTALE. So a
// process neither takes its files for deleted, nor continues its run in the mount point.
func (l *DirectoryLock) BindFS(base FS) FS { return boundFS{base, l} }

// checkPath fails unless the path that was locked leads to the locked directory.
func (l *DirectoryLock) checkPath() error {
	status, err := statPath(l.file.Name())
	switch {
	case err == nil && status.Dev_major == l.status.Dev_major && status.Dev_minor == l.status.Dev_minor && status.Ino == l.status.Ino:
		return nil
	case err == nil || errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("the data directory %s was unmounted, moved or replaced; put it back, or restart the process: %w",
			l.file.Name(), unix.ESTALE)
	default:
		return &fs.PathError{Op: "stat", Path: l.file.Name(), Err: err}
	}
}

type boundFS struct {
	base FS
	lock *DirectoryLock
}

// runChecked checks the path before operation, so that it changes no other directory, and after it, so that no result of
// another directory counts.
func (b boundFS) runChecked(operation func() error) error {
	if err := b.lock.checkPath(); err != nil {
		return err
	}
	err := operation()
	return cmp.Or(b.lock.checkPath(), err)
}

func (b boundFS) openChecked(open func(string) (File, error), name string) (file File, err error) {
	err = b.runChecked(func() (err error) {
		file, err = open(name)
		return err
	})
	if err != nil && file != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, err
}

func (b boundFS) Create(name string) (File, error) { return b.openChecked(b.base.Create, name) }

func (b boundFS) Open(name string) (File, error) { return b.openChecked(b.base.Open, name) }

func (b boundFS) Stat(name string) (FileInfo, error) {
	info, err := b.base.Stat(name)
	return info, cmp.Or(b.lock.checkPath(), err)
}

func (b boundFS) Remove(name string) error {
	return b.runChecked(func() error { return b.base.Remove(name) })
}

func (b boundFS) Rename(oldName, newName string) error {
	return b.runChecked(func() error { return b.base.Rename(oldName, newName) })
}

func (b boundFS) MakeDirectory(name string) error {
	return b.runChecked(func() error { return b.base.MakeDirectory(name) })
}

func (b boundFS) List(directory string) ([]string, error) {
	names, err := b.base.List(directory)
	if err := cmp.Or(b.lock.checkPath(), err); err != nil {
		return nil, err
	}
	return names, nil
}

func (b boundFS) SyncDirectory(directory string) error {
	return b.runChecked(func() error { return b.base.SyncDirectory(directory) })
}

func (b boundFS) GetFreeBytes() (int64, error) { return b.base.GetFreeBytes() }
