package clients

import (
	"context"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// scanWriter appends numbered events to one parcel, and counts them in two further keys of the same transaction.
type scanWriter struct {
	client *redis.Client
	tag    string
	// hasIDs makes it repeat each transaction with an idempotency ID until that succeeds. Without, each is sent once.
	hasIDs bool
	// mayExist tells for each event whether its transaction was not refused, and acknowledged lists those that succeeded.
	mayExist     []bool
	acknowledged []string
	roundCount   atomic.Int64
}

// sendRound sends four transactions in one pipeline, and reads both counts after each.
func (w *scanWriter) sendRound(ctx context.Context, t *testing.T) {
	for isDone := false; !isDone; time.Sleep(2 * time.Millisecond) {
		pipeline, first := w.client.Pipeline(), len(w.mayExist)
		var results []*redis.Cmd
		var counts []*redis.SliceCmd
		for event := first; event < first+4; event++ {
			if pipeline.Do(ctx, "MULTI"); w.hasIDs {
				pipeline.Do(ctx, "SALVOR.ONCE", w.tag, event)
			}
			pipeline.Do(ctx, "INCR", w.tag+"a")
			pipeline.Do(ctx, "RPUSH", w.tag, event)
			pipeline.Do(ctx, "INCR", w.tag+"b")
			if results = append(results, pipeline.Do(ctx, "EXEC")); event%2 == 1 {
				counts = append(counts, pipeline.MGet(ctx, w.tag+"a", w.tag+"b"))
			}
		}
		_, err := pipeline.Exec(ctx)
		for _, count := range counts {
			assert.True(t, count.Err() != nil || count.Val()[0] == count.Val()[1], "%v", count)
		}
		if isDone = err == nil || !w.hasIDs || ctx.Err() != nil; !isDone {
			continue
		}
		for index, result := range results {
			w.mayExist = append(w.mayExist, w.hasIDs || !redis.HasErrorPrefix(result.Err(), "TRYAGAIN") && !redis.HasErrorPrefix(result.Err(), "READONLY"))
			if result.Err() == nil {
				w.acknowledged = append(w.acknowledged, strconv.Itoa(first+index))
			}
		}
	}
	w.roundCount.Add(1)
}

func (w *scanWriter) checkParcel(t *testing.T) error {
	pipeline, ctx := w.client.TxPipeline(), t.Context()
	list, count := pipeline.LRange(ctx, w.tag, 0, -1), pipeline.Get(ctx, w.tag+"a")
	if _, err := pipeline.Exec(ctx); err != nil {
		return err
	}
	require.Equal(t, strconv.Itoa(len(list.Val())), count.Val(), w.tag)
	isStored, previous := map[string]bool{}, -1
	for _, text := range list.Val() {
		event, _ := strconv.Atoi(text)
		require.True(t, w.mayExist[event] && !isStored[text], "%s has the refused or repeated event %d", w.tag, event)
		require.True(t, event > previous || w.hasIDs, "%s has event %d after %d", w.tag, event, previous)
		isStored[text], previous = true, event
	}
	for _, text := range w.acknowledged {
		require.True(t, isStored[text], "%s lacks the acknowledged event %s", w.tag, text)
	}
	return nil
}

// The writers without IDs use n0, which stays up. The others use n1, and lose their connections.
func TestPipelinedTransactionsAreAtomicAndAppliedOnceAcrossCrashes(t *testing.T) {
	c := startClusterWithTLS(t, 1, false)
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	var writers []*scanWriter
	for index := range 16 {
		client := redis.NewClient(&redis.Options{Addr: c.Config.Nodes[index%2].ClientAddress, MaxRetries: -1, DialerRetries: 1, ReadTimeout: testTimeout})
		t.Cleanup(func() { _ = client.Close() })
		writer := &scanWriter{client: client, tag: fmt.Sprintf("{%d}", index), hasIDs: index%2 == 1}
		writers = append(writers, writer)
		running.Go(func() {
			for ctx.Err() == nil {
				writer.sendRound(ctx, t)
			}
		})
	}
	waitForRounds := func() {
		for _, writer := range writers {
			start := writer.roundCount.Load()
			require.Eventually(t, func() bool { return writer.roundCount.Load() > start+1 }, testTimeout, time.Millisecond)
		}
	}
	for index := range 2 * *crashCount {
		waitForRounds()
		require.NoError(t, c.Kill(c.Config.Nodes[1+index%3].Name))
		require.NoError(t, c.startAllProcesses())
	}
	waitForRounds()
	stop()
	running.Wait()
	for _, writer := range writers {
		require.NotEmpty(t, writer.acknowledged)
		c.waitForSuccess(func() error { return writer.checkParcel(t) })
	}
}
