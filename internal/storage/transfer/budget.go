package transfer

import (
	"maps"
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	minRebuildRequestSize = 16 << 10
	minQuantum            = time.Millisecond
	// Above fastRate, requests grow faster than the rate. Each costs as much CPU time as 250 kB, and such a link has room for them.
	fastRate = 80e6
	// The rebuild requests in flight to one peer carry at most peerWindowDuration of the rate.
	peerWindowDuration = 50 * time.Millisecond
	// burstJitterFactor times the jitter of the rate may pass at once, which absorbs late timers.
	burstJitterFactor = 2
	// maxRateLead bounds how long a burst of other bytes delays a rebuild after it has ended.
	maxRateLead = 250 * time.Millisecond
	// floorInterval is the time over which a rebuild gets its floor.
	floorInterval = time.Second
	// A holder declines a request that has waited for maxServeDelay, well before that request times out.
	maxServeDelay   = 300 * time.Millisecond
	maxWaitingCount = 4096
	// More than maxRunningWriteCount replies that are not yet written show that the disk is the bottleneck.
	maxRunningWriteCount = 5
)

// Limits is a node's budget for each direction.
type Limits struct {
	// Rate is the bytes per second of all traffic, above which a rebuild waits. 0 stops the rebuild.
	Rate int64
	// Floor is the part of Rate that a rebuild gets, as a mean over floorInterval, whatever else runs.
	Floor int64
	// StalledFloor is the lowest Floor while the process stalls. If it is 0, a stall changes no limit.
	StalledFloor int64
	// Quantum of the Rate is the size of a rebuild request, which bounds how long that delays a live write.
	Quantum time.Duration
	// Jitter is the variation of delays that the requests in flight must cover.
	Jitter time.Duration
	// PacesAll tells that the Rate is near the capacity. Checkpoints and catch-up then wait for it too, ahead of the rebuild.
	PacesAll bool
	// WorkRate is the bytes per second that all kinds of WorkKind share, above their floors, or 0 for no limit.
	WorkRate int64
	// QuietUntil is the time before which nothing that waits for the budget proceeds.
	QuietUntil time.Duration
	// HasLiveWrites tells that the node has recently taken part in clients' writes.
	HasLiveWrites bool
	// IsFixed tells that an operator has set the Rate. The log entries for a new copy then wait for it too.
	IsFixed bool
	// IsPaused stops the requests for new copies. Holders do not check it, since they cannot tell those from a LongCatchUp.
	IsPaused bool
	// OnTransit, if not nil, receives the transit time of each paced request, sent or served.
	OnTransit func(time.Duration)
}

// Traffic is the total bytes of one direction.
type Traffic struct {
	// PacedBytes counts the blocks that waited for the budget, and LiveBytes all other bytes on the network.
	PacedBytes, LiveBytes int64
	// RebuildBytes counts the blocks of new copies.
	RebuildBytes int64
}

// pacer gives other bytes strict priority over the rebuild bytes of one direction. All bytes advance rateTime, but
// only rebuild bytes advance floorTime and wait, and they wait for the earlier of the two.
type pacer struct {
	Traffic
	rateTime, floorTime time.Duration
	// resumeTime is when the newest timer expires, or 0 after that.
	resumeTime time.Duration
}

// waitingRequest is a rebuild request that awaits this node's outbound budget.
type waitingRequest struct {
	from       model.NodeID
	request    *wire.BlockRequest
	receivedAt time.Duration
}

// budget is the node's one budget for background bytes.
type budget struct {
	Limits
	inbound, outbound pacer
	window            inboundWindow
	// waiting holds the requests for second copies, and then the others, each in order of arrival.
	waiting []waitingRequest
	// activeUntil is floorInterval after the last request of each priority, sent or received.
	activeUntil  [maxPriority + 1]time.Duration
	work         [workKindCount]workPacer
	writingCount int
	stall        recentStall
}

