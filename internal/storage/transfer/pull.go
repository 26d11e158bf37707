package transfer

import (
	"cmp"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/table"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

// retryInterval is how often a persistent pull asks the same holders again for blocks that they lacked.
const retryInterval = time.Second

// pull obtains a set of blocks of one file from any holders, and stores those that match their digests.
type pull struct {
	id        uint64
	partition model.PartitionID
	file      model.TableFile
	layout    table.Layout
	urgency   Urgency
	// finishTag is that of its partition, or 0 for a repair.
	finishTag int64
	// persistent makes the pull wait for every block that no holder has reported as damaged.
	persistent bool
	done       func(pullResult)

	holders         []*holder
	nextListingTime time.Duration
	nextRetryTime   time.Duration

	// pending holds the spans that are not in flight, in descending order, so pages come first.
	pending  []pendingSpan
	requests []*request
	// inFlightCount counts the requests that await a reply or a write. While one of them includes a page,
	// no other is sent, because its blocks could not be verified yet.
	inFlightCount  int
	pageInFlight   bool
	remainingBytes int64
	state          pullState
	result         pullResult
}

type pendingSpan struct {
	table.Span
	// triedNodes lists the holders that did not supply these blocks.
	triedNodes []model.NodeID
	// reportedDamaged is set once a holder of the complete file has reported these blocks as damaged.
	reportedDamaged bool
}

type request struct {
	span      pendingSpan
	holder    *holder
	admission admission
	sendTime  time.Duration
	timeout   time.Duration
	// timeoutCount is the holder's when the request was sent.
	timeoutCount int
}

func newBlockSet(missing []int64) map[int64]bool {
	blocks := map[int64]bool{}
	for _, block := range missing {
		blocks[block] = true
	}
	return blocks
}

type pullResult struct {
	// missing lists the blocks that no holder supplied.
	missing []int64
	// incomplete is set if other blocks were not stored either: their page was unavailable, or the pull
	// was stopped.
	incomplete, isStopped bool
	err                   error
}

// groupBlocks returns the spans that cover exactly the given blocks.
func groupBlocks(blocks []int64) []table.Span {
	var spans []table.Span
	for _, block := range slices.Compact(slices.Sorted(slices.Values(blocks))) {
		if last := len(spans) - 1; last >= 0 && spans[last].GetEnd() == block {
			spans[last].Count++
		} else {
			spans = append(spans, table.Span{First: block, Count: 1})
		}
	}
	return spans
}

// startPull starts p for spans, which are in ascending order.
func (m *Manager) startPull(p *pull, spans []table.Span) {
	m.lastPullID++
	p.id = m.lastPullID
	for _, span := range slices.Backward(spans) {
		p.pending = append(p.pending, pendingSpan{Span: span})
		p.remainingBytes += span.Count * p.layout.BlockSize
	}
	index := len(m.pulls)
	for index > 0 && m.pulls[index-1].finishTag > p.finishTag {
		index--
	}
	m.pulls = slices.Insert(m.pulls, index, p)
	m.pullsByID[p.id] = p
	m.advancePull(p, m.Host.Now())
}

// stopPull makes p finish as soon as its running writes have.
func (m *Manager) stopPull(p *pull, err error) {
	p.state = max(p.state, pullStopping)
	p.result.isStopped, p.result.incomplete, p.result.err = true, true, cmp.Or(p.result.err, err)
	for _, r := range p.requests {
		m.endRequest(p, r)
	}
	p.requests, p.pending, p.remainingBytes = nil, nil, 0
	m.advancePull(p, m.Host.Now())
}

func (m *Manager) advancePull(p *pull, now time.Duration) {
	if p.state == pullFinished {
		return
	}
	if p.remainingBytes > minPeerWindow && !p.urgency.isRebuild() {
		m.probeHolders(p, now, false)
	}
	for index := 0; index < len(p.pending) && !p.pageInFlight; {
		if !m.mayRequest(p) {
			break
		}
		if p.urgency.isRebuild() {
			m.probeHolders(p, now, false)
		}
		span := &p.pending[index]
		if h := m.selectHolder(p, span); h != nil {
			if !m.sendRequest(p, span, h, now) {
				break
			}
		} else if !m.handleUnavailableSpan(p, span, now) {
			if p.includesPage(span.Span) {
				break
			}
			index++
		}
		if span.Count == 0 {
			p.pending = slices.Delete(p.pending, index, index+1)
		}
	}
	if len(p.pending) == 0 && p.inFlightCount == 0 {
		p.state = pullFinished
		delete(m.pullsByID, p.id)
		m.RunLater(func() { p.done(p.result) })
	}
}

func (p *pull) includesPage(span table.Span) bool { return p.layout.IsPage(span.GetEnd() - 1) }

// sendRequest requests a part of span from h, and removes that part from span. It reports false if no
// window space is free.
func (m *Manager) sendRequest(p *pull, span *pendingSpan, h *holder, now time.Duration) bool {
	part := *span
	part.Count = m.grantRequest(p, h.peer, min(span.Count*p.layout.BlockSize, maxRequestSize)) / p.layout.BlockSize
	if part.Count == 0 {
		return false
	}
	// Pages are taken from the end, root first. The payload is taken from the start, for sequential I/O.
	p.pageInFlight = p.includesPage(span.Span)
	if p.pageInFlight {
		part.First = span.GetEnd() - part.Count
	} else {
		span.First += part.Count
	}
	span.Count -= part.Count
	p.inFlightCount++
	r := &request{span: part, holder: h, sendTime: now, timeout: h.peer.timeout, timeoutCount: h.timeoutCount}
	p.requests = append(p.requests, r)
	message := &wire.BlockRequest{
		ID: p.id, Partition: p.partition, File: p.file, First: part.First, Count: part.Count, Urgent: p.urgency == Recovery,
	}
	m.startRequest(p, r, message)
	m.sendToHolder(h.node, message)
	return true
}

// handleUnavailableSpan handles a span that no answering holder can supply. If the span is permanently
// missing, it empties the span and reports true.
func (m *Manager) handleUnavailableSpan(p *pull, span *pendingSpan, now time.Duration) bool {
	mustWait := p.persistent && !span.reportedDamaged
	if m.probeHolders(p, now, mustWait); m.maybeAddArchive(p, now) {
		return false
	}
	if mustWait {
		if now >= p.nextRetryTime {
			p.nextRetryTime = now + retryInterval
			m.findRestoredFile(table.GetKey(p.partition, &p.file))
			for index := range p.pending {
				if !p.pending[index].reportedDamaged {
					p.pending[index].triedNodes = nil
				}
			}
		}
		return false
	}
	if !p.checkSilence(now) {
		return false
	}
	for block := span.First; block < span.GetEnd(); block++ {
		p.result.missing = append(p.result.missing, block)
	}
	p.remainingBytes -= span.Count * p.layout.BlockSize
	span.Count = 0
	return true
}

func (p *pull) requeueSpan(span pendingSpan) {
	index, _ := slices.BinarySearchFunc(p.pending, span.First, func(other pendingSpan, first int64) int {
		return cmp.Compare(first, other.First)
	})
	p.pending = slices.Insert(p.pending, index, span)
}

func (m *Manager) endRequest(p *pull, r *request) {
	m.finishRequest(r)
	p.inFlightCount--
	if p.includesPage(r.span.Span) {
		p.pageInFlight = false
	}
}

func (m *Manager) expireRequests(p *pull, now time.Duration) {
	p.requests = slices.DeleteFunc(p.requests, func(r *request) bool {
		h := r.holder
		switch {
		case m.delaysFlush(p, r, now):
			h.timeoutCount = maxRepairTimeoutCount
		case now-r.sendTime < r.timeout:
			return false
		default:
			h.peer.recordTimeout(r.timeout)
		}
		// One outage expires every request that it met, some of them after the holder has returned.
		if r.timeoutCount == h.timeoutCount {
			*h = holder{node: h.node, peer: h.peer, timeoutCount: h.timeoutCount + 1}
		}
		m.endRequest(p, r)
		p.requeueSpan(r.span)
		return true
	})
}
