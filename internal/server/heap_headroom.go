package server

import (
	"context"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"time"

	"github.com/pinecrest-freight/salvor/internal/sleep"
)

const (
	// A member spends up to heapHeadroom on garbage, to keep collections, which scan every record, out of a mass recovery.
	heapHeadroom               = 256 << 20
	minGCPercent, maxGCPercent = 50, 300
	headroomInterval           = 250 * time.Millisecond
)

// computeGCPercent returns the percentage that lets a heap of liveBytes grow by about heapHeadroom.
func computeGCPercent(liveBytes uint64) int {
	return int(min(max(100*heapHeadroom/max(liveBytes, 1), minGCPercent), maxGCPercent))
}

// limitHeapHeadroom adapts the collector's target to the live heap until ctx ends. A fixed percentage would multiply
// the histories of an old cluster.
func limitHeapHeadroom(ctx context.Context) {
	samples, current := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}}, 0
	for {
		runtimemetrics.Read(samples)
		if percent := computeGCPercent(samples[0].Value.Uint64()); percent != current {
			current = percent
			debug.SetGCPercent(percent)
		}
		if sleep.ForDuration(ctx, headroomInterval) != nil {
			return
		}
	}
}
