package drill

import (
	"slices"
	"time"

	"github.com/pinecrest-freight/salvor/internal/tools/history"
)

// shiftClocks also records which bounds on expiry the history must still meet.
func (d *drill) shiftClocks(offset time.Duration, names []string) error {
	d.wrongClocks = slices.DeleteFunc(d.wrongClocks, func(name string) bool { return slices.Contains(names, name) })
	if offset != 0 {
		d.wrongClocks = append(d.wrongClocks, names...)
	}
	switch count := len(d.wrongClocks); {
	case count > 1:
		d.worstClocks = history.ManyClocksWrong
	case count == 1:
		d.worstClocks = max(d.worstClocks, history.OneClockWrong)
	}
	return d.cluster.ShiftClock(offset, names...)
}
