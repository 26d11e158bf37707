package transfer

import (
	"cmp"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// This file has every call from the data path to the budget.

// A store answers many times later than a node, and bills each request. So its requests are larger, have a window of their
// own, and are charged to the budget when they are sent.
const (
	// A paced request carries archiveQuantum of the rate.
	archiveQuantum = 8 * time.Millisecond
	// One file takes at most maxArchiveFileRequestCount requests of the window, since its writes are serial.
	maxArchiveWindow, maxArchiveFileRequestCount = 96 << 20, 32
)

// delayResolution makes holders whose delays differ only by jitter take turns.
const delayResolution = 5 * time.Millisecond

// advancePulls offers free window space to the pulls in order of priority. A checkpoint precedes catch-up
// because it is small and releases log space.
func (m *Manager) advancePulls() {
	now := m.Host.Now()
	for _, urgency := range [...]Urgency{Recovery, Checkpoint, CatchUp, MergedTables, SecondCopy, LongCatchUp, Rebuild} {
		if m.budget.getClass(urgency) == pacedClass {
			m.advancePacedPulls(urgency, now)
			continue
		}
		for _, p := range m.pulls {
			if p.urgency == urgency {
				m.advancePull(p, now)
			}
		}
	}
	m.pulls = slices.DeleteFunc(m.pulls, func(p *pull) bool { return p.state == pullFinished })
}

// mayRequest reports whether the budget has room for a request of p to any holder.
func (m *Manager) mayRequest(p *pull) bool {
	return !m.budget.isStopped(p.urgency) && (m.budget.getClass(p.urgency) != pacedClass || m.hasInboundBudget(m.Host.Now()))
}

// comparePeers is positive if the next request of p should go to a rather than to b.
func (m *Manager) comparePeers(p *pull, a, b *peer) int {
	class := m.budget.getClass(p.urgency)
	return cmp.Or(
		cmp.Compare(m.getFreeWindow(a, class), m.getFreeWindow(b, class)),
		cmp.Compare(m.budget.window.getExpectedDelay(b)/delayResolution, m.budget.window.getExpectedDelay(a)/delayResolution),
		cmp.Compare(b.lastRebuildRequest, a.lastRebuildRequest),
	)
}

// grantRequest returns how many of size bytes p may request from a peer now: at least one block, or 0. It reserves nothing.
func (m *Manager) grantRequest(p *pull, from *peer, size int64) int64 {
	b := &m.budget
	class := b.getClass(p.urgency)
	if from.isArchive {
		if from.admittedBytes[class] >= from.window || p.inFlightCount >= maxArchiveFileRequestCount {
			return 0
		}
		if class == pacedClass {
			size = min(size, max(b.getRequestSize(), b.getBytesIn(archiveQuantum), p.layout.BlockSize))
		}
		return size
	}
	if class == pacedClass {
		if b.isBacklogged(p, from, m.Host.Now()) {
			return 0
		}
		size = min(size, max(1, b.getRequestSize()/p.layout.BlockSize)*p.layout.BlockSize)
	}
	if !m.hasWindow(from, class, size) {
		return 0
	}
	return size
}

// startRequest reserves the space that grantRequest has offered for r, and completes its message.
func (m *Manager) startRequest(p *pull, r *request, message *wire.BlockRequest) {
	b, from := &m.budget, r.holder.peer
	r.admission = m.admitRequest(from, b.getClass(p.urgency), r.span.Count*p.layout.BlockSize)
	if from.isArchive {
		m.chargeRate(&b.inbound, r.admission.size)
	}
	if r.admission.class != pacedClass {
		return
	}
	message.Priority = p.urgency.getPriority()
	m.noteRequest(message)
	m.chargeFloor(&b.inbound, r.admission.size)
	if !from.isArchive {
		message.Transit, from.transit = int64(from.transit), 0
		b.window.addRequest(r)
	}
}

// noteReply follows the arrival of the reply to r, with size bytes of blocks that are yet to be written.
func (m *Manager) noteReply(p *pull, r *request, reply *wire.BlockReply, size int64) {
	b, from, latency := &m.budget, r.holder.peer, m.Host.Now()-r.sendTime
	from.recordLatency(latency, r.admission.size)
	if r.admission.class == pacedClass && from.isArchive {
		// A store's latency varies by half without any queue.
		b.reportTransit(max(latency-from.rebuildDelay*3/2, 0) + max(b.window.roundTrip, time.Microsecond))
	} else if r.admission.class == pacedClass {
		b.window.removeRequest(r)
		from.transit = latency - time.Duration(reply.Held)
		b.reportTransit(from.transit)
		b.window.recordRoundTrip(from, latency)
	}
	if !from.isArchive {
		m.chargeRate(&b.inbound, b.addInboundMargin(size))
	}
	b.writingCount++
	r.admission.isAnswered, r.admission.isRebuild, r.admission.receivedSize = true, p.urgency.isRebuild(), size
}

// finishRequest releases the space of r, once its blocks are written, or it was declined, has expired or is abandoned.
func (m *Manager) finishRequest(r *request) {
	if a := r.admission; a.isAnswered {
		m.budget.writingCount--
		m.budget.inbound.countBlocks(a.receivedSize, a.class == pacedClass, a.isRebuild)
	}
	m.releaseAdmission(r.admission)
	m.budget.window.removeRequest(r)
}

// handleRequest calls serveRequest once the budget permits that.
func (m *Manager) handleRequest(from model.NodeID, request *wire.BlockRequest) {
	if request.Priority > 0 {
		m.queueRequest(from, request)
	} else {
		m.serveRequest(from, request, m.Host.Now())
	}
}

// startReply precedes the read of size bytes for request.
func (m *Manager) startReply(request *wire.BlockRequest, reply *wire.BlockReply, size int64) {
	isPaced := request.Priority > 0
	m.chargeRate(&m.budget.outbound, size)
	m.budget.outbound.countBlocks(size, isPaced, isPaced && request.Priority <= SecondCopy.getPriority())
	if reply.Background = isPaced; isPaced {
		m.chargeFloor(&m.budget.outbound, size)
	}
}

// sendReply sends the blocks that were read after startReply.
func (m *Manager) sendReply(to model.NodeID, request *wire.BlockRequest, reply *wire.BlockReply, receivedAt time.Duration) {
	if request.Priority > 0 {
		reply.Held = int64(m.Host.Now() - receivedAt)
	}
	m.Host.SendBulk(to, reply)
}

// resizeArchiveWindow keeps the requests queued for at most targetLatency. rebuildDelay is the lowest latency so far.
func (p *peer) resizeArchiveWindow(latency time.Duration, size int64) {
	if p.rebuildDelay = min(latency, cmp.Or(p.rebuildDelay, latency)); latency > p.rebuildDelay+targetLatency {
		size /= -2
	}
	p.window = min(max(p.window+size, minPeerWindow), maxArchiveWindow)
}
