package vfs

import (
	"io/fs"
	"path"
	"slices"
	"sync"
	"syscall"
)

// Memory is an FS in memory. Every write is durable at once; package fault adds power cuts.
type Memory struct {
	mutex sync.Mutex // also guards every inode and handle
	// directories maps each directory's clean name to its entries. A nil entry is a subdirectory.
	directories map[string]map[string]*memoryInode
	lastInode   uint64
}

// FileInfo identifies a file independently of its names.
type FileInfo struct {
	Inode uint64
	Size  int64
}

// NewMemory returns an empty FS.
func NewMemory() *Memory {
	return &Memory{directories: map[string]map[string]*memoryInode{".": {}}}
}

// Clone returns an independent copy. File content is shared until either side writes it.
func (m *Memory) Clone() *Memory {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	clone := &Memory{directories: make(map[string]map[string]*memoryInode, len(m.directories)), lastInode: m.lastInode}
	clonedInodes := map[*memoryInode]*memoryInode{}
	for directory, entries := range m.directories {
		clonedEntries := make(map[string]*memoryInode, len(entries))
		for base, inode := range entries {
			if inode != nil && clonedInodes[inode] == nil {
				clonedInodes[inode] = inode.clone()
			}
			clonedEntries[base] = clonedInodes[inode]
		}
		clone.directories[directory] = clonedEntries
	}
	return clone
}

// findEntry returns the entries of name's directory and name's key in them. It fails if that directory
// is missing, if name is a directory, or if name is missing and mustExist is set.
func (m *Memory) findEntry(operation, name string, mustExist bool) (map[string]*memoryInode, string, error) {
	entries, base := m.directories[path.Dir(name)], path.Base(name)
	inode, exists := entries[base]
	switch {
	case base == "." || exists && inode == nil:
		return nil, "", &fs.PathError{Op: operation, Path: name, Err: syscall.EISDIR}
	case entries == nil || mustExist && !exists:
		return nil, "", &fs.PathError{Op: operation, Path: name, Err: syscall.ENOENT}
	}
	return entries, base, nil
}

// Create implements FS.
func (m *Memory) Create(name string) (File, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	entries, base, err := m.findEntry("create", name, false)
	if err != nil {
		return nil, err
	}
	if entries[base] == nil {
		m.lastInode++
		entries[base] = &memoryInode{number: m.lastInode}
	}
	entries[base].resize(0)
	return &memoryFile{mutex: &m.mutex, name: name, inode: entries[base]}, nil
}

// Open implements FS.
func (m *Memory) Open(name string) (File, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	entries, base, err := m.findEntry("open", name, true)
	if err != nil {
		return nil, err
	}
	return &memoryFile{mutex: &m.mutex, name: name, inode: entries[base]}, nil
}

// Remove implements FS.
func (m *Memory) Remove(name string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	entries, base, err := m.findEntry("remove", name, true)
	delete(entries, base)
	return err
}

// Rename implements FS. It also moves a file between directories.
func (m *Memory) Rename(oldName, newName string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	oldEntries, oldBase, err := m.findEntry("rename", oldName, true)
	if err != nil {
		return err
	}
	newEntries, newBase, err := m.findEntry("rename", newName, false)
	if err != nil {
		return err
	}
	inode := oldEntries[oldBase]
	delete(oldEntries, oldBase)
	newEntries[newBase] = inode
	return nil
}

// Link gives the file oldName a second name, newName, which must not exist.
func (m *Memory) Link(oldName, newName string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	oldEntries, oldBase, err := m.findEntry("link", oldName, true)
	if err != nil {
		return err
	}
	newEntries, newBase, err := m.findEntry("link", newName, false)
	if err != nil {
		return err
	}
	if newEntries[newBase] != nil {
		return &fs.PathError{Op: "link", Path: newName, Err: syscall.EEXIST}
	}
	newEntries[newBase] = oldEntries[oldBase]
	return nil
}

// Stat returns a file's inode number, which is never zero, and its size.
func (m *Memory) Stat(name string) (FileInfo, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	entries, base, err := m.findEntry("stat", name, true)
	if err != nil {
		return FileInfo{}, err
	}
	return FileInfo{Inode: entries[base].number, Size: entries[base].size}, nil
}

// MakeDirectory implements FS.
func (m *Memory) MakeDirectory(name string) error {
	name = path.Clean(name)
	if !fs.ValidPath(name) {
		return &fs.PathError{Op: "mkdir", Path: name, Err: fs.ErrInvalid}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.makeDirectory(name)
}

func (m *Memory) makeDirectory(name string) error {
	if m.directories[name] != nil {
		return nil
	}
	parent, base := path.Dir(name), path.Base(name)
	if err := m.makeDirectory(parent); err != nil {
		return err
	}
	if m.directories[parent][base] != nil {
		return &fs.PathError{Op: "mkdir", Path: name, Err: syscall.ENOTDIR}
	}
	m.directories[parent][base] = nil
	m.directories[name] = map[string]*memoryInode{}
	return nil
}

// findDirectory returns a directory's entries.
func (m *Memory) findDirectory(operation, directory string) (map[string]*memoryInode, error) {
	if entries := m.directories[path.Clean(directory)]; entries != nil {
		return entries, nil
	}
	if m.directories[path.Dir(directory)][path.Base(directory)] != nil {
		return nil, &fs.PathError{Op: operation, Path: directory, Err: syscall.ENOTDIR}
	}
	return nil, &fs.PathError{Op: operation, Path: directory, Err: syscall.ENOENT}
}

// List implements FS.
func (m *Memory) List(directory string) ([]string, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	entries, err := m.findDirectory("list", directory)
	names := slices.Grow([]string(nil), len(entries))
	for name := range entries {
		names = append(names, name)
	}
	slices.Sort(names)
	return names, err
}

// SyncDirectory implements FS.
func (m *Memory) SyncDirectory(directory string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	_, err := m.findDirectory("sync", directory)
	return err
}

// GetFreeBytes implements FS. Memory has no limit.
func (m *Memory) GetFreeBytes() (int64, error) { return 1 << 60, nil }
