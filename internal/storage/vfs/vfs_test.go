package vfs_test

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/testing/propertytest"
)

func TestMemoryMatchesOS(t *testing.T) {
	propertytest.Check(t, func(r *rapid.T) {
		onDisk, err := vfs.NewOS(t.TempDir())
		require.NoError(r, err)
		memory := vfs.NewMemory()
		names := rapid.SampledFrom([]string{"a", "b", "d/a", "d/b"})
		offsets := rapid.Int64Range(0, 3*vfs.SectorSize)
		runOnBoth := func(r *rapid.T, action func(vfs.FS) (any, error)) {
			expected, expectedErr := action(onDisk)
			actual, actualErr := action(memory)
			require.Equal(r, expected, actual)
			for _, target := range []error{nil, fs.ErrNotExist, io.EOF, syscall.ENOTDIR} {
				require.Equal(r, errors.Is(expectedErr, target), errors.Is(actualErr, target), "%v; %v", expectedErr, actualErr)
			}
		}
		runOnFile := func(r *rapid.T, open func(vfs.FS, string) (vfs.File, error), action func(vfs.File) (any, error)) {
			name := names.Draw(r, "name")
			runOnBoth(r, func(fileSystem vfs.FS) (any, error) {
				file, err := open(fileSystem, name)
				if err != nil {
					return nil, err
				}
				defer func() { require.NoError(r, file.Close()) }()
				return action(file)
			})
		}
		r.Repeat(map[string]func(*rapid.T){
			"create": func(r *rapid.T) {
				runOnFile(r, vfs.FS.Create, func(file vfs.File) (any, error) { return file.Size() })
			},
			"write": func(r *rapid.T) {
				data := bytes.Repeat([]byte{rapid.ByteMax(3).Draw(r, "value")}, int(offsets.Draw(r, "length")))
				offset := offsets.Draw(r, "offset")
				runOnFile(r, vfs.FS.Open, func(file vfs.File) (any, error) { return file.WriteAt(data, offset) })
			},
			"read": func(r *rapid.T) {
				offset, length := offsets.Draw(r, "offset"), offsets.Draw(r, "length")
				read := []func(vfs.File, []byte, int64) (int, error){vfs.File.ReadAt, vfs.File.ReadDeviceAt}[rapid.IntRange(0, 1).Draw(r, "method")]
				runOnFile(r, vfs.FS.Open, func(file vfs.File) (any, error) {
					buffer := bytes.Repeat([]byte{0xff}, int(length))
					count, err := read(file, buffer, offset)
					return buffer[:count], err
				})
			},
			"truncate": func(r *rapid.T) {
				size := offsets.Draw(r, "size")
				runOnFile(r, vfs.FS.Open, func(file vfs.File) (any, error) { return nil, file.Truncate(size) })
			},
			"remove": func(r *rapid.T) {
				name := names.Draw(r, "name")
				runOnBoth(r, func(fileSystem vfs.FS) (any, error) { return nil, fileSystem.Remove(name) })
			},
			"rename": func(r *rapid.T) {
				oldName, newName := names.Draw(r, "oldName"), names.Draw(r, "newName")
				runOnBoth(r, func(fileSystem vfs.FS) (any, error) { return nil, fileSystem.Rename(oldName, newName) })
			},
			"mkdir": func(r *rapid.T) {
				runOnBoth(r, func(fileSystem vfs.FS) (any, error) { return nil, fileSystem.MakeDirectory("d/e") })
			},
			"overwrite the origin of a clone": func(r *rapid.T) {
				origin := memory
				memory = origin.Clone()
				if file, err := origin.Open(names.Draw(r, "name")); err == nil {
					_, err = file.WriteAt(bytes.Repeat([]byte{9}, 4*vfs.SectorSize), 0)
					require.NoError(r, err)
				}
			},
			"": func(r *rapid.T) {
				for _, name := range []string{".", "d", "a", "b", "d/a", "d/b"} {
					runOnBoth(r, func(fileSystem vfs.FS) (any, error) { return fileSystem.List(name) })
				}
				name := names.Draw(r, "name")
				runOnBoth(r, func(fileSystem vfs.FS) (any, error) { return vfs.ReadFile(fileSystem, name) })
			},
		})
	})
}

func TestLockDirectoryIsExclusive(t *testing.T) {
	directory := t.TempDir()
	lock, err := vfs.LockDirectory(directory)
	require.NoError(t, err)
	_, err = vfs.LockDirectory(directory)
	require.ErrorContains(t, err, "in use by another process")
	require.NoError(t, lock.Close())
	lock, err = vfs.LockDirectory(directory)
	require.NoError(t, err)
	require.NoError(t, lock.Close())
}

func TestReadOnlyRefusesEveryMutation(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "node", "data")
	_, err := vfs.OpenOSReadOnly(directory)
	require.ErrorIs(t, err, fs.ErrNotExist)
	require.NoDirExists(t, directory)

	writable, err := vfs.NewOS(directory)
	require.NoError(t, err)
	require.NoError(t, vfs.WriteAtomic(writable, "a", []byte("value")))
	readOnly, err := vfs.OpenOSReadOnly(directory)
	require.NoError(t, err)
	file, err := readOnly.Open("a")
	require.NoError(t, err)
	_, createErr := readOnly.Create("a")
	_, writeErr := file.WriteAt([]byte("x"), 0)
	for _, err := range []error{
		createErr, writeErr, file.Truncate(0), file.Sync(), readOnly.Remove("a"),
		readOnly.Rename("a", "b"), readOnly.MakeDirectory("d"), readOnly.SyncDirectory("."),
	} {
		require.ErrorIs(t, err, syscall.EROFS)
	}
	require.NoError(t, file.Close())
	data, err := vfs.ReadFile(readOnly, "a")
	require.NoError(t, err)
	require.Equal(t, "value", string(data))
}
