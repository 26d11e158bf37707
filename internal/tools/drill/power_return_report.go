package drill

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/tools/history"
)

// PowerReturn holds the figures of a power_return step. Times are in seconds from its beginning, unless stated otherwise.
type PowerReturn struct {
	ApprovalCount int `json:"approval_count"`
	// LoneCount partitions had one copy for longer than half of LateAfter. Their times count from that copy's start.
	LoneCount int     `json:"one_copy_partitions"`
	LoneP50   float64 `json:"one_copy_p50_seconds"`
	LoneMax   float64 `json:"one_copy_max_seconds"`
	// BacklogCount counts the resent writes. BacklogP90 and BacklogDrain are nil unless all were acknowledged.
	BacklogCount int      `json:"backlog_writes"`
	BacklogP90   *float64 `json:"backlog_p90_seconds"`
	BacklogDrain *float64 `json:"backlog_drain_seconds"`
	// BytesMissed is the gone nodes' tables, the bad sectors, and each write for each of its copies that was stopped.
	BytesMissed int64 `json:"bytes_missed"`
}

func (d *drill) summarizePowerReturn(operations []history.Operation) *PowerReturn {
	m, backlog := d.measurement, d.outage.backlog
	times := backlog.ListAcknowledgeTimes()
	summary := &PowerReturn{
		ApprovalCount: len(d.approvals), BacklogCount: len(times) + backlog.CountRemaining(), BytesMissed: d.countMissedBytes(operations),
	}
	if len(times) > 0 && len(times) == summary.BacklogCount {
		summary.BacklogP90 = new(times[len(times)*9/10].Sub(m.beginTime).Seconds())
		summary.BacklogDrain = new(times[len(times)-1].Sub(m.beginTime).Seconds())
	}
	var delays []time.Duration
	for _, current := range m.prober.probes {
		startTimes := d.listCopyStartTimes(current.partition)
		if _, hasTwoCopies := d.findReadyTime(current.partition); !hasTwoCopies && len(startTimes) > 0 {
			summary.LoneCount++
			if current.isWritable() {
				delays = append(delays, current.writeTime.Load().Sub(startTimes[0]))
			}
		}
	}
	if len(delays) > 0 && len(delays) == summary.LoneCount {
		summary.LoneP50, _ = computePercentiles(delays)
		summary.LoneMax = slices.Max(delays).Seconds()
	}
	return summary
}

func (d *drill) countMissedBytes(operations []history.Operation) int64 {
	missedBytes := d.report.BytesDamaged
	for _, node := range d.outage.nodes {
		if slices.Contains(d.stopped, node.Name) {
			missedBytes += node.TableBytes
		}
	}
	m, origin := d.measurement, getHistoryOrigin()
	for index := range operations {
		write := &operations[index]
		if write.Kind != history.Put && write.Kind != history.Scan || write.Outcome != history.OK || write.Return < d.outage.endTime {
			continue
		}
		for _, name := range m.partitions[d.cluster.Config.GetKeyMap().FindPartition([]byte(write.Key))].Replicas {
			endTime, hasStarted := d.startTimes[name]
			if !hasStarted {
				endTime = m.beginTime.Add(m.powerReturn.DecideAfter)
			}
			if origin.Add(time.Duration(write.Return)).Before(endTime) {
				missedBytes += int64(len(write.Key) + d.scenario.Load.GetMeanValueSize())
			}
		}
	}
	return missedBytes
}

// getHistoryOrigin returns the time at which the history's clock was 0.
func getHistoryOrigin() time.Time { return time.Now().Add(-time.Duration(history.GetTime())) }
