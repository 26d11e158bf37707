package vfs

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"
)

// relocatedSuffix is appended to a name whose inode is corrupt, also to one that already has it.
const relocatedSuffix = ".relocated"

// isCorruptInode reports whether the file system has found its metadata invalid (EUCLEAN) or its checksum wrong (EBADMSG).
func isCorruptInode(err error) bool {
	return errors.Is(err, syscall.EUCLEAN) || errors.Is(err, syscall.EBADMSG)
}

type relocatingFS struct {
	FS
	// baseNames maps the name of each relocated file to its name in the base FS.
	baseNames sync.Map
}

// NewRelocating returns an FS in which a file with a corrupt inode is missing, and can be created again. Only fsck can remove
// or replace that inode, so the new file has another name in base. The caller must List a directory before using its files.
func NewRelocating(base FS) FS { return &relocatingFS{FS: base} }

func (r *relocatingFS) getBaseName(name string) string {
	if baseName, isRelocated := r.baseNames.Load(name); isRelocated {
		return baseName.(string)
	}
	return name
}

// useName calls operation with the name that the file has in the base FS.
func (r *relocatingFS) useName(name string, operation func(baseName string) error) error {
	for baseName := r.getBaseName(name); ; {
		err := operation(baseName)
		if baseName != name && errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%s had a corrupt inode, which fsck may repair: %w", name, err)
		}
		if !isCorruptInode(err) || !r.hasCorruptInode(baseName) {
			return err
		}
		baseName += relocatedSuffix
		r.baseNames.Store(name, baseName)
	}
}

// hasCorruptInode excludes a corrupt directory or allocation map, which gives the same errors and says nothing about the file.
func (r *relocatingFS) hasCorruptInode(name string) bool {
	_, err := r.FS.Stat(name)
	_, siblingErr := r.FS.Stat(name + relocatedSuffix)
	return isCorruptInode(err) && (siblingErr == nil || errors.Is(siblingErr, fs.ErrNotExist))
}

func (r *relocatingFS) Open(name string) (file File, err error) {
	err = r.useName(name, func(baseName string) error {
		file, err = r.FS.Open(baseName)
		return err
	})
	return file, err
}

func (r *relocatingFS) Create(name string) (file File, err error) {
	err = r.useName(name, func(baseName string) error {
		file, err = r.FS.Create(baseName)
		return err
	})
	return file, err
}

func (r *relocatingFS) Stat(name string) (info FileInfo, err error) {
	err = r.useName(name, func(baseName string) error {
		info, err = r.FS.Stat(baseName)
		return err
	})
	return info, err
}

func (r *relocatingFS) Remove(name string) error { return r.useName(name, r.FS.Remove) }

func (r *relocatingFS) Rename(oldName, newName string) error {
	return r.useName(oldName, func(oldBaseName string) error {
		return r.useName(newName, func(newBaseName string) error { return r.FS.Rename(oldBaseName, newBaseName) })
	})
}

func (r *relocatingFS) List(directory string) ([]string, error) {
	names, err := r.FS.List(directory)
	for index := range names {
		baseName := path.Join(directory, names[index])
		for strings.HasSuffix(names[index], relocatedSuffix) {
			names[index] = strings.TrimSuffix(names[index], relocatedSuffix)
		}
		if name := path.Join(directory, names[index]); len(baseName) > len(r.getBaseName(name)) {
			r.baseNames.Store(name, baseName)
		}
	}
	slices.Sort(names)
	return slices.Compact(names), err
}
