package resp

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
)

const (
	// requiredEvidenceBits bounds the probability that independent keys look like those of a cluster client to 2^-40.
	requiredEvidenceBits = 40
	// maxEvidenceSlotCount slots give that evidence if the node has had at most 4/5 of all slots.
	maxEvidenceSlotCount = 128
	// slotMovesLifetime spreads the cost of assigning the slots over many commands.
	slotMovesLifetime = 200 * time.Millisecond
	// maxSlotMapAge is how long before its first key a client is assumed to have asked for the slots.
	maxSlotMapAge = 2 * time.Second
	// A client learns of a lost slot once no slot has moved for quietPeriod, which exceeds the pause between two batches of
	// handoffs, or else after maxRefreshDelay.
	quietPeriod, maxRefreshDelay = time.Second, 30 * time.Second
)

// slotMoves tells when each slot has last moved. It is immutable. A time is that of the last reading before the move.
type slotMoves struct {
	*topology
	// ownedUntil is the highest Duration for a slot of this node, and the lowest for one that it has never had.
	ownedUntil, movedAt [model.SlotCount]time.Duration
	// foundAt is the first reading after the last move.
	foundAt time.Duration
}

// newSlotMoves returns the successor of previous, which may be nil and was last confirmed at confirmedAt.
func newSlotMoves(previous *slotMoves, current *topology, confirmedAt, now time.Duration) *slotMoves {
	if previous != nil && !previous.hasAnyMove(current) {
		return previous
	}
	next := &slotMoves{topology: current, foundAt: now}
	for slot, owner := range current.owners {
		if previous == nil {
			next.ownedUntil[slot], next.movedAt[slot] = math.MinInt64, math.MinInt64
		} else if next.ownedUntil[slot], next.movedAt[slot] = min(previous.ownedUntil[slot], confirmedAt), previous.movedAt[slot]; previous.hasMove(current, slot) {
			next.movedAt[slot] = confirmedAt
		}
		if owner == current.self {
			next.ownedUntil[slot] = math.MaxInt64
		}
	}
	return next
}

// computeEvidenceBits returns the improbability that a random slot has been this node's at some time from start on.
func (m *slotMoves) computeEvidenceBits(start time.Duration) float64 {
	ownedCount := 0
	for _, ownedUntil := range &m.ownedUntil {
		if ownedUntil >= start {
			ownedCount++
		}
	}
	return math.Log2(model.SlotCount / float64(max(ownedCount, 1)))
}

// slotHistory caches the slotMoves. Only commands refresh it, so an idle node does nothing.
type slotHistory struct {
	moves     atomic.Pointer[slotMoves]
	expiresAt atomic.Int64
	// mutex serializes the refreshes.
	mutex sync.Mutex
}

// getSlotMoves returns the moves as of at most slotMovesLifetime before now, or nil if no node has served yet.
func (s *Server) getSlotMoves(now time.Duration) *slotMoves {
	history := &s.slotHistory
	if int64(now) >= history.expiresAt.Load() && history.mutex.TryLock() {
		defer history.mutex.Unlock()
		if current := s.readTopology(ownConnectivity); current != nil {
			history.moves.Store(newSlotMoves(history.moves.Load(), current, time.Duration(history.expiresAt.Load())-slotMovesLifetime, now))
		}
		history.expiresAt.Store(int64(now + slotMovesLifetime))
	}
	return history.moves.Load()
}

// slotFinding is what one key shows about its client.
type slotFinding uint8

const (
	slotUnremarkable slotFinding = iota
	// slotLost: a cluster client takes this node for the owner of a slot that has left it.
	slotLost
	// slotOrphaned: a cluster client has lost the former owner of a slot, and tries other nodes.
	slotOrphaned
)

// slotTracker follows the keys of one connection. Consecutive keys and scans can stay within one node's slots too, so it finds
// nothing unless the slot of a key has also moved meanwhile.
type slotTracker struct {
	// moves is the last argument of noteSlot, and bitsPerSlot its computeEvidenceBits.
	moves       *slotMoves
	bitsPerSlot float64
	// Every key from start on was in a slot that this node has had in that time. seenSlots lists those that make up evidenceBits.
	start        time.Duration
	seenSlots    []int
	evidenceBits float64
	// hasForeignKey stops the collection of evidence until the next move.
	hasForeignKey bool
}

// isProven reports whether the recent keys are those of a cluster client.
func (t *slotTracker) isProven() bool { return t.evidenceBits >= requiredEvidenceBits }

func (t *slotTracker) noteSlot(slot int, moves *slotMoves, now time.Duration) slotFinding {
	if moves == nil {
		return slotUnremarkable
	} else if t.moves == nil {
		t.start = now - maxSlotMapAge
	}
	if t.moves != moves {
		t.moves, t.bitsPerSlot, t.hasForeignKey = moves, moves.computeEvidenceBits(t.start), false
	}
	switch isProven, ownedUntil := t.isProven(), moves.ownedUntil[slot]; {
	case ownedUntil < t.start && isProven && moves.movedAt[slot] >= t.start:
		return slotOrphaned
	case ownedUntil < t.start:
		t.start, t.seenSlots, t.evidenceBits, t.hasForeignKey = now-maxSlotMapAge, nil, 0, true
	case t.hasForeignKey:
	case !isProven && len(t.seenSlots) < maxEvidenceSlotCount && !slices.Contains(t.seenSlots, slot):
		t.seenSlots, t.evidenceBits = append(t.seenSlots, slot), t.evidenceBits+t.bitsPerSlot
	case !isProven && len(t.seenSlots) == maxEvidenceSlotCount: // The node has had too many slots since start.
		*t = slotTracker{}
	case isProven && ownedUntil < now && (now-moves.foundAt >= quietPeriod || now-ownedUntil >= maxRefreshDelay):
		return slotLost
	}
	return slotUnremarkable
}
