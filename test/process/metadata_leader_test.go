package process

import (
	"context"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/operator/admin"
	"github.com/pinecrest-freight/salvor/internal/tools/local"
)

func startThreeMembers(t *testing.T) *cluster {
	c := createCluster(t, local.Options{Nodes: 3, Metas: 3, Partitions: 1, Foreground: true, Settings: config.Settings{LogSize: 32 << 20}})
	require.NoError(t, c.Up(c.newContext()))
	return c
}

func hasHealthyPartition(status *api.Status) bool {
	return !status.Provisional && status.Partitions.Healthy == 1
}

func TestLeaderThatHearsNoNodeHandsOver(t *testing.T) {
	t.Parallel()
	c := startThreeMembers(t)
	leader := c.waitForStatus(hasHealthyPartition).Leader
	require.NoError(t, c.Isolate([]string{leader}, []string{"nodes"}, false))
	c.waitForStatus(func(status *api.Status) bool { return status.Leader != leader && hasHealthyPartition(status) })
}

func TestLeaderWithoutAQuorumAnswersNoCommand(t *testing.T) {
	t.Parallel()
	c := startThreeMembers(t)
	leader, client := c.waitForStatus(hasHealthyPartition).Leader, admin.NewClient(c.Config)
	_, err := client.GetSettings(c.newContext())
	require.NoError(t, err)
	require.NoError(t, c.Kill(slices.DeleteFunc([]string{"m0", "m1", "m2"}, func(name string) bool { return name == leader })...))
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err = client.GetSettings(ctx)
	require.Error(t, err)
}

func TestRebuildFollowsARestoreOfEveryMember(t *testing.T) {
	t.Parallel()
	c := startThreeMembers(t)
	c.waitForStatus(hasHealthyPartition)
	require.NoError(t, c.Kill("metas"))
	require.NoError(t, c.StartRestored("metas"))
	require.Eventually(t, func() bool {
		log, _ := os.ReadFile(c.GetLogFile("m0"))
		return strings.Contains(string(log), "move the data directory of every member away")
	}, testTimeout, 50*time.Millisecond)

	require.NoError(t, c.Kill("metas"))
	require.NoError(t, c.Wipe("metas"))
	require.NoError(t, c.StartRestored("metas")) // The flag is still in their command lines.
	var result api.MetaRebuild
	c.requireSuccess(&result, "meta", "rebuild", "--dry-run")
	require.Equal(t, 1, result.Complete)
}

func TestLeaderThatMostNodesDoNotHearHandsOver(t *testing.T) {
	t.Parallel()
	for name, cut := range map[string]struct {
		nodes    []string
		isOneWay bool
	}{
		"all nodes, one way": {[]string{"nodes"}, true},
		"two nodes":          {[]string{"n0", "n1"}, false},
	} {
		t.Run(name, func(t *testing.T) {
			c := startThreeMembers(t)
			leader := c.waitForStatus(hasHealthyPartition).Leader
			require.NoError(t, c.Isolate([]string{leader}, cut.nodes, cut.isOneWay))
			c.waitForStatus(func(status *api.Status) bool { return status.Leader != leader && hasHealthyPartition(status) })
		})
	}
}
