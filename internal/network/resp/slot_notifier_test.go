package resp

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/network/router"
)

// node-redis 6.4 takes the host of an address in SMIGRATED to end at the first colon.
func TestNodeRedisMisreadsTheIPv6HostOfAMigration(t *testing.T) {
	t.Parallel()
	parseSourceHost := func(address string) string {
		nodes := []router.NodeState{{ClientAddress: address}, {ClientAddress: "other:5", IsServing: true}}
		_, source, isFound := strings.Cut(string((&topology{nodes: nodes, owners: slotMap{1}}).newMigration(0, 0, includeAll).appendPush(nil, proxyPort)), "$")
		require.True(t, isFound, "the push has no address")
		host, _, _ := strings.Cut(strings.Fields(source)[1], ":")
		return host
	}
	require.Equal(t, "127.0.0.1", parseSourceHost("127.0.0.1:4"))
	require.Equal(t, "n0.example", parseSourceHost("n0.example:4"))
	require.Equal(t, "[", parseSourceHost("[::1]:4"), "the reason for --allow-ipv6-client-address")
}
