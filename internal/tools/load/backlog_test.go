package load

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/client"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/tools/history"
)

func TestBacklogResendsEachFailedWriteUntilItIsAcknowledged(t *testing.T) {
	const failureCount = 1000 // More than the writes of the run, so some resends fail too.
	store, writeCount := newMemoryStore(), 0
	store.intercept = func(request client.Request, execute func() client.Result) client.Result {
		if request.Operation != client.OperationGet {
			if writeCount++; writeCount <= failureCount {
				return client.Result{Err: client.ErrTryAgain}
			}
		}
		return execute()
	}
	session := newTestSession(t, "", store)
	backlog := session.RetainFailedWrites(model.KeyMap{PartitionCount: 1})
	refusedCount := session.runAndReadBack(t).Total.Errors["TRYAGAIN"]
	require.Positive(t, refusedCount)
	require.Equal(t, refusedCount, backlog.CountRemaining())

	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan error)
	go func() { done <- backlog.Resend(ctx, 100_000) }()
	require.Eventually(t, func() bool { return backlog.CountRemaining() == 0 }, time.Minute, time.Millisecond)
	cancel()
	require.NoError(t, <-done)
	require.EqualValues(t, refusedCount, store.decree)
	require.Len(t, backlog.ListAcknowledgeTimes(), refusedCount)
}

func TestUnwritablePartitionGetsOneResendInEachInterval(t *testing.T) {
	const deadKey, liveKey = "a", "d"
	require.NotEqual(t, model.KeyMap{PartitionCount: 2}.FindPartition([]byte(deadKey)), model.KeyMap{PartitionCount: 2}.FindPartition([]byte(liveKey)))
	backlog := (&Session{}).RetainFailedWrites(model.KeyMap{PartitionCount: 2})
	newRefusal := func(key string) *call {
		return &call{Operation: history.Operation{Key: key, Kind: history.Put}, err: client.ErrUnavailable}
	}
	for range 5 {
		backlog.retainIfFailed(newRefusal(deadKey))
		backlog.retainIfFailed(newRefusal(liveKey))
	}
	backlog.handleResendResult(newRefusal(deadKey))
	require.Len(t, backlog.takeWrites(100, 0), 5)
	require.Len(t, backlog.takeWrites(100, int64(retryInterval)), 1)
	require.Empty(t, backlog.takeWrites(100, int64(retryInterval)))
}
