package transfer

import (
	"maps"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/proto"
)

const (
	// A rebuild request carries requestDuration of the rate, which bounds how long it delays a live write.
	requestDuration       = 2 * time.Millisecond
	minRebuildRequestSize = 16 << 10
	// The rebuild requests in flight to one peer carry at most peerWindowDuration of the rate.
	peerWindowDuration = 50 * time.Millisecond
	// burstDuration is the unused time that a pacer keeps, which absorbs late timers.
	burstDuration = 4 * time.Millisecond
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
	// usedTime is the time that the bytes since the last TakeLimited took at the rate.
	usedTime time.Duration
	timerSet bool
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
	takenAt           time.Duration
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

// TakeLimited reports whether a direction has used most of its budget since the last call.
func (m *Manager) TakeLimited() bool {
	b, now := &m.budget, m.host.Now()
	wasLimited := max(b.inbound.usedTime, b.outbound.usedTime) > (now-b.takenAt)*3/4
	b.inbound.usedTime, b.outbound.usedTime, b.takenAt = 0, 0, now
	return wasLimited
}

// GetRequestSize returns the size of a rebuild request at the present rate.
func (m *Manager) GetRequestSize() int64 { return m.budget.getRequestSize() }

// ChargeInbound counts background bytes that the node received by another path.
func (m *Manager) ChargeInbound(size int64) { m.chargeBytes(&m.budget.inbound, size, false) }

// ChargeOutbound counts background bytes that the node sent by another path, or read for a scrub.
func (m *Manager) ChargeOutbound(size int64) { m.chargeBytes(&m.budget.outbound, size, false) }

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

// chargeBytes counts size background bytes against one direction. A negative size is a refund.
func (m *Manager) chargeBytes(direction *pacer, size int64, isRebuild bool) {
	now := m.host.Now()
	advance := func(from time.Duration, rate int64) time.Duration {
		return min(max(from, now-burstDuration)+getTransferTime(size, rate), now+maxDebt)
	}
	direction.rateTime = advance(direction.rateTime, m.budget.rate)
	direction.usedTime += getTransferTime(size, m.budget.rate)
	if isRebuild && size > 0 {
		direction.floorTime = advance(direction.floorTime, m.budget.floor)
	}
}

// hasBudget reports whether rebuild bytes may pass now. If they may later, it calls resume then.
func (m *Manager) hasBudget(direction *pacer, resume func()) bool {
	if m.budget.rate == 0 {
		return false
	}
	delay := min(direction.rateTime, direction.floorTime) - m.host.Now()
	if delay <= 0 {
		return true
	}
	if !direction.timerSet {
		direction.timerSet = true
		m.host.RunAfter(delay, func() {
			direction.timerSet = false
			resume()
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
	for b := &m.budget; len(b.waiting) > 0 && m.hasBudget(&b.outbound, m.serveWaitingRequests); {
		next := b.waiting[0]
		b.waiting = slices.Delete(b.waiting, 0, 1)
		m.serveRequest(next.from, next.request)
	}
}
