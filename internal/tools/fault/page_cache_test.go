package fault

import (
	"bytes"
	"io"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/testing/propertytest"
)

// The tests in test/kernel compare the page cache model with Linux.

// referenceCache is the definition of one file's page cache. The device and the cache have one size.
type referenceCache struct {
	cache, device []byte
	dirtyPages    map[int]bool
}

func (c *referenceCache) resize(size int) {
	if size < len(c.cache) && size%vfs.SectorSize != 0 {
		c.dirtyPages[size/vfs.SectorSize] = true
	}
	for _, content := range []*[]byte{&c.cache, &c.device} {
		*content = append(*content, make([]byte, max(0, size-len(*content)))...)[:size:size]
	}
}

func (c *referenceCache) write(data []byte, offset int) {
	c.resize(max(len(c.cache), offset+len(data)))
	copy(c.cache[offset:], data)
	for index := offset / vfs.SectorSize; index*vfs.SectorSize < offset+len(data); index++ {
		c.dirtyPages[index] = true
	}
}

// getFlushedDevice returns the device's content after a writeback.
func (c *referenceCache) getFlushedDevice() []byte {
	flushed := slices.Clone(c.device)
	for index := range c.dirtyPages {
		if start := index * vfs.SectorSize; start < len(c.cache) {
			copy(flushed[start:], c.cache[start:min(start+vfs.SectorSize, len(c.cache))])
		}
	}
	return flushed
}

func TestFailedSyncsMatchTheReferenceCache(t *testing.T) {
	propertytest.Check(t, func(r *rapid.T) {
		disk, reference := newFrozenDisk(), referenceCache{dirtyPages: map[int]bool{}}
		file := createDurable(t, disk.FS(), "a", nil)
		offsets := rapid.Map(rapid.IntRange(0, 8), func(half int) int { return half * vfs.SectorSize / 2 })
		requireContent := func(read func([]byte, int64) (int, error), expected []byte) {
			actual := make([]byte, len(expected)+1)
			count, err := read(actual, 0)
			require.ErrorIs(r, err, io.EOF)
			require.True(r, bytes.Equal(expected, actual[:count]))
		}
		r.Repeat(map[string]func(*rapid.T){
			"write": func(r *rapid.T) {
				data, offset := bytes.Repeat([]byte{rapid.Byte().Draw(r, "value")}, 1+offsets.Draw(r, "length")), offsets.Draw(r, "offset")
				require.NoError(r, writeAt(file, data, int64(offset)))
				reference.write(data, offset)
			},
			"truncate": func(r *rapid.T) {
				size := offsets.Draw(r, "size")
				require.NoError(r, file.Truncate(int64(size)))
				reference.resize(size)
			},
			"sync": func(r *rapid.T) {
				require.NoError(r, file.Sync())
				reference.device = reference.getFlushedDevice()
				clear(reference.dirtyPages)
			},
			"failed sync": func(r *rapid.T) {
				disk.FailSync(1)
				require.ErrorIs(r, file.Sync(), syscall.EIO)
				clear(reference.dirtyPages)
			},
			"evict": func(*rapid.T) {
				disk.EvictCache()
				reference.cache = reference.getFlushedDevice()
			},
			"restart": func(r *rapid.T) {
				disk.Crash()
				var err error
				file, err = disk.FS().Open("a")
				require.NoError(r, err)
			},
			"": func(*rapid.T) {
				requireContent(file.ReadAt, reference.cache)
				requireContent(file.ReadDeviceAt, reference.getFlushedDevice())
			},
		})
	})
}

func TestIncident37BadSectorFailsBufferedReadsOfItsFolioOnly(t *testing.T) {
	disk := newFrozenDisk()
	file := createDurable(t, disk.FS(), "a", bytes.Repeat([]byte{1}, 3*folioSize))
	require.NoError(t, DamageSector(disk.FS(), Sector{"a", folioSize + 10*vfs.SectorSize}, ModeEIO, 0))
	for offset, isFailed := range map[int64]bool{folioSize - 1: false, folioSize: true, 2*folioSize - 1: true, 2 * folioSize: false} {
		_, err := file.(vfs.SectorFile).KernelFile.ReadAt(make([]byte, 1), offset)
		require.Equal(t, isFailed, vfs.IsBadSector(err), "offset %d", offset)
		_, err = file.ReadAt(make([]byte, 1), offset)
		require.NoError(t, err)
	}
	buffer := make([]byte, folioSize)
	count, badOffsets, err := vfs.ReadAroundBadSectors(file.ReadAt, buffer, folioSize+100)
	require.NoError(t, err)
	require.Equal(t, folioSize, count)
	require.Equal(t, []int64{folioSize + 10*vfs.SectorSize}, badOffsets)
	require.Equal(t, vfs.SectorSize, bytes.Count(buffer, []byte{0}))
}

