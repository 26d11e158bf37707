// Package ioscheduler decides when a node's background I/O may run: the blocks that it sends and receives (link.go), and the
// work on its own disk (work.go). It is a deterministic state machine on the event loop.
//
// Two bounds apply. Each direction of the link stays below the throughput at which a queue forms (congestion.go). All
// work that can wait stays below one rate, which a feedback loop on the write p99 sets (latency.go). The deadline's floor
// overrides both, and a fixed rate replaces both for blocks.
package ioscheduler

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/wire"
)

const (
	// The delay budget is the queue that background blocks may form at one link or disk. A write passes several, so each
	// gets 1/delayBudgetDivisor of the write p99.
	delayBudgetDivisor             = 4
	minDelayBudget, maxDelayBudget = time.Millisecond, 64 * time.Millisecond
	// idleDelayBudget applies without live traffic.
	idleDelayBudget = 16 * time.Millisecond
	// activityTimeout is how long after the last write or request the node counts as having those.
	activityTimeout = time.Second
	// maxIdleRate exceeds the bytes per second of heartbeats, probes and changes of records.
	maxIdleRate = 64 << 10
	// minShippingRate is what the output of merges gets whatever the latency, since writes depend on merges.
	minShippingRate = 32 << 20
)

// Clock is the event loop's.
type Clock interface {
	Now() time.Duration
	RunAfter(delay time.Duration, callback func())
}

// Settings is the input from outside the scheduler.
type Settings struct {
	wire.Budget
	// WallTime is in Unix nanoseconds. Nodes pause and probe at the same wall times, so that none measures the others' work.
	WallTime int64
	// ShippingRate is the bytes per second that the output of merges needs to keep a disk from filling, or 0.
	ShippingRate int64
	// SharesLink is set if other nodes run on the same host.
	SharesLink bool
}

// Scheduler owns the background I/O of one node.
type Scheduler struct {
	Inbound, Outbound Link

	clock    Clock
	settings Settings
	// wallOffset is the wall time less the Clock's, at configuredAt.
	wallOffset, configuredAt time.Duration
	latency                  latencyLoop
	// writesEndAt is activityTimeout after the last live write.
	writesEndAt time.Duration
	// usualP99 is the recent write p99, or 0. During a rebuild it is at most p99BeforeRebuild, so that no delay raises its own bound.
	usualP99, p99BeforeRebuild time.Duration
	// activeUntil is activityTimeout after the last request of each Priority, sent or received.
	activeUntil [maxPriority + 1]time.Duration
	work        [workKindCount]workPacer
}

// New returns a Scheduler without a floor or a fixed rate.
func New(clock Clock) *Scheduler {
	s := &Scheduler{clock: clock, latency: newLatencyLoop()}
	s.Inbound.scheduler, s.Outbound.scheduler = s, s
	s.Inbound.congestion.reset()
	s.Outbound.congestion.reset()
	return s
}

// Configure replaces the settings. The node calls it at least every 100 ms.
func (s *Scheduler) Configure(settings Settings) {
	now := s.clock.Now()
	if settings.Paused {
		// Only returning copies run. The floor and the activity that the leader reports include the stopped copies.
		settings.Active, settings.Floor = false, 0
	}
	s.Inbound.updateLiveRate(now - s.configuredAt)
	s.Outbound.updateLiveRate(now - s.configuredAt)
	s.settings, s.wallOffset, s.configuredAt = settings, time.Duration(settings.WallTime)-now, now
	s.advanceSlot(now)
}

// GetSettings returns the settings in force.
func (s *Scheduler) GetSettings() Settings { return s.settings }

// AddWriteLatency records one live write in which the node took part.
func (s *Scheduler) AddWriteLatency(latency time.Duration) {
	now := s.clock.Now()
	s.writesEndAt = now + activityTimeout
	s.advanceSlot(now)
	s.latency.addSample(now, latency)
}

// advanceSlot ends the slot of the latency loop, if that is due.
func (s *Scheduler) advanceSlot(now time.Duration) {
	if now < s.latency.slotEndsAt {
		return
	}
	hasSecondCopy := s.isActive(SecondCopyPriority)
	isUnthrottled := s.IsRebuilding() && (s.IsFixed() || s.settings.Floor >= s.getLinkRate())
	s.latency.endSlot(slotInput{
		now: now, wallTime: now + s.wallOffset, latencyFactor: s.settings.LatencyFactor, hasLiveWrites: s.HasLiveWrites(),
		backgroundBytes: max(s.Inbound.traffic.PacedBytes, s.Outbound.traffic.PacedBytes) + s.getWorkBytes(),
		mayPause:        !hasSecondCopy && !isUnthrottled,
	})
	if p99 := s.latency.getRecentP99(); p99 > 0 {
		if !s.IsRebuilding() || s.p99BeforeRebuild == 0 {
			s.p99BeforeRebuild = p99
		}
		s.usualP99 = min(p99, s.p99BeforeRebuild)
	}
}

