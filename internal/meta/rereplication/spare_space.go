package rereplication

import (
	"sort"

	"github.com/pinecrest-freight/salvor/internal/model"
	"github.com/pinecrest-freight/salvor/internal/model/config"
)

// Overwritten values stay until a merge, so a target keeps space free for live writes (journal/headroom-of-targets.md).

const (
	// A copy grows by up to 1/growthDivisor of its size. A node staggers its merges, and advances them when space is low. So it
	// keeps that space for at most maxGrowingCopyCount copies.
	growthDivisor, maxGrowingCopyCount = 2, 32
	// It keeps at least 1/minHeadroomDivisor of its data: its reserve, and the garbage that makes a merge due on a full disk.
	minHeadroomDivisor = 6
	// maxCountedFreeBytes keeps the sum over all nodes from overflowing, since a file system may report unlimited space.
	maxCountedFreeBytes = 1 << 50
)

// computeSpareBytes returns how many bytes of new copies a node can take, or a negative number. A merge of its largest copy
// needs largestSize again.
func computeSpareBytes(freeBytes, storedBytes, largestSize int64) int64 {
	freeBytes = min(freeBytes, maxCountedFreeBytes) - largestSize
	// After that many bytes, 1/divisor of all data is still free.
	computeLimit := func(divisor int64) int64 { return (freeBytes*divisor - storedBytes) / (divisor + 1) }
	return min(computeLimit(minHeadroomDivisor), max(computeLimit(growthDivisor), freeBytes-maxGrowingCopyCount*largestSize/growthDivisor))
}

// logLimits holds the settings on which a node's reserve depends.
type logLimits struct{ logSize, memoryTableSize int64 }

func newLogLimits(settings *config.Settings) logLimits {
	return logLimits{int64(settings.LogSize), int64(settings.MemoryTableSize)}
}

// leavesReserve reports whether a node with copyCount copies of storedBytes would accept values, even after a refusal and with as many
// log records and unflushed entries as it permits. The fixed parts of the reserve exceed the headroom of computeSpareBytes on a disk below about 10 GB.
func (l logLimits) leavesReserve(freeBytes, storedBytes int64, copyCount int) bool {
	reserve := model.GetMergeReserve(storedBytes, copyCount) + l.logSize/model.ReserveLogDivisor
	// freeBytes may have been measured just after a reclamation of the log.
	logBytes := min(l.logSize, freeBytes/model.LogSpaceDivisor)
	unflushedBytes := min(l.memoryTableSize, freeBytes/model.LogSpaceDivisor/2)
	return freeBytes-logBytes-unflushedBytes >= reserve+model.GetReserveHysteresis(reserve)
}

// EstimateSpareBytes returns how many bytes of new copies a node can take if its copyCount copies have one size.
func EstimateSpareBytes(settings *config.Settings, freeBytes, tableBytes int64, copyCount int) int64 {
	spareBytes := max(0, computeSpareBytes(freeBytes, tableBytes, tableBytes/int64(max(copyCount, 1))))
	return int64(sort.Search(int(spareBytes), func(size int) bool {
		return !newLogLimits(settings).leavesReserve(freeBytes-int64(size), tableBytes+int64(size), copyCount+1)
	}))
}
