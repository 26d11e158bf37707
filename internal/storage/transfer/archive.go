package transfer

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/platform/bufferpool"
	"github.com/pinecrest-freight/salvor/internal/storage/archive"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// The archive is the holder model.ArchiveNode. A pull uses it if that is its source, or once no node can supply a block.

// A store answers many times later than a node, and bills each request. So its requests are larger, have a window of their
// own, and are charged to the budget when they are sent.
const (
	archiveProbeInterval = 2 * time.Second
	// A paced request carries archiveQuantum of the rate.
	archiveQuantum = 8 * time.Millisecond
	// One file takes at most maxArchiveFileRequestCount requests of the window, since its writes are serial.
	maxArchiveWindow, maxArchiveFileRequestCount = 96 << 20, 32
)

// admitArchiveRequest is admitNodeRequest for the archive.
func (m *Manager) admitArchiveRequest(p *pull, part *pendingSpan, from *peer, _ time.Duration) (admission, bool) {
	b := &m.budget
	a := admission{peer: from, class: b.getClass(p.urgency)}
	if a.class == pacedClass {
		part.Count = min(part.Count, max(b.getRequestSize(), b.getBytesIn(archiveQuantum), p.layout.BlockSize)/p.layout.BlockSize)
	}
	if from.admittedBytes[a.class] >= from.window || p.inFlightCount >= maxArchiveFileRequestCount {
		return admission{}, false
	}
	a.size = max(part.Count*p.layout.BlockSize, minRebuildRequestSize)
	from.admittedBytes[a.class] += a.size
	if m.chargeRate(&b.inbound, a.size); a.class == pacedClass {
		m.chargeFloor(&b.inbound, a.size)
		m.noteRequest(&wire.BlockRequest{Priority: p.urgency.getPriority()})
	}
	return a, true
}

// resizeArchiveWindow keeps the requests queued for at most targetLatency. rebuildDelay is the lowest latency so far.
func (p *peer) resizeArchiveWindow(latency time.Duration, size int64) {
	if p.rebuildDelay = min(latency, cmp.Or(p.rebuildDelay, latency)); latency > p.rebuildDelay+targetLatency {
		size /= -2
	}
	p.window = min(max(p.window+size, minPeerWindow), maxArchiveWindow)
}

// reportArchiveLatency reports it as the transit time of a node behind the same queue. A store's latency varies by half
// without any queue.
func (b *budget) reportArchiveLatency(from *peer, latency time.Duration) {
	b.reportTransit(max(latency-from.rebuildDelay*3/2, 0) + max(b.window.roundTrip, time.Microsecond))
}

// sendToHolder sends request to a node, or answers it from the archive.
func (m *Manager) sendToHolder(node model.NodeID, request *wire.BlockRequest) {
	if node != model.ArchiveNode {
		m.Host.SendBulk(node, request)
		return
	}
	sources := m.listArchives(request.Partition, request.File.ID)
	reply := &wire.BlockReply{ID: request.ID, Digest: request.File.Digest, First: request.First, Count: request.Count}
	var err error
	m.Host.Go(func() {
		for _, source := range sources {
			if err = readArchivedBlocks(source, request, reply); err != nil || reply.Presence == wire.FileComplete {
				return
			}
		}
	}, func() {
		if err == nil || archive.IsDamage(err) { // Otherwise the request times out, and the node reports the error of its store.
			m.handleReply(node, reply)
		}
	})
}

// listArchives returns the archives that may hold file. A restored table may have yet to reach the cluster's own.
func (m *Manager) listArchives(partition model.PartitionID, file model.FileID) []*archive.Archive {
	sources := slices.Compact([]*archive.Archive{m.FindArchive(partition), m.FindRestoreSource(file)})
	return slices.DeleteFunc(sources, func(source *archive.Archive) bool { return source == nil })
}

// readArchivedBlocks completes reply, unless source lacks the table. It also returns the error of a bad sector, which ends an approval.
func readArchivedBlocks(source *archive.Archive, request *wire.BlockRequest, reply *wire.BlockReply) error {
	if reply.Buffer == nil {
		reply.Buffer = bufferpool.Get(int(max(request.Count*request.File.BlockSize, 1)))
	}
	switch err := source.ReadBlocks(request.Partition, &request.File, request.First, *reply.Buffer); {
	case errors.Is(err, archive.ErrNotFound):
		return nil
	case errors.Is(err, archive.ErrUnreadable):
		reply.Presence = wire.FileComplete
		return err
	case err != nil && !errors.Is(err, archive.ErrCorrupt):
		return err
	case err == nil && request.Count > 0:
		reply.Extents = []wire.Extent{{First: request.First, Data: *reply.Buffer, Unverified: true}}
	}
	reply.Presence = wire.FileComplete
	return nil
}

// maybeAddArchive reports whether it has made the archive a holder of p, because every node has answered or is unreachable.
func (m *Manager) maybeAddArchive(p *pull, now time.Duration) bool {
	settled := p.checkSilence(now)
	if !settled || p.findHolder(model.ArchiveNode) != nil || len(m.listArchives(p.partition, p.file.ID)) == 0 {
		return false
	}
	m.assumeSource(p, model.ArchiveNode)
	m.RunLater(m.advancePulls)
	return true
}

// PaceArchiveEntries charges size bytes of entries to the inbound budget. It calls done once the budget has room for them, if
// isRebuild is set, and otherwise at once.
func (m *Manager) PaceArchiveEntries(size int64, isRebuild bool, done func()) {
	b, now := &m.budget, m.Host.Now()
	isPaced := isRebuild && size > minRebuildRequestSize
	// The lead covers the next read of the store, during which the budget would otherwise go unused.
	if delay := min(b.inbound.rateTime-maxRateLead/2, b.inbound.floorTime) - now; isPaced && (delay > 0 || b.Rate == 0) {
		m.Host.RunAfter(max(delay, b.Quantum), func() { m.PaceArchiveEntries(size, isRebuild, done) })
		return
	}
	// One charge counts only up to maxRateLead.
	part := size
	if isPaced {
		part = min(size, max(b.getBytesIn(maxRateLead/2), minRebuildRequestSize))
		m.chargeFloor(&b.inbound, part)
	}
	m.chargeRate(&b.inbound, part)
	if b.inbound.countBlocks(part, isPaced, isRebuild); part < size {
		m.PaceArchiveEntries(size-part, isRebuild, done)
	} else {
		done()
	}
}
