package emulated

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/pinecrest-freight/salvor/bench/internal/must"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

// disk is a data directory in which the tables of a template are emulated.
type disk struct {
	vfs.FS
	template *Template
	scratch  vfs.KernelFile
	// size is the emulated capacity. Only emulated tables count in usedSize.
	size, scratchSize int64
	usedSize          atomic.Int64

	// mutex guards the fields below.
	mutex         sync.Mutex
	contents      map[string]*content
	scratchOffset int64
}

// NewDisk returns base as a disk of size bytes. The file at scratchPath is overwritten, and must be larger than any write.
func NewDisk(base vfs.FS, template *Template, scratchPath string, size int64) vfs.FS {
	d := &disk{FS: base, template: template, scratch: OpenKernelFile(scratchPath), size: size, contents: map[string]*content{}}
	d.scratchSize = must.Get(d.scratch.Size())
	names, err := base.List("tables")
	if !errors.Is(err, fs.ErrNotExist) {
		must.Succeed(err)
	}
	for _, name := range names {
		name = "tables/" + name
		switch key, isEmulated := d.parseName(name); {
		case isEmulated && name == key.GetPath(true):
			d.setContent(name, &content{key: key})
		case isEmulated:
			d.setContent(name, newEmptyContent(key))
		}
	}
	return d
}

// parseName reports whether name is that of a complete or partial table of the template.
func (d *disk) parseName(name string) (key table.FileKey, isEmulated bool) {
	stem, _, _ := strings.Cut(name, ".")
	_, err := fmt.Sscanf(stem, "tables/%d-%d-%d-%d-%d-%x", &key.Partition, &key.ID.Ballot, &key.ID.Sequence, &key.ID.Part, &key.Size, &key.DigestPrefix)
	source := d.template.tables[key.ID]
	return key, err == nil && source != nil && source.descriptor.Size == key.Size
}

func (d *disk) getContent(name string) *content {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.contents[name]
}

// setContent removes name if replacement is nil.
func (d *disk) setContent(name string, replacement *content) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if previous := d.contents[name]; previous != nil {
		d.usedSize.Add(-previous.getStoredSize())
		delete(d.contents, name)
	}
	if replacement != nil {
		d.usedSize.Add(replacement.getStoredSize())
		d.contents[name] = replacement
	}
}

// reserveScratch returns the offset of the next size bytes of the scratch file.
func (d *disk) reserveScratch(size int) int64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.scratchOffset += int64(size); d.scratchOffset > d.scratchSize {
		d.scratchOffset = int64(size)
	}
	return d.scratchOffset - int64(size)
}

func (d *disk) Create(name string) (vfs.File, error) {
	opened, err := d.FS.Create(name)
	if key, isEmulated := d.parseName(name); err == nil && isEmulated {
		d.setContent(name, newEmptyContent(key))
	}
	return d.wrapFile(name, opened), err
}

func (d *disk) Open(name string) (vfs.File, error) {
	opened, err := d.FS.Open(name)
	return d.wrapFile(name, opened), err
}

func (d *disk) wrapFile(name string, opened vfs.File) vfs.File {
	stored := d.getContent(name)
	if opened == nil || stored == nil {
		return opened
	}
	return vfs.NewFile(&file{KernelFile: opened.(vfs.SectorFile).KernelFile, disk: d, content: stored})
}

func (d *disk) Remove(name string) error {
	err := d.FS.Remove(name)
	if err == nil {
		d.setContent(name, nil)
	}
	return err
}

// Rename refuses a table that lacks sectors, which would count as whole after a restart.
func (d *disk) Rename(oldName, newName string) error {
	stored := d.getContent(oldName)
	if stored != nil && stored.getStoredSize() != stored.key.Size {
		return fmt.Errorf("rename %s: the emulated table has received %d bytes, expected all %d", oldName, stored.getStoredSize(), stored.key.Size)
	}
	err := d.FS.Rename(oldName, newName)
	if err == nil {
		d.setContent(oldName, nil)
		d.setContent(newName, stored)
	}
	return err
}

func (d *disk) GetFreeBytes() (int64, error) { return max(d.size-d.usedSize.Load(), 0), nil }
