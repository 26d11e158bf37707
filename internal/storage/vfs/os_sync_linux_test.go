package vfs

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// The kernel refuses to sync a pipe, so its EINVAL shows that the system call was made.
func TestSyncReachesTheKernel(t *testing.T) {
	path := filepath.Join(t.TempDir(), "pipe")
	require.NoError(t, unix.Mkfifo(path, 0o600))
	pipe, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	require.ErrorIs(t, osFile{pipe}.Sync(), unix.EINVAL)
	require.ErrorIs(t, syncOSDirectory(path), unix.EINVAL)
	require.NoError(t, pipe.Close())
}

// Only a sync opens the parent, and inotify reports that.
func TestNewDirectoryIsSyncedInItsParent(t *testing.T) {
	parent := t.TempDir()
	descriptor, err := unix.InotifyInit1(unix.IN_NONBLOCK)
	require.NoError(t, err)
	_, err = unix.InotifyAddWatch(descriptor, parent, unix.IN_OPEN)
	require.NoError(t, err)
	require.NoError(t, makeOSDirectory(filepath.Join(parent, "child")))
	_, err = unix.Read(descriptor, make([]byte, 4096))
	require.NoError(t, err, "no IN_OPEN event for the parent")
	require.NoError(t, unix.Close(descriptor))
}
