package archiver

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/storage/archive"
)

// Invariant: no batch has an entry from while the cluster ignored a jump of the wall clocks, unless a marker in the archive covers it. The
// ignored clocks may be the right ones, and a restore would then select by wrong times.

// jumpState follows the present jump. The zero value has none.
type jumpState struct {
	// current ends at the last tick. Its Size is 0 without a jump.
	current archive.ClockJump
	// offset is the time of entries less the monotonic clock, at that tick.
	offset time.Duration
	// ended lists the markers that await their last upload.
	ended []archive.ClockJump
	// stored lists the markers since the clocks last agreed, and obsolete those that await their deletion.
	stored, obsolete []archive.ClockJump
}

// SetClockJump takes how far the wall clocks are ahead of the times of entries, in nanoseconds.
func (a *Archiver) SetClockJump(size int64) {
	state := &a.jumps
	if size == 0 && state.current.Size == 0 {
		return
	}
	wallTime := a.env.GetWallTime()
	offset := time.Duration(wallTime) - a.env.Now()
	// The times of entries have followed the wall clocks if an operator has confirmed those. The markers then stay.
	if isConfirmed := (offset - state.offset).Abs() > time.Duration(state.current.Size).Abs()/2; state.current.Size != 0 && isConfirmed {
		state.current.ConfirmationCount = 1
		state.ended, state.stored, state.current = append(state.ended, state.current), nil, archive.ClockJump{}
	} else if size == 0 {
		state.obsolete, state.stored = append(state.obsolete, state.stored...), nil
	}
	if state.offset = offset; size != state.current.Size {
		state.current = archive.ClockJump{Node: uint64(a.env.Node), First: wallTime, Size: size}
	}
	state.current.Last = wallTime
}

// newMarkerUpdate returns the requests that precede a batch, and what follows their success on the event loop.
func (a *Archiver) newMarkerUpdate() (run func() error, accept func()) {
	state, obsolete, marker := &a.jumps, a.jumps.obsolete, a.jumps.current
	due, endedCount := slices.Clone(state.ended), len(state.ended)
	if state.obsolete = nil; marker.Size != 0 {
		marker.Last = max(marker.Last, a.env.GetWallTime())
		due = append(due, marker)
	}
	run = func() (err error) {
		_ = a.archive.DeleteClockJumps(obsolete) // A marker that stays only makes a restore of its times ask.
		for index := 0; err == nil && index < len(due); index++ {
			err = a.archive.PutClockJump(due[index])
		}
		return err
	}
	return run, func() {
		state.ended = state.ended[endedCount:]
		switch count := len(state.stored); {
		case marker.Size == 0 || count > 0 && state.stored[count-1] == marker:
		case state.current.Size == 0 && len(state.ended) == 0: // The clocks have returned during the upload.
			state.obsolete = append(state.obsolete, marker)
		case state.current.First != marker.First:
		case count > 0 && state.stored[count-1].First == marker.First:
			state.obsolete, state.stored[count-1] = append(state.obsolete, state.stored[count-1]), marker
		default:
			state.stored = append(state.stored, marker)
		}
	}
}
