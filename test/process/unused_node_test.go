package process

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNodeServesItsFirstCommandWithoutTheMetadataService(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	// Only a command shows that a node has routes, and it would request them. So each round has a new run, and a longer delay.
	for delay := time.Second / 2; ; delay *= 2 {
		time.Sleep(delay)
		for _, member := range c.Config.Metas {
			require.NoError(t, c.Kill(member.Name))
		}
		reply := c.dialAddress(c.Config.Nodes[1].ClientAddress).sendLine("EXISTS key").readLine()
		if reply == ":0" {
			return
		}
		require.Less(t, delay, 16*time.Second, reply)
		require.NoError(t, c.Kill("n1"))
		for _, member := range c.Config.Metas {
			require.NoError(t, c.Start(member.Name))
		}
		require.NoError(t, c.Start("n1"))
		c.waitUntilHealthy()
	}
}
