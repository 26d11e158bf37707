package transfer

import "time"

// A stall of the process delays requests as a full link does, so the node takes the throughput for its capacity. If the stall also cost
// budget, each measurement would be below the last, and no search would use enough of its rate to raise it. So while the process
// stalls, the floor makes up for the lost time and has a minimum. The windows still follow the rate, which bounds the queue on a slow link.

// A timer that is late by minStall shows a stall. The floor makes up for at most maxStall, until stallLifetime has passed without one.
const minStall, maxStall, stallLifetime = 5 * time.Millisecond, floorInterval / 2, 2 * time.Second

// recentStall is the longest of the stalls that have followed each other within stallLifetime.
type recentStall struct {
	duration, expiresAt time.Duration
}

func (s *recentStall) getDuration(now time.Duration) time.Duration {
	if now >= s.expiresAt {
		return 0
	}
	return s.duration
}

// noteTimer follows a timer that was due at dueAt.
func (s *recentStall) noteTimer(dueAt, now time.Duration) {
	if delay := now - dueAt; delay >= minStall {
		s.duration, s.expiresAt = min(max(delay, s.getDuration(now)), maxStall), now+stallLifetime
	}
}

// getFloor returns the floor that applies now, and for how much unused time it makes up.
func (b *budget) getFloor(now time.Duration) (floor int64, credit time.Duration) {
	if stall := b.stall.getDuration(now); stall > 0 && b.StalledFloor > 0 {
		return max(b.Floor, b.StalledFloor), b.getBurstDuration() + stall
	}
	return b.Floor, b.getBurstDuration()
}
