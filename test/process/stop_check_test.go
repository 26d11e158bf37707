package process

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/tools/local"
)

func TestStopCheckCountsNoIdleMemberWithAHungDisk(t *testing.T) {
	t.Parallel()
	c := createCluster(t, local.Options{Nodes: 3, Racks: 3, Metas: 3, Partitions: 1, Foreground: true})
	require.NoError(t, c.Up(c.newContext()))
	status := c.waitForStatus(func(status *api.Status) bool {
		return len(status.Alarms) == 0 && !slices.ContainsFunc(status.Nodes, func(node api.NodeStatus) bool { return len(node.MarkHolders) < 2 })
	})
	followers := local.ExcludeNames([]string{"m0", "m1", "m2"}, []string{status.Leader})
	require.Eventually(t, func() bool { return c.checkStop(followers[1]).OK }, testTimeout, 50*time.Millisecond)

	require.NoError(t, c.Limit(local.Limits{DiskLatency: new(time.Hour)}, followers[0]))
	check := c.checkStop(followers[1])
	require.True(t, check.LosesQuorum)
	require.Contains(t, check.WaitingFor, followers[0])
}
