package server

import (
	"sync/atomic"
	"time"

	"github.com/pinecrest-freight/salvor/internal/metrics"
	"github.com/pinecrest-freight/salvor/internal/proto"
)

var statusLabels = [...]string{
	proto.StatusOK:          "ok",
	proto.StatusWrongNode:   "wrong_node",
	proto.StatusUnavailable: "unavailable",
	proto.StatusReadOnly:    "read_only",
	proto.StatusTryAgain:    "try_again",
	proto.StatusDamaged:     "damaged",
	proto.StatusUnknown:     "unknown",
	proto.StatusInvalid:     "invalid",
}

// nodeCounters counts what passes through a node's driver.
type nodeCounters struct {
	// responses is indexed by status. The event loop guards it.
	responses           [len(statusLabels)]uint64
	syncCount, syncTime atomic.Int64
}

func (c *nodeCounters) countResponses(message proto.Message) {
	if batch, isBatch := message.(*proto.ResponseBatch); isBatch {
		for index := range batch.Responses {
			if status := batch.Responses[index].Status; int(status) < len(c.responses) {
				c.responses[status]++
			}
		}
	}
}

func (c *nodeCounters) countSync(start time.Time) {
	c.syncCount.Add(1)
	c.syncTime.Add(int64(time.Since(start)))
}

func (s *nodeServer) getState() metrics.State {
	switch {
	case s.node.IsStopping():
		return metrics.StateStopping
	case s.node.IsIsolated():
		return metrics.StateWaiting
	}
	return metrics.StateReady
}

func (s *nodeServer) collectMetrics(snapshot *metrics.Snapshot) {
	summary := s.node.GetSummary()
	snapshot.AddFlag(metrics.Lease, s.node.HasLease())
	snapshot.AddFlag(metrics.DiskUnusable, summary.DiskUnusable)
	snapshot.Add(metrics.Replicas, float64(summary.ReplicaCount))
	snapshot.Add(metrics.NodeBytesCopied, float64(summary.BytesCopied))
	snapshot.Add(metrics.TableBytes, float64(summary.TableBytes))
	snapshot.Add(metrics.NodeAlarms, float64(len(summary.Alarms)))
	snapshot.Add(metrics.LogSyncs, float64(s.counters.syncCount.Load()))
	snapshot.Add(metrics.LogSyncTime, time.Duration(s.counters.syncTime.Load()).Seconds())
	for status, count := range s.counters.responses {
		snapshot.Add(metrics.Requests, float64(count), statusLabels[status])
	}
}
