package vfs

import (
	"io/fs"
	"syscall"
)

// NewReadOnly returns a view of base in which every mutation and sync fails with syscall.EROFS.
func NewReadOnly(base FS) FS { return readOnlyFS{base} }

func newReadOnlyError(operation, name string) error {
	return &fs.PathError{Op: operation, Path: name, Err: syscall.EROFS}
}

type readOnlyFS struct{ base FS }

func (r readOnlyFS) Open(name string) (File, error) {
	file, err := r.base.Open(name)
	if err != nil {
		return nil, err
	}
	return readOnlyFile{File: file, name: name}, nil
}

func (r readOnlyFS) Stat(name string) (FileInfo, error) { return r.base.Stat(name) }

func (r readOnlyFS) List(directory string) ([]string, error) { return r.base.List(directory) }

func (readOnlyFS) Create(name string) (File, error) { return nil, newReadOnlyError("create", name) }
func (readOnlyFS) Remove(name string) error         { return newReadOnlyError("remove", name) }
func (readOnlyFS) Rename(oldName, _ string) error   { return newReadOnlyError("rename", oldName) }
func (readOnlyFS) MakeDirectory(name string) error  { return newReadOnlyError("mkdir", name) }
func (readOnlyFS) SyncDirectory(name string) error  { return newReadOnlyError("sync", name) }

func (readOnlyFS) GetFreeBytes() (int64, error) { return 0, nil }

type readOnlyFile struct {
	File
	name string
}

func (f readOnlyFile) WriteAt([]byte, int64) (int, error) {
	return 0, newReadOnlyError("write", f.name)
}
func (f readOnlyFile) Truncate(int64) error { return newReadOnlyError("truncate", f.name) }
func (f readOnlyFile) Sync() error          { return newReadOnlyError("sync", f.name) }
func (f readOnlyFile) WriteBack() error     { return f.Sync() }
