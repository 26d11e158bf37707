package resp

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kvcommand "github.com/pinecrest-freight/salvor/internal/kv/command"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/network/router"
	"github.com/pinecrest-freight/salvor/internal/network/router/routertest"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
	"github.com/pinecrest-freight/salvor/internal/network/transport"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

func TestScanReturnsEachMatchingKeyOnce(t *testing.T) {
	sockettest.Run(t, testScanReturnsEachMatchingKeyOnce)
}

func testScanReturnsEachMatchingKeyOnce(t *testing.T) {
	for _, partitionCount := range []int{1, 7, 3000} {
		client, ctx := startServer(t, routertest.Start(t, partitionCount), defaultLimits).newRedisClient(), t.Context()
		var expected []string
		for index := range 200 {
			require.NoError(t, client.Set(ctx, fmt.Sprint("key", index), "", 0).Err())
			if index%10 >= 7 {
				expected = append(expected, fmt.Sprint("key", index))
			}
		}
		for _, count := range []int64{0, 1, 50, 1 << 40} {
			var actual []string
			for cursor, isFirst := uint64(0), true; isFirst || cursor != 0; isFirst = false {
				keys, next, err := client.Scan(ctx, cursor, "key*[7-9]", count).Result()
				require.NoError(t, err)
				actual, cursor = append(actual, keys...), next
			}
			require.ElementsMatch(t, expected, actual)
		}
	}
}

func TestScanResumesAfterAKeyOfTheMaximumSize(t *testing.T) {
	sockettest.Run(t, testScanResumesAfterAKeyOfTheMaximumSize)
}

func testScanResumesAfterAKeyOfTheMaximumSize(t *testing.T) {
	client, ctx := startServer(t, routertest.Start(t, 1), defaultLimits).newRedisClient(), t.Context()
	var expected, actual []string
	for index := range 20 {
		expected = append(expected, fmt.Sprintf("%04096d", index))
		require.NoError(t, client.Set(ctx, expected[index], "", 0).Err())
	}
	for cursor, isFirst := uint64(0), true; isFirst || cursor != 0; isFirst = false {
		keys, next, err := client.Scan(ctx, cursor, "", 1).Result()
		require.NoError(t, err)
		actual, cursor = append(actual, keys...), next
	}
	require.Equal(t, expected, actual)
}

func TestScanSeesEarlierWritesAndCrossesEmptyPartitions(t *testing.T) {
	sockettest.Run(t, testScanSeesEarlierWritesAndCrossesEmptyPartitions)
}

func testScanSeesEarlierWritesAndCrossesEmptyPartitions(t *testing.T) {
	client := startServer(t, routertest.Start(t, 2000), defaultLimits).dialServer()
	client.sendInput("SET key value\nSCAN 0\nDEL key\nSCAN 0\n")
	client.requireLines(`\+OK`, `\*2`, `\$1`, "0", `\*1`, `\$3`, "key", ":1", `\*2`, `\$1`, "0", `\*0`)
}

func TestScanSkipsAndNamesUnavailablePartitionsOnlyOnRequest(t *testing.T) {
	sockettest.Run(t, testScanSkipsAndNamesUnavailablePartitionsOnlyOnRequest)
}

func testScanSkipsAndNamesUnavailablePartitionsOnlyOnRequest(t *testing.T) {
	cluster := routertest.Start(t, 8)
	cluster.SetRoute(0, wire.RouteUnavailable, 0)
	cluster.SetRoute(7, wire.RouteUnavailable, 0)
	client, key := startServer(t, cluster, defaultLimits).dialServer(), string(cluster.FindKey(3))
	client.sendInput("SET %s value\nSCAN 0\nSCAN 0 skip unavailable COUNT 100\nSCAN 0 SKIP\n", key)
	client.requireLines(`\+OK`, "-UNAVAILABLE .*partition 0.*", `\*3`, `\$1`, "0", `\*1`, `\$\d+`, key, `\*2`, ":0", ":7", "-ERR .*")
}

func TestScanOutlastsAFailoverUnderALongLease(t *testing.T) {
	sockettest.Run(t, testScanOutlastsAFailoverUnderALongLease)
}

func testScanOutlastsAFailoverUnderALongLease(t *testing.T) {
	limits := defaultLimits
	limits.requestTimeout = 50 * time.Millisecond
	f := startServer(t, routertest.Start(t, 1), limits)
	f.server.SetLease(time.Hour)
	client := f.dialServer()
	client.sendInput("SET key value\n")
	client.requireLines(`\+OK`)
	f.cluster.Nodes[0].Intercept(func(request *wire.Request) *wire.Response {
		time.Sleep(4 * limits.requestTimeout)
		return f.cluster.ApplyRequest(request)
	})
	client.sendInput("SCAN 0\nDBSIZE\n")
	client.requireLines(`\*2`, `\$1`, "0", `\*1`, `\$3`, "key", ":1")
}

func TestScanRefusesInvalidArguments(t *testing.T) {
	sockettest.Run(t, testScanRefusesInvalidArguments)
}

func testScanRefusesInvalidArguments(t *testing.T) {
	client := startFixture(t).dialServer()
	for _, arguments := range []string{
		"x", "-1", fmt.Sprint(6 << (cursorBits - 3)), "0 COUNT 0", "0 COUNT", "0 TYPE stream", "0 MATCH " + strings.Repeat("?", kvcommand.MaxPatternSize+1),
	} {
		client.sendInput("SCAN %s\n", arguments)
		client.requireLines("-ERR .*")
	}
}

func TestEvictedCursorRestartsItsPartition(t *testing.T) {
	table := cursorTable{handleBits: 40}
	cursor := router.Cursor{Partition: 5, Key: []byte("key")}
	encoded := table.encodeCursor(cursor, scanPass{})
	require.Equal(t, cursor, table.getPosition(encoded))
	for range maxCursorCount {
		table.encodeCursor(cursor, scanPass{})
	}
	require.Len(t, table.keys, maxCursorCount)
	require.Equal(t, router.Cursor{Partition: 5}, table.getPosition(encoded))
}

func TestCursorsAreExactAsFloat64(t *testing.T) {
	for _, partitionCount := range []int{1, 2, 8192, 8193, 48000, config.MaxPartitionCount} {
		server := NewServer(config.NewCluster(partitionCount), &transport.Endpoint{}, "n0", 1)
		for range 100 {
			cursor := router.Cursor{Partition: model.PartitionID(partitionCount - 1), Key: []byte("key")}
			encoded := server.cursors.encodeCursor(cursor, scanPass{})
			require.Less(t, encoded, uint64(1<<53))
			require.Equal(t, cursor, server.cursors.getPosition(encoded))
		}
		server.Close()
	}
}
