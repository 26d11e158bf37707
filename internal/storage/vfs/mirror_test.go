package vfs_test

import (
	"encoding/binary"
	"io/fs"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

// writeMirroredBytes stores value, and returns the file's bytes.
func writeMirroredBytes(t testing.TB, fileSystem vfs.FS, name, value string) []byte {
	require.NoError(t, vfs.WriteMirrored(fileSystem, name, []byte(value)))
	encoded, err := vfs.ReadFile(fileSystem, name)
	require.NoError(t, err)
	return encoded
}

func TestMirroredFileIgnoresAValidSectorOfAnotherVersionOrFile(t *testing.T) {
	memory := vfs.NewMemory()
	older, current := writeMirroredBytes(t, memory, "a", "old"), writeMirroredBytes(t, memory, "a", "new")
	var foreign []byte
	for range 3 {
		foreign = writeMirroredBytes(t, memory, "b", "foreign")
	}
	for _, source := range [][]byte{older, foreign} {
		for _, offset := range []int{0, vfs.SectorSize} {
			mixed := append([]byte(nil), current...)
			copy(mixed[offset:], source[:vfs.SectorSize])
			require.NoError(t, vfs.WriteAtomic(memory, "a", mixed))
			value, degraded, err := vfs.ReadMirrored(memory, "a")
			require.NoError(t, err)
			require.Equal(t, "new", string(value))
			require.True(t, degraded)
		}
	}
}

func TestMirroredFileDistinguishesMissingFromCorrupt(t *testing.T) {
	memory := vfs.NewMemory()
	_, _, err := vfs.ReadMirrored(memory, "a")
	require.ErrorIs(t, err, fs.ErrNotExist)

	require.NoError(t, vfs.WriteAtomic(memory, "a", make([]byte, 2*vfs.SectorSize)))
	_, _, err = vfs.ReadMirrored(memory, "a")
	require.ErrorIs(t, err, vfs.ErrCorrupt)
	require.NotErrorIs(t, err, fs.ErrNotExist)

	writeMirroredBytes(t, memory, "a", "rewritten")
	value, degraded, err := vfs.ReadMirrored(memory, "a")
	require.NoError(t, err)
	require.Equal(t, "rewritten", string(value))
	require.False(t, degraded)
}

func TestMirroredFileOfANewerFormatIsNotCorrupt(t *testing.T) {
	memory := vfs.NewMemory()
	encoded := writeMirroredBytes(t, memory, "a", "value")
	for half := range slices.Chunk(encoded, vfs.SectorSize) {
		half[8]++
		binary.LittleEndian.PutUint64(half, xxh3.HashSeed(half[8:], xxh3.HashString("a")))
	}
	require.NoError(t, vfs.WriteAtomic(memory, "a", encoded))
	_, _, err := vfs.ReadMirrored(memory, "a")
	require.ErrorContains(t, err, "unsupported version 2")
	require.NotErrorIs(t, err, vfs.ErrCorrupt)
	require.ErrorContains(t, vfs.WriteMirrored(memory, "a", nil), "unsupported version 2")
}

func FuzzReadMirrored(f *testing.F) {
	f.Add(writeMirroredBytes(f, vfs.NewMemory(), "a", "value"))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		memory := vfs.NewMemory()
		require.NoError(t, vfs.WriteAtomic(memory, "a", encoded))
		if value, _, err := vfs.ReadMirrored(memory, "a"); err != nil {
			require.ErrorIs(t, err, vfs.ErrCorrupt)
		} else {
			require.Equal(t, "value", string(value))
		}
	})
}
