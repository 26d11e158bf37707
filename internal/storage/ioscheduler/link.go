package ioscheduler

import (
	"time"
)

// Priority is that of a paced wire.BlockRequest. Higher is served first.
type Priority = uint8

// Priorities.
const (
	// CopyPriority is for a new copy, or one that is far behind.
	CopyPriority Priority = iota + 1
	// SecondCopyPriority is for a partition that refuses writes. It ignores the latency loop.
	SecondCopyPriority
	// MergePriority is for the output of a merge, and for a short catch-up.
	MergePriority
	// CheckpointPriority ignores the latency loop too, since a checkpoint releases log space.
	CheckpointPriority
	maxPriority = CheckpointPriority
)

const (
	// MinRequestSize and MaxRequestSize bound a paced request.
	MinRequestSize, MaxRequestSize = 16 << 10, 512 << 10
	// Longer requests would yield too few samples for a fast search.
	maxRequestTime = 8 * time.Millisecond
	// The window permits a queue of windowFactor delay budgets, and a sender bursts for burstFactor of them.
	windowFactor, burstFactor = 3, 2
	// maxDebt bounds how long a burst of live bytes delays blocks after it has ended.
	maxDebt = 250 * time.Millisecond
	// maxCredit bounds how much of a delay a quota or a kind of work makes up for.
	maxCredit = 100 * time.Millisecond
)

// Traffic is the total bytes of one direction.
type Traffic struct {
	// PacedBytes counts the blocks that waited for the Link, and RebuildBytes those of new copies.
	PacedBytes, RebuildBytes int64
}

// Link schedules the blocks of one direction. Live bytes have strict priority: all bytes advance linkFreeAt, and only blocks wait for it.
type Link struct {
	scheduler  *Scheduler
	congestion congestionControl
	traffic    Traffic
	// liveRate is the mean of the live bytes, of which newLiveBytes are not yet included.
	liveRate     float64
	newLiveBytes int64
	// linkFreeAt and quotaFreeAt are when the bytes so far have passed at the link's rate, and at the quota.
	linkFreeAt, quotaFreeAt time.Duration
	// resumeAt is when the newest timer is due, or 0 once it has run. It ran timerDelay late.
	resumeAt, timerDelay time.Duration
}

// GetTraffic returns the totals.
func (l *Link) GetTraffic() Traffic { return l.traffic }

// getRate returns the bytes per second of blocks that the link has room for.
func (l *Link) getRate() int64 {
	if settings := &l.scheduler.settings; settings.FixedRate > 0 {
		return settings.FixedRate
	}
	return max(int64(l.congestion.rate), l.scheduler.settings.Floor)
}

func (l *Link) getBytesIn(duration time.Duration) int64 {
	return int64(float64(l.getRate()) * duration.Seconds())
}

// GetRequestSize returns the bytes that occupy the link for the delay budget, or for maxRequestTime.
func (l *Link) GetRequestSize() int64 {
	return min(max(l.getBytesIn(min(l.scheduler.getDelayBudget(), maxRequestTime)), MinRequestSize), MaxRequestSize)
}

// GetWindowTime returns how much of the rate may be in flight: the base transit time, and the longest queue. It does not
// follow the delays that the requests themselves cause.
func (l *Link) GetWindowTime() time.Duration {
	delayBudget := l.scheduler.getDelayBudget()
	queue := max(windowFactor*delayBudget, GetTransferTime(l.GetRequestSize(), l.getRate()))
	return l.congestion.getBaseTransit(delayBudget) + l.congestion.timerJitter + queue
}

// GetWindow returns GetWindowTime in bytes.
func (l *Link) GetWindow() int64 { return l.getBytesIn(l.GetWindowTime()) }

// NoteRequest follows each paced request, sent or received.
func (l *Link) NoteRequest(priority Priority) {
	s := l.scheduler
	if priority == SecondCopyPriority && !s.isActive(priority) {
		s.Inbound.congestion.startSearch()
		s.Outbound.congestion.startSearch()
	}
	s.activeUntil[min(priority, maxPriority)] = s.clock.Now() + activityTimeout
}

