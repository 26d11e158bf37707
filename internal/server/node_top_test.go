package server

import (
	"context"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/client"
	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/network/sockettest"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

func TestTopFindsTheHotKeyAndHidesItFromAReader(t *testing.T) {
	sockettest.Run(t, testTopFindsTheHotKeyAndHidesItFromAReader)
}

func testTopFindsTheHotKeyAndHidesItFromAReader(t *testing.T) {
	c := startTestCluster(t, true)
	store, err := client.Open(t.Context(), c.file)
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
		for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
			_, _ = store.Put(ctx, writtenKey, nil)
			for range 16 {
				_, _, _ = store.Get(ctx, hotKey)
			}
		}
	})
	request := api.TopRequest{Limit: 2, Duration: 100 * time.Millisecond}
	measureTop := func(credentialName string) (top *api.Top) {
		top, err = c.openAdminClient(credentialName).MeasureTop(t.Context(), request)
		require.NoError(t, err)
		require.Empty(t, top.Missing)
		require.Len(t, top.Partitions, 2)
		require.Greater(t, top.ReadsPerSecond, top.WritesPerSecond)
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

// slowFS makes each sync of a file take a microsecond while isSlow is set. Requests would otherwise take no simulated time.
// That time stops while a goroutine waits for a mutex, so only the syncs of a quiet node may be slow.
type slowFS struct {
	vfs.FS
	isSlow *atomic.Bool
}

type slowFile struct {
	vfs.File
	isSlow *atomic.Bool
}

func (s slowFS) Create(name string) (vfs.File, error) { return s.wrapFile(s.FS.Create(name)) }

func (s slowFS) Open(name string) (vfs.File, error) { return s.wrapFile(s.FS.Open(name)) }

func (s slowFS) wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return slowFile{file, s.isSlow}, nil
}

func (f slowFile) Sync() error {
	if f.isSlow.Load() {
		time.Sleep(time.Microsecond)
	}
	return f.File.Sync()
}

func TestSlowRequestThresholdAppliesWithoutARestart(t *testing.T) {
	sockettest.Run(t, testSlowRequestThresholdAppliesWithoutARestart)
}

func testSlowRequestThresholdAppliesWithoutARestart(t *testing.T) {
	c, isSlow := newTestCluster(t, true), new(atomic.Bool)
	c.startProcess("m0", nil)
	for _, node := range c.Nodes {
		c.startProcess(node.Name, func(inner vfs.FS) vfs.FS { return slowFS{inner, isSlow} })
	}
	c.waitUntilHealthy()
	store, err := client.Open(t.Context(), c.file)
	require.NoError(t, err)
	defer store.Close()
	_, err = c.openAdminClient("operator").SetSettings(t.Context(), []string{"slow_request_threshold=1ns"})
	require.NoError(t, err)
	for _, isSlowWrite := range []bool{false, true} { // The first write creates files.
		time.Sleep(3*time.Second + 100*time.Microsecond) // The write then falls between two ticks.
		isSlow.Store(isSlowWrite)
		_, err := store.Put(t.Context(), []byte("parcel"), []byte("secret"))
		isSlow.Store(false)
		require.NoError(t, err)
	}
	synctest.Wait()
	log, err := os.ReadFile(c.logFile.Name())
	require.NoError(t, err)
	require.Regexp(t, `msg="slow request" process=n\d operation=set partition=\d key=parcel status=ok seconds=\S+ log_sync_seconds=`, string(log))
	require.NotContains(t, string(log), "secret")
}
