package replica

import (
	"cmp"
	"time"

	"github.com/pinecrest-freight/salvor/internal/model"
)

// Invariant: a primary drops no follower for a delay that its own disk has too. The follower would return as a learner and be
// dropped again, and the drop of the last backup reopens the partition.

const (
	// stallSyncCount is the number of the primary's own sync waits in which a follower must advance. A follower finishes its
	// running group commit before it starts the one with the entry.
	stallSyncCount = 3
	// fetchSyncCount is that number for the tables of a flush, which are read, created, written, synced and renamed.
	fetchSyncCount = 10
	// SyncDecayDivisor is the time in which a remembered sync wait falls by one unit of time.
	SyncDecayDivisor = 8
)

// syncTimer measures how long a primary's entries wait for its own prepared point to advance.
type syncTimer struct {
	// prepared and tickedAt are those of the last tick.
	prepared model.Decree
	tickedAt time.Duration
	// wait is the running wait, and peak the longest recent one.
	wait, peak time.Duration
}

// updateSyncWait follows each tick of a primary. It returns the longest recent wait, up to Environment.StallTimeout. A
// longer one counts until the next group commit ends.
func (r *Replica) updateSyncWait(now time.Duration) time.Duration {
	timer := &r.primary.syncs
	elapsed := now - cmp.Or(timer.tickedAt, now)
	if timer.wait += elapsed; r.prepared != timer.prepared || r.prepared >= r.log.getLast().Decree {
		timer.wait = 0
	}
	timer.prepared, timer.tickedAt = r.prepared, now
	timer.peak = max(timer.peak-elapsed/SyncDecayDivisor, min(timer.wait, r.env.StallTimeout))
	return max(timer.peak, r.env.LastCommitDuration)
}
