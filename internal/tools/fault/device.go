package fault

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"syscall"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

// Names in the state directory.
const (
	undoDirectory       = "undo"
	parkedDirectory     = "parked"
	unreadableDirectory = "unreadable"
	staleDirectory      = "stale"
	// temporaryName holds a new data file until its inode is in the undo log.
	temporaryName = "new"
)

// backend is the file system under both the data directory and the state directory.
type backend interface {
	vfs.FS
	Link(oldName, newName string) error
}

// osBackend takes absolute paths.
type osBackend struct{ vfs.FS }

func (osBackend) Link(oldName, newName string) error { return os.Link(oldName, newName) }

// device is everything of a disk that outlives a process.
type device struct {
	backend
	dataRoot, stateRoot string
}

var stateSubdirectories = []string{undoDirectory, parkedDirectory, unreadableDirectory, staleDirectory}

// openOSDevice creates the state directory, without syncs, if it is missing.
func openOSDevice(dataDirectory, stateDirectory string) (device, error) {
	root, rootErr := vfs.NewOS("/")
	dataRoot, dataErr := filepath.Abs(dataDirectory)
	stateRoot, stateErr := filepath.Abs(stateDirectory)
	if err := errors.Join(rootErr, dataErr, stateErr); err != nil {
		return device{}, err
	}
	for _, name := range stateSubdirectories {
		if err := os.MkdirAll(path.Join(stateRoot, name), 0o700); err != nil {
			return device{}, err
		}
	}
	return device{backend: osBackend{root}, dataRoot: dataRoot, stateRoot: stateRoot}, nil
}

func (d device) getDataPath(name string) string { return path.Join(d.dataRoot, name) }

func (d device) getStatePath(directory, name string) string {
	return path.Join(d.stateRoot, directory, name)
}

func (d device) getParkedPath(sequence uint64) string {
	return d.getStatePath(parkedDirectory, fmt.Sprintf("%016x", sequence))
}

func (d device) listState(directory string) ([]string, error) {
	return d.List(d.getStatePath(directory, ""))
}

// removeStateFiles removes, in sorted order, the files of a state subdirectory that isObsolete selects.
func (d device) removeStateFiles(directory string, isObsolete func(name string) bool) error {
	names, err := d.listState(directory)
	if err != nil {
		return err
	}
	for _, name := range names {
		if isObsolete(name) {
			if err := ignoreNotExist(d.Remove(d.getStatePath(directory, name))); err != nil {
				return err
			}
		}
	}
	return nil
}

// clearState empties the given state subdirectories.
func (d device) clearState(directories ...string) error {
	for _, directory := range directories {
		if err := d.removeStateFiles(directory, func(string) bool { return true }); err != nil {
			return err
		}
	}
	return nil
}

// statFiles calls visit with the path, inode and size of each file under root.
func (d device) statFiles(root string, visit func(filePath string, info vfs.FileInfo)) error {
	return walkFiles(d, root, ".", func(name string) error {
		filePath := path.Join(root, name)
		info, err := d.Stat(filePath)
		if err == nil {
			visit(filePath, info)
		}
		return err
	})
}

// measureUsage returns the total size of the data files.
func (d device) measureUsage() (usedBytes int64, err error) {
	err = d.statFiles(d.dataRoot, func(_ string, info vfs.FileInfo) { usedBytes += info.Size })
	return usedBytes, err
}

// walkFiles calls visit, in sorted order, with the name relative to root of each file at or under
// name. It skips files that a running process removes meanwhile.
func walkFiles(fileSystem vfs.FS, root, name string, visit func(name string) error) error {
	entries, err := fileSystem.List(path.Join(root, name))
	if errors.Is(err, syscall.ENOTDIR) {
		err = visit(name)
	}
	for _, entry := range entries {
		if err := walkFiles(fileSystem, root, path.Join(name, entry), visit); err != nil {
			return err
		}
	}
	return ignoreNotExist(err)
}

func ignoreNotExist(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// writeUnsynced creates or truncates a file with the given content.
func writeUnsynced(fileSystem vfs.FS, name string, data []byte) error {
	file, err := fileSystem.Create(name)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, 0)
	return errors.Join(err, file.Close())
}
