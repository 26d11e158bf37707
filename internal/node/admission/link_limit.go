package admission

import (
	"slices"
	"time"
)

const (
	// A link is backlogged once a probe has waited behind entries for lateProbeTickCount ticks. A pause of the node has no ticks.
	lateProbeTickCount = 10
	// A peer that has sent nothing for silentTickCount ticks is not slow but absent, and its failover needs no limit.
	silentTickCount = 5
	// The admitted backlog starts at what the link carries in initialLinkDelay, and grows by as much in each congestionLifetime. A
	// fixed one would permanently throttle a link whose latency alone exceeds it.
	initialLinkDelay = 750 * time.Millisecond
	// minLinkBacklog is admitted whatever the rate.
	minLinkBacklog = 32 << 10
)

// linkBacklog is a number of bytes, none of which was sent before startedAt.
type linkBacklog struct {
	size      int64
	startedAt time.Duration
}

// probedBacklog is what a link has got between two probes, the second of which was sent at probedAt.
type probedBacklog struct {
	linkBacklog
	probedAt time.Duration
	// probedTick is LinkLimit.tickCount, and ahead all undelivered bytes, at probedAt.
	probedTick int
	ahead      linkBacklog
}

// LinkLimit bounds the bytes that await the link to one peer, once that has been backlogged. Marks, probes and the entries of a
// new ballot queue behind those bytes, so a long queue looks like a failure. A Controller cannot bound it: it sees one ballot of one
// partition. The echo of a probe shows that all earlier bytes have arrived. The zero value admits every write.
type LinkLimit struct {
	// probed is oldest first, and unprobed follows it. undeliveredSize is the sum of their sizes.
	probed          []probedBacklog
	unprobed        linkBacklog
	undeliveredSize int64
	// reservedSize counts the admitted writes of this batch of events, which are not sent yet.
	reservedSize         int64
	tickCount, heardTick int
	lastProbedAt         time.Duration
	// backloggedAt is the last tick with a late probe, and rate the most bytes per second that an echo has proven since.
	backloggedAt, expiresAt time.Duration
	rate                    float64
}

// AddBytes notes that size bytes of entries are sent.
func (l *LinkLimit) AddBytes(size int64, now time.Duration) {
	if l.unprobed.size == 0 {
		l.unprobed.startedAt = now
	}
	l.unprobed.size, l.undeliveredSize = l.unprobed.size+size, l.undeliveredSize+size
}

// AddProbe notes that a probe is sent.
func (l *LinkLimit) AddProbe(now time.Duration) {
	if l.lastProbedAt = now; l.unprobed.size == 0 {
		return
	}
	l.probed = append(l.probed, probedBacklog{linkBacklog: l.unprobed, probedAt: now, probedTick: l.tickCount})
	l.probed[len(l.probed)-1].ahead, l.unprobed = linkBacklog{l.undeliveredSize, l.probed[0].startedAt}, linkBacklog{}
}

// HandleEcho takes the echo of the probe that was sent at sentAt.
func (l *LinkLimit) HandleEcho(sentAt, now time.Duration) {
	count := 0
	for ; count < len(l.probed) && l.probed[count].probedAt <= sentAt; count++ {
		ahead := l.probed[count].ahead
		l.undeliveredSize -= l.probed[count].size
		l.rate = max(l.rate, float64(ahead.size)*float64(time.Second)/float64(max(1, now-ahead.startedAt)))
	}
	l.probed = slices.Delete(l.probed, 0, count)
}

// IsBehind reports whether a probe has waited for a whole tick behind bytes that were sent by sentAt.
func (l *LinkLimit) IsBehind(sentAt time.Duration) bool {
	return len(l.probed) > 0 && l.tickCount > l.probed[0].probedTick+1 && l.probed[0].startedAt <= sentAt
}

// NoteMessage follows each message of the peer.
func (l *LinkLimit) NoteMessage() { l.heardTick = l.tickCount }

// Tick reports whether the limit applies.
func (l *LinkLimit) Tick(now time.Duration) (isLimited bool) {
	l.tickCount++
	isLate := len(l.probed) > 0 && l.tickCount-l.probed[0].probedTick >= lateProbeTickCount && l.undeliveredSize > minLinkBacklog
	if isLate && l.tickCount-l.heardTick <= silentTickCount {
		l.backloggedAt, l.expiresAt, l.rate = now, now+congestionLifetime, 0
	}
	return now < l.expiresAt
}

// AdmitsWrite reports whether the link may take a further write.
func (l *LinkLimit) AdmitsWrite(now time.Duration) bool {
	allowedDelay := initialLinkDelay.Seconds() * (1 + float64(now-l.backloggedAt)/float64(congestionLifetime))
	if now >= l.expiresAt || float64(l.undeliveredSize+l.reservedSize) <= max(minLinkBacklog, l.rate*allowedDelay) {
		return true
	}
	l.expiresAt = now + congestionLifetime
	return false
}

// ReserveBytes counts an admitted write of size bytes until EndBatch.
func (l *LinkLimit) ReserveBytes(size int64) { l.reservedSize += size }

// EndBatch follows the sending of what a batch of events has produced. It reports whether a probe should follow that, which a
// limited link needs at least every probeInterval.
func (l *LinkLimit) EndBatch(now, probeInterval time.Duration) (needsProbe bool) {
	l.reservedSize = 0
	return l.unprobed.size >= minLinkBacklog || l.undeliveredSize > 0 && now-l.lastProbedAt >= probeInterval
}
