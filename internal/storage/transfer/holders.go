package transfer

import (
	"cmp"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	// A holder is unreachable once it has ignored probes, and sent no other reply, for this long.
	urgentSilenceTimeout     = time.Second
	backgroundSilenceTimeout = 3 * time.Second

	// Probes are repeated at fastProbeInterval during the first slowProbeInterval.
	fastProbeInterval = 200 * time.Millisecond
	slowProbeInterval = time.Second

	// maxRepairTimeoutCount is the number of timeouts after which a repair stops using a holder.
	maxRepairTimeoutCount = 2
)

// holder is what one pull knows of one node. Blocks are requested only from a holder that has answered,
// so a dead node holds no window space.
type holder struct {
	node model.NodeID
	peer *peer
	// presence is valid if answered is set. A timeout clears answered.
	answered     bool
	presence     wire.Presence
	timeoutCount int

	probing        bool
	firstProbeTime time.Duration
	nextProbeTime  time.Duration
	// isSkipped is set while Manager.skippedHolders has the node.
	isSkipped bool
}

func (p *pull) findHolder(node model.NodeID) *holder {
	if index := slices.IndexFunc(p.holders, func(h *holder) bool { return h.node == node }); index >= 0 {
		return p.holders[index]
	}
	return nil
}

func (m *Manager) addHolder(p *pull, node model.NodeID) *holder {
	h := p.findHolder(node)
	if h == nil {
		h = &holder{node: node, peer: m.getPeer(node)}
		p.holders = append(p.holders, h)
	}
	return h
}

// HasSource reports whether a running fetch of one of manifest's files is using the local disk, or has a reachable
// holder of the complete file.
func (m *Manager) HasSource(partition model.PartitionID, manifest *model.Manifest) bool {
	return slices.ContainsFunc(manifest.Files, func(file model.TableFile) bool {
		f := m.fileFetches[table.GetKey(partition, &file)]
		return f != nil && f.state != fetchQueued && (f.pull == nil || slices.ContainsFunc(f.pull.holders, func(h *holder) bool {
			return h.answered && h.presence == wire.FileComplete
		}))
	})
}

// assumeSource saves the round trip of a probe for a node that should have the complete file.
func (m *Manager) assumeSource(p *pull, node model.NodeID) {
	if h := m.addHolder(p, node); !h.peer.suspected && !h.answered {
		h.answered, h.presence = true, wire.FileComplete
	}
}

func (p *pull) hasAbandoned(h *holder) bool {
	return !p.persistent && h.timeoutCount >= maxRepairTimeoutCount
}

// probeHolders asks for the file's presence on the holders that have not answered, and on those that
// lacked the file if includeAbsent is set. A rebuild asks all without the complete file, so new copies become sources.
func (m *Manager) probeHolders(p *pull, now time.Duration, includeAbsent bool) {
	if now >= p.nextListingTime {
		p.nextListingTime = now + fastProbeInterval
		for _, node := range m.Host.GetHolders(p.partition) {
			m.addHolder(p, node)
		}
	}
	for _, h := range p.holders {
		h.isSkipped = !p.persistent && slices.Contains(m.skippedHolders[p.partition], h.node)
		mayChange := includeAbsent && h.presence == wire.FileAbsent || p.urgency.isRebuild() && h.presence != wire.FileComplete
		if h.answered && !mayChange || now < h.nextProbeTime || p.hasAbandoned(h) {
			continue
		}
		if !h.probing {
			h.probing, h.firstProbeTime = true, now
		}
		h.nextProbeTime = now + fastProbeInterval
		if now-h.firstProbeTime >= slowProbeInterval {
			h.nextProbeTime = now + slowProbeInterval
		}
		if h.node == model.ArchiveNode {
			h.nextProbeTime = now + archiveProbeInterval
		}
		m.sendToHolder(h.node, &wire.BlockRequest{ID: p.id, Partition: p.partition, File: p.file})
	}
}

// selectHolder returns the best holder that may have span: one with the complete file, and then the one
// with the most window space. Among equal holders it prefers the one that answers rebuild requests soonest. It
// returns nil if there is none.
func (m *Manager) selectHolder(p *pull, span *pendingSpan) *holder {
	var best *holder
	for _, h := range p.holders {
		if !h.answered || h.presence == wire.FileAbsent || p.hasAbandoned(h) || slices.Contains(span.triedNodes, h.node) {
			continue
		}
		if best == nil || cmp.Or(cmp.Compare(h.presence, best.presence), m.comparePeers(p, h.peer, best.peer)) > 0 {
			best = h
		}
	}
	return best
}

// checkSilence reports whether every holder has answered or is unreachable.
func (p *pull) checkSilence(now time.Duration) bool {
	timeout := backgroundSilenceTimeout
	if p.urgency == Recovery {
		timeout = urgentSilenceTimeout
	}
	for _, h := range p.holders {
		isAwaited := !h.answered && !h.isSkipped && !p.hasAbandoned(h)
		if isAwaited && (!h.probing || now-max(h.firstProbeTime, h.peer.lastReplyTime) < timeout) {
			return false
		}
	}
	return true
}
