package transfer

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/ioscheduler"
	"github.com/pinecrest-freight/salvor/internal/storage/vfs"
)

// trafficClass separates the windows of background, urgent and paced requests.
type trafficClass uint8

const (
	backgroundClass trafficClass = iota
	urgentClass
	pacedClass
	classCount
)

const (
	maxRequestSize = ioscheduler.MaxRequestSize
	// nodeWindow bounds the bytes of one class that are requested and not yet written.
	nodeWindow = 32 << 20
	// A peer's window bounds the same bytes per peer. It grows while replies arrive within targetLatency,
	// and halves otherwise, so that probes and urgent replies do not wait long on the connection.
	minPeerWindow = 2 * maxRequestSize
	maxPeerWindow = 16 << 20
	targetLatency = 250 * time.Millisecond

	minRequestTimeout = time.Second
	maxRequestTimeout = 16 * time.Second
)

// peer is what this node has observed of another as a holder.
type peer struct {
	admittedBytes [classCount]int64
	window        int64
	timeout       time.Duration
	lastReplyTime time.Duration
	// lastRebuildRequest is the node's count of rebuild requests when this peer was last sent one.
	lastRebuildRequest int64
	// minLatency is the lowest of the archive's.
	minLatency time.Duration
	// transit is that of the last paced request, until the next one reports it to the peer.
	transit time.Duration
	// readTime and readSize describe the last paced request that this node has served to the peer.
	readTime time.Duration
	readSize int64
	// suspected is set from a timeout until the next reply.
	suspected bool
	isArchive bool
}

func (m *Manager) getPeer(node model.NodeID) *peer {
	p := m.peers[node]
	if p == nil {
		p = &peer{window: minPeerWindow, timeout: minRequestTimeout, isArchive: node == model.ArchiveNode}
		m.peers[node] = p
	}
	return p
}

// admission is the window space that one request holds.
type admission struct {
	peer  *peer
	class trafficClass
	size  int64
	// priority is 0 unless class is pacedClass.
	priority ioscheduler.Priority
	// Once the reply has arrived, it has receivedSize bytes of blocks, and has waited at its holder for heldTime.
	isAnswered   bool
	receivedSize int64
	heldTime     time.Duration
}

// hasWindow reports whether size more bytes may be requested from a node. The minimum size bounds the number of requests.
func (m *Manager) hasWindow(from *peer, class trafficClass, size int64) bool {
	size = max(size, vfs.SectorSize)
	return m.admittedBytes[class]+size <= nodeWindow && (from.admittedBytes[class] == 0 || size <= m.getFreeWindow(from, class))
}

// admitRequest reserves window space to request size bytes from a peer.
func (m *Manager) admitRequest(from *peer, class trafficClass, size int64) admission {
	a := admission{peer: from, class: class, size: max(size, vfs.SectorSize)}
	if from.isArchive {
		a.size = max(size, ioscheduler.MinRequestSize)
	} else {
		m.admittedBytes[class] += a.size
	}
	from.admittedBytes[class] += a.size
	return a
}

func (m *Manager) getFreeWindow(p *peer, class trafficClass) int64 {
	window := p.window
	if class == pacedClass {
		window = min(window, max(m.Scheduler.Inbound.GetWindow(), 2*m.Scheduler.Inbound.GetRequestSize()))
	}
	return window - p.admittedBytes[class]
}

func (m *Manager) releaseAdmission(a admission) {
	if !a.peer.isArchive {
		m.admittedBytes[a.class] -= a.size
	}
	a.peer.admittedBytes[a.class] -= a.size
}

func (p *peer) recordLatency(latency time.Duration, size int64) {
	p.timeout = min(max(4*latency, minRequestTimeout), maxRequestTimeout)
	if p.isArchive {
		p.resizeArchiveWindow(latency, size)
	} else if latency <= targetLatency {
		p.window = min(p.window+size, maxPeerWindow)
	} else {
		p.window = max(p.window/2, minPeerWindow)
	}
}

func (p *peer) recordTimeout(expired time.Duration) {
	p.suspected, p.window, p.timeout = true, minPeerWindow, min(2*expired, maxRequestTimeout)
}
