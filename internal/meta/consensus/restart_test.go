package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

// orderedFS lists the creations of files and the syncs of directories.
type orderedFS struct {
	vfs.FS
	operations []string
}

func (f *orderedFS) Create(name string) (vfs.File, error) {
	f.operations = append(f.operations, "create "+name)
	return f.FS.Create(name)
}

func (f *orderedFS) SyncDirectory(directory string) error {
	f.operations = append(f.operations, "sync "+directory)
	return f.FS.SyncDirectory(directory)
}

// A power cut may keep a later rename and lose an earlier one, so no new file may depend on an unsynced one.
func TestLoadSyncsTheDirectoryBeforeItCreatesAFile(t *testing.T) {
	fileSystem := &orderedFS{FS: vfs.NewMemory()}
	for range 2 {
		fileSystem.operations = nil
		_, _, err := loadStorage(fileSystem)
		require.NoError(t, err)
		require.Equal(t, "sync "+directoryName, fileSystem.operations[0])
	}
}
