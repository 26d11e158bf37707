package rebuild

// maxCountedFreeBytes keeps the sum over all nodes from overflowing, since a file system may report unlimited space.
const maxCountedFreeBytes = 1 << 50

// GetSpareBytes returns about how many bytes of new copies a node can take, beside the space that its live writes need.
func GetSpareBytes(freeBytes, tableBytes int64) int64 {
	return max(0, min(freeBytes, maxCountedFreeBytes)*growthDivisor-tableBytes) / (growthDivisor + 1)
}
