package kernel

import (
	"bytes"
	"io"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
)

const (
	fileName    = "tables/file"
	sectorSize  = vfs.SectorSize
	sectorCount = 512
	// badOffset lies where readahead has grown to large folios, and at neither end of one.
	badOffset = 309 * sectorSize
)

// newContent is what the failed syncs lose.
var newContent = bytes.Repeat([]byte("new!"), sectorSize/4)

// subject is a disk under test: the kernel's, or the model in the simulation's Disk or in a process's Layer.
type subject struct {
	getFS func() vfs.FS
	// damageSector makes the device fail reads of a sector of fileName, under a cached page.
	damageSector func(offset int64)
	// syncWithFailure syncs a file whose dirty pages hold newContent, while the device fails with errno.
	syncWithFailure func(file vfs.File, errno syscall.Errno) error
	// restartProcess and dropCache require that no file is open.
	restartProcess, dropCache func()
	// evictFile removes the clean pages of fileName from the page cache.
	evictFile func()
}

func newKernelSubject(t *testing.T, fileSystemType string) subject {
	device := mountDevice(t, fileSystemType, t.TempDir())
	fileSystem, err := vfs.NewOS(device.mountPoint)
	require.NoError(t, err)
	return subject{
		getFS:        func() vfs.FS { return fileSystem },
		damageSector: func(offset int64) { device.damageSector(fileName, offset) },
		syncWithFailure: func(file vfs.File, errno syscall.Errno) error {
			device.failWrites(newContent[:64], errno)
			defer device.acceptWrites()
			return file.Sync()
		},
		restartProcess: func() {}, // Closing its files is all that an exit does to the page cache.
		dropCache:      device.remountFileSystem,
		evictFile:      func() { device.evictFile(fileName) },
	}
}

func damageCachedSector(t *testing.T, fileSystem vfs.FS, offset int64) {
	require.NoError(t, fault.DamageCachedSector(fileSystem, fault.Sector{File: fileName, Offset: offset}, fault.ModeEIO, 0))
}

func newDiskSubject(t *testing.T, isUnreadable bool) subject {
	disk := fault.NewDisk(func() time.Duration { return 0 })
	return subject{
		getFS:        disk.FS,
		damageSector: func(offset int64) { damageCachedSector(t, disk.FS(), offset) },
		syncWithFailure: func(file vfs.File, errno syscall.Errno) error {
			disk.FailFileSync(1, fault.SyncFailure{NoSpace: errno == syscall.ENOSPC, Unreadable: isUnreadable})
			return file.Sync()
		},
		restartProcess: disk.Crash,
		dropCache:      disk.EvictCache,
		evictFile:      disk.EvictCache,
	}
}

func newLayerSubject(t *testing.T, isUnreadable bool) subject {
	data, state := filepath.Join(t.TempDir(), "data"), t.TempDir()
	layer, err := fault.Open(data, state)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, layer.Close()) })
	return subject{
		getFS:        func() vfs.FS { return layer.FS() },
		damageSector: func(offset int64) { damageCachedSector(t, layer.FS(), offset) },
		syncWithFailure: func(file vfs.File, errno syscall.Errno) error {
			require.NoError(t, fault.UpdateConditions(state, func(conditions *fault.Conditions) {
				conditions.SyncFailure = &fault.SyncFailure{NoSpace: errno == syscall.ENOSPC, Unreadable: isUnreadable}
			}))
			return file.Sync()
		},
		restartProcess: func() {
			require.NoError(t, layer.Close())
			layer, err = fault.Open(data, state)
			require.NoError(t, err)
		},
		dropCache: func() { require.NoError(t, fault.EvictCache(data, state)) },
		evictFile: func() { require.NoError(t, fault.EvictCache(data, state)) },
	}
}

// fixture is a subject with one durable file.
type fixture struct {
	subject
	t *testing.T
	// content is what the file should hold.
	content []byte
}

// runOnSubjects runs the same assertions on both models, which need no privilege, and on the kernel.
func runOnSubjects(t *testing.T, fileSize int, test func(*testing.T, *fixture)) {
	t.Parallel()
	runTest := func(t *testing.T, s subject) {
		f := &fixture{subject: s, t: t, content: make([]byte, fileSize)}
		for index := range f.content {
			f.content[index] = byte(1 + index%251)
		}
		require.NoError(t, s.getFS().MakeDirectory(filepath.Dir(fileName)))
		require.NoError(t, vfs.WriteAtomic(s.getFS(), fileName, f.content))
		test(t, f)
	}
	for name, isUnreadable := range map[string]bool{"zeros": false, "unreadable": true} {
		t.Run("disk with "+name, func(t *testing.T) { runTest(t, newDiskSubject(t, isUnreadable)) })
		t.Run("layer with "+name, func(t *testing.T) { runTest(t, newLayerSubject(t, isUnreadable)) })
	}
	runOnFileSystems(t, func(t *testing.T, fileSystemType string) { runTest(t, newKernelSubject(t, fileSystemType)) })
}

