package vfs

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBoundFSUsesOnlyTheLockedDirectory(t *testing.T) {
	mountPoint, disk := filepath.Join(t.TempDir(), "data"), filepath.Join(t.TempDir(), "disk")
	base, err := NewOS(mountPoint)
	require.NoError(t, err)
	lock, err := LockDirectory(mountPoint)
	require.NoError(t, err)
	defer lock.Close()
	bound := lock.BindFS(base)
	require.NoError(t, WriteAtomic(bound, "file", []byte("content")))

	requireRefusals := func() {
		_, createErr := bound.Create("file")
		_, openErr := bound.Open("file")
		_, statErr := bound.Stat("file")
		_, listErr := bound.List(".")
		for _, err := range []error{
			createErr, openErr, statErr, listErr,
			bound.Remove("file"), bound.Rename("file", "other"), bound.MakeDirectory("log"), bound.SyncDirectory("."),
		} {
			require.ErrorIs(t, err, syscall.ESTALE)
			require.NotErrorIs(t, err, fs.ErrNotExist)
		}
	}
	require.NoError(t, os.Rename(mountPoint, disk))
	requireRefusals()
	require.NoError(t, os.Mkdir(mountPoint, 0o700))
	requireRefusals()
	require.NoError(t, os.Remove(mountPoint), "the mount point must have stayed empty")

	require.NoError(t, os.Rename(disk, mountPoint))
	content, err := ReadFile(bound, "file")
	require.NoError(t, err)
	require.Equal(t, "content", string(content))
}
