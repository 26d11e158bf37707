package transfer

import (
	"cmp"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/storage/ioscheduler"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// This file has every call from a pull to the Scheduler.

const (
	// A request that is unanswered after overdueFactor times the window's time waits at a busy or dead holder. It then no
	// longer counts against the node's window, so that other holders can use that.
	overdueFactor = 2
	// A store answers many times later than a node, and bills each request. So a paced request to it is archiveSizeFactor
	// times larger, has a window of its own, and is charged when it is sent.
	archiveSizeFactor = 8
	// One file takes at most maxArchiveFileRequestCount requests of that window.
	maxArchiveWindow, maxArchiveFileRequestCount = 96 << 20, 32
)

// getPriority returns the Priority of a paced wire.BlockRequest. It follows the order of advancePulls.
func (u Urgency) getPriority() ioscheduler.Priority {
	return [...]ioscheduler.Priority{
		Rebuild: ioscheduler.CopyPriority, LongCatchUp: ioscheduler.CopyPriority, SecondCopy: ioscheduler.SecondCopyPriority,
		MergedTables: ioscheduler.MergePriority, CatchUp: ioscheduler.MergePriority, Checkpoint: ioscheduler.CheckpointPriority,
	}[u]
}

func (m *Manager) getClass(u Urgency) trafficClass {
	switch {
	case u == Recovery:
		return urgentClass
	case u.isRebuild() || u == MergedTables && !m.Scheduler.IsFixed() || m.Scheduler.IsSaturated():
		return pacedClass
	default:
		return backgroundClass
	}
}

// advancePulls offers free window space to the pulls in order of priority. A checkpoint precedes catch-up
// because it is small and releases log space.
func (m *Manager) advancePulls() {
	now := m.Host.Now()
	for _, urgency := range [...]Urgency{Recovery, Checkpoint, CatchUp, MergedTables, SecondCopy, LongCatchUp, Rebuild} {
		// In the order of the pulls alone, all targets would ask the same few holders at a time.
		if m.budget.asksIdlePeersOnly = m.getClass(urgency) == pacedClass; m.budget.asksIdlePeersOnly {
			m.advancePullsOf(urgency, now)
			m.budget.asksIdlePeersOnly = false
		}
		m.advancePullsOf(urgency, now)
	}
	m.pulls = slices.DeleteFunc(m.pulls, func(p *pull) bool { return p.state == pullFinished })
}

func (m *Manager) advancePullsOf(urgency Urgency, now time.Duration) {
	mayRequest, checkedCount := false, int64(-1)
	for _, p := range m.pulls {
		if p.urgency != urgency {
			continue
		}
		if checkedCount != m.budget.requestCount {
			mayRequest, checkedCount = m.mayRequest(p), m.budget.requestCount
		}
		// Otherwise a pull can only finish.
		if mayRequest || len(p.pending) == 0 {
			m.advancePull(p, now)
		}
	}
}

// mayRequest reports whether the Scheduler permits a request of p. If it does later, the pulls advance then.
//
// Holders delay requests by different times, so evenly spaced requests would yield bursts of replies. A reply is therefore
// charged when it arrives, and a request is sent only if the window had room even if every awaited reply arrived now.
func (m *Manager) mayRequest(p *pull) bool {
	// Holders do not check for a pause, since they cannot tell a Rebuild from a LongCatchUp.
	if m.Scheduler.GetSettings().Paused && (p.urgency == Rebuild || p.urgency == SecondCopy) {
		return false
	}
	if m.getClass(p.urgency) != pacedClass {
		return true
	}
	link, now := &m.Scheduler.Inbound, m.Host.Now()
	windowTime := link.GetWindowTime()
	var awaitedBytes int64
	var overdueDelay time.Duration
	for _, r := range slices.Backward(m.budget.awaited) {
		if delay := r.sendTime + overdueFactor*windowTime - now; delay > 0 || r.admission.isAnswered {
			awaitedBytes, overdueDelay = awaitedBytes+r.admission.size, delay
		}
	}
	lead := windowTime - time.Duration(float64(windowTime)*float64(awaitedBytes)/float64(max(link.GetWindow(), 1)))
	delay := link.GetDelay(p.urgency.getPriority(), lead)
	if delay <= 0 {
		return true
	}
	if lead < 0 {
		delay = max(delay, overdueDelay) // A reply may come first.
	}
	link.ResumeAfter(delay, m.advancePulls)
	return false
}

// comparePeers is positive if the next request of p should go to a rather than to b. A busy holder keeps its requests, and so gets fewer.
func (m *Manager) comparePeers(p *pull, a, b *peer) int {
	class := m.getClass(p.urgency)
	return cmp.Or(cmp.Compare(m.getFreeWindow(a, class), m.getFreeWindow(b, class)), cmp.Compare(b.lastRebuildRequest, a.lastRebuildRequest))
}

// grantRequest returns how many of size bytes p may request from a peer now: at least one block, or 0. It reserves nothing.
func (m *Manager) grantRequest(p *pull, from *peer, size int64) int64 {
	class := m.getClass(p.urgency)
	if pacedSize := m.Scheduler.Inbound.GetRequestSize(); class == pacedClass {
		if from.isArchive {
			pacedSize *= archiveSizeFactor
		}
		size = min(size, max(1, pacedSize/p.layout.BlockSize)*p.layout.BlockSize)
	}
	switch {
	case from.isArchive && from.admittedBytes[class] < from.window && p.inFlightCount < maxArchiveFileRequestCount:
		return size
	case from.isArchive, m.budget.asksIdlePeersOnly && from.admittedBytes[class] > 0, !m.hasWindow(from, class, size):
		return 0
	default:
		return size
	}
}

// startRequest reserves the space that grantRequest has offered for r, and completes its message.
func (m *Manager) startRequest(p *pull, r *request, message *wire.BlockRequest) {
	b, link, from := &m.budget, &m.Scheduler.Inbound, r.holder.peer
	r.admission = m.admitRequest(from, m.getClass(p.urgency), r.span.Count*p.layout.BlockSize)
	if r.admission.class != pacedClass {
		return
	}
	b.requestCount++
	r.admission.priority, from.lastRebuildRequest = p.urgency.getPriority(), b.requestCount
	message.Priority = r.admission.priority
	link.NoteRequest(message.Priority)
	if link.ChargeQuota(message.Priority, r.admission.size); from.isArchive {
		link.OccupyLink(r.admission.size)
		return
	}
	message.Transit, from.transit = int64(from.transit), 0
	b.awaited = append(b.awaited, r)
}

// noteReply follows the arrival of the reply to r, with size bytes of blocks that are yet to be written.
func (m *Manager) noteReply(_ *pull, r *request, reply *wire.BlockReply, size int64) {
	from, a, latency := r.holder.peer, &r.admission, m.Host.Now()-r.sendTime
	from.recordLatency(latency, a.size)
	a.isAnswered, a.receivedSize, a.heldTime = true, size, min(max(time.Duration(reply.Held), 0), latency)
	if from.isArchive {
		a.heldTime = min(from.minLatency*3/2, latency) // A store's latency varies by half without any queue.
	} else if a.class == pacedClass {
		from.transit = latency - a.heldTime
	}
}

// finishRequest releases the space of r, once its blocks are written, or it was declined, has expired or is abandoned.
func (m *Manager) finishRequest(r *request) {
	link, a := &m.Scheduler.Inbound, r.admission
	m.releaseAdmission(a)
	m.budget.awaited = slices.DeleteFunc(m.budget.awaited, func(other *request) bool { return other == r })
	if link.CountBlocks(a.priority, a.receivedSize); !a.peer.isArchive || a.class != pacedClass {
		link.OccupyLink(a.receivedSize)
	}
	if a.class == pacedClass && a.isAnswered {
		link.AddTransit(m.Host.Now()-r.sendTime-a.heldTime, a.receivedSize)
	} else if a.class == pacedClass {
		link.ChargeQuota(a.priority, -a.size)
	}
}

// resizeArchiveWindow keeps the requests queued for at most targetLatency.
func (p *peer) resizeArchiveWindow(latency time.Duration, size int64) {
	if p.minLatency = min(latency, cmp.Or(p.minLatency, latency)); latency > p.minLatency+targetLatency {
		size /= -2
	}
	p.window = min(max(p.window+size, minPeerWindow), maxArchiveWindow)
}
