package transfer

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/bufferpool"
	"github.com/pinecrest-freight/salvor/internal/proto"
	"github.com/pinecrest-freight/salvor/internal/table"
)

// blockOutcome is what one reply did for one requested block.
type blockOutcome uint8

const (
	// outcomeLacking means that the holder has no valid copy of the block.
	outcomeLacking blockOutcome = iota
	// outcomeRejected means that the holder sent wrong data and declared it verified.
	outcomeRejected
	outcomeUnverifiable
	outcomeStored
)

func (m *Manager) handleReply(from proto.NodeID, reply *proto.BlockReply) {
	now := m.host.Now()
	if peer := m.peers[from]; peer != nil {
		peer.lastReplyTime, peer.suspected = now, false
	}
	p := m.pullsByID[reply.ID]
	// Identifiers repeat after a restart, so the digest must match too.
	if p == nil || p.file.Digest != reply.Digest || reply.Presence > proto.FileComplete {
		return
	}
	h := p.findHolder(from)
	if h == nil {
		return
	}
	h.answered, h.presence = true, reply.Presence
	index := slices.IndexFunc(p.requests, func(r *request) bool {
		return r.holder == h && r.span.Span == table.Span{First: reply.First, Count: reply.Count}
	})
	if index < 0 || !p.areExtentsValid(reply) {
		m.advancePull(p, now)
		return
	}
	r := p.requests[index]
	p.requests = slices.Delete(p.requests, index, index+1)
	if reply.Declined {
		m.endRequest(p, r)
		p.requeueSpan(r.span)
		m.advancePulls()
		return
	}
	h.peer.recordLatency(now-r.sendTime, r.admission.size)
	if r.admission.class == rebuildClass {
		m.budget.window.removeRequest(r)
		m.budget.window.recordRoundTrip(h.peer, now-r.sendTime)
	}
	for _, extent := range reply.Extents {
		m.ChargeInbound(int64(len(extent.Data)))
		if p.urgency.isRebuild() {
			m.stats.RebuildBytesReceived += int64(len(extent.Data))
		}
		if p.urgency == Checkpoint {
			m.stats.BytesShipped += int64(len(extent.Data))
		} else {
			m.stats.BytesCopied += int64(len(extent.Data))
		}
	}
	outcomes := make([]blockOutcome, reply.Count)
	m.getTransferPool(p.urgency == Recovery).submit(func() error { return m.storeExtents(p, reply, outcomes) }, func(err error) {
		bufferpool.Put(reply.Buffer)
		m.endRequest(p, r)
		if err != nil {
			m.stopPull(p, err)
		} else if !p.stopped {
			p.recordOutcomes(r, reply.Presence, outcomes)
		}
		m.advancePulls()
	})
}

// areExtentsValid reports whether the reply's extents are whole blocks, ascending and inside its span.
func (p *pull) areExtentsValid(reply *proto.BlockReply) bool {
	next, end := reply.First, reply.First+reply.Count
	for _, extent := range reply.Extents {
		size := int64(len(extent.Data))
		if size == 0 || size%p.layout.BlockSize != 0 || extent.First < next || extent.First > end-size/p.layout.BlockSize {
			return false
		}
		next = extent.First + size/p.layout.BlockSize
	}
	return true
}

// storeExtents runs on a worker, and reads only immutable fields of p. It stores pages before the blocks
// that they cover.
func (m *Manager) storeExtents(p *pull, reply *proto.BlockReply, outcomes []blockOutcome) error {
	for _, extent := range slices.Backward(reply.Extents) {
		verdicts, err := m.store.WriteExtent(p.partition, &p.file, extent)
		if err != nil {
			return err
		}
		for index, verdict := range verdicts {
			outcome := &outcomes[extent.First-reply.First+int64(index)]
			switch {
			case verdict == table.BlockStored:
				*outcome = outcomeStored
			case verdict == table.BlockUnverifiable:
				*outcome = outcomeUnverifiable
			case !extent.Unverified:
				*outcome = outcomeRejected
			}
		}
	}
	return nil
}

// recordOutcomes queues the blocks that r did not obtain for another holder.
func (p *pull) recordOutcomes(r *request, presence proto.Presence, outcomes []blockOutcome) {
	for start, end := 0, 0; start < len(outcomes); start = end {
		outcome := outcomes[start]
		for end < len(outcomes) && outcomes[end] == outcome {
			end++
		}
		span := table.Span{First: r.span.First + int64(start), Count: int64(end - start)}
		if outcome == outcomeStored || outcome == outcomeUnverifiable {
			p.remainingBytes -= span.Count * p.layout.BlockSize
			p.result.incomplete = p.result.incomplete || outcome == outcomeUnverifiable
			continue
		}
		retry := pendingSpan{Span: span, triedNodes: r.span.triedNodes, reportedDamaged: r.span.reportedDamaged}
		// A holder without the file is asked again if it later answers a probe with the file.
		if presence != proto.FileAbsent {
			retry.triedNodes = append(slices.Clone(retry.triedNodes), r.holder.node)
		}
		if outcome == outcomeLacking && presence == proto.FileComplete {
			retry.reportedDamaged = true
		}
		p.requeueSpan(retry)
	}
}
