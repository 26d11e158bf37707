package process

import (
	"fmt"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/tools/local"
)

// waitForReply sends command on new connections to address, until the reply contains expected.
func (c *cluster) waitForReply(address, command, expected string) {
	require.EventuallyWithT(c.t, func(attempt *assert.CollectT) {
		conn, err := net.DialTimeout("tcp", address, testTimeout)
		require.NoError(attempt, err)
		defer conn.Close()
		require.NoError(attempt, conn.SetDeadline(time.Now().Add(testTimeout)))
		_, err = fmt.Fprintf(conn, "%s\r\nQUIT\r\n", command)
		require.NoError(attempt, err)
		reply, _ := io.ReadAll(conn)
		require.Contains(attempt, string(reply), expected)
	}, testTimeout, 50*time.Millisecond)
}

// No member runs, so a node knows only the definition on its disk.
func TestUnregisteredNodeGroupsKeysByItsStoredDefinitionOrRefuses(t *testing.T) {
	t.Parallel()
	c := createCluster(t, local.Options{Nodes: 3, Metas: 1, Partitions: 1, Foreground: true})
	require.NoError(t, c.Up(c.newContext()))
	require.NoError(t, c.Kill("m0", "n0", "n1"))
	require.NoError(t, c.Wipe("n1"))
	require.NoError(t, c.Start("n0", "n1"))
	c.waitForReply(c.Config.Nodes[0].ClientAddress, "INFO salvor", "key_hash:slot")
	c.waitForReply(c.Config.Nodes[1].ClientAddress, "MGET {a}1 {a}2", "has not registered")
}
