package resp

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/router"
	"github.com/pinecrest-freight/salvor/internal/network/router/routertest"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// scanFixture has 600 keys, and a standalone client of the cluster port.
type scanFixture struct {
	*fixture
	keys   []string
	client *redis.Client
}

func startScanFixture(t *testing.T, partitionCount int, keyHash model.KeyHash) *scanFixture {
	cluster := routertest.Start(t, partitionCount)
	cluster.Config.KeyHash = keyHash
	f := &scanFixture{fixture: startServer(t, cluster, defaultLimits)}
	f.openClusterPort()
	pipeline := f.newRedisClient().Pipeline()
	for index := range 600 {
		f.keys = append(f.keys, fmt.Sprint(index))
		pipeline.Set(t.Context(), f.keys[index], "value", 0)
	}
	_, err := pipeline.Exec(t.Context())
	require.NoError(t, err)
	f.client = newRedisClient(t, &redis.Options{Addr: f.clusterAddress, MaxRetries: -1})
	t.Cleanup(func() { _ = f.client.Close() })
	return f
}

func (f *scanFixture) scanKeys(client *redis.Client, cursor uint64) (keys []string) {
	for isFirst := true; isFirst || cursor != 0; isFirst = false {
		page, next, err := client.Scan(f.t.Context(), cursor, "", 7).Result()
		require.NoError(f.t, err)
		keys, cursor = append(keys, page...), next
	}
	return keys
}

// listOwnKeys returns the keys of the slots that CLUSTER SLOTS gives to n0.
func (f *scanFixture) listOwnKeys() []string {
	ranges := f.client.ClusterSlots(f.t.Context()).Val() //nolint:staticcheck // Most libraries use this command.
	keys := slices.DeleteFunc(slices.Clone(f.keys), func(key string) bool {
		slot := model.ComputeSlot([]byte(key))
		return !slices.ContainsFunc(ranges, func(slots redis.ClusterSlot) bool {
			return slots.Start <= slot && slot <= slots.End && slots.Nodes[0].Addr == "127.0.0.1:14"
		})
	})
	require.NotEmpty(f.t, keys)
	return keys
}

// A cluster client sends SCAN to each node that has slots, and joins the results.
func TestScanOfAClusterClientHasOnlyTheKeysOfTheNode(t *testing.T) {
	for _, keyMap := range []model.KeyMap{
		{Hash: model.KeyHashSlot, PartitionCount: 7}, {Hash: model.KeyHashSlot, PartitionCount: 1000}, {Hash: model.KeyHashCRC32, PartitionCount: 7},
	} {
		sockettest.RunSubtest(t, keyMap.String(), func(t *testing.T) {
			f := startScanFixture(t, keyMap.PartitionCount, keyMap.Hash)
			require.ElementsMatch(t, f.listOwnKeys(), f.scanKeys(f.client, 0))
			require.ElementsMatch(t, f.keys, f.scanKeys(f.newRedisClient(), 0), "the proxy port")
		})
	}
}

// The new owner may have passed the slot before it moved.
func TestScanListsASlotThatHasLeftTheNode(t *testing.T) {
	sockettest.Run(t, testScanListsASlotThatHasLeftTheNode)
}

func testScanListsASlotThatHasLeftTheNode(t *testing.T) {
	f := startScanFixture(t, 6, model.KeyHashSlot)
	expected := f.listOwnKeys()
	firstPage, cursor, err := f.client.Scan(t.Context(), 0, "", 7).Result()
	require.NoError(t, err)
	f.movePartition(3, 1)
	require.ElementsMatch(t, expected, f.scanKeys(f.client, 0), "a scan that starts within scanStartSpread")
	time.Sleep(2 * scanStartSpread)
	scanned := slices.Compact(slices.Sorted(slices.Values(append(firstPage, f.scanKeys(f.client, cursor)...))))
	require.ElementsMatch(t, expected, scanned, "a scan that started before the move")
	require.ElementsMatch(t, f.listOwnKeys(), f.scanKeys(f.client, 0), "a later scan")
}

// listKeysOfPartition returns those of f.keys that partition holds.
func (f *scanFixture) listKeysOfPartition(partition model.PartitionID) []string {
	keyMap, _ := f.server.router.GetKeyMap()
	return slices.DeleteFunc(slices.Clone(f.keys), func(key string) bool { return keyMap.FindPartition([]byte(key)) != partition })
}

// The client has passed the new owner, and no longer lists the former one. Partition 1 is behind the cursor, and 4 is ahead of it.
func TestScanListsASlotThatMovesBetweenOtherNodes(t *testing.T) {
	sockettest.Run(t, func(t *testing.T) {
		f := startScanFixture(t, 8, model.KeyHashSlot)
		expected := slices.Concat(f.listOwnKeys(), f.listKeysOfPartition(1), f.listKeysOfPartition(4))
		scanned, cursor, err := f.client.Scan(t.Context(), 0, "", int64(len(f.listKeysOfPartition(0))+5)).Result()
		require.NoError(t, err)
		require.Greater(t, cursor>>f.server.cursors.handleBits, uint64(1), "the cursor's partition")
		f.movePartition(1, 2)
		f.movePartition(4, 2)
		require.ElementsMatch(t, expected, append(scanned, f.scanKeys(f.client, cursor)...), "a scan that started before the moves")
		require.ElementsMatch(t, expected, f.scanKeys(f.client, 0), "a scan that starts within scanStartSpread")
	})
}

func TestScanAfterARestartListsEverySlotForTheSpread(t *testing.T) {
	sockettest.Run(t, func(t *testing.T) {
		f := startScanFixture(t, 6, model.KeyHashSlot)
		f.server.NoteRestart()
		f.server.slotHistory.table.Store(nil)
		require.ElementsMatch(t, f.keys, f.scanKeys(f.client, 0))
		time.Sleep(2 * scanStartSpread)
		require.ElementsMatch(t, f.listOwnKeys(), f.scanKeys(f.client, 0))
	})
}

func TestScanFromAnUnknownCursorListsEverySlot(t *testing.T) {
	sockettest.Run(t, testScanFromAnUnknownCursorListsEverySlot)
}

func testScanFromAnUnknownCursorListsEverySlot(t *testing.T) {
	f := startScanFixture(t, 6, model.KeyHashSlot)
	require.ElementsMatch(t, f.keys, f.scanKeys(f.client, 1))
}

func TestScanOfEveryNodeIncludesAPartitionWithoutAServer(t *testing.T) {
	sockettest.Run(t, testScanOfEveryNodeIncludesAPartitionWithoutAServer)
}

func testScanOfEveryNodeIncludesAPartitionWithoutAServer(t *testing.T) {
	f := startScanFixture(t, 6, model.KeyHashSlot)
	f.cluster.SetRoutes([]wire.Route{{Partition: 5}})
	f.waitForServer(5, router.ServerNone)
	time.Sleep(2 * scanStartSpread) // The partition's slots have long left their owner.
	iterator := f.client.Scan(t.Context(), 0, "", 1000).Iterator()
	for key := range iterator.Vals(t.Context()) {
		require.NotEmpty(t, key)
	}
	require.ErrorContains(t, iterator.Err(), "UNAVAILABLE")
}
