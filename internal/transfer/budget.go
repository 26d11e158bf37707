package transfer

import (
	"maps"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/proto"
)

const (
	// A rebuild request carries requestDuration of the rate, which bounds how long it delays a live write.
	requestDuration       = time.Millisecond
	minRebuildRequestSize = 16 << 10
	// The rebuild requests in flight to one peer carry at most peerWindowDuration of the rate.
	peerWindowDuration = 50 * time.Millisecond
	// burstDuration of the rate may pass at once, which absorbs late timers.
	burstDuration = 2 * time.Millisecond
	// maxDebt bounds how long other background bytes hold a rebuild at its floor.
	maxDebt = time.Second
	// A holder declines a request that has waited for maxServeDelay, well before that request times out.
	maxServeDelay   = 300 * time.Millisecond
	maxWaitingCount = 4096
)

// pacer spaces the rebuild bytes of one direction. All background bytes advance rateTime, but only rebuild bytes
// advance floorTime and wait, and they wait for the earlier of the two.
type pacer struct {
	rateTime, floorTime time.Duration
	totalBytes          int64
	// resumeTime is when the newest timer expires, or 0 after that.
	resumeTime time.Duration
}

// waitingRequest is a rebuild request that awaits this node's outbound budget.
type waitingRequest struct {
	from       proto.NodeID
	request    *proto.BlockRequest
	receivedAt time.Duration
}

// budget is the node's one budget for background bytes.
type budget struct {
	// rate and floor are in bytes per second. A rate of 0 stops the rebuild.
	rate, floor       int64
	inbound, outbound pacer
	window            inboundWindow
	// waiting holds the requests for second copies, and then the others, each in order of arrival.
	waiting []waitingRequest
}

// SetBudget sets the bytes per second that background work may use in each direction, and the part of them that a
// rebuild gets whatever else runs.
func (m *Manager) SetBudget(rate, floor int64) {
	b, now := &m.budget, m.host.Now()
	b.rate, b.floor = rate, min(floor, rate)
	b.waiting = slices.DeleteFunc(b.waiting, func(waiting waitingRequest) bool {
		expired := now-waiting.receivedAt >= maxServeDelay
		if expired {
			reply := m.newReply(waiting.request)
			reply.Declined = true
			m.host.SendBulk(waiting.from, reply)
		}
		return expired
	})
	m.serveWaitingRequests()
}

// GetBackgroundBytes returns the totals that have counted against the budget.
func (m *Manager) GetBackgroundBytes() (inbound, outbound int64) {
	return m.budget.inbound.totalBytes, m.budget.outbound.totalBytes
}

// IsRebuilding reports whether the node has requested or served rebuild bytes in the last second or two.
func (m *Manager) IsRebuilding() bool {
	floorTime := max(m.budget.inbound.floorTime, m.budget.outbound.floorTime)
	return floorTime != 0 && m.host.Now()-floorTime < maxDebt
}

// GetRequestSize returns the size of a rebuild request at the present rate.
func (m *Manager) GetRequestSize() int64 { return m.budget.getRequestSize() }

// ChargeInbound counts background bytes that the node received by another path.
func (m *Manager) ChargeInbound(size int64) { m.chargeRate(&m.budget.inbound, size) }

// ChargeOutbound counts background bytes that the node sent by another path, or read for a scrub.
func (m *Manager) ChargeOutbound(size int64) { m.chargeRate(&m.budget.outbound, size) }

// ListCopies returns the rebuild bytes that each partition has yet to receive, by partition.
func (m *Manager) ListCopies() (copies []proto.PartitionBytes) {
	remaining := map[proto.PartitionID]int64{}
	for key, f := range m.fileFetches {
		if f.urgency.isRebuild() {
			remaining[key.Partition] += f.getRemainingBytes()
		}
	}
	for _, partition := range slices.Sorted(maps.Keys(remaining)) {
		copies = append(copies, proto.PartitionBytes{Partition: partition, Bytes: remaining[partition]})
	}
	return copies
}

func getTransferTime(size, rate int64) time.Duration {
	return time.Duration(float64(size) / float64(max(rate, 1)) * float64(time.Second))
}

func (b *budget) getBytesIn(duration time.Duration) int64 {
	return int64(float64(b.rate) * duration.Seconds())
}

func (b *budget) getRequestSize() int64 {
	return min(max(b.getBytesIn(requestDuration), minRebuildRequestSize), maxRequestSize)
}

// chargeRate counts size background bytes against one direction.
func (m *Manager) chargeRate(direction *pacer, size int64) {
	now, duration := m.host.Now(), getTransferTime(size, m.budget.rate)
	direction.rateTime = min(max(direction.rateTime, now)+duration, now+maxDebt)
	direction.totalBytes += size
}

// chargeFloor counts size rebuild bytes against the floor of one direction.
func (m *Manager) chargeFloor(direction *pacer, size int64) {
	now := m.host.Now()
	direction.floorTime = min(max(direction.floorTime, now-burstDuration)+getTransferTime(size, m.budget.floor), now+maxDebt)
}

// hasBudget reports whether rebuild bytes may pass now: after rateDelay, or sooner if they are below the floor.
// If they may later, it calls resume then.
func (m *Manager) hasBudget(direction *pacer, rateDelay time.Duration, resume func()) bool {
	if m.budget.rate == 0 {
		return false
	}
	now := m.host.Now()
	resumeTime := min(now+rateDelay, direction.floorTime)
	if resumeTime <= now {
		return true
	}
	if direction.resumeTime == 0 || resumeTime < direction.resumeTime-requestDuration {
		direction.resumeTime = resumeTime
		m.host.RunAfter(resumeTime-now, func() {
			if direction.resumeTime == resumeTime {
				direction.resumeTime = 0
				resume()
			}
		})
	}
	return false
}

func (m *Manager) queueRequest(from proto.NodeID, request *proto.BlockRequest) {
	b := &m.budget
	if len(b.waiting) >= maxWaitingCount {
		return
	}
	index := slices.IndexFunc(b.waiting, func(other waitingRequest) bool { return other.request.Priority < request.Priority })
	if index < 0 {
		index = len(b.waiting)
	}
	b.waiting = slices.Insert(b.waiting, index, waitingRequest{from, request, m.host.Now()})
	m.serveWaitingRequests()
}

func (m *Manager) serveWaitingRequests() {
	for b := &m.budget; len(b.waiting) > 0 && m.hasBudget(&b.outbound, b.outbound.rateTime-burstDuration-m.host.Now(), m.serveWaitingRequests); {
		next := b.waiting[0]
		b.waiting = slices.Delete(b.waiting, 0, 1)
		m.serveRequest(next.from, next.request)
	}
}
