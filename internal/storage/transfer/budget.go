package transfer

import (
	"maps"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/storage/ioscheduler"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	// A holder declines a request that has waited for maxServeDelay, well before that request times out.
	maxServeDelay   = minRequestTimeout / 2
	maxWaitingCount = 4096
)

// waitingRequest is a paced request that awaits this node's outbound link.
type waitingRequest struct {
	from       model.NodeID
	request    *wire.BlockRequest
	receivedAt time.Duration
}

// budget holds the paced requests of both directions.
type budget struct {
	// waiting is in descending order of priority, and then in order of arrival.
	waiting []waitingRequest
	// awaited holds the requests to nodes whose blocks are not yet written, in order of sendTime. requestCount counts all so far.
	awaited      []*request
	requestCount int64
	// asksIdlePeersOnly is set during the first pass over the pulls.
	asksIdlePeersOnly bool
}

// SetBudget configures the Scheduler. The host calls it at least every 100 ms.
func (m *Manager) SetBudget(settings ioscheduler.Settings) {
	m.Scheduler.Configure(settings)
	b, now := &m.budget, m.Host.Now()
	b.waiting = slices.DeleteFunc(b.waiting, func(waiting waitingRequest) bool {
		expired := now-waiting.receivedAt >= maxServeDelay
		if expired {
			reply := m.newReply(waiting.request)
			reply.Declined = true
			m.Host.SendBulk(waiting.from, reply)
		}
		return expired
	})
	m.serveWaitingRequests()
}

// ListCopies returns the rebuild bytes that each partition has yet to receive, by partition.
func (m *Manager) ListCopies() (copies []wire.PartitionBytes) {
	remaining := map[model.PartitionID]int64{}
	for key, f := range m.fileFetches {
		if f.urgency.isRebuild() {
			remaining[key.Partition] += f.getRemainingBytes()
		}
	}
	for _, partition := range slices.Sorted(maps.Keys(remaining)) {
		copies = append(copies, wire.PartitionBytes{Partition: partition, Bytes: remaining[partition]})
	}
	return copies
}

// handleRequest calls serveRequest once the Scheduler permits that.
func (m *Manager) handleRequest(from model.NodeID, request *wire.BlockRequest) {
	b, link := &m.budget, &m.Scheduler.Outbound
	if request.Priority == 0 {
		m.serveRequest(from, request, m.Host.Now())
		return
	}
	link.NoteRequest(request.Priority)
	if p := m.getPeer(from); request.Transit > 0 && p.readSize > 0 {
		link.AddTransit(min(time.Duration(request.Transit), maxRequestTimeout)+p.readTime, p.readSize)
	}
	if len(b.waiting) >= maxWaitingCount {
		return
	}
	index := slices.IndexFunc(b.waiting, func(other waitingRequest) bool { return other.request.Priority < request.Priority })
	if index < 0 {
		index = len(b.waiting)
	}
	b.waiting = slices.Insert(b.waiting, index, waitingRequest{from, request, m.Host.Now()})
	m.serveWaitingRequests()
}

// serveWaitingRequests lets a request overtake those of a higher priority only while those wait for the latency loop.
func (m *Manager) serveWaitingRequests() {
	b, link := &m.budget, &m.Scheduler.Outbound
	for index := 0; index < len(b.waiting); {
		next := b.waiting[index]
		if delay := link.GetDelay(next.request.Priority, link.GetBurstTime()); delay > 0 {
			link.ResumeAfter(delay, m.serveWaitingRequests)
			for index < len(b.waiting) && b.waiting[index].request.Priority == next.request.Priority {
				index++
			}
			continue
		}
		b.waiting = slices.Delete(b.waiting, index, index+1)
		m.serveRequest(next.from, next.request, next.receivedAt)
	}
}

// startReply precedes the read of size bytes for request. It returns the function that sends the reply afterwards.
func (m *Manager) startReply(to model.NodeID, request *wire.BlockRequest, reply *wire.BlockReply, size int64, receivedAt time.Duration) (send func()) {
	link, startedAt := &m.Scheduler.Outbound, m.Host.Now()
	link.CountBlocks(request.Priority, size)
	link.OccupyLink(size)
	if reply.Background = request.Priority > 0; reply.Background {
		link.ChargeQuota(request.Priority, size)
	}
	return func() {
		if now, p := m.Host.Now(), m.getPeer(to); reply.Background {
			reply.Held, p.readTime, p.readSize = int64(now-receivedAt), now-startedAt, size
		}
		m.Host.SendBulk(to, reply)
	}
}
