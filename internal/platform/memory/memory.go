// Package memory sizes a node's cache from the memory that its process may use.
package memory

import "github.com/KimMachineGun/automemlimit/memlimit"

const (
	// A cache takes a quarter of its node's memory. The rest is for the memory table, garbage and the page cache.
	cacheDivisor = 4
	minCacheSize = 1 << 20
	// maxCacheSize holds the summaries and the newer runs' filters of 3.6 TB of 256-byte values.
	maxCacheSize = 8 << 30
)

// GetCacheSize returns the value of cache_size=auto for each of nodeCount nodes that share the machine or the container.
func GetCacheSize(nodeCount int) int64 {
	limit, _ := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)() // FromSystem does not fail on Linux.
	return computeCacheSize(limit, nodeCount)
}

func computeCacheSize(limit uint64, nodeCount int) int64 {
	return int64(min(max(limit/uint64(nodeCount)/cacheDivisor, minCacheSize), maxCacheSize)) >> 20 << 20
}
