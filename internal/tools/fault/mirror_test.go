package fault

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

func TestMirroredWriteIsAtomicAtEveryStep(t *testing.T) {
	for _, oldValue := range []string{"", "old"} {
		for step, writeErr := 1, errors.New("not written"); writeErr != nil; step++ {
			for seed := range uint64(8) {
				disk := newFrozenDisk()
				if oldValue != "" {
					require.NoError(t, vfs.WriteMirrored(disk.FS(), "a", []byte(oldValue)))
				}
				disk.FailFromMutation(step)
				writeErr = vfs.WriteMirrored(disk.FS(), "a", []byte("new"))
				if seed == 0 {
					disk.Crash()
				} else {
					require.NoError(t, disk.CutPower(PowerCut{Torn: true, Seed: seed}))
				}
				value, degraded, err := vfs.ReadMirrored(disk.FS(), "a")
				require.True(t, err == nil || oldValue == "" && errors.Is(err, fs.ErrNotExist), "%v", err)
				require.True(t, string(value) == "new" || writeErr != nil && string(value) == oldValue, "step %d", step)
				require.False(t, degraded)
			}
		}
	}
}

func TestMirroredWriteToAFullDiskIsAtomicAtEveryStep(t *testing.T) {
	for step, writeErr := 1, errors.New("not written"); writeErr != nil; step++ {
		require.Less(t, step, 100, writeErr)
		for seed := range uint64(8) {
			disk := newFrozenDisk()
			require.NoError(t, vfs.WriteMirrored(disk.FS(), "a", []byte("old")))
			disk.SetFreeBytes(new(int64(0)))
			disk.FailFromMutation(step)
			writeErr = vfs.WriteMirrored(disk.FS(), "a", []byte("new"))
			require.NoError(t, disk.CutPower(PowerCut{Torn: true, Seed: seed}))
			value, _, err := vfs.ReadMirrored(disk.FS(), "a")
			require.NoError(t, err)
			require.True(t, string(value) == "new" || writeErr != nil && string(value) == "old", "step %d", step)
		}
	}
}

func TestMirroredValueSurvivesEverySingleBadSector(t *testing.T) {
	for _, size := range []int{0, 10, 3 * vfs.SectorSize} {
		disk, expected := newFrozenDisk(), make([]byte, size)
		for index := range expected {
			expected[index] = byte(1 + index%251)
		}
		require.NoError(t, vfs.WriteMirrored(disk.FS(), "a", []byte("old")))
		require.NoError(t, vfs.WriteMirrored(disk.FS(), "a", expected))
		sectors, err := ListSectors(disk.FS())
		require.NoError(t, err)
		require.NoError(t, vfs.WriteMirrored(disk.FS(), "b", []byte("other")))
		image := disk.Snapshot()
		for _, sector := range sectors {
			for _, mode := range Modes {
				disk.Restore(image)
				require.NoError(t, DamageSector(disk.FS(), sector, mode, 1))
				value, degraded, err := vfs.ReadMirrored(disk.FS(), "a")
				description := fmt.Sprint(size, sector, mode)
				require.NoError(t, err, description)
				require.True(t, degraded && bytes.Equal(expected, value), description)
			}
		}
	}
}

func TestInterruptedOverwriteLeavesTheOldOrTheNewValue(t *testing.T) {
	for _, newValue := range [][]byte{[]byte("new"), makeSectors(1)} {
		for step, err := 1, error(syscall.EIO); err != nil; step++ {
			for seed := range uint64(8) {
				disk := newFrozenDisk()
				require.NoError(t, vfs.WriteMirrored(disk.FS(), "a", []byte("old")))
				disk.FailFromMutation(step)
				err = vfs.OverwriteMirrored(disk.FS(), "a", newValue, vfs.MirrorAdjacent)
				require.NoError(t, disk.CutPower(PowerCut{Torn: true, Seed: seed}))
				value, degraded, readErr := vfs.ReadMirrored(disk.FS(), "a")
				require.NoError(t, readErr)
				if err == nil {
					require.Equal(t, newValue, value)
					require.False(t, degraded)
				}
				require.Contains(t, [][]byte{[]byte("old"), newValue}, value)
			}
		}
	}
}
