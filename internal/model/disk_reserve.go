package model

// A node refuses new values for its reserve of disk space, and the metadata leader gives it no third copy that would take that reserve.

const (
	// The reserve is a fraction of LogSize, plus what merges need: a fraction of the tables or of a mean replica, whichever is more.
	ReserveTableDivisor   = 8
	ReserveReplicaDivisor = 3
	ReserveLogDivisor     = 16
	// A step of a merge does not shrink with the tables. So the fraction of the tables is doubled, by at most StepReserve, which
	// holds the smallest step and its margin.
	StepReserve = 16 << 20
	// A full node accepts values again once a quarter of the reserve is free above it. A large one needs only 1/hysteresisDivisor,
	// which is less than the garbage that makes a merge due.
	hysteresisDivisor = 16
	// The log may grow to 1/LogSpaceDivisor of the free space, and the unflushed entries to half of that.
	LogSpaceDivisor = 4
)

// GetMergeReserve returns the part of the reserve that merges need.
func GetMergeReserve(tableBytes int64, replicaCount int) int64 {
	share := tableBytes / ReserveTableDivisor
	return max(share+min(share, StepReserve), tableBytes/int64(ReserveReplicaDivisor*max(replicaCount, 1)))
}

// GetReserveHysteresis returns the free space above reserve at which a full node accepts values again.
func GetReserveHysteresis(reserve int64) int64 {
	return min(reserve/4, max(reserve/hysteresisDivisor, StepReserve))
}
