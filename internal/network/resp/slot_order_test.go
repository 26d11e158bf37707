package resp

import (
	"testing"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// A node cannot tell where a pipeline ends. These libraries would resend a redirected first write after the second.
func TestSlowPipelineKeepsItsOrderWhileItsNodeLosesAndRegainsSlots(t *testing.T) {
	for _, library := range []string{"redis-py", "go-redis"} {
		t.Run(library, func(t *testing.T) {
			f := startFixture(t)
			observer := f.newRedisClient()
			f.waitForSlotOwners(observer, 0, 1, 2)
			client := f.dialWithKeys(library, listOwnedKeys())
			sendWrite := func(value string, owners ...model.NodeID) {
				f.waitForSlotOwners(observer, owners...)
				time.Sleep(max(quietPeriod, slotMovesLifetime)) // The cached slots expire.
				client.sendInput("SET foo %s\n", value)
			}
			f.cluster.SetRoute(0, wire.RouteWritable, 1)
			f.cluster.SetRoute(3, wire.RouteWritable, 1)
			sendWrite("first", 1, 2)
			f.cluster.SetRoute(0, wire.RouteWritable, 0)
			sendWrite("second", 0, 1, 2)
			client.sendInput("GET foo\n")
			client.requireLines(`\+OK`, `\+OK`, `\$6`, "second")
		})
	}
}
