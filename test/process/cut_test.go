package process

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/operator/admin"
)

// Incidents 74 and 75.
func TestWritesThroughABackupOutlastTheCutOfAnIdlePrimary(t *testing.T) {
	t.Parallel()
	const keyCount = 30 // A third of them have their primary on the node that is cut off.
	cut, others := []string{"n0"}, []string{"n1", "n2"}
	for name, isolate := range map[string]func(*cluster) error{
		"both directions": func(c *cluster) error { return c.Isolate(cut, others, false) },
		"outbound":        func(c *cluster) error { return c.Isolate(cut, others, true) },
		"inbound":         func(c *cluster) error { return c.Isolate(others, cut, true) },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			conn := c.dialAddress(c.Config.Nodes[1].ClientAddress)
			require.NoError(t, isolate(c))
			for index := 0; index < keyCount; {
				// A busy machine lengthens the detection, so a write may be refused. None is sent to the silent node.
				if reply := conn.sendLine("SET key%d value", index).readLine(); reply == "+OK" {
					index++
				} else {
					require.Contains(t, reply, "-TRYAGAIN")
				}
			}
			status, err := admin.NewClient(c.Config).GetStatus(c.newContext())
			require.NoError(t, err)
			require.Contains(t, fmt.Sprint(status.Alarms), "n0: the node is impaired: it is unreachable")
			require.NoError(t, c.Heal())
			c.waitUntilHealthy()
		})
	}
}
