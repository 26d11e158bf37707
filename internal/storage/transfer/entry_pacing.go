package transfer

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/storage/ioscheduler"
)

// archiveEntryLead covers the next read of the store, during which the link would otherwise be idle.
const archiveEntryLead = 125 * time.Millisecond

// ChargeSentEntries counts size bytes of log entries for a new copy against a fixed rate, and returns how long the next ones
// must wait. At most one request's size counts: further bytes in one round trip make up for new writes.
func (m *Manager) ChargeSentEntries(size int64) time.Duration {
	return m.chargeEntries(&m.Scheduler.Outbound, size)
}

// ChargeReceivedEntries is ChargeSentEntries on the node of the new copy.
func (m *Manager) ChargeReceivedEntries(size int64) time.Duration {
	return m.chargeEntries(&m.Scheduler.Inbound, size)
}

func (m *Manager) chargeEntries(link *ioscheduler.Link, size int64) time.Duration {
	if !m.Scheduler.IsFixed() {
		return 0
	}
	link.ChargeQuota(ioscheduler.CopyPriority, min(size, link.GetRequestSize()))
	return link.GetQuotaDelay()
}

// PaceArchiveEntries charges size bytes of entries to the inbound link. It calls done once that has room for them, if
// isRebuild is set, and otherwise at once.
func (m *Manager) PaceArchiveEntries(size int64, isRebuild bool, done func()) {
	link := &m.Scheduler.Inbound
	if !isRebuild {
		link.ChargeLive(size)
		done()
		return
	}
	for size > 0 {
		if delay := link.GetDelay(ioscheduler.CopyPriority, archiveEntryLead); delay > 0 && size > ioscheduler.MinRequestSize {
			m.Host.RunAfter(delay, func() { m.PaceArchiveEntries(size, isRebuild, done) })
			return
		}
		part := min(size, link.GetRequestSize())
		link.ChargeQuota(ioscheduler.CopyPriority, part)
		link.CountBlocks(ioscheduler.CopyPriority, part)
		link.OccupyLink(part)
		size -= part
	}
	done()
}
