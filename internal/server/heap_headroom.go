package server

import (
	"context"
	"os"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"time"

	"github.com/pinecrest-freight/salvor/internal/platform/sleep"
)

const (
	// A member spends up to heapHeadroom on garbage, to keep collections, which scan every record, out of a mass recovery.
	heapHeadroom               = 256 << 20
	minGCPercent, maxGCPercent = 50, 300
	// A node keeps room for the garbage of nodeCollectionInterval, within these percentages of its live heap.
	nodeCollectionInterval             = 4 * time.Second
	minNodeGCPercent, maxNodeGCPercent = 75, 200
	// minNodeGCPercent applies to no more of the heap than maxProportionalHeapSize. The rest is cache, which is cheap to mark.
	maxProportionalHeapSize = 2 << 30
	headroomInterval        = 250 * time.Millisecond
)

// computeGCPercent returns the percentage that lets a heap of liveBytes grow by about heapHeadroom.
func computeGCPercent(liveBytes uint64) int {
	return int(min(max(100*heapHeadroom/max(liveBytes, 1), minGCPercent), maxGCPercent))
}

// computeNodeGCPercent spends memory only while collections would otherwise be frequent. A limit on the heap does the
// opposite: it multiplies the collections in an overload (journal/overload.md).
func computeNodeGCPercent(liveBytes, bytesPerSecond uint64) int {
	headroom := bytesPerSecond * uint64(nodeCollectionInterval/time.Second)
	liveBytes = max(liveBytes, 1)
	return int(min(max(100*headroom, minNodeGCPercent*min(liveBytes, maxProportionalHeapSize))/liveBytes, maxNodeGCPercent))
}

// adaptGCPercent applies computePercent to the live heap and the allocation rate until ctx ends, unless GOGC is set.
func adaptGCPercent(ctx context.Context, computePercent func(liveBytes, bytesPerSecond uint64) int) {
	samples := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	// The rate starts high, for the replay. It is a moving average over about two seconds.
	allocatedBytes, bytesPerSecond, current := uint64(0), uint64(heapHeadroom), 0
	for os.Getenv("GOGC") == "" {
		runtimemetrics.Read(samples)
		newBytes := samples[1].Value.Uint64() - allocatedBytes
		allocatedBytes += newBytes
		bytesPerSecond = (7*bytesPerSecond + newBytes*uint64(time.Second/headroomInterval)) / 8
		// Each change stops the world, so small ones are skipped.
		if percent := computePercent(samples[0].Value.Uint64(), bytesPerSecond); max(percent-current, current-percent) > current/8 {
			current = percent
			debug.SetGCPercent(percent)
		}
		if sleep.ForDuration(ctx, headroomInterval) != nil {
			return
		}
	}
}
