package rereplication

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

// EstimateSpareBytes returns how many bytes of new copies a node can take if its copyCount copies have one size.
func EstimateSpareBytes(freeBytes, tableBytes int64, copyCount int) int64 {
	return max(0, computeSpareBytes(freeBytes, tableBytes, tableBytes/int64(max(copyCount, 1))))
}
