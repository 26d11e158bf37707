package vfs

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDirectDescriptorsAreReusedBoundedAndClosedWithTheirFile(t *testing.T) {
	directory := t.TempDir()
	countDescriptors := func() (count int) {
		links, err := filepath.Glob("/proc/self/fd/*")
		require.NoError(t, err)
		for _, link := range links {
			if path, _ := os.Readlink(link); filepath.Dir(path) == directory {
				count++
			}
		}
		return count
	}
	fileSystem, err := NewOS(directory)
	require.NoError(t, err)
	var files []File
	sector := NewAlignedBuffer(SectorSize)
	for index := range maxIdleDirectDescriptorCount {
		file, err := fileSystem.Create(fmt.Sprint(index))
		require.NoError(t, err)
		files = append(files, file)
		sector[0] = byte(index)
		require.NoError(t, WriteUncached(file, sector, 0))
		require.NoError(t, WriteUncached(file, sector, SectorSize))
		require.Equal(t, 2*len(files), countDescriptors())
	}
	for index, file := range files {
		_, err := file.ReadDeviceAt(sector, 0)
		require.NoError(t, err)
		require.EqualValues(t, index, sector[0])
		require.Equal(t, len(files)+maxIdleDirectDescriptorCount, countDescriptors())
	}
	// The first file is closed during a call.
	require.NoError(t, files[0].(SectorFile).KernelFile.(osFile).useDirectDescriptor("test", os.O_RDONLY, func(int) error { return files[0].Close() }))
	for _, file := range files[1:] {
		require.NoError(t, file.Close())
	}
	require.Zero(t, countDescriptors())
}
