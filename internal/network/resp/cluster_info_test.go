package resp

import (
	"strings"
	"testing"

	"github.com/pinecrest-freight/salvor/internal/network/router/routertest"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestClusterInfoCountsTheSlotsWithoutAServer(t *testing.T) {
	sockettest.Run(t, testClusterInfoCountsTheSlotsWithoutAServer)
}

func testClusterInfoCountsTheSlotsWithoutAServer(t *testing.T) {
	f := startFixture(t)
	client := f.newRedisClient()
	waitForInfo := func(state, counts string) {
		routertest.WaitUntil(t, func() bool {
			info := client.ClusterInfo(t.Context()).Val()
			return strings.Contains(info, "cluster_state:"+state) && strings.Contains(info, counts)
		})
	}
	waitForInfo("ok", "cluster_slots_ok:16384\r\ncluster_slots_pfail:0\r\ncluster_slots_fail:0\r\n")
	f.cluster.SetRoutes([]wire.Route{{Partition: 0}, {Partition: 1}, {Partition: 2}})
	waitForInfo("ok", "cluster_slots_ok:8192\r\ncluster_slots_pfail:0\r\ncluster_slots_fail:8192\r\n")
	f.cluster.SetRoutes([]wire.Route{{Partition: 3}, {Partition: 4}, {Partition: 5}})
	waitForInfo("fail", "cluster_slots_ok:0\r\n")
}
