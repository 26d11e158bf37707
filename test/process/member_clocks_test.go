package process

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/client"
	"github.com/pinecrest-freight/salvor/internal/tools/local"
)

// The outage is a jump of every wall clock but those of n0 and m0.
func TestMemberClocksExpireKeysAfterAnOutage(t *testing.T) {
	t.Parallel()
	for name, nodes := range map[string][]string{"one rack": {"n0"}, "two racks": {"n0", "n1"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := createCluster(t, local.Options{Nodes: 3, Metas: 3, Partitions: 1, Foreground: true})
			require.NoError(t, c.Up(c.newContext()))
			store := c.openClient()
			for key, ttl := range map[string]time.Duration{"expired": time.Hour, "live": 3 * time.Hour} {
				require.NoError(t, executeUntilAnswered(c.newContext(), store, client.Request{Operation: client.OperationSet, Key: []byte(key), TTL: ttl}).Err)
			}
			c.waitUntilHealthy()
			require.NoError(t, c.Stop("m0", "m1", "m2"))
			require.NoError(t, c.Stop("n0", "n1", "n2"))
			require.NoError(t, c.ShiftClock(2*time.Hour, "m1", "m2", "n1"))
			require.NoError(t, c.Start(append([]string{"m0", "m1", "m2"}, nodes...)...))
			if len(nodes) == 1 { // m1 and m2 may as well be ahead, so only a second rack decides.
				require.True(t, executeUntilAnswered(c.newContext(), store, client.Request{Operation: client.OperationGet, Key: []byte("live")}).Found)
				require.ErrorIs(t, store.Execute(c.newContext(), client.Request{Operation: client.OperationGet, Key: []byte("expired")}).Err, client.ErrTryAgain)
				require.NoError(t, c.Start("n1"))
			}
			for _, key := range []string{"expired", "live"} {
				result := executeUntilAnswered(c.newContext(), store, client.Request{Operation: client.OperationGet, Key: []byte(key)})
				require.NoError(t, result.Err, key)
				require.Equal(t, key == "live", result.Found, key)
			}
		})
	}
}