func TestIncident37PartialWriteRepairsABadSector(t *testing.T) {
	disk := newFrozenDisk()
	file := createDurable(t, disk.FS(), "a", slices.Concat(makeSectors(1), []byte{2, 2, 2}))
	require.NoError(t, DamageSector(disk.FS(), Sector{"a", vfs.SectorSize}, ModeEIO, 0))
	require.NoError(t, writeAt(file, []byte{3, 3}, vfs.SectorSize-1))
	require.Equal(t, slices.Concat(makeSectors(1)[1:], []byte{3, 3, 0, 0}), readAll(t, disk.FS(), "a"))
}

func TestIncident38SyncOfAnInheritedFileAcceptsLostWrites(t *testing.T) {
	disk := newFrozenDisk()
	file := createDurable(t, disk.FS(), "a", makeSectors(1))
	require.NoError(t, writeAt(file, makeSectors(2), 0))
	disk.FailSync(1)
	require.NoError(t, vfs.SyncInheritedFile(file))
	disk.EvictCache()
	require.Equal(t, makeSectors(1), readAll(t, disk.FS(), "a"))
	disk.Fail()
	require.ErrorIs(t, vfs.SyncInheritedFile(file), syscall.EIO)
}

func TestPowerCutEmptiesThePageCache(t *testing.T) {
	disk := newFrozenDisk()
	file := createDurable(t, disk.FS(), "a", makeSectors(1, 1))
	require.NoError(t, DamageCachedSector(disk.FS(), Sector{"a", 0}, ModeZero, 0))
	require.NoError(t, writeAt(file, makeSectors(2, 2), vfs.SectorSize))
	disk.FailFileSync(1, SyncFailure{NoSpace: true, Unreadable: true})
	require.ErrorIs(t, file.Sync(), syscall.ENOSPC)
	require.NoError(t, file.Sync())
	require.Equal(t, makeSectors(1, 2, 2), readAll(t, disk.FS(), "a"))
	_, err := file.ReadDeviceAt(make([]byte, 1), 2*vfs.SectorSize)
	require.ErrorIs(t, err, syscall.EIO)
	require.NoError(t, disk.CutPower(PowerCut{}))
	require.Equal(t, makeSectors(0, 1, 0), readAll(t, disk.FS(), "a"))
}

func TestPartialSyncFailureReachesEverySubset(t *testing.T) {
	outcomes := map[string]bool{}
	for seed := range uint64(100) {
		disk := newFrozenDisk()
		file := createDurable(t, disk.FS(), "a", makeSectors(1, 1, 1))
		require.NoError(t, writeAt(file, makeSectors(2, 2, 2), 0))
		disk.FailFileSync(1, SyncFailure{Partial: true, Seed: seed})
		require.ErrorIs(t, file.Sync(), syscall.EIO)
		require.NoError(t, vfs.SyncInheritedFile(file))
		disk.EvictCache()
		outcomes[string(readAll(t, disk.FS(), "a"))] = true
	}
	require.Equal(t, 8, len(outcomes))
}

func TestLauncherFailsOneSyncOfAFileClassAndHidesDamage(t *testing.T) {
	process := getDirectories(t.TempDir())
	fileSystem := process.openLayer(t).FS()
	log, table := createDurable(t, fileSystem, "log/a", makeSectors(1)), createDurable(t, fileSystem, "tables/a", makeSectors(1))
	process.setConditions(t, Conditions{SyncFailure: &SyncFailure{Files: "table"}})
	require.NoError(t, writeAt(table, makeSectors(2), 0))
	require.NoError(t, log.Sync())
	require.ErrorIs(t, table.Sync(), syscall.EIO)
	require.NoError(t, table.Sync())
	_, err := Corrupt(process.data, process.state, Corruption{Sectors: 1, Mode: ModeZero, Files: "log", Cached: true})
	require.NoError(t, err)
	require.Equal(t, makeSectors(1, 2), slices.Concat(readAll(t, fileSystem, "log/a"), readAll(t, fileSystem, "tables/a")))
	require.NoError(t, EvictCache(process.data, process.state))
	require.Equal(t, makeSectors(0, 1), slices.Concat(readAll(t, fileSystem, "log/a"), readAll(t, fileSystem, "tables/a")))
}
