package fault

import (
	"bytes"
	"maps"
	"path"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

func newFrozenDisk() *Disk { return NewDisk(func() time.Duration { return 0 }) }

// makeSectors returns one sector filled with each of values.
func makeSectors(values ...byte) (data []byte) {
	for _, value := range values {
		data = append(data, bytes.Repeat([]byte{value}, vfs.SectorSize)...)
	}
	return data
}

// createDurable returns an open file whose name and content are durable.
func createDurable(t testing.TB, fileSystem vfs.FS, name string, data []byte) vfs.File {
	require.NoError(t, fileSystem.MakeDirectory(path.Dir(name)))
	require.NoError(t, vfs.WriteAtomic(fileSystem, name, data))
	file, err := fileSystem.Open(name)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, file.Close()) })
	return file
}

func writeAt(file vfs.File, data []byte, offset int64) error {
	_, err := file.WriteAt(data, offset)
	return err
}

func readAll(t *testing.T, fileSystem vfs.FS, name string) []byte {
	data, err := vfs.ReadFile(fileSystem, name)
	require.NoError(t, err)
	return data
}

func TestTornPowerCutIsSeededAndReachesEverySubset(t *testing.T) {
	tearWrite := func(seed uint64) string {
		disk := newFrozenDisk()
		file := createDurable(t, disk.FS(), "a", makeSectors(1, 1, 1))
		require.NoError(t, writeAt(file, makeSectors(2, 2, 2), 0))
		require.NoError(t, disk.CutPower(PowerCut{Torn: true, Seed: seed}))
		return string(readAll(t, disk.FS(), "a"))
	}
	outcomes := map[string]bool{}
	for seed := range uint64(100) {
		outcome := tearWrite(seed)
		outcomes[outcome] = true
		require.Equal(t, outcome, tearWrite(seed))
	}
	require.Equal(t, 8, len(outcomes))
}

func TestLoseSyncedAboveTheLimitIsRefused(t *testing.T) {
	require.ErrorContains(t, newFrozenDisk().CutPower(PowerCut{LoseSynced: 11 * time.Second}), "0s to 10s")
}

func TestLongestLoseSyncedIsExactAtEveryCompactionPhase(t *testing.T) {
	for lastSecond := byte(10); lastSecond < 40; lastSecond++ {
		var now time.Duration
		disk := NewDisk(func() time.Duration { return now })
		for second := range lastSecond + 1 {
			now = time.Duration(second) * time.Second
			require.NoError(t, vfs.WriteAtomic(disk.FS(), "a", []byte{second}))
		}
		require.NoError(t, disk.CutPower(PowerCut{LoseSynced: MaxLoseSynced}))
		require.Equal(t, []byte{lastSecond - 10}, readAll(t, disk.FS(), "a"))
	}
}

func TestReusedInodeNumberVoidsEarlierRecords(t *testing.T) {
	scan := newDurabilityScan(0)
	require.True(t, scan.needsUndo(record{kind: kindContent, sequence: 3, inode: 7, time: time.Second}))
	require.False(t, scan.needsUndo(record{kind: kindNewInode, sequence: 2, inode: 7, time: time.Second}))
	require.False(t, scan.needsUndo(record{kind: kindContent, sequence: 1, inode: 7}))
}

func TestSyncDoesNotCoverAWriteThatBeganAfterIt(t *testing.T) {
	disk := newFrozenDisk()
	file := createDurable(t, disk.FS(), "a", makeSectors(1))
	inode := slices.Collect(maps.Values(disk.run.openInodes))[0]
	writeDuringSync := func() error { return writeAt(file, makeSectors(2), 0) }
	require.NoError(t, disk.run.recordSync(&inode.mutex, writeDuringSync, record{kind: kindFileSync, inode: inode.number}))
	require.NoError(t, disk.CutPower(PowerCut{}))
	require.Equal(t, makeSectors(1), readAll(t, disk.FS(), "a"))
}

func measureState(t *testing.T, d device) (totalBytes int64) {
	require.NoError(t, d.statFiles(d.stateRoot, func(_ string, info vfs.FileInfo) { totalBytes += info.Size }))
	return totalBytes
}

