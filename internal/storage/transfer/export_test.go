package transfer

import (
	"github.com/pinecrest-freight/salvor/internal/model"
)

const (
	BackgroundClass      = backgroundClass
	AccessCheckInterval  = accessCheckInterval
	MaxPeerWindow        = maxPeerWindow
	MaxQueuedTaskCount   = maxQueuedTaskCount
	MaxRequestSize       = maxRequestSize
	MaxRunningFetchCount = maxRunningFetchCount
	UrgentSilenceTimeout = urgentSilenceTimeout
)

func (m *Manager) CountFileFetches() int { return len(m.fileFetches) }

func (m *Manager) CountPulls() int                     { return len(m.pulls) }
func (m *Manager) GetAdmittedBytes() [classCount]int64 { return m.admittedBytes }
func (m *Manager) GetPeerBytes(node model.NodeID) int64 {
	return m.getPeer(node).admittedBytes[backgroundClass]
}
func (m *Manager) GetPeerWindow(node model.NodeID) int64 { return m.getPeer(node).window }

func (m *Manager) GetPinCounts(partition model.PartitionID) map[*model.Manifest]int {
	return m.getPartition(partition).pinCounts
}
