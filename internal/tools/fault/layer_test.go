package fault

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

// processDirectories are the directories of one real process.
type processDirectories struct{ data, state string }

func getDirectories(parent string) processDirectories {
	return processDirectories{filepath.Join(parent, "data"), filepath.Join(parent, "state")}
}

func (p processDirectories) openLayer(t testing.TB) *Layer {
	layer, err := Open(p.data, p.state)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, layer.Close()) })
	return layer
}

func (p processDirectories) setConditions(t testing.TB, conditions Conditions) {
	require.NoError(t, UpdateConditions(p.state, func(current *Conditions) { *current = conditions }))
}

func TestUnsyncedWritesStayUnsyncedAcrossARestart(t *testing.T) {
	process := getDirectories(t.TempDir())
	layer := process.openLayer(t)
	for _, name := range []string{"synced-later", "unsynced"} {
		require.NoError(t, writeAt(createDurable(t, layer.FS(), name, []byte{1}), []byte{2}, 0))
	}
	require.ErrorContains(t, CutPower(process.data, process.state, PowerCut{}), "must be stopped")
	require.NoError(t, layer.Close())

	layer = process.openLayer(t)
	file, err := layer.FS().Open("synced-later")
	require.NoError(t, err)
	require.NoError(t, file.Sync())
	require.NoError(t, file.Close())
	require.NoError(t, layer.Close())
	require.NoError(t, CutPower(process.data, process.state, PowerCut{}))

	layer = process.openLayer(t)
	require.Equal(t, []byte{2}, readAll(t, layer.FS(), "synced-later"))
	require.Equal(t, []byte{1}, readAll(t, layer.FS(), "unsynced"))
	names, err := layer.FS().List(".")
	require.NoError(t, err)
	require.Equal(t, []string{"synced-later", "unsynced"}, names)
}

func TestLoseSyncedCountsFromTheKill(t *testing.T) {
	process := getDirectories(t.TempDir())
	layer := process.openLayer(t)
	file := createDurable(t, layer.FS(), "a", []byte{1})
	killedAt := time.Now()
	createDurable(t, layer.FS(), "b", []byte{1})
	require.NoError(t, writeAt(file, []byte{2}, 0))
	require.NoError(t, file.Sync())
	require.NoError(t, layer.Close())
	require.NoError(t, CutPower(process.data, process.state, PowerCut{LoseSynced: time.Nanosecond, KilledAt: killedAt}))
	data, err := vfs.ReadFile(process.openLayer(t).FS(), "a")
	require.NoError(t, ignoreNotExist(err))
	require.NotEqual(t, []byte{2}, data)
}

func TestStaleStateDoesNotDamageARestoredImage(t *testing.T) {
	restoreMethods := map[string]func(data, image string) error{
		"new directory": func(data, image string) error {
			require.NoError(t, os.RemoveAll(data))
			return os.CopyFS(data, os.DirFS(image))
		},
		"overwritten files": func(data, image string) error {
			entries, err := os.ReadDir(image)
			for _, entry := range entries {
				content, err := os.ReadFile(filepath.Join(image, entry.Name()))
				require.NoError(t, err)
				require.NoError(t, os.WriteFile(filepath.Join(data, entry.Name()), content, 0o600))
			}
			return err
		},
	}
	for name, restoreImage := range restoreMethods {
		t.Run(name, func(t *testing.T) {
			process, image := getDirectories(t.TempDir()), t.TempDir()
			layer := process.openLayer(t)
			require.NoError(t, writeAt(createDurable(t, layer.FS(), "a", makeSectors(1)), makeSectors(2), 0))
			require.NoError(t, os.CopyFS(image, os.DirFS(process.data)))
			require.NoError(t, layer.Close())
			_, err := Corrupt(process.data, process.state, Corruption{Sectors: 1, Mode: ModeEIO})
			require.NoError(t, err)

			waitForTimestampTick(t)
			require.NoError(t, restoreImage(process.data, image))
			require.NoError(t, CutPower(process.data, process.state, PowerCut{LoseSynced: MaxLoseSynced}))
			require.Equal(t, makeSectors(2), readAll(t, process.openLayer(t).FS(), "a"))
		})
	}
}

// waitForTimestampTick returns once the file system's timestamps, which may be coarse, have advanced.
func waitForTimestampTick(t *testing.T) {
	probe, start := filepath.Join(t.TempDir(), "probe"), time.Now()
	require.Eventually(t, func() bool {
		writeErr := os.WriteFile(probe, []byte{1}, 0o600)
		info, statErr := os.Stat(probe)
		return writeErr == nil && statErr == nil && info.ModTime().After(start)
	}, 10*time.Second, time.Millisecond)
}

