package resp

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	kvcommand "github.com/pinecrest-freight/salvor/internal/kv/command"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/network/router"
	"github.com/pinecrest-freight/salvor/internal/network/router/routertest"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
)

func TestSlowScanAdvancesBesideOtherScans(t *testing.T) {
	sockettest.Run(t, testSlowScanAdvancesBesideOtherScans)
}

func testSlowScanAdvancesBesideOtherScans(t *testing.T) {
	f := startServer(t, routertest.Start(t, 1), defaultLimits)
	first, second, ctx := f.newRedisClient(), f.newRedisClient(), t.Context()
	for _, key := range []string{"a", "b", "c"} {
		require.NoError(t, first.Set(ctx, key, "", 0).Err())
	}
	table, other := &f.server.cursors, router.Cursor{Key: []byte("other")}
	_, cursor := first.Scan(ctx, 0, "", 1).Val()
	for range maxCursorCount {
		table.markUsed(table.encodeCursor(other, scanPass{}))
	}
	keys, cursor := second.Scan(ctx, cursor, "", 1).Val()
	require.Equal(t, []string{"b"}, keys, "on another connection, after scans that advance")
	table.mutex.Lock()
	unusedCount := table.unused.Len()
	table.mutex.Unlock()
	require.Equal(t, 1, unusedCount)
	for range maxCursorCount {
		table.encodeCursor(other, scanPass{})
	}
	keys, _ = second.Scan(ctx, cursor, "", 1).Val()
	require.Equal(t, []string{"c"}, keys, "on the same connection, after abandoned scans")
}

func TestLatestCursorsOutlastAbandonedScans(t *testing.T) {
	for _, keySize := range []int{1, model.MaxKeySize} {
		table, cursor := cursorTable{handleBits: 40}, router.Cursor{Key: make([]byte, keySize)}
		for range maxCursorCount {
			table.encodeCursor(cursor, scanPass{})
		}
		latest := make([]uint64, maxUsedCursorCount)
		for index := range latest {
			if latest[index] = table.encodeCursor(cursor, scanPass{}); index%2 == 0 {
				table.markUsed(latest[index])
			}
		}
		for _, encoded := range latest {
			require.Len(t, table.getPosition(encoded).Key, keySize)
		}
	}
}

func TestCursorsOfLongKeysHoldBoundedMemory(t *testing.T) {
	table, cursor := cursorTable{handleBits: 40}, router.Cursor{Key: make([]byte, model.MaxKeySize)}
	for range maxCursorCount {
		table.encodeCursor(cursor, scanPass{})
	}
	require.Len(t, table.keys, maxCursorBytes/model.MaxKeySize)
}

func TestLongPatternShortensThePage(t *testing.T) {
	sockettest.Run(t, testLongPatternShortensThePage)
}

func testLongPatternShortensThePage(t *testing.T) {
	client, ctx := startServer(t, routertest.Start(t, 1), defaultLimits).newRedisClient(), t.Context()
	for index := range 100 {
		require.NoError(t, client.Set(ctx, fmt.Sprintf("%04096d", index), "", 0).Err())
	}
	for pattern, expectedCount := range map[string]int{
		"*[" + strings.Repeat("0-9", kvcommand.MaxPatternSize/3-1) + "]": 100, "*" + strings.Repeat("?", kvcommand.MaxPatternSize-1): 62,
	} {
		keys, _ := client.Scan(ctx, 0, pattern, 1000).Val()
		require.Len(t, keys, expectedCount)
	}
}

func (t *cursorTable) getPosition(encoded uint64) router.Cursor {
	cursor, _ := t.decodeCursor(encoded)
	return cursor
}
