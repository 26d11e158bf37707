package process

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/tools/local"
)

func TestCommandsNameTheConfirmationQuorum(t *testing.T) {
	t.Parallel()
	c := createCluster(t, local.Options{Nodes: 3, Metas: 1, Partitions: 1, Foreground: true, Settings: config.Settings{ConfirmationQuorum: 3}})
	require.NoError(t, c.Up(c.newContext()))
	c.writeAllKeys("before")
	require.Contains(t, c.requireExitCode(3, "ok-to-stop", "n2"), "confirmation quorum")
	require.Contains(t, c.requireExitCode(1, "drain", "n2", "--wait", "2s"), "confirmation quorum")

	require.NoError(t, c.Stop("n2"))
	c.waitForStatus(func(*api.Status) bool {
		var recovery api.Recovery
		return c.runCommand(&recovery, "recover") == 3 && recovery.Unconfirmed != ""
	})
	for _, arguments := range [][]string{{"recover"}, {"diagnose"}, {"diagnose", "--partition", "0"}} {
		require.Regexp(t, "ALARM: .*too few nodes can store the metadata log.*n2", c.requireExitCode(3, arguments...))
	}
	var diagnosis api.Diagnosis
	require.Equal(t, 3, c.runCommand(&diagnosis, "diagnose"))
	require.NotEmpty(t, diagnosis.Unconfirmed)

	require.NoError(t, c.Start("n2"))
	c.requireExitCode(0, "recover", "--wait", testTimeout.String())
	c.writeAllKeys("after")
}
