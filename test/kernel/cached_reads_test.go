package kernel

import (
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

func TestIncident63ProcessRefusesAMountThatServesDirectReadsFromTheCache(t *testing.T) {
	requireKernel(t)
	t.Parallel()
	c := startCluster(t, "ext4")
	c.writeKeys(10)
	for _, device := range c.devices {
		device.extraOptions = ",data=journal"
	}
	c.rebootMachines()
	require.NoError(t, c.Wipe("n1"))
	for _, name := range []string{"m0", "n0", "n1"} {
		_ = c.Start(name) // It fails if the process exits at once.
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			log, _ := os.ReadFile(c.GetLogFile(name))
			assert.Regexp(t, "--data-dir .* cannot bypass the page cache.* data=journal", string(log))
		}, conditionTimeout, pollInterval, name)
	}
	for _, device := range c.devices {
		device.extraOptions = ""
	}
	c.rebootMachines()
	c.startProcesses()
	c.requireAllKeys()
}

func TestIncident63ReadOfTheDeviceFailsWhereTheCacheWouldAnswer(t *testing.T) {
	requireKernel(t)
	t.Parallel()
	device := mountDevice(t, "ext4", t.TempDir())
	require.NoError(t, vfs.CheckDeviceReads(device.mountPoint))
	device.extraOptions = ",data=journal"
	device.remountFileSystem()
	require.ErrorIs(t, vfs.CheckDeviceReads(device.mountPoint), vfs.ErrCachedReads)
	fileSystem, err := vfs.NewOS(device.mountPoint)
	require.NoError(t, err)
	require.NoError(t, vfs.WriteAtomic(fileSystem, "file", newContent))
	device.damageSector("file", 0)
	file, err := fileSystem.Open("file")
	require.NoError(t, err)
	defer file.Close()
	_, err = file.ReadDeviceAt(make([]byte, sectorSize), 0)
	require.ErrorIs(t, err, vfs.ErrCachedReads)
	require.False(t, vfs.IsBadSector(err))
}