func TestUnreadableSectorReachesARunningProcessAndItsNextRun(t *testing.T) {
	process := getDirectories(t.TempDir())
	layer := process.openLayer(t)
	createDurable(t, layer.FS(), "tables/a", makeSectors(1))
	damaged, err := Corrupt(process.data, process.state, Corruption{Sectors: 1, Mode: ModeEIO, Files: "table"})
	require.NoError(t, err)
	require.Equal(t, []Sector{{File: "tables/a"}}, damaged)
	for range 2 {
		_, err = vfs.ReadFile(layer.FS(), "tables/a")
		require.ErrorIs(t, err, syscall.EIO)
		require.NoError(t, layer.Close())
		layer = process.openLayer(t)
	}
}

func TestDiskFailureEndsAtRestartAndOtherConditionsPersist(t *testing.T) {
	const latency = 20 * time.Millisecond
	process := getDirectories(t.TempDir())
	process.setConditions(t, Conditions{DiskFreeBytes: new(int64(10)), DiskLatency: latency})
	layer := process.openLayer(t)
	file := createDurable(t, layer.FS(), "a", make([]byte, 8))
	require.NoError(t, UpdateConditions(process.state, func(conditions *Conditions) { conditions.DiskFailed = true }))
	require.ErrorIs(t, file.Sync(), syscall.EIO)
	require.NoError(t, layer.Close())

	layer = process.openLayer(t)
	start := time.Now()
	require.NoError(t, layer.FS().SyncDirectory("."))
	require.GreaterOrEqual(t, time.Since(start), latency)
	require.ErrorIs(t, vfs.WriteAtomic(layer.FS(), "b", make([]byte, 3)), syscall.ENOSPC)
	process.setConditions(t, Conditions{DiskFreeBytes: new(int64(10))})
	require.NoError(t, vfs.WriteAtomic(layer.FS(), "b", make([]byte, 10)))
	process.setConditions(t, Conditions{})
	require.NoError(t, vfs.WriteAtomic(layer.FS(), "c", makeSectors(1)))
}

func TestWipeLeavesNothingForAPowerCutToRestore(t *testing.T) {
	process := getDirectories(t.TempDir())
	layer := process.openLayer(t)
	createNodeFiles(t, layer.FS())
	require.NoError(t, layer.FS().Remove("identity"))
	require.ErrorContains(t, Wipe(process.data, process.state), "must be stopped")
	require.NoError(t, layer.Close())
	require.NoError(t, Wipe(process.data, process.state))
	require.NoError(t, CutPower(process.data, process.state, PowerCut{}))
	entries, err := os.ReadDir(process.data)
	require.NoError(t, err)
	require.Empty(t, entries)
}

func TestIdleLayerReleasesExpiredParkedFiles(t *testing.T) {
	t.Parallel()
	process := getDirectories(t.TempDir())
	require.NoError(t, os.Mkdir(process.data, 0o700))
	d, err := openOSDevice(process.data, process.state)
	require.NoError(t, err)
	earlierRun, err := openFaultFS(d, func() time.Duration { return 0 }, func(operation, string) error { return nil }, func() {})
	require.NoError(t, err)
	for range 2 {
		createDurable(t, earlierRun, "a", makeSectors(1))
	}
	require.NoError(t, earlierRun.stop())
	require.Greater(t, measureState(t, d), int64(vfs.SectorSize))

	process.openLayer(t)
	require.Eventually(t, func() bool {
		names, err := d.listState(parkedDirectory)
		return err == nil && len(names) == 0
	}, 10*time.Second, 10*time.Millisecond)
}

func TestIncident51MovedDataDirectoryIsNotCreatedAnew(t *testing.T) {
	process := getDirectories(t.TempDir())
	plain, err := vfs.NewOS(process.data)
	require.NoError(t, err)
	layered := process.openLayer(t).FS()
	require.NoError(t, os.Rename(process.data, process.data+".moved"))
	for _, fileSystem := range []vfs.FS{plain, layered} {
		require.ErrorIs(t, fileSystem.MakeDirectory("log"), os.ErrNotExist)
	}
	require.NoDirExists(t, process.data)
}

func TestSyncWaitsForTheDiskBandwidth(t *testing.T) {
	process := getDirectories(t.TempDir())
	file := createDurable(t, process.openLayer(t).FS(), "a", nil)
	process.setConditions(t, Conditions{DiskBytesPerSecond: 1e6})
	require.NoError(t, writeAt(file, make([]byte, 110e3), 0))
	start := time.Now()
	require.NoError(t, file.Sync())
	require.Greater(t, time.Since(start), 100*time.Millisecond)
}
