package server

import (
	"context"
	"net/http"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/client"
	"github.com/pinecrest-freight/salvor/internal/api"
)

func TestTopFindsTheHotKeyAndHidesItFromAReader(t *testing.T) {
	c := startTestCluster(t, true)
	store, err := client.Open(t.Context(), c.file, client.WithTimeout(testTimeout))
	require.NoError(t, err)
	defer store.Close()
	hotKey, writtenKey := []byte("hot\x1b\xff"), []byte("written")
	partition := c.GetKeyMap().FindPartition(hotKey)
	for c.GetKeyMap().FindPartition(writtenKey) == partition {
		writtenKey = append(writtenKey, '+')
	}
	var loading sync.WaitGroup
	defer loading.Wait()
	ctx, stopLoad := context.WithCancel(t.Context())
	defer stopLoad()
	loading.Go(func() {
		for ctx.Err() == nil {
			_, _ = store.Put(ctx, writtenKey, nil)
			for range 16 {
				_, _, _ = store.Get(ctx, hotKey)
			}
		}
	})
	request := api.TopRequest{Limit: 2}
	measureTop := func(credentialName string) (top *api.Top) {
		require.EventuallyWithT(t, func(collected *assert.CollectT) {
			request.Duration += 100 * time.Millisecond // A slow machine needs longer for one write.
			top, err = c.openAdminClient(credentialName).MeasureTop(t.Context(), request)
			require.NoError(collected, err)
			require.Empty(collected, top.Missing)
			require.Len(collected, top.Partitions, 2)
			require.Greater(collected, top.ReadsPerSecond, top.WritesPerSecond)
		}, testTimeout, time.Millisecond)
		require.Equal(t, partition, top.Partitions[0].ID)
		require.Equal(t, top.ReadsPerSecond, top.Partitions[0].ReadsPerSecond)
		require.Equal(t, top.WritesPerSecond, top.Partitions[1].WritesPerSecond)
		require.Positive(t, top.WritesPerSecond)
		return top
	}
	top := measureTop("operator")
	require.False(t, top.HidesKeys)
	require.Equal(t, api.KeyRate{Key: hotKey, Partition: partition, OperationsPerSecond: top.ReadsPerSecond}, top.Keys[0])
	top = measureTop("reader")
	require.True(t, top.HidesKeys)
	require.Empty(t, top.Keys)

	for name, expected := range map[string]int{"": http.StatusUnauthorized, "client": http.StatusForbidden, "reader": http.StatusBadRequest} {
		status, _ := c.sendHTTP(name, http.MethodPost, c.Nodes[0].Address, api.PathTop, `{"top": {"duration": -1, "limit": 1}}`)
		require.Equal(t, expected, status)
	}
}

func TestSlowRequestThresholdAppliesWithoutARestart(t *testing.T) {
	c := startTestCluster(t, true)
	store, err := client.Open(t.Context(), c.file, client.WithTimeout(testTimeout))
	require.NoError(t, err)
	defer store.Close()
	_, err = c.openAdminClient("operator").SetSettings(t.Context(), []string{"slow_request_threshold=1ns"})
	require.NoError(t, err)
	require.EventuallyWithT(t, func(collected *assert.CollectT) {
		_, err := store.Put(t.Context(), []byte("parcel"), []byte("secret"))
		require.NoError(collected, err)
		log, err := os.ReadFile(c.logFile.Name())
		require.NoError(collected, err)
		require.Regexp(collected, `msg="slow request" operation=set partition=\d key=parcel status=ok seconds=\S+ log_sync_seconds=`, string(log))
		require.NotContains(collected, string(log), "secret")
	}, testTimeout, 10*time.Millisecond)
}
