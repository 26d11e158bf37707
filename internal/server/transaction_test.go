package server

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/client"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
)

func TestGoClientStoresAParcel(t *testing.T) {
	sockettest.Run(t, testGoClientStoresAParcel)
}

func testGoClientStoresAParcel(t *testing.T) {
	c, ctx := startTestCluster(t, true), t.Context()
	store, key := c.openStore("client"), "parcel:{17}"
	scan := client.Transaction{IdempotencyID: "scan-1", Commands: []client.Command{
		{"HSET", key, "status", "sorted", "weight", 2.5}, {"RPUSH", []byte(key + ":events"), "sorted"}, {"INCR", key}, {"LSET", key + ":events", 5, "x"},
	}}
	first := store.Transact(ctx, scan)
	require.NoError(t, first.Err)
	require.EqualValues(t, 2, first.Replies[0].Integer)
	require.ErrorIs(t, first.Replies[2].Err, client.ErrWrongType)
	require.ErrorIs(t, first.Replies[3].Err, client.ErrInvalid)
	require.Equal(t, store.PartitionForKey([]byte(key)), first.Receipt.Partition)
	require.Positive(t, first.Receipt.Decree)
	results := make(chan client.TransactionResult, 1)
	store.SubmitTransaction(scan, func(result client.TransactionResult) { results <- result })
	first.IsDuplicate = true
	require.Equal(t, first, <-results)

	watches, err := store.Watch(ctx, []byte(key))
	require.NoError(t, err)
	update := client.Transaction{Watches: watches, Commands: []client.Command{{"HINCRBYFLOAT", key, "weight", 1}}}
	weight, err := store.Transact(ctx, update).Replies[0].ParseFloat()
	require.NoError(t, err)
	require.InDelta(t, 3.5, weight, 0)
	require.Equal(t, client.TransactionResult{ConditionFailed: true}, store.Transact(ctx, update))

	read := store.Transact(ctx, client.Transaction{Commands: []client.Command{{"HGETALL", key}, {"LRANGE", key + ":events", 0, -1}, {"HGET", key, "none"}}})
	require.Equal(t, map[string]string{"status": "sorted", "weight": "3.5"}, read.Replies[0].BuildMap())
	require.Equal(t, []string{"sorted"}, read.Replies[1].ListStrings())
	require.True(t, read.Replies[2].IsNull)
	require.Zero(t, read.Receipt)
	var lists []string
	for found, err := range store.ScanType(ctx, "list", nil) {
		require.NoError(t, err)
		lists = append(lists, string(found))
	}
	require.Equal(t, []string{key + ":events"}, lists)

	_, _, err = store.Get(ctx, []byte(key))
	require.ErrorIs(t, err, client.ErrWrongType)
	for _, command := range []client.Command{{}, {"PING"}, {"HGET", key}, {"FLUSHALL", key}, {"EXPIRE", key, time.Second}, {"SET", key, nil}, {"salvor.once", key, "id"}} {
		_, _, err = store.Do(ctx, command...)
		require.ErrorIs(t, err, client.ErrInvalid, command)
	}
	_, _, err = store.Do(ctx, "MSET", "a", 1, "b", 2, "c", 3, "d", 4)
	require.ErrorIs(t, err, client.ErrCrossPartition)
}

func TestLimitsCoverEveryKeyOfATransaction(t *testing.T) {
	sockettest.Run(t, testLimitsCoverEveryKeyOfATransaction)
}

func testLimitsCoverEveryKeyOfATransaction(t *testing.T) {
	c, ctx := startSharedCluster(t), t.Context()
	redisWriter, goWriter := c.openRedisClient(0, c.readPassword("writer")), c.openStore("writer")
	for _, command := range []client.Command{
		{"HGETALL", "a:{0}"}, {"LMOVE", "b:{0}", "a:{0}", "LEFT", "LEFT"}, {"SUNIONSTORE", "b:{0}", "b:{0}x", "a:{0}"}, {"MSET", "b:{0}", "b:", "a:{0}", "b:"},
		{"SALVOR.VERSION", "b:{0}", "a:{0}"},
	} {
		require.ErrorContains(t, redisWriter.Do(ctx, command...).Err(), "NOPERM", command)
		require.ErrorIs(t, goWriter.Transact(ctx, client.Transaction{Commands: []client.Command{{"INCR", "b:{0}"}, command}}).Err, client.ErrForbidden, command)
	}
	require.ErrorContains(t, redisWriter.Conn().Do(ctx, "WATCH", "a:0").Err(), "NOPERM")
	watching := client.Transaction{Commands: []client.Command{{"INCR", "b:{0}"}}, Watches: []client.Watch{{Key: []byte("a:{0}")}}}
	require.ErrorIs(t, goWriter.Transact(ctx, watching).Err, client.ErrForbidden)
	transaction := redisWriter.TxPipeline()
	transaction.Incr(ctx, "b:{0}")
	transaction.Incr(ctx, "a:{0}")
	_, err := transaction.Exec(ctx)
	require.ErrorContains(t, err, "EXECABORT")
	require.EqualValues(t, 1, redisWriter.Incr(ctx, "b:{0}").Val())

	redisViewer, goViewer := c.openRedisClient(0, c.readPassword("viewer")), c.openStore("viewer")
	require.ErrorContains(t, redisViewer.GetEx(ctx, "b:0", time.Hour).Err(), "read-only")
	_, _, err = goViewer.Do(ctx, "INCR", "b:{0}")
	require.ErrorIs(t, err, client.ErrForbidden)
	_, _, err = goViewer.Do(ctx, "LLEN", "b:list")
	require.NoError(t, errors.Join(err, redisViewer.LLen(ctx, "b:list").Err()))
}
