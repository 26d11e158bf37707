package resp

import (
	"testing"

	"github.com/pinecrest-freight/salvor/internal/network/router/routertest"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestCommandsOfRedisCLIAdminModesExist(t *testing.T) {
	sockettest.Run(t, testCommandsOfRedisCLIAdminModesExist)
}

func testCommandsOfRedisCLIAdminModesExist(t *testing.T) {
	f := startFixture(t)
	client := f.dialServer()
	client.sendInput("SET %s abc\nSET %s x\nSET %s x\nDBSIZE\n", f.cluster.FindKey(0), f.cluster.FindKey(1), f.cluster.FindKey(3))
	client.requireLines(`\+OK`, `\+OK`, `\+OK`, ":2")
	client.sendInput("TYPE %s\nSTRLEN %[1]s\nTYPE missing\nSTRLEN missing\n", f.cluster.FindKey(0))
	client.requireLines(`\+string`, ":3", `\+none`, ":0")
}

// Clients add up the counts of all nodes, and none of those would include the partition.
func TestKeyCountFailsWhileAPartitionHasNoServer(t *testing.T) {
	for prefix, state := range map[string]wire.RouteState{"UNAVAILABLE": wire.RouteUnavailable, "TRYAGAIN": wire.RouteReconfiguring} {
		sockettest.RunSubtest(t, prefix, func(t *testing.T) {
			f := startFixture(t)
			client := f.dialServer()
			client.sendInput("SET %s value\n", f.cluster.FindKey(1))
			client.requireLines(`\+OK`)
			f.cluster.SetRoute(1, state, 1)
			routertest.WaitUntil(t, func() bool {
				_, servers := f.server.router.ListNodes()
				return servers[1] < 0
			})
			client.sendInput("DBSIZE\n")
			client.requireLines("-" + prefix + " .*partition 1.*")
			f.movePartition(1, 0)
			client.sendInput("DBSIZE\n")
			client.requireLines(":1")
		})
	}
}
