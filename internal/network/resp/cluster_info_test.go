package resp

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/network/router/routertest"
	"github.com/pinecrest-freight/salvor/internal/testing/knownbug"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestClusterInfoCountsTheSlotsWithoutAServer(t *testing.T) {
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

// A cluster client sends SCAN to each node that has slots, and joins the results.
func TestScanOfAClusterClientHasOnlyTheKeysOfTheNode(t *testing.T) {
	f := startFixture(t)
	client, foreignKey := f.newRedisClient(), string(f.cluster.FindKey(1))
	f.waitForSlotOwners(client, 0, 1, 2)
	require.NoError(t, client.Set(t.Context(), foreignKey, "value", 0).Err())
	isListed := false
	for cursor, isFirst := uint64(0), true; isFirst || cursor != 0; isFirst = false {
		keys, next, err := client.Scan(t.Context(), cursor, "", 100).Result()
		require.NoError(t, err)
		cursor, isListed = next, isListed || slices.Contains(keys, foreignKey)
	}
	knownbug.ExpectSymptom(t, 3604, isListed, "a node lists a key of another node's slots to a connection that has read the slots")
}
