package process

import (
	"io"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/operator/admin"
)

func TestIncident56PausedNodeRunsNoBufferedCommand(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	address := c.Config.Nodes[0].ClientAddress
	established, elsewhere := c.dialAddress(address), c.dialAddress(c.Config.Nodes[1].ClientAddress)
	require.Equal(t, "+OK", established.sendLine("SET key first").readLine())
	require.NoError(t, c.Pause("n0"))
	buffered := []*lineConn{established, c.dialAddress(address), c.dialAddress(address), c.dialAddress(address)}
	for _, conn := range buffered {
		conn.sendLine("SET key old")
	}
	require.Eventually(t, func() bool {
		status, err := admin.NewClient(c.Config).GetStatus(t.Context())
		return err == nil && !status.Nodes[0].Alive
	}, testTimeout, 20*time.Millisecond)
	require.Equal(t, "+OK", elsewhere.sendLine("SET key new").readLine())

	require.NoError(t, c.Resume("n0"))
	for _, conn := range buffered {
		replies, err := io.ReadAll(conn.reader)
		require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
		require.Empty(t, replies)
	}
	c.waitUntilHealthy()
	reader := c.dialAddress(address).sendLine("GET key")
	require.Equal(t, []string{"$3", "new"}, []string{reader.readLine(), reader.readLine()})
}