// useFile opens the file. kernel is the same file without the recovery that package vfs adds.
func (f *fixture) useFile(action func(file vfs.File, kernel vfs.KernelFile)) {
	file, err := f.getFS().Open(fileName)
	require.NoError(f.t, err)
	defer func() { require.NoError(f.t, file.Close()) }()
	action(file, file.(vfs.SectorFile).KernelFile)
}

func (f *fixture) syncAndEvictFile(file vfs.File) {
	require.NoError(f.t, vfs.SyncInheritedFile(file))
	f.evictFile()
}

func (f *fixture) requireContent(read func([]byte, int64) (int, error), expected []byte) {
	f.t.Helper()
	actual := make([]byte, len(expected)+1)
	count, err := read(actual, 0)
	require.ErrorIs(f.t, err, io.EOF)
	require.Equal(f.t, len(expected), count)
	for offset := 0; offset < count; offset += sectorSize {
		end := min(offset+sectorSize, count)
		require.True(f.t, bytes.Equal(expected[offset:end], actual[offset:end]), "sector %d starts with %x", offset/sectorSize, actual[offset:end][:8])
	}
}

// requireDurableContent checks the device's content.
func (f *fixture) requireDurableContent(expected []byte) {
	f.t.Helper()
	f.dropCache()
	f.useFile(func(file vfs.File, _ vfs.KernelFile) { f.requireContent(file.ReadAt, expected) })
}

// listFailedSectors reads the file sector by sector.
func (f *fixture) listFailedSectors(read func([]byte, int64) (int, error)) (offsets []int64) {
	buffer := make([]byte, sectorSize)
	for offset := int64(0); offset+sectorSize <= int64(len(f.content)); offset += sectorSize {
		if _, err := read(buffer, offset); err != nil {
			require.ErrorIs(f.t, err, syscall.EIO)
			offsets = append(offsets, offset)
		} else {
			require.True(f.t, bytes.Equal(f.content[offset:][:sectorSize], buffer), "content at offset %d", offset)
		}
	}
	return offsets
}

func writeAt(t *testing.T, file io.WriterAt, data []byte, offset int) {
	t.Helper()
	_, err := file.WriteAt(data, int64(offset))
	require.NoError(t, err)
}

func TestIncident37BadSectorFailsItsFolioButCostsOneSector(t *testing.T) {
	runOnSubjects(t, sectorCount*sectorSize, func(t *testing.T, f *fixture) {
		f.damageSector(badOffset)
		f.dropCache()
		f.useFile(func(file vfs.File, kernel vfs.KernelFile) {
			failedOffsets := f.listFailedSectors(kernel.ReadAt)
			t.Logf("one bad sector fails the buffered reads of %d", len(failedOffsets))
			require.Contains(t, failedOffsets, int64(badOffset))
			if len(failedOffsets) == 1 {
				t.Log("this kernel has no large folios on this file system, so the model is stricter")
			}
			require.Equal(t, []int64{badOffset}, f.listFailedSectors(kernel.ReadDirectAt))
			require.Equal(t, []int64{badOffset}, f.listFailedSectors(file.ReadAt))
			require.Equal(t, []int64{badOffset}, f.listFailedSectors(file.ReadDeviceAt))
		})
	})
}

