package replica

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// followerPhase tells whether commits wait for a follower. The phases follow in order, and a backup starts in the second. So
// commits wait for a follower until the record excludes it (I2).
type followerPhase uint8

const (
	followerCatchingUp followerPhase = iota
	followerAwaited
	// followerSuspected is an awaited follower that the primary asks to drop.
	followerSuspected
)

// streamState tells whether a primary sends new entries to a follower.
type streamState uint8

const (
	// streamProbing awaits an Ack that tells where to continue, as after a checkpoint or the repair of damaged entries.
	streamProbing streamState = iota
	// streamReplicating assumes that progress.sent continues the follower's log.
	streamReplicating
)

// progress is a primary's view of one backup or learner.
type progress struct {
	grant                    model.Copy
	phase                    followerPhase
	stream                   streamState
	sent, received, prepared model.Decree
	// resentAfter and resentAt tell where and when the stream last restarted.
	resentAfter model.Decree
	resentAt    time.Duration
	// probedThrough is sent at the time of the last probe, which isProbed shows to be unanswered.
	probedThrough    model.Decree
	isProbed         bool
	sentCommitted    model.Decree
	sentCheck, check uint64
	// offersChanged is set when the next Prepare must list the offers.
	offersChanged bool
	fetched       []uint64
	// freeBytes and declined are those of the last wire.Ack.
	freeBytes int64
	declined  uint64
	// hasAcknowledged is set by the first Ack, which shows that the follower has synced a record of this ballot.
	hasAcknowledged bool
	// isNewCopy is set if that Ack showed an empty log. A fixed rate of the rebuild then sets isSendDelayed after each window.
	isNewCopy, isSendDelayed bool
	// advancedAt is when the follower last advanced or had nothing to do. probedAt is the last probe.
	advancedAt, probedAt time.Duration
	// keptUpAt is when the follower last had prepared as much as the primary. A delay that both have is no fault of the follower.
	keptUpAt time.Duration
	// awaitedAt is when a learner became awaited.
	awaitedAt time.Duration
	catchUp   catchUpState
}

func (p *progress) isAwaited() bool { return p.phase != followerCatchingUp }

func (p *progress) isReplicating() bool { return p.stream == streamReplicating }

func (p *progress) enterPhase(next followerPhase) {
	assertInvariant(next == p.phase+1, "the phases of a follower follow in order")
	p.phase = next
}
