package archiver

import (
	"time"

	"github.com/pinecrest-freight/salvor/internal/storage/archive"
)

// Invariant: no batch is stored while the cluster ignores a jump of the wall clocks, unless a marker in the archive says so. The
// ignored clocks may be the right ones, and a restore would then select by wrong times.

// jumpState follows the present jump. The zero value has none.
type jumpState struct {
	// current has the Last of the newest marker that was due. Its Size is 0 without a jump.
	current archive.ClockJump
	// offset is the time of entries less the monotonic clock, at the last tick of the jump.
	offset time.Duration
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
		state.stored = nil
	} else if size == 0 {
		state.obsolete, state.stored = append(state.obsolete, state.stored...), nil
	}
	if state.offset = offset; size != state.current.Size {
		state.current = archive.ClockJump{Node: uint64(a.env.Node), First: wallTime, Size: size}
	}
}

// newMarkerUpdate returns the requests that precede a batch, and what follows their success on the event loop.
func (a *Archiver) newMarkerUpdate() (run func() error, accept func()) {
	state, obsolete := &a.jumps, a.jumps.obsolete
	marker := state.current
	marker.Last, state.obsolete = a.env.GetWallTime(), nil
	isDue := marker.Size != 0 && marker.Last >= state.current.Last+int64(archive.JumpMarkerInterval)
	run = func() error {
		_ = a.archive.DeleteClockJumps(obsolete) // A marker that stays only makes a restore of its times ask.
		if !isDue {
			return nil
		}
		return a.archive.PutClockJump(marker)
	}
	return run, func() {
		switch count := len(state.stored); {
		case !isDue || state.current.First != marker.First || state.current.Size != marker.Size:
		case count > 0 && state.stored[count-1].First == marker.First:
			state.obsolete, state.stored[count-1], state.current = append(state.obsolete, state.stored[count-1]), marker, marker
		default:
			state.stored, state.current = append(state.stored, marker), marker
		}
	}
}