func TestIncident37RewriteRepairsABadSector(t *testing.T) {
	const tailLength = 1000
	const tailOffset = sectorCount * sectorSize
	for name, write := range map[string]struct {
		badOffset, offset, length int
		failsBuffered             bool
	}{
		"whole sector":           {badOffset, badOffset, sectorSize, false},
		"unaligned around it":    {badOffset, badOffset - 100, sectorSize + 200, false},
		"part of the sector":     {badOffset, badOffset + 100, 200, true},
		"into the next sector":   {badOffset, badOffset + 100, sectorSize, true},
		"short last sector":      {tailOffset, tailOffset, tailLength, true},
		"append to a bad sector": {tailOffset, tailOffset + tailLength, 50, true},
	} {
		t.Run(name, func(t *testing.T) {
			runOnSubjects(t, tailOffset+tailLength, func(t *testing.T, f *fixture) {
				f.damageSector(int64(write.badOffset))
				f.dropCache()
				data := slices.Repeat(newContent, 2)[:write.length]
				expected := append(f.content, make([]byte, max(0, write.offset+write.length-len(f.content)))...)
				clear(expected[write.badOffset:min(write.badOffset+sectorSize, len(expected))])
				copy(expected[write.offset:], data)
				f.useFile(func(file vfs.File, kernel vfs.KernelFile) {
					_, err := kernel.ReadAt(make([]byte, len(f.content)), 0)
					require.ErrorIs(t, err, syscall.EIO)
					_, err = kernel.WriteAt(data, int64(write.offset))
					require.Equal(t, write.failsBuffered, vfs.IsBadSector(err), "error of the buffered write: %v", err)
					writeAt(t, file, data, write.offset)
					require.NoError(t, file.Sync())
					f.requireContent(kernel.ReadAt, expected)
				})
				f.requireDurableContent(expected)
			})
		})
	}
}

func TestIncident39CachedPageHidesABadSector(t *testing.T) {
	runOnSubjects(t, sectorCount*sectorSize, func(t *testing.T, f *fixture) {
		f.damageSector(badOffset)
		f.restartProcess()
		f.useFile(func(file vfs.File, kernel vfs.KernelFile) {
			require.Empty(t, f.listFailedSectors(kernel.ReadAt))
			require.Equal(t, []int64{badOffset}, f.listFailedSectors(file.ReadDeviceAt))
			require.Empty(t, f.listFailedSectors(kernel.ReadAt), "a read of the device evicts nothing")
			f.evictFile()
			require.Equal(t, []int64{badOffset}, f.listFailedSectors(file.ReadAt))
		})
	})
}

// loseWrites overwrites sector 1 and appends two sectors, and fails their sync. It returns the content of the cache
// and of the device.
func (f *fixture) loseWrites(errno syscall.Errno) (cached, durable []byte) {
	cached, durable = slices.Concat(f.content, newContent, newContent), slices.Concat(f.content, make([]byte, 2*sectorSize))
	copy(cached[sectorSize:], newContent)
	f.useFile(func(file vfs.File, _ vfs.KernelFile) {
		writeAt(f.t, file, newContent, sectorSize)
		writeAt(f.t, file, slices.Repeat(newContent, 2), len(f.content))
		require.ErrorIs(f.t, f.syncWithFailure(file, errno), errno)
	})
	f.restartProcess()
	return cached, durable
}

// allowLostGrowth reads the sectors that loseWrites appended as zeros if they fail, as they do on ext4.
func (f *fixture) allowLostGrowth(read func([]byte, int64) (int, error)) func([]byte, int64) (int, error) {
	return func(buffer []byte, offset int64) (int, error) {
		count, badOffsets, err := vfs.ReadAroundBadSectors(read, buffer, offset)
		require.Subset(f.t, []int64{int64(len(f.content)), int64(len(f.content) + sectorSize)}, badOffsets)
		return count, err
	}
}

func TestIncident38FailedSyncLeavesCleanPagesThatTheDeviceLacks(t *testing.T) {
	for name, errno := range map[string]syscall.Errno{"EIO": syscall.EIO, "ENOSPC": syscall.ENOSPC} {
		t.Run(name, func(t *testing.T) {
			runOnSubjects(t, 4*sectorSize, func(t *testing.T, f *fixture) {
				cached, durable := f.loseWrites(errno)
				f.useFile(func(file vfs.File, _ vfs.KernelFile) {
					require.NoError(t, file.Sync())
					f.requireContent(file.ReadAt, cached)
					f.requireContent(f.allowLostGrowth(file.ReadDeviceAt), durable)
					f.requireContent(file.ReadAt, cached)
					f.syncAndEvictFile(file)
					f.requireContent(f.allowLostGrowth(file.ReadAt), durable)
				})
				f.dropCache()
				f.useFile(func(file vfs.File, _ vfs.KernelFile) {
					size, err := file.Size()
					require.NoError(t, err)
					require.Contains(t, []int{len(f.content), len(durable)}, int(size), "XFS forgets the growth")
					f.requireContent(f.allowLostGrowth(file.ReadAt), durable[:size])
				})
			})
		})
	}
}

