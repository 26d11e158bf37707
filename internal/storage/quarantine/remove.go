package quarantine

import (
	"errors"
	"io/fs"
	"path"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

// Remove durably deletes those of the named items and notices that exist.
func Remove(fileSystem vfs.FS, names ...string) error {
	for _, name := range names {
		if err := fileSystem.Remove(path.Join(directory, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return fileSystem.SyncDirectory(directory)
}