// GetDelay returns how long a request of priority must wait, if it may run lead ahead of the link's rate.
func (l *Link) GetDelay(priority Priority, lead time.Duration) time.Duration {
	s, now := l.scheduler, l.scheduler.clock.Now()
	linkDelay, quotaDelay := max(l.linkFreeAt-now, 0)-lead, time.Duration(0)
	if s.getQuota(priority) != 0 {
		if s.advanceSlot(now); !s.IsFixed() {
			quotaDelay = s.latency.getPauseEnd() - now
		}
		quotaDelay = max(quotaDelay, l.quotaFreeAt-now)
	}
	return max(linkDelay, quotaDelay)
}

// GetBurstTime returns the lead of a sender, which absorbs late timers.
func (l *Link) GetBurstTime() time.Duration { return burstFactor * l.scheduler.getDelayBudget() }

// ResumeAfter calls resume after delay, unless an earlier call is pending. All callers pass the same function.
func (l *Link) ResumeAfter(delay time.Duration, resume func()) {
	clock := l.scheduler.clock
	resumeAt := clock.Now() + delay
	if l.resumeAt != 0 && l.resumeAt < resumeAt+minDelayBudget {
		return
	}
	l.resumeAt = resumeAt
	clock.RunAfter(delay, func() {
		if l.resumeAt == resumeAt {
			l.resumeAt, l.timerDelay = 0, clock.Now()-resumeAt
			l.congestion.noteLateTimer(l.timerDelay)
			resume()
			l.timerDelay = 0
		}
	})
}

// GetQuotaDelay returns how long the requests so far delay the next one at the quota alone.
func (l *Link) GetQuotaDelay() time.Duration { return max(l.quotaFreeAt-l.scheduler.clock.Now(), 0) }

// ChargeQuota counts the size bytes of a request of priority that starts now. A negative size refunds one without a reply.
func (l *Link) ChargeQuota(priority Priority, size int64) {
	s := l.scheduler
	if quota := s.getQuota(priority); quota != 0 {
		credit := min(l.GetBurstTime()+l.timerDelay, maxCredit)
		l.quotaFreeAt = max(l.quotaFreeAt, s.clock.Now()-credit) + GetTransferTime(size, quota)
	}
}

// CountBlocks adds size bytes of blocks to the totals. Those of priority 0 are live bytes.
func (l *Link) CountBlocks(priority Priority, size int64) {
	if priority == 0 {
		l.newLiveBytes += size
	} else if l.traffic.PacedBytes += size; priority <= SecondCopyPriority {
		l.traffic.RebuildBytes += size
	}
}

// ChargeLive counts size bytes that waited for nothing. Blocks yield to their bursts, and make up for that afterwards.
func (l *Link) ChargeLive(size int64) {
	l.newLiveBytes += size
	l.OccupyLink(size)
}

// OccupyLink delays later blocks by the time of size bytes that pass the link now.
func (l *Link) OccupyLink(size int64) {
	if !l.scheduler.IsFixed() {
		now := l.scheduler.clock.Now()
		l.linkFreeAt = min(max(l.linkFreeAt, now)+GetTransferTime(size, l.getRate()+int64(l.liveRate)), now+maxDebt)
	}
}

func (l *Link) updateLiveRate(elapsed time.Duration) {
	l.liveRate = (l.liveRate*activityTimeout.Seconds() + float64(l.newLiveBytes)) / (activityTimeout + elapsed).Seconds()
	l.newLiveBytes = 0
}

// AddTransit records the time that a paced request of size bytes took, without its wait for the holder's scheduler.
func (l *Link) AddTransit(transit time.Duration, size int64) {
	s, now := l.scheduler, l.scheduler.clock.Now()
	drainTime := l.congestion.addSample(transitSample{
		now: now, wallTime: now + s.wallOffset, transit: max(transit, 1), size: size, totalBytes: l.traffic.PacedBytes,
		delayBudget: s.getDelayBudget(), sharesLink: s.settings.SharesLink, isOutbound: l == &s.Outbound,
	})
	if drainTime > 0 && !s.IsFixed() && l.congestion.rate > float64(s.settings.Floor) {
		l.linkFreeAt = max(l.linkFreeAt, now+drainTime)
	}
}
