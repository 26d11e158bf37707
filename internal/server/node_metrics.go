package server

import (
	"cmp"
	"time"

	"github.com/pinecrest-freight/salvor/internal/api"
	"github.com/pinecrest-freight/salvor/internal/platform/metrics"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

var statusLabels = [...]string{
	wire.StatusOK:          "ok",
	wire.StatusWrongNode:   "wrong_node",
	wire.StatusUnavailable: "unavailable",
	wire.StatusReadOnly:    "read_only",
	wire.StatusTryAgain:    "try_again",
	wire.StatusDamaged:     "damaged",
	wire.StatusUnknown:     "unknown",
	wire.StatusInvalid:     "invalid",
	wire.StatusForbidden:   "forbidden",
}

// nodeCounters counts what passes through a node's driver.
type nodeCounters struct {
	// responses is indexed by status.
	responses [len(statusLabels)]uint64
	syncCount int64
	syncTime  time.Duration
}

func (c *nodeCounters) countResponses(message wire.Message) {
	if batch, isBatch := message.(*wire.ResponseBatch); isBatch {
		for index := range batch.Responses {
			if status := batch.Responses[index].Status; int(status) < len(c.responses) {
				c.responses[status]++
			}
		}
	}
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
	snapshot.Add(metrics.RepairedBlocks, float64(summary.RepairedBlockCount))
	snapshot.Add(metrics.TableBytes, float64(summary.TableBytes))
	snapshot.Add(metrics.NodeAlarms, float64(len(summary.Alarms)))
	snapshot.Add(metrics.LogSyncs, float64(s.counters.syncCount))
	snapshot.Add(metrics.LogSyncTime, s.counters.syncTime.Seconds())
	snapshot.Add(metrics.BatchPauseTime, s.poller.GetPauseTime().Seconds())
	stats := cmp.Or(summary.Archive, &wire.ArchiveStats{})
	snapshot.Add(metrics.ArchiveLag, time.Duration(stats.Lag).Seconds())
	snapshot.Add(metrics.ArchiveRequests, float64(stats.RequestCount))
	snapshot.Add(metrics.ArchiveBytes, float64(stats.UploadedBytes))
	snapshot.Add(metrics.SlowRequests, float64(s.traffic.SlowLog.GetCount()))
	for operation, histogram := range s.traffic.ListHistograms() {
		snapshot.AddHistogram(metrics.RequestDuration, &histogram, operation)
	}
	for status, count := range s.counters.responses {
		snapshot.Add(metrics.Requests, float64(count), statusLabels[status])
	}
}

func (s *nodeServer) listConditions() []api.Condition {
	summary := s.node.GetSummary()
	conditions := api.ListNodeConditions(s.endpoint.Name, &summary.NodeStats)
	if !s.metas.hasLeader.Load() {
		conditions = append(conditions, api.NewCondition(api.ConditionNoQuorum, s.endpoint.Name, "the node reaches no metadata leader"))
	}
	return conditions
}
