package transfer

import (
	"slices"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/platform/bufferpool"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/wire"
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

func (m *Manager) handleReply(from model.NodeID, reply *wire.BlockReply) {
	now := m.Host.Now()
	if peer := m.peers[from]; peer != nil {
		peer.lastReplyTime, peer.suspected = now, false
	}
	p := m.pullsByID[reply.ID]
	// Identifiers repeat after a restart, so the digest must match too.
	if p == nil || p.file.Digest != reply.Digest || reply.Presence > wire.FileComplete {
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
	var size int64
	for _, extent := range reply.Extents {
		size += int64(len(extent.Data))
	}
	if p.urgency.isShipping() {
		m.stats.BytesShipped += size
	} else {
		m.stats.BytesCopied += size
	}
	m.noteReply(p, r, reply, size)
	outcomes := make([]blockOutcome, reply.Count)
	m.getTransferPool(p.urgency == Recovery).Submit(func() error { return m.storeExtents(p, reply, outcomes) }, func(err error) {
		bufferpool.Put(reply.Buffer)
		m.endRequest(p, r)
		if err != nil {
			m.stopPull(p, err)
		} else if p.state == pullRunning {
			m.recordOutcomes(p, r, reply.Presence, outcomes)
		}
		m.advancePulls()
	})
}

// areExtentsValid reports whether the reply's extents are whole blocks, ascending and inside its span.
func (p *pull) areExtentsValid(reply *wire.BlockReply) bool {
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
func (m *Manager) storeExtents(p *pull, reply *wire.BlockReply, outcomes []blockOutcome) error {
	for _, extent := range slices.Backward(reply.Extents) {
		verdicts, err := m.Store.WriteExtent(p.partition, &p.file, extent)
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
func (m *Manager) recordOutcomes(p *pull, r *request, presence wire.Presence, outcomes []blockOutcome) {
	for start, end := 0, 0; start < len(outcomes); start = end {
		outcome := outcomes[start]
		for end < len(outcomes) && outcomes[end] == outcome {
			end++
		}
		span := table.Span{First: r.span.First + int64(start), Count: int64(end - start)}
		if outcome == outcomeStored && (r.span.reportedDamaged || m.repairWaiters[blockKey{table.GetKey(p.partition, &p.file), span.First}] != nil) {
			m.RecordDonation(model.Donation{
				Partition: p.partition, Donor: r.holder.node, File: p.file.ID, FirstBlock: span.First, BlockCount: span.Count,
			})
		}
		if outcome == outcomeStored || outcome == outcomeUnverifiable {
			p.remainingBytes -= span.Count * p.layout.BlockSize
			p.result.incomplete = p.result.incomplete || outcome == outcomeUnverifiable
			continue
		}
		retry := pendingSpan{Span: span, triedNodes: r.span.triedNodes, reportedDamaged: r.span.reportedDamaged}
		// A holder without the file is asked again if it later answers a probe with the file.
		if presence != wire.FileAbsent {
			retry.triedNodes = append(slices.Clone(retry.triedNodes), r.holder.node)
		}
		if outcome == outcomeLacking && presence == wire.FileComplete {
			retry.reportedDamaged = true
		}
		p.requeueSpan(retry)
	}
}
