package fault

import (
	"bytes"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

var (
	logSectors   = []Sector{{"log/a", 0}, {"log/a", 2 * vfs.SectorSize}}
	tableSectors = []Sector{{"tables/a", 0}, {"tables/a", vfs.SectorSize}}
	allSectors   = append(append([]Sector{{"identity", 0}}, logSectors...), tableSectors...)
)

func createNodeFiles(t *testing.T, fileSystem vfs.FS) {
	createDurable(t, fileSystem, "identity", []byte("n1"))
	createDurable(t, fileSystem, "log/a", makeSectors(1, 0, 2, 0, 0))
	createDurable(t, fileSystem, "tables/a", append(makeSectors(3), 4, 4))
}

func TestCorruptChoosesOnlyDataSectorsOfTheFileClass(t *testing.T) {
	for files, expected := range map[string][]Sector{"all": allSectors, "log": logSectors, "table": tableSectors} {
		disk := newFrozenDisk()
		createNodeFiles(t, disk.FS())
		damaged, err := disk.Corrupt(Corruption{Sectors: 100, Files: files})
		require.NoError(t, err)
		require.Equal(t, expected, damaged)
	}
}

func TestCorruptChangesExactlyTheReportedSectors(t *testing.T) {
	disk := newFrozenDisk()
	createNodeFiles(t, disk.FS())
	image := disk.Snapshot()
	readSectors := func() map[Sector][]byte {
		contents := map[Sector][]byte{}
		for _, sector := range allSectors {
			content, err := ReadSector(disk.FS(), sector)
			require.NoError(t, err)
			contents[sector] = content
		}
		return contents
	}
	original := readSectors()
	for _, mode := range Modes {
		for seed := range uint64(20) {
			corruption := Corruption{Sectors: 2, Mode: mode, Seed: seed}
			disk.Restore(image)
			damaged, err := disk.Corrupt(corruption)
			require.NoError(t, err)
			require.Len(t, damaged, 2)
			require.NoError(t, disk.CutPower(PowerCut{}))
			contents := readSectors()
			var changed []Sector
			for _, sector := range allSectors {
				require.Len(t, contents[sector], len(original[sector]))
				if !bytes.Equal(contents[sector], original[sector]) {
					changed = append(changed, sector)
				}
			}
			require.Equal(t, damaged, changed)

			disk.Restore(image)
			_, err = disk.Corrupt(corruption)
			require.NoError(t, err)
			require.Equal(t, contents, readSectors())
		}
	}
}

func TestUnreadableSectorLastsUntilItIsRewritten(t *testing.T) {
	disk := newFrozenDisk()
	createDurable(t, disk.FS(), "a", makeSectors(1, 2, 3))
	require.NoError(t, DamageSector(disk.FS(), Sector{"a", vfs.SectorSize}, ModeEIO, 0))
	require.NoError(t, disk.FS().Rename("a", "b"))
	disk.Crash()
	file, err := disk.FS().Open("b")
	require.NoError(t, err)
	for offset, expected := range map[int64]error{0: nil, 1: syscall.EIO, 2 * vfs.SectorSize: nil} {
		_, err := file.ReadAt(makeSectors(0), offset)
		require.ErrorIs(t, err, expected)
	}
	require.NoError(t, writeAt(file, makeSectors(4), vfs.SectorSize))
	disk.Crash()
	require.Equal(t, makeSectors(1, 4, 3), readAll(t, disk.FS(), "b"))
}

func TestSectorsOfAPlainFileSystem(t *testing.T) {
	fileSystem, err := vfs.NewOS(t.TempDir())
	require.NoError(t, err)
	createNodeFiles(t, fileSystem)
	sectors, err := ListSectors(fileSystem)
	require.NoError(t, err)
	require.Equal(t, allSectors, sectors)
	require.ErrorContains(t, DamageSector(fileSystem, logSectors[0], ModeEIO, 0), "needs a file system with the fault layer")
	require.ErrorContains(t, DamageSector(fileSystem, Sector{"log/a", vfs.SectorSize}, ModeFlip, 0), "holds data")
	require.NoError(t, DamageSector(fileSystem, logSectors[0], ModeMisdirect, 0))
	require.Equal(t, makeSectors(2, 0, 2, 0, 0), readAll(t, fileSystem, "log/a"))
}

func TestInvalidCorruptionIsRefused(t *testing.T) {
	for _, corruption := range []Corruption{{}, {Sectors: 1, Mode: "erase"}, {Sectors: 1, Files: "logs"}} {
		_, err := newFrozenDisk().Corrupt(corruption)
		require.Error(t, err)
	}
}
