package transfer

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
)

const (
	BackgroundClass       = backgroundClass
	AccessCheckInterval   = accessCheckInterval
	BurstQuantumCount     = burstJitterFactor
	MaxPeerWindow         = maxPeerWindow
	MaxQueuedTaskCount    = maxQueuedTaskCount
	MaxRequestSize        = maxRequestSize
	MaxRunningFetchCount  = maxRunningFetchCount
	MinRebuildRequestSize = minRebuildRequestSize
	UrgentSilenceTimeout  = urgentSilenceTimeout
)

func (m *Manager) CountFileFetches() int { return len(m.fileFetches) }

// GetRateTimes returns the inbound and the outbound pacer's time.
func (m *Manager) GetRateTimes() [2]time.Duration {
	return [2]time.Duration{m.budget.inbound.rateTime, m.budget.outbound.rateTime}
}

func (m *Manager) CountPulls() int                     { return len(m.pulls) }
func (m *Manager) GetAdmittedBytes() [classCount]int64 { return m.admittedBytes }
func (m *Manager) GetPeerBytes(node model.NodeID) int64 {
	return m.getPeer(node).admittedBytes[backgroundClass]
}
func (m *Manager) GetPeerWindow(node model.NodeID) int64 { return m.getPeer(node).window }

func (m *Manager) GetPinCounts(partition model.PartitionID) map[*model.Manifest]int {
	return m.getPartition(partition).pinCounts
}
