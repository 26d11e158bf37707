package process

import (
	"errors"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/client"
	"github.com/pinecrest-freight/salvor/internal/network/transport"
)

const idleConnCount = 1100

// openGoClients opens idleConnCount connections as the Go client does, and requires that some are told of the limit.
func (c *cluster) openGoClients(name, address string, channel transport.Channel) {
	endpoint, refusedCount := &transport.Endpoint{ClusterID: c.Config.ID}, 0
	for range idleConnCount {
		conn, err := endpoint.Dial(c.t.Context(), name, address, channel)
		if errors.Is(err, transport.ErrBudget) {
			refusedCount++
			continue
		}
		require.NoError(c.t, err)
		c.t.Cleanup(func() { _ = conn.Close() })
	}
	require.Positive(c.t, refusedCount)
}

func TestIncident43IdleClientsStarveNeitherDiskNorReplication(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	node, member := c.Config.Nodes[0], c.Config.Metas[0]
	writer := c.dialAddress(node.ClientAddress)
	require.Equal(t, "+PONG", writer.sendLine("PING").readLine())
	var last *lineConn
	for range idleConnCount {
		last = c.dialAddress(node.ClientAddress)
	}
	require.Regexp(t, `^-TRYAGAIN .* \d+ connections, its connection limit`, last.readLine())
	c.openGoClients(node.Name, node.Address, transport.ChannelClient)
	c.openGoClients(member.Name, member.Address, transport.ChannelRouting)
	_, err := client.Open(t.Context(), c.GetClusterFile(), client.WithTimeout(time.Second))
	require.ErrorContains(t, err, "client connections")
	for range idleConnCount / 2 {
		for _, address := range []string{node.Address, member.Address} {
			c.dialAddress(address)
			c.dialAddress(address).sendLine("GET /healthz HTTP/1.1")
		}
		c.dialAddress(member.AdminAddress)
	}

	// Every link to and from n1 is new, and the writes need new log segments and tables.
	require.NoError(t, c.Stop("n1"))
	require.NoError(t, c.Start("n1"))
	c.waitUntilHealthy()
	value := strings.Repeat("v", 16<<10)
	for index := range 2048 {
		require.Equal(t, "+OK", writer.sendLine("*3\r\n$3\r\nSET\r\n$4\r\n%04d\r\n$%d\r\n%s", index, len(value), value).readLine())
	}
	for _, command := range []string{"checkpoint", "scrub"} {
		output, err := exec.CommandContext(c.newContext(), os.Args[0], command, "--cluster", c.GetClusterFile()).CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	c.waitUntilHealthy()
	for _, name := range []string{node.Name, member.Name} {
		log, err := os.ReadFile(c.GetLogFile(name))
		require.NoError(t, err)
		require.NotContains(t, string(log), "too many open files")
	}
}

func TestTooLowDescriptorLimitIsRefusedWithBothNumbers(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	for role, name := range map[string]string{"node": "n0", "meta": "m0"} {
		command := c.newServerCommand(role, name)
		command.Env = append(os.Environ(), limitVariable+"=64")
		output, _ := command.CombinedOutput()
		require.Equal(t, 1, command.ProcessState.ExitCode())
		require.Regexp(t, `RLIMIT_NOFILE\) is 64, and 'salvor \w+' needs at least \d+`, string(output))
	}
}
