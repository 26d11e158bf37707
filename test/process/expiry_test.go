package process

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pinecrest-freight/salvor/client"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/platform/sleep"
	"github.com/pinecrest-freight/salvor/internal/tools/local"
)

func startSmallCluster(t *testing.T) *cluster {
	c := createCluster(t, local.Options{
		Nodes: 3, Metas: 1, Partitions: 4, Foreground: true, Settings: config.Settings{LogSize: 32 << 20, MemoryTableSize: 1 << 20},
	})
	require.NoError(t, c.Up(c.newContext()))
	return c
}

func (c *cluster) openClient() *client.Client {
	store, err := client.Open(c.newContext(), c.GetClusterFile(), client.WithTimeout(testTimeout))
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = store.Close() })
	return store
}

// executeUntilAnswered repeats request while it is refused without an effect.
func executeUntilAnswered(ctx context.Context, store *client.Client, request client.Request) client.Result {
	for {
		result := store.Execute(ctx, request)
		if result.Err == nil || errors.Is(result.Err, client.ErrUnknown) || sleep.ForDuration(ctx, 10*time.Millisecond) != nil {
			return result
		}
	}
}

func TestCompareAndSetCountsExactlyAcrossACrash(t *testing.T) {
	t.Parallel()
	const keyCount, workerCount, incrementCount = 8, 16, 60
	c := startSmallCluster(t)
	store, ctx := c.openClient(), c.newContext()
	var appliedCount atomic.Int64
	var workers errgroup.Group
	for worker := range workerCount {
		workers.Go(func() error {
			request := client.Request{Operation: client.OperationSet, Key: fmt.Append(nil, worker%keyCount), ReturnPrevious: true}
			request.Condition, request.Value = client.IfAbsent, []byte("1")
			for remainingCount := incrementCount; remainingCount > 0; {
				result := executeUntilAnswered(ctx, store, request)
				if result.Err != nil {
					return result.Err
				}
				if !result.ConditionFailed {
					result.Value, remainingCount = request.Value, remainingCount-1
					if appliedCount.Add(1) == workerCount*incrementCount/2 {
						workers.Go(func() error { return c.Kill("n0") })
					}
				}
				current, _ := strconv.Atoi(string(result.Value))
				request.Condition, request.Expected, request.Value = client.IfEqual, result.Value, fmt.Append(nil, current+1)
			}
			return nil
		})
	}
	require.NoError(t, workers.Wait())
	for key := range keyCount {
		result := executeUntilAnswered(ctx, store, client.Request{Operation: client.OperationGet, Key: fmt.Append(nil, key)})
		require.Equal(t, strconv.Itoa(workerCount*incrementCount/keyCount), string(result.Value), result.Err)
	}
}

func (c *cluster) measureTableSize() (size int64) {
	_ = filepath.WalkDir(filepath.Dir(c.GetClusterFile()), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && filepath.Ext(path) == ".table" && filepath.Base(filepath.Dir(path)) == "tables" {
			if info, err := entry.Info(); err == nil { // A merge may have deleted the file.
				size += info.Size()
			}
		}
		return nil
	})
	return size
}

func TestExpiredKeysLeaveTheDiskWithoutFurtherRequests(t *testing.T) {
	t.Parallel()
	const keyCount, valueSize = 256, 32 << 10
	c := startSmallCluster(t)
	store, ctx := c.openClient(), c.newContext()
	sendToAllKeys := func(request client.Request) {
		var requests errgroup.Group
		requests.SetLimit(8)
		for key := range keyCount {
			current := request
			current.Key = fmt.Append(nil, key)
			requests.Go(func() error { return executeUntilAnswered(ctx, store, current).Err })
		}
		require.NoError(t, requests.Wait())
	}
	value := make([]byte, valueSize)
	rand.Read(value)
	sendToAllKeys(client.Request{Operation: client.OperationSet, Value: value, TTL: time.Hour})
	require.Eventually(t, func() bool { return c.measureTableSize() > keyCount*valueSize }, testTimeout, 50*time.Millisecond)
	kept := client.Request{Operation: client.OperationSet, Key: []byte("kept"), ExpiresAt: time.Now().Add(time.Hour)}
	require.NoError(t, executeUntilAnswered(ctx, store, kept).Err)
	sendToAllKeys(client.Request{Operation: client.OperationExpire, TTL: time.Second})
	// The tables of each replica may keep less than 256 KiB that entries in memory have replaced.
	require.Eventually(t, func() bool { return c.measureTableSize() < keyCount*valueSize/2 }, testTimeout, 50*time.Millisecond)
	result := executeUntilAnswered(ctx, store, client.Request{Operation: client.OperationTTL, Key: kept.Key})
	require.InDelta(t, time.Hour, result.TTL, float64(2*testTimeout), result.Err)
}