// HasLiveWrites reports whether the node has recently taken part in clients' writes.
func (s *Scheduler) HasLiveWrites() bool { return s.clock.Now() < s.writesEndAt }

// GetWriteP99 returns the recent write p99, or 0 without writes.
func (s *Scheduler) GetWriteP99() time.Duration { return s.latency.getRecentP99() }

// isIdle reports whether the node has no live traffic. One without writes may serve reads, or hold marks for others.
func (s *Scheduler) isIdle() bool {
	return !s.HasLiveWrites() && max(s.Inbound.liveRate, s.Outbound.liveRate) < maxIdleRate
}

func (s *Scheduler) getDelayBudget() time.Duration {
	if s.isIdle() {
		return idleDelayBudget
	}
	if s.usualP99 == 0 {
		return coarseDelayBudget
	}
	return min(max(s.usualP99/delayBudgetDivisor, minDelayBudget), maxDelayBudget)
}

func (s *Scheduler) isActive(priority Priority) bool { return s.clock.Now() < s.activeUntil[priority] }

// IsCopying reports whether the node is sending or receiving a new copy, or one that is far behind.
func (s *Scheduler) IsCopying() bool {
	return s.isActive(CopyPriority) || s.isActive(SecondCopyPriority)
}

// IsRebuilding reports whether this or any other node has such a copy.
func (s *Scheduler) IsRebuilding() bool { return s.settings.Active || s.IsCopying() }

// IsFixed reports whether an operator has set the rate of blocks.
func (s *Scheduler) IsFixed() bool { return s.settings.FixedRate > 0 }

// IsSaturated reports whether a rebuild fills a link or a disk of the node. Checkpoints then wait for the Link too.
func (s *Scheduler) IsSaturated() bool {
	return s.settings.Active && !s.IsFixed() && s.IsCopying() && (s.Inbound.congestion.hasCapacity() || s.Outbound.congestion.hasCapacity())
}

// IsInConflict reports whether the write p99 exceeds its budget while the floor, a second copy or the lowest limit holds the
// rate of a rebuild up.
func (s *Scheduler) IsInConflict() bool {
	limit := s.latency.limit
	cannotSlowDown := s.settings.Floor >= min(int64(limit), s.getLinkRate()) || s.isActive(SecondCopyPriority) || limit == minLimit
	return s.IsRebuilding() && !s.IsFixed() && cannotSlowDown && s.latency.isOverBudget()
}

// getLinkRate returns the rate of the faster direction.
func (s *Scheduler) getLinkRate() int64 { return max(s.Inbound.getRate(), s.Outbound.getRate()) }

// getQuota returns the bytes per second that each direction may carry at priority whatever the link's rate, or 0 for no limit.
func (s *Scheduler) getQuota(priority Priority) int64 {
	switch {
	case s.IsFixed():
		return s.settings.FixedRate
	case priority == SecondCopyPriority || priority == CheckpointPriority || !s.HasLiveWrites():
		return 0
	case s.isActive(MergePriority):
		return max(int64(s.latency.limit), s.settings.Floor, minShippingRate, s.settings.ShippingRate)
	default:
		return max(int64(s.latency.limit), s.settings.Floor)
	}
}

// GetCopyRate returns the bytes per second that copies may use in the faster direction.
func (s *Scheduler) GetCopyRate() int64 {
	if s.settings.Paused && !s.IsCopying() {
		return 0
	}
	rate := s.getLinkRate()
	if quota := s.getQuota(CopyPriority); quota != 0 && !s.isActive(SecondCopyPriority) {
		return min(rate, quota)
	}
	return rate
}

// GetTransferTime returns how long size bytes take at rate bytes per second.
func GetTransferTime(size, rate int64) time.Duration {
	return time.Duration(float64(size) / float64(max(rate, 1)) * float64(time.Second))
}

// getNextMultiple returns the first multiple of period that is at least half of that after wallTime.
func getNextMultiple(wallTime, period time.Duration) time.Duration {
	return (wallTime + period/2).Truncate(period) + period
}
