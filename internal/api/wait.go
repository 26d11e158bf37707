package api

import (
	"fmt"
	"time"
)

// WaitKind names the timer of a PendingWait.
type WaitKind string

// Wait kinds, most urgent first.
const (
	// WaitFormerPrimary keeps a partition from taking writes until its former primary's lease or isolation timeout has ended.
	WaitFormerPrimary WaitKind = "former_primary"
	WaitSecondCopy    WaitKind = "replace_lone_after"
	WaitThirdCopy     WaitKind = "replace_after"
)

// PendingWait sums the partitions whose next step awaits only a timer of one kind.
type PendingWait struct {
	Kind           WaitKind `json:"kind"`
	PartitionCount int      `json:"partitions"`
	// FirstSeconds and LastSeconds remain until the first and the last timer expires. EndsAt is the latter on the leader's wall clock.
	FirstSeconds float64   `json:"first_seconds"`
	LastSeconds  float64   `json:"last_seconds"`
	EndsAt       time.Time `json:"ends_at"`
	// Description says all that in one sentence.
	Description string `json:"description"`
}

// AddPartition counts a timer that expires after remaining, unless it has expired.
func (w *PendingWait) AddPartition(remaining time.Duration) {
	if seconds := remaining.Seconds(); seconds > 0 {
		if w.PartitionCount++; w.PartitionCount == 1 || seconds < w.FirstSeconds {
			w.FirstSeconds = seconds
		}
		w.LastSeconds = max(w.LastSeconds, seconds)
	}
}

// Complete sets EndsAt and Description, for the wall time now.
func (w *PendingWait) Complete(now time.Time) {
	toDuration := func(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }
	first, last := max(time.Second, toDuration(w.FirstSeconds).Round(time.Second)), max(time.Second, toDuration(w.LastSeconds).Round(time.Second))
	period := last.String()
	if first != last {
		period = first.String() + " to " + period
	}
	w.EndsAt = now.Add(toDuration(w.LastSeconds))
	format := map[WaitKind]string{
		WaitFormerPrimary: "%d open for writes in %s, by %s, when their former primaries can no longer serve",
		WaitSecondCopy:    "%d start a second copy in %s, by %s (replace_lone_after)",
		WaitThirdCopy:     "%d start a third copy in %s, by %s (replace_after, longer in a mass outage), unless a node returns or is decommissioned",
	}[w.Kind]
	w.Description = fmt.Sprintf(format, w.PartitionCount, period, w.EndsAt.UTC().Format("15:04:05 UTC"))
}
