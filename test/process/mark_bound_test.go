package process

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pinecrest-freight/salvor/client"
	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/meta/recovery"
	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
	"github.com/pinecrest-freight/salvor/internal/operator/admin"
	"github.com/pinecrest-freight/salvor/internal/tools/fault"
	"github.com/pinecrest-freight/salvor/internal/tools/local"
)

// writeDuring writes new keys with prefix while faults runs, and returns the receipt of each acknowledged one. faults can wait for count more.
func (c *cluster) writeDuring(store *client.Client, prefix string, faults func(waitForWrites func(count int64))) map[string]client.Receipt {
	var mutex sync.Mutex
	var writers sync.WaitGroup
	var writeCount atomic.Int64
	receipts := map[string]client.Receipt{}
	ctx, cancel := context.WithCancel(c.t.Context())
	defer writers.Wait()
	defer cancel()
	for writer := range 8 {
		writers.Go(func() {
			for index := 0; ctx.Err() == nil; index++ {
				key := fmt.Sprint(prefix, "/", writer, "/", index)
				if result := store.Execute(ctx, client.Request{Operation: client.OperationSet, Key: []byte(key), Value: []byte("v")}); result.Err == nil {
					mutex.Lock()
					receipts[key] = result.Receipt
					mutex.Unlock()
					writeCount.Add(1)
				}
			}
		})
	}
	faults(func(count int64) {
		expected := writeCount.Load() + count
		require.Eventually(c.t, func() bool { return writeCount.Load() >= expected }, testTimeout, 10*time.Millisecond)
	})
	return receipts
}

// Each round has a failover, a restart, new holders and a lying holder. An overloaded machine may drop the holders before the power cut,
// so the rounds continue until marks have ended a range.
func TestRangeFromMarksHasEveryAcknowledgedWrite(t *testing.T) {
	t.Parallel()
	const partitionCount, lyingNode, maxRoundCount = 28, "n0", 5
	c := createCluster(t, local.Options{
		Nodes: 7, Racks: 7, Metas: 1, Partitions: partitionCount, Foreground: true,
		Settings: config.Settings{LogSize: 16 << 20, IsolationTimeout: 3 * time.Second, Archive: model.ArchiveURL("file://" + t.TempDir())},
	})
	require.NoError(t, c.Up(c.newContext()))
	store, err := client.Open(t.Context(), c.GetClusterFile())
	require.NoError(t, err)
	defer store.Close()
	for round, boundCount := 0, 0; boundCount == 0; round++ {
		require.Less(t, round, maxRoundCount, "no report has the source remote_mark")
		var members, others []string
		receipts := c.writeDuring(store, fmt.Sprint(round), func(waitForWrites func(int64)) {
			waitForWrites(100)
			require.NoError(t, c.Kill("n1"))
			waitForWrites(100)
			require.NoError(t, c.Start("n1"))
			c.waitForStatus(func(status *api.Status) bool {
				return status.Partitions.Healthy == partitionCount && !slices.ContainsFunc(status.Nodes, func(node api.NodeStatus) bool { return len(node.MarkHolders) < 2 })
			})
			list, err := admin.NewClient(c.Config).GetPartitions(c.newContext())
			require.NoError(t, err)
			members = list.Partitions[slices.IndexFunc(list.Partitions, func(found api.Partition) bool { return !slices.Contains(found.Copies, lyingNode) })].Copies
			for _, node := range c.Config.Nodes[1:] {
				others = append(others, node.Name)
			}
			waitForWrites(300)
			var cuts sync.WaitGroup
			cuts.Go(func() { err = c.CutPower(fault.PowerCut{LoseSynced: 300 * time.Millisecond}, lyingNode) })
			require.NoError(t, c.CutPower(fault.PowerCut{Torn: true}, others...))
			cuts.Wait()
			require.NoError(t, err)
		})
		others = append(slices.DeleteFunc(others, func(name string) bool { return slices.Contains(members, name) }), lyingNode)
		require.NoError(t, c.Start(others...))
		c.waitForStatus(func(status *api.Status) bool {
			return !slices.ContainsFunc(status.Nodes, func(node api.NodeStatus) bool { return node.Alive != slices.Contains(others, node.Name) })
		})
		for _, found := range waitForCommand(c, 3, (*api.Diagnosis).IsComplete, "diagnose").Partitions {
			if found.Loss == nil || found.Loss.LastDecreeSource != recovery.SourceRemoteMark {
				continue
			}
			boundCount++
			for key, receipt := range receipts {
				if model.PartitionID(receipt.Partition) == found.ID && model.Decree(receipt.Decree) >= found.Loss.FirstDecree {
					require.LessOrEqual(t, model.Decree(receipt.Decree), found.Loss.LastDecree, "partition %d", found.ID)
					require.True(t, !found.Loss.HasAllKeys || slices.ContainsFunc(found.Loss.Keys, func(listed api.Text) bool { return string(listed) == key }), key)
				}
			}
		}
		require.NoError(t, c.Start(members...))
		c.waitUntilHealthy()
	}
}