func TestIncident38LostWritesCanBeWrittenAgain(t *testing.T) {
	const oldSize = 4 * sectorSize
	for name, rewriteGrowth := range map[string]func(*testing.T, vfs.File, []byte){
		"whole sectors": func(t *testing.T, file vfs.File, growth []byte) { writeAt(t, file, growth, oldSize) },
		"parts of sectors": func(t *testing.T, file vfs.File, growth []byte) {
			for offset := 0; offset < len(growth); offset += sectorSize / 2 {
				writeAt(t, file, growth[offset:][:sectorSize/2], oldSize+offset)
			}
		},
		"after a truncation": func(t *testing.T, file vfs.File, growth []byte) {
			require.NoError(t, file.Truncate(oldSize))
			writeAt(t, file, growth, oldSize)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runOnSubjects(t, oldSize, func(t *testing.T, f *fixture) {
				cached, _ := f.loseWrites(syscall.EIO)
				f.useFile(func(file vfs.File, _ vfs.KernelFile) {
					f.syncAndEvictFile(file)
					writeAt(t, file, newContent, sectorSize)
					rewriteGrowth(t, file, cached[oldSize:])
					require.NoError(t, file.Sync())
					f.requireContent(file.ReadDeviceAt, cached)
				})
				f.requireDurableContent(cached)
			})
		})
	}
}

func TestIncident38WriteToAStalePageStoresAllOfIt(t *testing.T) {
	runOnSubjects(t, 4*sectorSize, func(t *testing.T, f *fixture) {
		cached, durable := f.loseWrites(syscall.EIO)
		f.useFile(func(file vfs.File, _ vfs.KernelFile) {
			// One write touches both appended sectors, since a direct write to either would evict the folio that they share.
			for _, offset := range []int{sectorSize + 100, 5*sectorSize - 5} {
				writeAt(t, file, cached[offset:][:10], offset)
			}
			for _, offset := range []int{sectorSize, 4 * sectorSize, 5 * sectorSize} {
				copy(durable[offset:], newContent)
			}
			require.NoError(t, file.Sync())
		})
		f.requireDurableContent(durable)
	})
}

func TestSeparateWritesToStaleAppendedPagesAreDurable(t *testing.T) {
	runOnSubjects(t, 4*sectorSize, func(t *testing.T, f *fixture) {
		_, durable := f.loseWrites(syscall.EIO)
		f.useFile(func(file vfs.File, _ vfs.KernelFile) {
			for _, offset := range []int{4 * sectorSize, 5 * sectorSize} {
				writeAt(t, file, newContent, offset)
				copy(durable[offset:], newContent)
			}
			require.NoError(t, file.Sync())
		})
		f.requireDurableContent(durable)
	})
}

func TestIncident38SyncAndEvictKeepsAnEarlierRunsUnsyncedWrites(t *testing.T) {
	runOnSubjects(t, 4*sectorSize, func(t *testing.T, f *fixture) {
		expected := slices.Concat(f.content, newContent[:100])
		f.useFile(func(file vfs.File, _ vfs.KernelFile) { writeAt(t, file, newContent[:100], len(f.content)) })
		f.restartProcess()
		f.useFile(func(file vfs.File, _ vfs.KernelFile) {
			f.requireContent(file.ReadDeviceAt, expected)
			f.syncAndEvictFile(file)
			f.requireContent(file.ReadAt, expected)
		})
		f.requireDurableContent(expected)
	})
}

// ramfs refuses O_DIRECT, and so does tmpfs before Linux 6.6.
func TestFileSystemsInMemorySupportReadsOfTheDevice(t *testing.T) {
	requireKernel(t)
	for _, fileSystemType := range []string{"tmpfs", "ramfs"} {
		directory := t.TempDir()
		require.NoError(t, syscall.Mount("none", directory, fileSystemType, 0, ""))
		t.Cleanup(func() { require.NoError(t, syscall.Unmount(directory, syscall.MNT_DETACH)) })
		fileSystem, err := vfs.NewOS(directory)
		require.NoError(t, err)
		require.NoError(t, vfs.CheckDeviceReads(directory))
		require.NoError(t, fileSystem.MakeDirectory(filepath.Dir(fileName)))
		f := &fixture{subject: subject{getFS: func() vfs.FS { return fileSystem }}, t: t, content: slices.Repeat(newContent, 3)[1:]}
		require.NoError(t, vfs.WriteAtomic(fileSystem, fileName, f.content))
		f.useFile(func(file vfs.File, _ vfs.KernelFile) {
			require.NoError(t, vfs.SyncInheritedFile(file))
			f.requireContent(file.ReadDeviceAt, f.content)
			require.Empty(t, f.listFailedSectors(file.ReadDeviceAt))
		})
	}
}