// SetBudget replaces the limits. The host calls it at least every 100 ms.
func (m *Manager) SetBudget(limits Limits) {
	b, now := &m.budget, m.Host.Now()
	b.Limits = limits
	b.Floor, b.Quantum, b.Jitter = min(b.Floor, b.Rate), max(b.Quantum, minQuantum), max(b.Jitter, b.Quantum, minQuantum)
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

// GetBudget returns the current limits.
func (m *Manager) GetBudget() Limits { return m.budget.Limits }

// GetTraffic returns the totals of both directions. An inbound block counts once it is written.
func (m *Manager) GetTraffic() (inbound, outbound Traffic) {
	return m.budget.inbound.Traffic, m.budget.outbound.Traffic
}

// HasSecondCopy reports whether the node is sending or receiving a second copy.
func (m *Manager) HasSecondCopy() bool { return m.isActive(SecondCopy) }

// IsRebuilding reports whether the node is sending or receiving a new copy, or one that is far behind.
func (m *Manager) IsRebuilding() bool { return m.isActive(Rebuild) || m.isActive(SecondCopy) }

// IsShippingMerge reports whether the node is sending or receiving the output of a large merge, or a paced catch-up.
func (m *Manager) IsShippingMerge() bool { return m.isActive(MergedTables) }

func (m *Manager) isActive(urgency Urgency) bool {
	return m.Host.Now() < m.budget.activeUntil[urgency.getPriority()]
}

// GetWriteBacklog estimates how long received blocks queue for the disk.
func (m *Manager) GetWriteBacklog() time.Duration {
	return time.Duration(max(m.budget.writingCount-maxRunningWriteCount, 0)) * m.budget.Quantum
}

func (b *budget) reportTransit(transit time.Duration) {
	if transit > 0 && b.OnTransit != nil {
		b.OnTransit(transit)
	}
}

func (m *Manager) noteRequest(request *wire.BlockRequest) {
	m.budget.activeUntil[min(request.Priority, maxPriority)] = m.Host.Now() + floorInterval
}

// IsPacing reports whether the node has requested or served paced blocks in the last second or two.
func (m *Manager) IsPacing() bool {
	floorTime := max(m.budget.inbound.floorTime, m.budget.outbound.floorTime)
	return floorTime != 0 && m.Host.Now()-floorTime < floorInterval
}

// GetRequestSize returns the size of a rebuild request at the present rate.
func (m *Manager) GetRequestSize() int64 { return m.budget.getRequestSize() }

// ChargeLive counts the bytes that the node has received and sent on other connections than those of SendBulk.
func (m *Manager) ChargeLive(inboundSize, outboundSize int64) {
	m.budget.inbound.LiveBytes += inboundSize
	m.budget.outbound.LiveBytes += outboundSize
	m.ChargeDisk(inboundSize, outboundSize)
}

// ChargeDisk counts the bytes that background work has written and read.
func (m *Manager) ChargeDisk(writtenSize, readSize int64) {
	m.chargeRate(&m.budget.inbound, writtenSize)
	m.chargeRate(&m.budget.outbound, readSize)
}

func (p *pacer) countBlocks(size int64, isPaced, isRebuild bool) {
	if isRebuild {
		p.RebuildBytes += size
	}
	if isPaced {
		p.PacedBytes += size
	} else {
		p.LiveBytes += size
	}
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

// GetTransferTime returns how long size bytes take at rate bytes per second.
func GetTransferTime(size, rate int64) time.Duration {
	return time.Duration(float64(size) / float64(max(rate, 1)) * float64(time.Second))
}

func (b *budget) getBytesIn(duration time.Duration) int64 {
	return int64(float64(b.Rate) * duration.Seconds())
}

func (b *budget) getBurstDuration() time.Duration { return burstJitterFactor * b.Jitter }

func (b *budget) getRequestSize() int64 {
	size := int64(min(float64(b.getBytesIn(b.Quantum))*max(float64(b.Rate)/fastRate, 1), maxRequestSize))
	return max(size, minRebuildRequestSize)
}

// chargeRate counts size bytes against one direction.
func (m *Manager) chargeRate(direction *pacer, size int64) {
	if m.budget.Rate == 0 {
		return
	}
	now, duration := m.Host.Now(), GetTransferTime(size, m.budget.Rate)
	maxLead := maxRateLead + leadJitterFactor*m.budget.Jitter + GetTransferTime(minRebuildRequestSize, m.budget.Rate)
	direction.rateTime = min(max(direction.rateTime, now)+duration, now+maxLead)
}

// chargeFloor counts size rebuild bytes against the floor of one direction.
func (m *Manager) chargeFloor(direction *pacer, size int64) {
	now := m.Host.Now()
	floor, credit := m.budget.getFloor(now)
	direction.floorTime = min(max(direction.floorTime, now-credit)+GetTransferTime(size, floor), now+floorInterval)
}

// hasBudget reports whether rebuild bytes may pass now: after rateDelay, or sooner if they are below the floor.
// If they may later, it calls resume then.
func (m *Manager) hasBudget(direction *pacer, rateDelay time.Duration, resume func()) bool {
	if m.budget.Rate == 0 {
		return false
	}
	now := m.Host.Now()
	resumeTime := max(min(now+rateDelay, direction.floorTime), m.budget.QuietUntil)
	if resumeTime <= now {
		return true
	}
	if direction.resumeTime == 0 || resumeTime < direction.resumeTime-minQuantum {
		direction.resumeTime = resumeTime
		m.Host.RunAfter(resumeTime-now, func() {
			m.budget.stall.noteTimer(resumeTime, m.Host.Now())
			if direction.resumeTime == resumeTime {
				direction.resumeTime = 0
				resume()
			}
		})
	}
	return false
}

func (m *Manager) queueRequest(from model.NodeID, request *wire.BlockRequest) {
	b := &m.budget
	b.reportTransit(time.Duration(request.Transit))
	if m.noteRequest(request); len(b.waiting) >= maxWaitingCount {
		return
	}
	index := slices.IndexFunc(b.waiting, func(other waitingRequest) bool { return other.request.Priority < request.Priority })
	if index < 0 {
		index = len(b.waiting)
	}
	b.waiting = slices.Insert(b.waiting, index, waitingRequest{from, request, m.Host.Now()})
	m.serveWaitingRequests()
}

func (m *Manager) serveWaitingRequests() {
	for b := &m.budget; len(b.waiting) > 0 && m.hasBudget(&b.outbound, b.outbound.rateTime-b.getBurstDuration()-m.Host.Now(), m.serveWaitingRequests); {
		next := b.waiting[0]
		b.waiting = slices.Delete(b.waiting, 0, 1)
		m.serveRequest(next.from, next.request, next.receivedAt)
	}
}
