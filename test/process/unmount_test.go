package process

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/operator/admin"
)

func TestNodeWritesNothingIntoTheMountPointOfItsUnmountedDisk(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	mountPoint := c.GetDataDirectory("n0")
	disk := mountPoint + ".unmounted"
	require.NoError(t, os.Rename(mountPoint, disk))
	client := admin.NewClient(c.Config)
	hasAlarm := func() bool {
		status, err := client.GetStatus(c.newContext())
		return err == nil && strings.Contains(strings.Join(status.Alarms, "\n"), "was unmounted, moved or replaced")
	}
	require.Eventually(t, hasAlarm, testTimeout, 100*time.Millisecond)

	require.NoError(t, os.Mkdir(mountPoint, 0o700))
	time.Sleep(5 * time.Second) // The node checks its files twice.
	require.NoError(t, os.Remove(mountPoint), "the mount point must have stayed empty")
	require.NoError(t, os.Rename(disk, mountPoint))
	require.Eventually(t, func() bool { return !hasAlarm() }, testTimeout, 100*time.Millisecond)
	c.waitUntilHealthy()
}
