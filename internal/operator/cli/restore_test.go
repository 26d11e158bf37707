package cli

import (
	"context"
	"os"
	"sync/atomic"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/operator/admin"
)

// callbackWriter calls itself for each write, and discards the data.
type callbackWriter func()

func (w callbackWriter) Write(data []byte) (int, error) {
	w()
	return len(data), nil
}

// runRestoreWait runs waitForRestore against a leader that reports getCounts. It calls onProgress for each progress line.
func runRestoreWait(ctx context.Context, t *testing.T, getCounts func() api.PartitionCounts, onProgress func()) error {
	startFakeLeader(t, map[string]any{api.PathStatus: func(api.Request) any { return api.Status{Partitions: getCounts()} }})
	cluster, err := config.Load(os.Getenv(clusterVariable))
	require.NoError(t, err)
	command := &cobra.Command{}
	command.SetErr(callbackWriter(onProgress))
	_, err = waitForRestore(ctx, operation{Command: command, cluster: cluster, client: admin.NewClient(cluster)})
	return err
}

func TestRestoreFailsIfTheMetadataIsLost(t *testing.T) {
	err := runRestoreWait(t.Context(), t, func() api.PartitionCounts { return api.PartitionCounts{} }, func() {})
	require.ErrorContains(t, err, "lists 0 of 64 partitions")
}

func TestRestoreAwaitsASalvage(t *testing.T) {
	var damagedCount atomic.Int32
	damagedCount.Store(1)
	getCounts := func() api.PartitionCounts {
		return api.PartitionCounts{Healthy: 64, Damaged: int(damagedCount.Load())}
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	require.ErrorContains(t, runRestoreWait(ctx, t, getCounts, cancel), "corrupt blocks of 1 partition")
	require.NoError(t, runRestoreWait(t.Context(), t, getCounts, func() { damagedCount.Store(0) }))
}