func TestUndoDataExpiresExceptForUnsyncedWrites(t *testing.T) {
	var now time.Duration
	disk := NewDisk(func() time.Duration { return now })
	require.NoError(t, writeAt(createDurable(t, disk.FS(), "unsynced", makeSectors(1)), makeSectors(2), 0))
	for range 300 {
		now += time.Second
		require.NoError(t, vfs.WriteAtomic(disk.FS(), "replaced", makeSectors(3)))
		require.Less(t, measureState(t, disk.getDevice()), int64(30*vfs.SectorSize))
	}
	require.NoError(t, disk.CutPower(PowerCut{}))
	require.Equal(t, makeSectors(1), readAll(t, disk.FS(), "unsynced"))
}

func TestUndoDataOfAFileThatIsNeverSyncedIsBounded(t *testing.T) {
	var now time.Duration
	disk := NewDisk(func() time.Duration { return now })
	data := bytes.Repeat([]byte{1}, 1<<20)
	file := createDurable(t, disk.FS(), "a", data)
	for range maxBaseBytes/len(data) + 8 {
		require.NoError(t, writeAt(file, data, 0))
	}
	now += time.Minute
	require.NoError(t, file.Truncate(int64(len(data))))
	require.InDelta(t, maxBaseBytes, measureState(t, disk.getDevice()), float64(len(data)))
}

func TestFreeSpaceLimitsGrowthOnly(t *testing.T) {
	disk := newFrozenDisk()
	file := createDurable(t, disk.FS(), "a", makeSectors(1))
	createDurable(t, disk.FS(), "b", makeSectors(1, 1))
	disk.SetFreeBytes(new(int64(vfs.SectorSize)))
	require.NoError(t, writeAt(file, makeSectors(2, 2), 0))
	require.ErrorIs(t, writeAt(file, []byte{3}, 2*vfs.SectorSize), syscall.ENOSPC)
	require.ErrorIs(t, file.Truncate(3*vfs.SectorSize), syscall.ENOSPC)
	require.NoError(t, writeAt(file, makeSectors(3, 3), 0))

	disk.Crash()
	require.ErrorIs(t, vfs.WriteAtomic(disk.FS(), "c", []byte{1}), syscall.ENOSPC)
	require.NoError(t, disk.FS().Remove("b"))
	require.ErrorIs(t, vfs.WriteAtomic(disk.FS(), "c", makeSectors(1, 1, 1)), syscall.ENOSPC)
	require.NoError(t, vfs.WriteAtomic(disk.FS(), "c", makeSectors(1, 1)))
	disk.SetFreeBytes(nil)
	require.NoError(t, vfs.WriteAtomic(disk.FS(), "d", makeSectors(1, 1, 1)))
}

func TestInjectedErrors(t *testing.T) {
	disk := newFrozenDisk()
	file := createDurable(t, disk.FS(), "a", []byte{1})
	disk.FailWrite(2)
	disk.FailSync(1)
	require.NoError(t, writeAt(file, []byte{2}, 0))
	require.ErrorIs(t, writeAt(file, []byte{3}, 0), syscall.EIO)
	require.NoError(t, writeAt(file, []byte{4}, 1))
	require.ErrorIs(t, file.Sync(), syscall.EIO)
	require.Equal(t, []byte{2, 4}, readAll(t, disk.FS(), "a"))
	disk.Fail()
	_, err := disk.FS().List(".")
	require.ErrorIs(t, err, syscall.EIO)
	require.NoError(t, disk.CutPower(PowerCut{}))
	require.Equal(t, []byte{1}, readAll(t, disk.FS(), "a"))
}

func TestRestoredImageIsDurableAndReusable(t *testing.T) {
	disk := newFrozenDisk()
	require.NoError(t, writeAt(createDurable(t, disk.FS(), "log/a", []byte{1}), []byte{2}, 0))
	image := disk.Snapshot()
	for range 2 {
		disk.Wipe()
		names, err := disk.FS().List(".")
		require.NoError(t, err)
		require.Empty(t, names)
		disk.Restore(image)
		require.NoError(t, disk.CutPower(PowerCut{}))
		require.Equal(t, []byte{2}, readAll(t, disk.FS(), "log/a"))
		require.NoError(t, DamageSector(disk.FS(), Sector{File: "log/a"}, ModeEIO, 0))
	}
}

func FuzzDecodeRecords(f *testing.F) {
	f.Add(appendRecord(appendRecord(nil, record{kind: kindFileSync, inode: 3}), newNameRecord(kindName, "log/a", 7)))
	f.Fuzz(func(t *testing.T, data []byte) {
		records, _ := decodeRecords(data)
		var encoded []byte
		for _, r := range records {
			encoded = appendRecord(encoded, r)
		}
		require.True(t, bytes.HasPrefix(data, encoded))
	})
}
