package kernel

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

func TestAllocatedSpaceIsFreedAlthoughACopySharesTheFile(t *testing.T) {
	const size = 8 << 20
	requireKernel(t)
	t.Parallel()
	device := mountDevice(t, "xfs", t.TempDir())
	fileSystem, err := vfs.NewOS(device.mountPoint)
	require.NoError(t, err)
	file, err := fileSystem.Create("reserve")
	require.NoError(t, err)
	require.NoError(t, vfs.Allocate(file, size))
	require.NoError(t, file.Close())
	path := filepath.Join(device.mountPoint, "reserve")
	runProgram(t, "cp", "--reflink=always", path, path+".copy")

	before, err := fileSystem.GetFreeBytes()
	require.NoError(t, err)
	require.NoError(t, os.Truncate(path, 0))
	after, err := fileSystem.GetFreeBytes()
	require.NoError(t, err)
	require.Greater(t, after-before, int64(size/2))
}
